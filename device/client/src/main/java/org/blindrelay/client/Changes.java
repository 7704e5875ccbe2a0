package org.blindrelay.client;

import java.util.List;

/**
 * One page of a space's change feed.
 *
 * @param documents those that changed after the given token, each once, the latest last
 * @param token where to go on from. It stays good across restarts and crashes, on this device.
 * @param more whether the limit cut the page short
 * @param restarted whether the given token was not from this feed, as after a restore from a
 *     backup. The page then starts from the beginning: discard what was built from earlier pages.
 * @param warnings why documents or edits may be missing from it
 */
public record Changes(
    List<DocumentChange> documents,
    String token,
    boolean more,
    boolean restarted,
    List<String> warnings) {
  public static final int MAX_LIMIT = 10_000;
}
