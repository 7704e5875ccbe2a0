package org.blindrelay.client.documents.snapshots;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.client.documents.changes.Blob;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.snapshot.Snapshot;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.secrets.ChunkCipher;
import org.blindrelay.secrets.ContentKey;

/**
 * A snapshot as it is published: a manifest with the value, and sections that a reader fetches only
 * when a change needs them. It needs no lock.
 *
 * <p>Encryption is deterministic. So a section that has not changed is stored once, and a device
 * with the history can check every byte of a snapshot from its header alone.
 *
 * @param parts what the signed statement names, in order; all other parts lie under these
 */
public record SnapshotBody(SnapshotHeader header, List<Hash> parts) {
  /** A hostile header must not make a reader run out of memory. */
  static final long MAX_BLOB_BYTES = 64 << 20;

  /** What a snapshot is of, besides its changes. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Setting(Topic document, Hash epoch, ContentKey key, byte[] accessVersion) {}

  /** Encrypts a snapshot of a replay, passing on each part after its children. */
  public static SnapshotBody write(
      Replay replay, Snapshot snapshot, Setting setting, Consumer<Part> out) {
    Encoder manifest = new Encoder().bytes(snapshot.root());
    List<Hash> sectionRoots = new ArrayList<>();
    for (Hash digest : snapshot.sections()) {
      ChunkCipher cipher = ChunkCipher.forContent(setting.key, digest);
      Blob section = Blob.write(snapshot.section(digest), cipher, out);
      section.encode(manifest);
      sectionRoots.addAll(section.roots());
    }
    // Their bundles count as covered, so a reader gets them nowhere else.
    Map<Hash, Change> waiting = new TreeMap<>();
    replay.merged().waiting().forEach(change -> waiting.put(change.id(), change));
    if (!waiting.isEmpty()) {
      writeChanges(waiting.values(), manifest);
    }
    byte[] plaintext = manifest.toBytes();
    Topic name = setting.key.blind("\0" + Domain.SNAPSHOT.begin().raw(plaintext).hash());
    Blob blob = Blob.write(plaintext, ChunkCipher.forContent(setting.key, name), out);
    TreeSet<Hash> parts = new TreeSet<>(blob.roots());
    parts.addAll(Blob.index(sectionRoots, out));
    SnapshotHeader header =
        new SnapshotHeader(
            setting.document,
            setting.epoch,
            SnapshotHeader.accessOf(setting.accessVersion),
            replay.frontier(),
            replay.bundleCount(),
            replay.merged().changeCount(),
            name,
            blob);
    return new SnapshotBody(header, List.copyOf(parts));
  }

  /** Signs the header. {@code replaced} is the latest earlier snapshot, or zero. */
  public Statement sign(ChangeContext context, Signer signer, Hash replaced) {
    return sign(context, signer, replaced, Set.of());
  }

  /** The same, with its {@link SnapshotHeader#lockedEpochs}. */
  Statement sign(ChangeContext context, Signer signer, Hash replaced, Set<Hash> locked) {
    Encoder payload = new Encoder().raw(header.encode(replaced));
    if (!locked.isEmpty()) {
      payload.ids(locked);
    }
    List<Hash> needs = header.needs();
    needs.add(context.grant());
    Topic topic = SnapshotIndex.topicOf(header.document());
    return Statement.snapshot(context.space(), signer, topic, needs, parts, payload.toBytes());
  }

  /** Opens a published snapshot. The document goes on asking for parts as it needs them. */
  public static Document read(
      SnapshotHeader header, ContentKey key, Blob.Parts parts, Predicate<String> isName) {
    ChunkCipher cipher = ChunkCipher.forContent(key, header.manifestName());
    Decoder in = new Decoder(read(bounded(header.manifest()), cipher, parts));
    byte[] root = in.bytes();
    Map<Hash, Blob> sections = new HashMap<>();
    for (Hash digest : Snapshot.sectionsOf(root)) {
      sections.put(digest, bounded(Blob.decode(in)));
    }
    List<Change> waiting = in.remaining() == 0 ? List.of() : readChanges(in);
    in.finish();
    Document document =
        Document.load(
            root,
            digest ->
                read(
                    Objects.requireNonNull(sections.get(digest)),
                    ChunkCipher.forContent(key, digest),
                    parts),
            isName);
    waiting.forEach(document::apply);
    return document;
  }

  static void writeChanges(Collection<Change> changes, Encoder out) {
    out.varint(changes.size());
    for (Change change : changes) {
      out.id(change.id()).id(change.author()).ids(change.dependencies());
      out.bytes(change.plaintext()).u8(change.held() ? 1 : 0);
    }
  }

  static List<Change> readChanges(Decoder in) {
    List<Change> changes = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      changes.add(new Change(in.hash(), in.publicKey(), in.hashes(), in.bytes(), in.u8() == 1));
    }
    return changes;
  }

  /** Its parts, its plaintext and a growing buffer are in memory together. */
  private static byte[] read(Blob blob, ChunkCipher cipher, Blob.Parts parts) {
    if (blob.bytes() > Footprint.LIMIT / 4) {
      throw TooLargeException.ofDocument();
    }
    return blob.read(cipher, parts);
  }

  private static Blob bounded(Blob blob) {
    FormatException.check(blob.bytes() <= MAX_BLOB_BYTES, "a snapshot is larger than 64 MiB");
    return blob;
  }
}
