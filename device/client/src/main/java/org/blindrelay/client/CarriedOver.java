package org.blindrelay.client;

import java.util.List;

/**
 * What {@link Space#startFrom} did.
 *
 * @param form the id of the new report's form
 * @param leftOut the places that the source's own form carries over, and this one has no place for
 * @param warnings the source's, which say why it may not be the whole story
 */
public record CarriedOver(
    String form, int attachments, List<String> leftOut, List<String> warnings) {}
