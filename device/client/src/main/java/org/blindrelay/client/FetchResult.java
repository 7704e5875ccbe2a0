package org.blindrelay.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What fetching one document took.
 *
 * @param snapshotAuthor the device whose snapshot is shown; null if this one computed the state
 * @param changesReceived the changes that came besides a snapshot
 * @param warnings snapshots that were rejected, and why
 */
public record FetchResult(
    @Nullable String snapshotAuthor,
    long changesReceived,
    long bytesReceived,
    List<String> warnings) {}
