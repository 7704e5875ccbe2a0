/** Gets a device with damaged rows going again. */
@NullMarked
package org.blindrelay.client.salvage;

import org.jspecify.annotations.NullMarked;
