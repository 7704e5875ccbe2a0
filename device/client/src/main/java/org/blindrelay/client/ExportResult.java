package org.blindrelay.client;

import java.util.List;

/**
 * What an export wrote.
 *
 * @param problems what it could not read and left out. The export is whole only if this is empty.
 * @param warnings the edits that the space has and the values do not show: held ones, and the
 *     losing sides of conflicts
 */
public record ExportResult(
    long documents, long attachments, List<String> problems, List<String> warnings) {}
