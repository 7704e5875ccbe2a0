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
  private final Predicate<Batch.Write> opens;
  private final List<Batch.Write> unsoundMirrors = new ArrayList<>();
  private final List<Batch.Write> unmirrored = new ArrayList<>();
  private final Predicate<byte[]> isIrreplaceable;
  private final Batch mending = new Batch();

  KeySalvage(Engine rows, Predicate<Batch.Write> opens, Predicate<byte[]> isIrreplaceable) {
    this.isIrreplaceable = isIrreplaceable;
    this.rows = rows;
    this.opens = opens;
  }

  /** Returns whether it found any harm. */
  boolean run() {
    List<Table> disordered = new ArrayList<>(List.of(Table.values()));
    disordered.removeIf(rows::isInOrder);
    disordered.forEach(this::reindex);
    boolean anyVanished = !vanishedPrivateKeys().isEmpty();
    boolean filled = Mirror.areAllMade(rows);
    rows.scan(INDEX, START, PAST_ALL, (key, value) -> noteIfOdd(key, value, filled));
    unsoundMirrors.forEach(mirror -> mending.delete(INDEX, mirror.key()));
    unmirrored.forEach(
        row -> mending.writes().add(isStray(row) ? deletion(INDEX, row.key()) : Mirror.of(row)));
    boolean indexHadRot = disordered.contains(INDEX) || !mending.writes().isEmpty();
    if (anyVanished && indexHadRot && noPrivateKeyHasChanged()) {
      // So these rows were most likely deleted, and the search for their mirrors failed.
      vanishedPrivateKeys().stream()
          .filter(isIrreplaceable.negate())
          .forEach(key -> mending.writes().add(Mirror.of(deletion(PRIVATE, key))));
    }
    rows.write(mending);
    rows.sync();
    return anyVanished || indexHadRot || !disordered.isEmpty();
  }

  /** A disputed row keeps the key under which it opens, or both if that cannot be told now. */
  private void reindex(Table table) {
    List<DisputedRow> disputed = rows.disputed(table);
    rows.reindex(table);
    for (DisputedRow row : disputed) {
      if (Arrays.equals(row.asListed.key(), row.asWritten.key())) {
        continue; // Only the type of one copy had rotted, and reindexing has mended that.
      }
      Batch batch = new Batch();
      if (opens.test(row.asListed)) {
        batch.writes().add(row.asListed);
        if (Arrays.equals(row.asWritten.value(), rows.get(table, row.asWritten.key()))) {
          batch.delete(table, row.asWritten.key());
        }
      } else if (!opens.test(row.asWritten) && rows.get(table, row.asListed.key()) == null) {
        batch.writes().add(row.asListed);
      }
      rows.write(batch);
    }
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
    List<Batch.Write> found = new ArrayList<>();
    rows.scan(
        PRIVATE,
        START,
        END,
        (key, value) ->
            Mirror.read(rows, PRIVATE, key) != null
                || found.add(new Batch.Write(PRIVATE, key, value)));
    return found.stream().allMatch(opens);
  }

  private boolean noteIfOdd(byte[] key, byte[] value, boolean filled) {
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
