package org.blindrelay.client.documents.changes;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.snapshot.Snapshot;
import org.blindrelay.reconcile.SnapshotIndex;
import org.jspecify.annotations.Nullable;

/**
 * The public part of a published snapshot: the payload of its signed statement. Two devices that
 * compute a snapshot of the same bundles under the same epoch get equal headers.
 *
 * @param epoch whose key encrypts the body
 * @param access names the removals that it was built under
 * @param frontier the bundles that hold its heads
 * @param manifestName from which, with the epoch's key, the manifest's key derives
 */
public record SnapshotHeader(
    Topic document,
    Hash epoch,
    Hash access,
    List<Hash> frontier,
    long bundleCount,
    long changeCount,
    Topic manifestName,
    Blob manifest) {

  /** Covers the merge's snapshot encoding too. Other versions are ignored, never called false. */
  private static final int VERSION = Snapshot.VERSION;

  public static Hash accessOf(byte[] accessVersion) {
    return Domain.SNAPSHOT.begin().raw(accessVersion).hash();
  }

  public static boolean isOfThisVersion(Statement statement) {
    byte[] payload = statement.payload();
    return statement.isCache() && payload.length > 0 && payload[0] == VERSION;
  }

  public static SnapshotHeader of(Statement statement) {
    return read(statement, new ArrayList<>());
  }

  /** The epochs whose held bundles it covers without their changes. */
  public static List<Hash> lockedEpochs(Statement statement) {
    List<Hash> locked = new ArrayList<>();
    read(statement, locked);
    return locked;
  }

  private static SnapshotHeader read(Statement statement, List<Hash> locked) {
    check(isOfThisVersion(statement), "a snapshot is of an unknown version");
    Decoder in = new Decoder(statement.payload());
    in.skip(1);
    SnapshotHeader header =
        new SnapshotHeader(
            in.topic(),
            in.hash(),
            in.hash(),
            in.sortedHashes(),
            in.varint(Integer.MAX_VALUE),
            in.varint(Integer.MAX_VALUE),
            in.topic(),
            Blob.decode(in));
    in.hash();
    if (in.remaining() > 0) {
      locked.addAll(in.sortedHashes());
    }
    in.finish();
    check(
        statement.topics().contains(SnapshotIndex.topicOf(header.document))
            && statement.needs().containsAll(header.needs()),
        "a snapshot's header contradicts itself");
    return header;
  }

  /** The document that a snapshot claims to be of, or null if its header cannot be read. */
  public static @Nullable Address documentOf(Statement snapshot) {
    try {
      return new Address(snapshot.space(), of(snapshot).document());
    } catch (FormatException e) {
      return null;
    }
  }

  public List<Hash> needs() {
    List<Hash> needs = new ArrayList<>(frontier);
    needs.add(epoch);
    return needs;
  }

  /** Names the snapshot that this one replaces, so that one state can be published again. */
  public byte[] encode(Hash replaced) {
    Encoder out = new Encoder().u8(VERSION).id(document).id(epoch).id(access).ids(frontier);
    out.varint(bundleCount).varint(changeCount).id(manifestName);
    return manifest.encode(out).id(replaced).toBytes();
  }
}
