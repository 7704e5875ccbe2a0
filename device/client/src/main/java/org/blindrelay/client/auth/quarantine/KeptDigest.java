package org.blindrelay.client.auth.quarantine;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.Notes;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * The first 8 bytes of the id of every bundle that a removal keeps, With those a device can tell a
 * fork from kept work before it has any bundle that is named. They lie in the removal's parts,
 * which a device that joins takes only as it needs them, or before level 0.6 in a note that goes
 * first.
 */
public final class KeptDigest {
  private static final int MAX_BUNDLES = 8192;

  private record Unread(int count, Decoder in) {}

  /** An old ship has hundreds, and few are ever asked. It gives null while a part is lacking. */
  private final Supplier<@Nullable List<Unread>> source;

  /** In order. */
  private long @Nullable [] starts;

  private KeptDigest(Supplier<@Nullable List<Unread>> source) {
    this.source = source;
  }

  /** The bundles to list. None if every device can trace the removal, or this one cannot. */
  public static List<Hash> bundles(Store stores, Hash space, Action.Remove removal) {
    if (removal.kept().contains(space)) {
      return List.of();
    }
    SpaceStore store = stores.space(space);
    Set<Hash> kept = new TreeSet<>();
    for (Hash head : removal.kept()) {
      for (Hash id = head; id != null && kept.add(id); ) {
        byte[] body = store.body(id);
        if (body == null || !Bundle.isBundle(body) || kept.size() > MAX_BUNDLES) {
          return List.of();
        }
        id = BundleHeader.ofStored(space, body).previous();
      }
    }
    return new ArrayList<>(kept);
  }

  public static Encoder note(Action.Remove removal, List<Hash> bundles) {
    return list(about(removal), bundles);
  }

  public static List<Part> parts(List<Hash> bundles) {
    return Chunks.of(bundles, MAX_BUNDLES / AccessRecord.MAX_DIGEST_PARTS).stream()
        .map(some -> Part.of(List.of(), list(new Encoder(), some).toBytes()))
        .collect(toList());
  }

  private static Encoder list(Encoder out, List<Hash> bundles) {
    out.varint(bundles.size());
    bundles.forEach(id -> out.fixed(id.longAt(0), Long.BYTES));
    return out;
  }

  /** Null if the removal has none. */
  static @Nullable KeptDigest of(SpaceAccess access, SpaceStore store, AccessRecord removal) {
    if (!removal.digestParts().isEmpty()) {
      return new KeptDigest(() -> listsIn(store, removal.digestParts()));
    }
    Encoder about = about((Action.Remove) removal.action());
    Predicate<AccessRecord> counts =
        note -> note.author().equals(removal.author()) && access.follows(removal.id(), note.id());
    List<Unread> lists = Notes.read(access, counts, about, KeptDigest::listIn);
    return lists.stream().allMatch(list -> list.count == 0) ? null : new KeptDigest(() -> lists);
  }

  private static @Nullable List<Unread> listsIn(SpaceStore store, List<Hash> parts) {
    List<Unread> lists = new ArrayList<>();
    for (Hash id : parts) {
      byte[] part = store.part(id);
      if (part == null) {
        return null;
      }
      try {
        lists.add(listIn(new Decoder(Part.decode(part).payload())));
      } catch (FormatException e) {
        return null;
      }
    }
    return lists;
  }

  private static Unread listIn(Decoder in) {
    int count = in.varint(MAX_BUNDLES);
    FormatException.check(in.remaining() >= count * Long.BYTES, "a digest is cut short");
    return new Unread(count, in);
  }

  private static Encoder about(Action.Remove removal) {
    return Notes.about(new Encoder().ids(removal.kept()).hash(), removal.device());
  }

  /** One that cannot be read is as good as none. */
  boolean canBeRead() {
    List<Unread> lists = starts == null ? source.get() : null;
    if (lists != null) {
      starts =
          lists.stream()
              .flatMapToLong(
                  list -> LongStream.range(0, list.count).map(i -> list.in.fixed(Long.BYTES)))
              .sorted()
              .toArray();
    }
    return starts != null;
  }

  /** Only for one that {@link #canBeRead}. */
  boolean mayKeep(Hash bundle) {
    return Arrays.binarySearch(requireNonNull(starts), bundle.longAt(0)) >= 0;
  }
}
