/**
 * Indexes, queries and the change feed. Each space has a {@link
 * org.blindrelay.client.query.Catalog} of what its documents show, kept in the device's encrypted
 * store and brought up to date before every answer. Not part of the public API.
 */
@NullMarked
package org.blindrelay.client.query;

import org.jspecify.annotations.NullMarked;
