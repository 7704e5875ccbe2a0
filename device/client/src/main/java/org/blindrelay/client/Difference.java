package org.blindrelay.client;

import com.google.gson.JsonElement;
import org.jspecify.annotations.Nullable;

/**
 * One place where two versions of a document differ.
 *
 * @param pointer a JSON Pointer into the later version, or for what was removed into the earlier
 *     one. For an attachment it is {@code attachment:} and the name, and the values are that name.
 * @param before null if it was added
 * @param after null if it was removed
 */
public record Difference(
    String pointer, @Nullable JsonElement before, @Nullable JsonElement after) {}
