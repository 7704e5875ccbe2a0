/**
 * The voters' group, run by Apache Ratis. Nothing here is loaded until there is a decision to make.
 */
@NullMarked
package org.blindrelay.membership.ratis;

import org.jspecify.annotations.NullMarked;
