package org.blindrelay.client;

import org.blindrelay.access.Role;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * A device that has a role in a space.
 *
 * @param grantedBy the administrator who last gave it a role
 * @param person whose it is, or null if no roster has said
 */
public record Member(
    String name, PublicKey id, Role role, String grantedBy, @Nullable String person) {}
