package org.blindrelay.client;

import com.google.gson.JsonElement;
import org.jspecify.annotations.Nullable;

/**
 * How many documents have one value in a field index.
 *
 * @param value null for the documents that have none
 */
public record Group(@Nullable JsonElement value, int count) {}
