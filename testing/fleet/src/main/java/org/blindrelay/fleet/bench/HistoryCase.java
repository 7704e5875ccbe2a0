package org.blindrelay.fleet.bench;

import com.google.gson.JsonObject;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.blindrelay.client.documents.changes.Blob;
import org.blindrelay.client.documents.changes.DocumentKeys;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.client.documents.changes.Slice;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.client.documents.snapshots.SnapshotBody;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verifier;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DocumentKey;

/**
 * One long document as encrypted bytes in memory, and the three jobs that are timed on it. Each job
 * starts from the bytes, runs the client's own code, and ends with the whole value.
 */
record HistoryCase(
    Hash space,
    ContentKey key,
    List<Stored> history,
    List<Stored> late,
    Stored snapshot,
    List<Stored> parts,
    String value,
    String mergedValue) {

  static final String NAME = "long";

  /** An item or part, as a store holds it. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Stored(Hash id, byte[] bytes) {}

  enum Job {
    LOAD,
    MERGE,
    APPLY
  }

  /** Does a job once, checks its result, and returns the milliseconds that it took. */
  double time(Job job) {
    Map<Hash, byte[]> partBytes = new HashMap<>();
    parts.forEach(part -> partBytes.put(part.id, part.bytes));
    Blob.Parts source =
        ids ->
            ids.stream().map(id -> Part.decode(Objects.requireNonNull(partBytes.get(id)))).toList();
    Document document = job == Job.MERGE ? load(source) : new Document(NAME::equals);
    document.value();
    long start = System.nanoTime();
    switch (job) {
      case LOAD -> document = load(source);
      case MERGE -> replay(document, late);
      case APPLY -> replay(document, history);
    }
    JsonObject result = document.value();
    double millis = (System.nanoTime() - start) / 1e6;
    boolean merged = job == Job.MERGE;
    if (!Json.print(result).equals(merged ? mergedValue : value)
        || document.heads().size() != (merged ? 2 : 1)) {
      throw new BlindrelayException("bench history: " + job + " gave a wrong value; this is a bug");
    }
    return millis;
  }

  /** Parses and checks the signature of each of the history's bundles, as on receipt. */
  double timeVerifying() {
    long start = System.nanoTime();
    Verifier verifier = new Verifier();
    history.forEach(bundle -> verifier.verify(space, bundle.bytes));
    return (System.nanoTime() - start) / 1e6;
  }

  SnapshotHeader header() {
    return SnapshotHeader.of((Statement) Item.parseStored(space, snapshot.bytes));
  }

  private Document load(Blob.Parts source) {
    return SnapshotBody.read(header(), key, source, NAME::equals);
  }

  private void replay(Document document, List<Stored> bundles) {
    replay(document, space, key, bundles);
  }

  static Replay replay(Document document, Hash space, ContentKey key, List<Stored> bundles) {
    Topic topic = key.blind(NAME);
    ChangeCipher cipher = new ChangeCipher(new SecureRandom());
    Replay replay =
        new Replay(document, new DocumentKeys(cipher, epoch -> DocumentKey.of(key, topic)));
    for (Stored bundle : bundles) {
      replay.add(Slice.ofStored(space, bundle.id, bundle.bytes, topic), false);
    }
    return replay;
  }

  /** For handing the case to a fresh process. */
  byte[] encode() {
    Encoder out = new Encoder().id(space).bytes(key.exportSecret());
    for (List<Stored> list : List.of(history, late, List.of(snapshot), parts)) {
      out.varint(list.size());
      list.forEach(stored -> out.id(stored.id).bytes(stored.bytes));
    }
    return out.string(value).string(mergedValue).toBytes();
  }

  static HistoryCase decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    return new HistoryCase(
        in.hash(),
        ContentKey.fromSecret(in.bytes()),
        decodeList(in),
        decodeList(in),
        decodeList(in).get(0),
        decodeList(in),
        in.string(),
        in.string());
  }

  private static List<Stored> decodeList(Decoder in) {
    List<Stored> list = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      list.add(new Stored(in.hash(), in.bytes()));
    }
    return list;
  }
}
