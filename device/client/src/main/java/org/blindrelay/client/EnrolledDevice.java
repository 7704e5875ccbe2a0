package org.blindrelay.client;

import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * An entry in the organization's directory.
 *
 * @param shutOut whether its enrolment fell with its enroller. It may still hold spaces.
 * @param person whose it is, or null if no roster has said
 */
public record EnrolledDevice(
    String name,
    PublicKey id,
    boolean administrator,
    boolean revoked,
    boolean shutOut,
    @Nullable String person) {}
