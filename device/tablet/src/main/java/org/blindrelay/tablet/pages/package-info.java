/** Showing the shared pages in a WebView, and doing for them what a browser would. */
@NullMarked
package org.blindrelay.tablet.pages;

import org.jspecify.annotations.NullMarked;
