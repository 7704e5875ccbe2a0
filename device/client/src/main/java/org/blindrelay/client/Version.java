package org.blindrelay.client;

import com.google.gson.JsonObject;
import java.util.List;

/**
 * A document as it once was.
 *
 * @param attachments their names, in order
 */
public record Version(JsonObject value, List<String> attachments, boolean deleted) {}
