package org.blindrelay.client;

import com.google.gson.JsonObject;
import java.util.List;

/**
 * A document as it once was.
 *
 * @param attachments their names, in order
 * @param disputed the pointers of its conflicts. A text or list there may be a mix that nobody
 *     wrote.
 */
public record Version(
    JsonObject value, List<String> attachments, boolean deleted, List<String> disputed) {}
