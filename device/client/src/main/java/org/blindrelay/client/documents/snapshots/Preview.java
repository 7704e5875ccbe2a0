package org.blindrelay.client.documents.snapshots;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Statement;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.ContentKey;
import org.jspecify.annotations.Nullable;

/**
 * A document that was fetched ahead of its history. It can be read, but not built on.
 *
 * @param snapshot what the tail follows; if null, it follows what this device holds
 * @param parts as much of the snapshot's body as the tail needed
 * @param awaited the bundles that make this preview needless once they are stored
 * @param access the removals under which it was fetched
 * @param fork set if this is the stored version, shown in place of the fetched one
 */
public record Preview(
    @Nullable Statement snapshot,
    Map<Hash, Part> parts,
    List<Change> tail,
    List<Hash> awaited,
    Hash access,
    @Nullable PreviewFork fork) {

  public Preview(
      @Nullable Statement snapshot,
      Map<Hash, Part> parts,
      List<Change> tail,
      List<Hash> awaited,
      Hash access) {
    this(snapshot, parts, tail, awaited, access, null);
  }

  /** Whether neither a removal nor an upgrade has outdated it. */
  boolean isCurrent(DocumentSource source) {
    return access.equals(source.settledAccess())
        && (snapshot == null || SnapshotHeader.isOfThisVersion(snapshot));
  }

  /** Once all that the snapshot covers is stored, so may be edits that it and the tail lack. */
  Preview withStoredEdits(DocumentSource source) {
    if (snapshot != null
        && SnapshotHeader.of(snapshot).frontier().stream().allMatch(source.store()::holds)) {
      return new Preview(null, Map.of(), tail, awaited, access);
    }
    PreviewFork found = PreviewFork.find(this, source);
    return found == null ? this : found.stored();
  }

  public Document merge(DocumentSource source) {
    if (snapshot == null) {
      LoadedDocument own = LoadedDocument.current(source);
      tail.forEach(own.replay()::apply);
      return own.merged();
    }
    SnapshotHeader header = SnapshotHeader.of(snapshot);
    ContentKey key = source.shared.keyring().key(snapshot.space(), header.epoch());
    Document merged =
        SnapshotBody.read(header, Objects.requireNonNull(key), this::kept, source::isName);
    PieceMark.finished(tail).forEach(merged::apply);
    return merged;
  }

  public List<Part> kept(List<Hash> ids) {
    List<Part> found = new ArrayList<>();
    for (Hash id : ids) {
      Part part = parts.get(id);
      if (part == null) {
        throw new FormatException("that part of the snapshot was not fetched");
      }
      found.add(part);
    }
    return found;
  }

  byte[] encode() {
    Encoder out = new Encoder().bytes(snapshot == null ? new byte[0] : snapshot.encoded());
    out.varint(parts.size());
    parts.values().forEach(part -> out.bytes(part.encoded()));
    SnapshotBody.writeChanges(tail, out);
    return out.ids(awaited).id(access).toBytes();
  }

  static Preview decode(Hash space, byte[] encoded) {
    Decoder in = new Decoder(encoded);
    byte[] statement = in.bytes();
    Map<Hash, Part> parts = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      Part part = Part.decode(in.bytes());
      parts.put(part.id(), part);
    }
    List<Change> tail = SnapshotBody.readChanges(in);
    Statement snapshot =
        statement.length == 0 ? null : (Statement) Item.parseStored(space, statement);
    return new Preview(snapshot, parts, tail, in.hashes(), in.hash());
  }
}
