package org.blindrelay.client.documents.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;

/**
 * The entries of an exported history. After {@link #MAGIC}, each is a four-byte length, its tag and
 * its content. An entry comes after those that it refers to.
 */
enum ExportEntry {
  /** The organization, the space, the document's id and name, and the exporter. */
  START(1),
  /** One of the space's access records. */
  RECORD(2),
  /** An epoch, and the document's key in it. */
  KEY(3),
  /** A device and its name. */
  NAME(4),
  /** Whether it is held, and a change with its signature and Merkle path. */
  CHANGE(5),
  /** A bundle, and the second by which the exporter's receipts say that replicas had it. */
  STORED(8),
  /** The exporter's signature of all that came before. */
  END(6);

  static final String MAGIC = "blindrelay history 1\n";
  static final int MAX_BYTES = 2 * Item.MAX_BYTES;

  final int tag;

  ExportEntry(int tag) {
    this.tag = tag;
  }

  static byte[] magic() {
    return MAGIC.getBytes(US_ASCII);
  }

  Encoder begin() {
    return new Encoder().u8(tag);
  }

  /** The running hash that the last entry signs, after one more entry. */
  static Hash chain(Hash before, byte[] entry) {
    return Domain.EXPORT.begin().id(before).raw(entry).hash();
  }
}
