package org.blindrelay.sync.files;

import java.util.List;

/** How many changes a sync file gave or took, and what was left out. */
public record FileOutcome(long changes, long attachments, List<String> problems) {}
