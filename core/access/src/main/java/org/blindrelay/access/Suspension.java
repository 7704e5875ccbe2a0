package org.blindrelay.access;

/**
 * Why a device is out although no removal of it takes effect.
 *
 * @param role the highest role that its suspended grants give it
 * @param removal an undone removal of the device, or of an administrator who granted it
 */
public record Suspension(Role role, AccessRecord removal) {}
