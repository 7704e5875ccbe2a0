/** An HTTP server on loopback that other web pages and other local users cannot call. */
@NullMarked
package org.blindrelay.app.http;

import org.jspecify.annotations.NullMarked;
