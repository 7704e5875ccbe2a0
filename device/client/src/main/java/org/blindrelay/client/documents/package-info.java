/**
 * Documents on one device: turns edits into encrypted changes and bundles, and stored bundles back
 * into values. Not part of the public API. Unless a class says otherwise, it is used only under the
 * device's lock.
 */
@NullMarked
package org.blindrelay.client.documents;

import org.jspecify.annotations.NullMarked;
