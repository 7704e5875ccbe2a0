/** What devices, people and spaces may be called, and how names and keys are shown. */
@NullMarked
package org.blindrelay.client.names;

import org.jspecify.annotations.NullMarked;
