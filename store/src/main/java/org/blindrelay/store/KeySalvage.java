package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.INDEX;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.blindrelay.store.Engine.Table;

/**
 * Undoes what a rotten key has done, so that the rest of a salvage can trust its searches. Such a
 * key hides its neighbours: reads and deletions miss them, and writes double them.
 */
final class KeySalvage {
  private static final byte[] START = {0};
  private static final byte[] END = {(byte) 0xff};

  /** A rotten key may begin with any byte. */
  private static final byte[] PAST_ALL = {(byte) 0xff, (byte) 0xff};

  private final Engine rows;
  private final boolean filled;
  private final Predicate<byte[]> opens;
  private final List<Batch.Write> unsoundMirrors = new ArrayList<>();
  private final List<Batch.Write> unmirrored = new ArrayList<>();
  private final Batch mending = new Batch();

  /** {@code filled} says whether every row was given a mirror. */
  KeySalvage(Engine rows, boolean filled, Predicate<byte[]> opens) {
    this.rows = rows;
    this.filled = filled;
    this.opens = opens;
  }

  /** Returns whether it found any harm. */
  boolean run() {
    List<Table> disordered = new ArrayList<>(List.of(Table.values()));
    disordered.removeIf(rows::isInOrder);
    disordered.forEach(rows::reindex);
    boolean anyVanished = !vanishedPrivateKeys().isEmpty();
    if (anyVanished && !disordered.contains(PRIVATE)) {
      rows.reindex(PRIVATE); // A key that has changed may still be in order.
    }
    rows.scan(INDEX, START, PAST_ALL, this::noteIfOdd);
    unsoundMirrors.forEach(mirror -> mending.delete(INDEX, mirror.key()));
    unmirrored.forEach(
        row -> mending.writes().add(isStray(row) ? deletion(INDEX, row.key()) : Mirror.of(row)));
    boolean indexHadRot = disordered.contains(INDEX) || !mending.writes().isEmpty();
    if (anyVanished && indexHadRot && noPrivateKeyHasChanged()) {
      // So these rows were deleted, and the search for their mirrors failed.
      vanishedPrivateKeys().forEach(key -> mending.writes().add(Mirror.of(deletion(PRIVATE, key))));
    }
    rows.write(mending);
    rows.sync();
    return anyVanished || indexHadRot || !disordered.isEmpty();
  }

  private static Batch.Write deletion(Table table, byte[] key) {
    return new Batch.Write(table, key, null);
  }

  private List<byte[]> vanishedPrivateKeys() {
    List<byte[]> keys = new ArrayList<>();
    new Mirror.Range(rows, PRIVATE, START, END)
        .visitBefore(END, (key, none) -> rows.get(PRIVATE, key) != null || keys.add(key));
    return keys;
  }

  private boolean noPrivateKeyHasChanged() {
    List<byte[]> keys = new ArrayList<>();
    rows.scanKeys(
        PRIVATE, START, END, key -> Mirror.read(rows, PRIVATE, key) != null || keys.add(key));
    return keys.stream().allMatch(opens);
  }

  private boolean noteIfOdd(byte[] key, byte[] value) {
    if (!Mirror.isOne(INDEX, key)) {
      if (filled && Mirror.read(rows, INDEX, key) == null) {
        unmirrored.add(new Batch.Write(INDEX, key, value));
      }
    } else if (Mirror.valueIfSound(key, value) == null && !Arrays.equals(key, Mirror.FILLED)) {
      unsoundMirrors.add(new Batch.Write(INDEX, key, value));
    }
    return true;
  }

  /** Whether a row lacks its mirror because its key has changed, or it should have been deleted. */
  private boolean isStray(Batch.Write row) {
    Batch.Write own = Mirror.of(row);
    boolean mirrorHasRotted =
        Stream.concat(unsoundMirrors.stream(), unmirrored.stream())
            .anyMatch(
                odd ->
                    Arrays.equals(odd.key(), own.key()) || Arrays.equals(odd.value(), own.value()));
    return !mirrorHasRotted
        && (unsoundMirrors.isEmpty()
            || Keys.anyOneBitAway(row.key(), other -> Mirror.read(rows, INDEX, other) != null));
  }
}
