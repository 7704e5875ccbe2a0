package org.blindrelay.merge;

import static org.blindrelay.format.FormatException.check;

import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * One edit to one document, after its signature was checked and its ciphertext opened.
 *
 * @param id a hash that binds every other part except the last two
 * @param dependencies the changes that the author built on, in ascending order
 * @param plaintext the operations; not copied, so leave it unchanged
 * @param held whether the author was removed: the change then has no effect on the value, but later
 *     changes may still use the places that it made in lists and text
 * @param disputesMixes whether, in its document, a sentence that a hold has mixed is a conflict.
 *     Like {@code held} it follows from the access records, since release 0.5.0 lists none
 */
@SuppressWarnings(
    "ArrayRecordComponent") // Changes are compared by id; copying would cost each one.
public record Change(
    Hash id,
    PublicKey author,
    List<Hash> dependencies,
    byte[] plaintext,
    boolean held,
    boolean disputesMixes) {
  public static final int MAX_DEPENDENCIES = 64;

  /** A longer plaintext is refused when written, and has no effect when received. */
  public static final int MAX_PLAINTEXT_BYTES = 1 << 22;

  public Change {
    check(dependencies.size() <= MAX_DEPENDENCIES, "a change has too many dependencies");
    for (int i = 1; i < dependencies.size(); i++) {
      check(
          dependencies.get(i - 1).compareTo(dependencies.get(i)) < 0,
          "a change's dependencies are not in order");
    }
  }

  public Change(
      Hash id, PublicKey author, List<Hash> dependencies, byte[] plaintext, boolean held) {
    this(id, author, dependencies, plaintext, held, false);
  }

  public static Change of(Hash id, PublicKey author, List<Hash> dependencies, byte[] plaintext) {
    return new Change(id, author, dependencies, plaintext, false);
  }

  public static Change held(Hash id, PublicKey author, List<Hash> dependencies, byte[] plaintext) {
    return new Change(id, author, dependencies, plaintext, true);
  }

  /** A change that did not decrypt under its key. It has no effect and blocks nothing. */
  public static Change unreadable(Hash id, PublicKey author, List<Hash> dependencies) {
    return of(id, author, dependencies, new byte[0]);
  }

  public Change withHeld(boolean isHeld) {
    return new Change(id, author, dependencies, plaintext, isHeld, disputesMixes);
  }

  public Change disputingMixes() {
    return new Change(id, author, dependencies, plaintext, held, true);
  }

  /** About its bytes in memory, with its entries in a map or two. */
  public long footprint() {
    return 280 + 80L * dependencies.size() + plaintext.length;
  }
}
