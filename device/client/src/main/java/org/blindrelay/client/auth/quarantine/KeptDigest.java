package org.blindrelay.client.auth.quarantine;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Notes;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * The first 8 bytes of the id of every bundle that a removal keeps, in a note that goes before it.
 * With those a device can tell a fork from kept work before it has any bundle that is named.
 */
public final class KeptDigest {
  private static final int MAX_BUNDLES = 8192;

  /** A note's list, not yet read. An old ship has hundreds, and few are ever asked. */
  private record Unread(int count, Decoder in) {}

  private final List<Unread> lists;

  /** In order. */
  private long @Nullable [] starts;

  private KeptDigest(List<Unread> lists) {
    this.lists = lists;
  }

  /** The note's text. Null if every device can trace the removal, or this one cannot. */
  public static @Nullable Encoder note(Store stores, Hash space, Action.Remove removal) {
    if (removal.kept().isEmpty() || removal.kept().contains(space)) {
      return null;
    }
    SpaceStore store = stores.space(space);
    Set<Hash> kept = new TreeSet<>();
    for (Hash head : removal.kept()) {
      for (Hash id = head; id != null && kept.add(id); ) {
        byte[] body = store.body(id);
        if (body == null || !Bundle.isBundle(body) || kept.size() > MAX_BUNDLES) {
          return null;
        }
        id = BundleHeader.ofStored(space, body).previous();
      }
    }
    Encoder text = about(removal).varint(kept.size());
    kept.forEach(id -> text.fixed(id.longAt(0), Long.BYTES));
    return text;
  }

  /** Null if the removal has none. */
  static @Nullable KeptDigest of(SpaceAccess access, AccessRecord removal) {
    Encoder about = about((Action.Remove) removal.action());
    Predicate<AccessRecord> counts =
        note -> note.author().equals(removal.author()) && access.follows(removal.id(), note.id());
    List<Unread> lists = Notes.read(access, counts, about, KeptDigest::listIn);
    return lists.stream().allMatch(list -> list.count == 0) ? null : new KeptDigest(lists);
  }

  private static Unread listIn(Decoder in) {
    int count = in.varint(MAX_BUNDLES);
    FormatException.check(in.remaining() >= count * Long.BYTES, "a digest is cut short");
    return new Unread(count, in);
  }

  private static Encoder about(Action.Remove removal) {
    return Notes.about(new Encoder().ids(removal.kept()).hash(), removal.device());
  }

  boolean mayKeep(Hash bundle) {
    if (starts == null) {
      starts =
          lists.stream()
              .flatMapToLong(
                  list -> LongStream.range(0, list.count).map(i -> list.in.fixed(Long.BYTES)))
              .sorted()
              .toArray();
    }
    return Arrays.binarySearch(starts, bundle.longAt(0)) >= 0;
  }
}
