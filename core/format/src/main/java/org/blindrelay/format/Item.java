package org.blindrelay.format;

import java.util.List;

/**
 * A member of a space's grow-only set: immutable, named by its hash, and with exactly one encoding
 * until an erasure lists it. A store admits one only as {@link Verified}.
 */
public sealed interface Item permits Bundle, AttachmentHeader, Statement, Notice, Tombstone {
  int MAX_BYTES = 256 * 1024;

  /**
   * The id that an erased change leaves may be longer than the change was, and it may be cited too.
   */
  int MAX_REDACTED_BYTES = 768 * 1024;

  Hash space();

  Hash id();

  /** The stored and transferred form. Callers must not change it. */
  byte[] encoded();

  /** The items that a store must hold before it takes this one. */
  List<Hash> needs();

  /** The erasures that account for what it has lost. A store must hold those too. */
  default List<Hash> erasures() {
    return List.of();
  }

  /** The {@link Part}s that belong to this item. */
  List<Hash> parts();

  /** What to index this item by, without repeats. */
  List<Topic> topics();

  /** Whether this only saves work, so that its parts may be dropped and nothing depends on it. */
  default boolean isCache() {
    return false;
  }

  /** Whether it is a bundle or an attachment's header. The parts of either are attachments. */
  default boolean isContent() {
    return false;
  }

  /** The number of changes inside. */
  default int changeCount() {
    return 0;
  }

  /** One for the header of an attachment that is no preview. */
  default int attachmentCount() {
    return 0;
  }

  /** Parses bytes without checking their signature: only for what was verified before storing. */
  static Item parseStored(Hash space, byte[] encoded) {
    FormatException.check(encoded.length > 0, "an item is empty");
    if (Redaction.marks(encoded) && encoded.length <= MAX_REDACTED_BYTES) {
      return Redaction.decode(space, encoded);
    }
    FormatException.check(encoded.length <= MAX_BYTES, "an item is larger than 256 KiB");
    if (Bundle.isBundle(encoded)) {
      return new BundleParser(space, encoded, null).bundle();
    }
    return switch (encoded[0]) {
      case Statement.ACCESS_TAG, Statement.SNAPSHOT_TAG -> Statement.decode(space, encoded);
      case AttachmentHeader.TAG -> AttachmentHeader.decode(space, encoded);
      case Notice.TAG -> Notice.decode(space, encoded);
      case Tombstone.TAG -> Tombstone.decode(space, encoded);
      default -> throw new NewerFormatException("an item");
    };
  }
}
