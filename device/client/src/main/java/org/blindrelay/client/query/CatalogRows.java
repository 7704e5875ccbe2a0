package org.blindrelay.client.query;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.jspecify.annotations.Nullable;

/**
 * One catalog's rows. Writes wait for {@link #commit}, so a crash keeps all of a step or none.
 *
 * <p>The engine encrypts values but not keys, so a key holds only a counter or a document's id.
 */
final class CatalogRows {
  /** A row is unreadable or missing, and the catalog must be made anew. */
  static final class Rotten extends RuntimeException {
    private static final long serialVersionUID = 1;

    Rotten(@Nullable DamagedException cause) {
      super("a row of the catalog is damaged", cause);
    }
  }

  /** The kinds of row, by the letter that follows the space in their keys. */
  enum Kind {
    /** Nothing, to the catalog's {@link Progress}. */
    PROGRESS('s'),
    /** A number, to a page of the tree. */
    PAGE('p'),
    /** A document's number, to its {@link Entry}, unless the tree has that. */
    ENTRY('e'),
    /** A document's id, to its number and the round in which it was last examined. */
    NUMBER('n'),
    /** In the catalog of all spaces: a space, to its {@link SpaceProgress}. */
    SPACE('v'),
    /** In the catalog of all spaces: a space, to its {@link ShownNames}. */
    NAMES('a');

    private final char letter;

    Kind(char letter) {
      this.letter = letter;
    }
  }

  final Hash space;
  private final Engine engine;
  private final Map<Bytes, byte @Nullable []> unwritten = new TreeMap<>();

  CatalogRows(Engine engine, Hash space) {
    this.engine = engine;
    this.space = space;
  }

  Encoder key(Kind kind) {
    return SpaceReader.catalogKey(space).u8(kind.letter);
  }

  Encoder key(Kind kind, int number) {
    return key(kind).fixed(number, Integer.BYTES);
  }

  byte @Nullable [] get(Encoder key) {
    Bytes bytes = Bytes.of(key);
    try {
      return unwritten.containsKey(bytes) ? unwritten.get(bytes) : engine.get(PRIVATE, bytes.array);
    } catch (DamagedException e) {
      throw new Rotten(e);
    }
  }

  byte[] require(Encoder key) {
    byte[] value = get(key);
    if (value == null) {
      throw new Rotten(null);
    }
    return value;
  }

  /** A null value deletes the row. */
  void put(Encoder key, byte @Nullable [] value) {
    unwritten.put(Bytes.of(key), value);
  }

  void commit(boolean durably) {
    Batch batch = durably ? new Batch() : Batch.recomputable();
    unwritten.forEach(
        (key, value) -> batch.writes().add(new Batch.Write(PRIVATE, key.array, value)));
    engine.write(batch);
    unwritten.clear();
  }
}
