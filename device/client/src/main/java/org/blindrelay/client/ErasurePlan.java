package org.blindrelay.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an erasure would destroy.
 *
 * @param documents in order of name. One of which nothing is left is not among them.
 * @param code names exactly this, for {@link Erasures#confirm}
 */
public record ErasurePlan(List<Entry> documents, String code) {
  /**
   * All that this device knows of one document.
   *
   * @param name null if it cannot be read, as after an erasure
   * @param id how the host knows it
   * @param followUp whether it is erased already, and this is work that came afterwards
   * @param bytes of its changes and attachments, as ciphertext
   * @param requestedBy the devices whose requests name it
   */
  public record Entry(
      @Nullable String name,
      String id,
      boolean followUp,
      long changes,
      long attachments,
      long snapshots,
      long bytes,
      List<String> requestedBy) {}
}
