package org.blindrelay.client;

import java.time.Instant;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * One change in a document's history.
 *
 * @param author the name of the device that made it
 * @param summary what it did, such as {@code set /hull/frame12}
 * @param held whether it has no effect because its author was removed from the space
 * @param person whose device that is, or null if no roster has said
 * @param writtenAt the author's clock, to the minute. Null for a change from before 0.4.0.
 * @param storedBy a time by which a quorum of replicas had it, by the latest of their clocks in the
 *     first receipts that this device got for it. Null until it has some.
 */
public record Revision(
    Hash id,
    String author,
    PublicKey device,
    List<Hash> dependencies,
    String summary,
    boolean held,
    @Nullable String person,
    @Nullable Instant writtenAt,
    @Nullable Instant storedBy) {}
