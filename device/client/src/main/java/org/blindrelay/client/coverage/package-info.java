/** What a device leaves on the cluster: spaces that it does not follow, and attachments. */
@NullMarked
package org.blindrelay.client.coverage;

import org.jspecify.annotations.NullMarked;
