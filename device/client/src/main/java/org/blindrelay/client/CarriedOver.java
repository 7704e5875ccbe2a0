package org.blindrelay.client;

import java.util.List;

/**
 * What {@link Space#startFrom} did.
 *
 * @param form the id of the new report's form
 * @param leftOut the source's places that either form would carry over, and its open findings, if
 *     the new form has no field for them of the same meaning and secrecy
 * @param warnings the source's, which say why it may not be the whole story
 */
public record CarriedOver(
    String form, int attachments, List<String> leftOut, List<String> warnings) {}
