package org.blindrelay.client.documents.changes;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Change;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * What a snapshot for loading covers. The components are those of its {@code LoadedDocument}.
 *
 * @param position how much of the log
 */
public record SnapshotNote(long position, @Nullable Hash lastUnsealed, Map<Hash, Hash> unread) {
  public static SnapshotNote decode(Decoder in) {
    long position = in.varint();
    Hash lastUnsealed = in.u8() == 0 ? null : in.hash();
    Map<Hash, Hash> unread = new LinkedHashMap<>();
    while (in.remaining() > 0) {
      unread.put(in.hash(), in.hash());
    }
    return new SnapshotNote(position, lastUnsealed, unread);
  }

  /** Leaves out the changes that were still unsealed when the snapshot took them in. */
  List<Change> beyond(List<Change> changes) {
    int known = lastUnsealed == null ? 0 : Slice.indexOf(changes, lastUnsealed) + 1;
    return changes.subList(known, changes.size());
  }

  public Encoder encode() {
    Encoder out = new Encoder().varint(position);
    out.ids(lastUnsealed == null ? List.<Hash>of() : List.of(lastUnsealed));
    unread.forEach((bundle, epoch) -> out.id(bundle).id(epoch));
    return out;
  }
}
