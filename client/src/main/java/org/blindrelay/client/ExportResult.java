package org.blindrelay.client;

import java.util.List;

/**
 * What an export wrote.
 *
 * @param problems what it could not read and left out. The export is whole only if this is empty.
 */
public record ExportResult(long documents, long attachments, List<String> problems) {}
