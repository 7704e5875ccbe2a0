package org.blindrelay.client;

import com.google.gson.JsonElement;
import org.jspecify.annotations.Nullable;

/**
 * How many documents have one value in a field index.
 *
 * @param value null for the documents that have none
 * @param withConflicts how many of them have conflicts, so that the value may be disputed
 */
public record Group(@Nullable JsonElement value, int count, int withConflicts) {}
