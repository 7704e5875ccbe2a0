package org.blindrelay.client.issue;

import com.google.gson.JsonObject;
import java.util.Set;
import org.blindrelay.client.Form;
import org.jspecify.annotations.Nullable;

/**
 * All that a customer's copy is made from.
 *
 * @param form null for a report that names none
 * @param files the names of its attachments
 */
public record Shown(JsonObject value, @Nullable Form form, Set<String> files) {}
