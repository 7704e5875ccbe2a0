package org.blindrelay.client;

import org.blindrelay.access.Role;
import org.blindrelay.format.PublicKey;

/**
 * A device that has a role in a space.
 *
 * @param grantedBy the administrator who last gave it a role
 */
public record Member(String name, PublicKey id, Role role, String grantedBy) {}
