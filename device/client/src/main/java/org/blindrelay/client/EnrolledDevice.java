package org.blindrelay.client;

import org.blindrelay.format.PublicKey;

/** An entry in the organization's directory. */
public record EnrolledDevice(String name, PublicKey id, boolean administrator, boolean revoked) {}
