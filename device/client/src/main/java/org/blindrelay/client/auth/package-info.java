/** Enrolment, roles, removals and revocations. */
@NullMarked
package org.blindrelay.client.auth;

import org.jspecify.annotations.NullMarked;
