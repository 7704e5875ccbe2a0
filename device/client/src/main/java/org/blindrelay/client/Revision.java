package org.blindrelay.client;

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
 */
public record Revision(
    Hash id,
    String author,
    PublicKey device,
    List<Hash> dependencies,
    String summary,
    boolean held,
    @Nullable String person) {}
