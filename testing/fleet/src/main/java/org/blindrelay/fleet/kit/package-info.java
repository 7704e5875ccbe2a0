/** What every worker of a run starts from: the organization, its keys and its cluster. */
@NullMarked
package org.blindrelay.fleet.kit;

import org.jspecify.annotations.NullMarked;
