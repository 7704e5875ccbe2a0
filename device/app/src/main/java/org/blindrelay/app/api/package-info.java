/** The routes of the local JSON API, each a thin layer over the public client API. */
@NullMarked
package org.blindrelay.app.api;

import org.jspecify.annotations.NullMarked;
