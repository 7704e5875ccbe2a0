/** Who a device is, and the files by which it joins an organization and a cluster. */
@NullMarked
package org.blindrelay.client.auth.identity;

import org.jspecify.annotations.NullMarked;
