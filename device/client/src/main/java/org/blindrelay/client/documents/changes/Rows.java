package org.blindrelay.client.documents.changes;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;

/** The kinds of private row that this package keeps, by the two letters that start their keys. */
public enum Rows {
  /** A space, to this device's latest bundle in it. */
  LAST_BUNDLE("dl"),
  /** A space with unsealed changes, to their grant, epoch and number of pages. */
  OPEN_BUNDLE("uh"),
  /** A space and a page number, to some unsealed changes. */
  OPEN_PAGE("up"),
  /** A space, to what a salvage could only spell out of its unsealed changes. */
  LEFTOVERS("ul"),
  /** A space and a change that attached a file, to what a salvage could not yet make again. */
  RESCUED("ur"),
  /** A document, to its local snapshot. */
  SNAPSHOT("sl"),
  /** A document and a digest, to a section of its local snapshot. */
  SECTION("ss"),
  /** A document, to a sampled count of the changes that arrived since its last upkeep. */
  GROWTH("sg"),
  /** A document that may need a new published snapshot. */
  DUE("sd"),
  /** A space, to the access version for which its snapshots were last renewed. */
  ACCESS_VERSION("sa"),
  /** A document and a published snapshot's id, to whether an audit found it true. */
  VERDICT("sv"),
  /** A document, to the limit that it outgrew, and the access version and end of the log then. */
  OVERSIZE("so"),
  /** A space and a chunk, to the batch that it starts of an attachment not yet made. */
  UPLOAD("da"),
  /** A document that has a preview. */
  HAS_PREVIEW("sh"),
  /** A document, to its preview. */
  PREVIEW("sp"),
  /** A document and an undo or redo of this device's, to the changes that it took back. */
  REVERSAL("du"),
  /** A document and the hash of an undo or a choice that came with an id, to its change. */
  REQUEST("dq"),
  /** A document and a change of this device's whose undo was refused. */
  REFUSED_UNDO("dz"),
  /** A document and one of this device's latest undos, to its links from copies to originals. */
  UNDO_LINKS("dm"),
  /** A document, to the undos that have such a row, oldest first, each with its size. */
  LINKED_UNDOS("dk"),
  /** Only releases before 0.4.0 wrote this and the next two. They are erased with their space. */
  CHOICE("dr"),
  CROSSED("dx"),
  CROSSED_ACCESS("dv"),
  /** A document and an id that {@code VersionNames} gave out, to the ids that it stands for. */
  VERSION_NAME("dn"),
  /** An erased document, for which something has come that no erasure lists. */
  AFTER_ERASURE("de"),
  /** A space, and then the keys of its catalog: its indexes' contents and its feed. */
  CATALOG("qc");

  private final String letters;

  Rows(String letters) {
    this.letters = letters;
  }

  public Encoder key() {
    return new Encoder(96).u8(letters.charAt(0)).u8(letters.charAt(1));
  }

  public Encoder key(Hash space) {
    return key().id(space);
  }

  public Encoder key(Address document) {
    return key(document.space()).id(document.topic());
  }

  public boolean isKindOf(byte[] key) {
    return Keys.startsWith(key, key().toBytes());
  }

  /** The documents whose keys start with the prefix. */
  public static List<Address> documents(Engine engine, Encoder prefix) {
    List<Address> documents = new ArrayList<>();
    engine.scan(
        Engine.Table.PRIVATE,
        prefix.toBytes(),
        (key, value) -> {
          Decoder in = parse(key);
          return documents.add(new Address(in.hash(), in.topic()));
        });
    return documents;
  }

  /** Reads what follows the letters. */
  public static Decoder parse(byte[] key) {
    return new Decoder(key, 2, key.length - 2);
  }
}
