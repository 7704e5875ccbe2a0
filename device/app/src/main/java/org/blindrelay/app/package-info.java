/** Serves one device to its own user: a JSON API, and a web app that uses it. */
@NullMarked
package org.blindrelay.app;

import org.jspecify.annotations.NullMarked;
