package org.blindrelay.client;

import java.time.Instant;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * An approver's signature on one version of a document.
 *
 * @param id that of the change that carries it
 * @param signer the name of the device that made it
 * @param person whose device that is, or null if no roster has said
 * @param signedAt by that device's clock, to the minute
 * @param reason empty unless one was given
 * @param heads the latest changes of the signed version
 * @param replaced whether a later sign-off has taken amendments in
 * @param withdrawn whether it does not count, because its signer's right was withdrawn before the
 *     admin had seen it, or is not known here
 * @param hasCopy whether it covers a copy for the customer too, as from format level 0.6 on
 */
public record SignOff(
    Hash id,
    String signer,
    @Nullable String person,
    PublicKey device,
    Instant signedAt,
    String reason,
    List<Hash> heads,
    boolean replaced,
    boolean withdrawn,
    boolean hasCopy) {
  /** How a document's present version stands to its sign-offs. */
  public enum State {
    UNSIGNED,
    /** What shows now is exactly what was signed. */
    SIGNED,
    /** What shows now differs from every sign-off that stands, or has a conflict. */
    AMENDED,
    /** It has sign-offs, but each is {@linkplain SignOff#withdrawn withdrawn}. */
    WITHDRAWN,
    /** It may have a sign-off, but its history is not all on this device. A sync brings it. */
    UNKNOWN
  }
}
