package org.blindrelay.access;

/** One device's role, as an access record gives it. */
public record Grant(DeviceKeys device, Role role) {}
