/** Makes up for what releases before 0.5.0 did not record, or left undone, on a device. */
@NullMarked
package org.blindrelay.client.legacy;

import org.jspecify.annotations.NullMarked;
