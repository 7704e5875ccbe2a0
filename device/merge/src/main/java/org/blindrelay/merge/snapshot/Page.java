package org.blindrelay.merge.snapshot;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * The ids and authors of consecutive nodes. In a snapshot, a page covers a fixed range of depths,
 * so it changes only when a change forks that far back.
 */
public record Page(int firstNode, List<Hash> ids, List<PublicKey> authors) {
  public static final int DEPTHS = 4096;

  public static Page empty(int firstNode) {
    return new Page(firstNode, new ArrayList<>(), new ArrayList<>());
  }

  public static Page read(Decoder in, int firstNode, int count) {
    List<PublicKey> distinct = new ArrayList<>();
    for (int i = in.count(); i > 0; i--) {
      distinct.add(in.publicKey());
    }
    List<Hash> ids = in.hashes();
    check(ids.size() == count && !distinct.isEmpty(), "a page does not match the graph");
    List<PublicKey> authors = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      authors.add(distinct.get(distinct.size() == 1 ? 0 : in.varint(distinct.size() - 1)));
    }
    in.finish();
    return new Page(firstNode, ids, authors);
  }

  public byte[] write() {
    Map<PublicKey, Integer> distinct = new LinkedHashMap<>();
    Encoder indexes = new Encoder();
    for (PublicKey author : authors) {
      indexes.varint(distinct.computeIfAbsent(author, unused -> distinct.size()));
    }
    Encoder out = new Encoder().ids(distinct.keySet()).ids(ids);
    return (distinct.size() == 1 ? out : out.raw(indexes.toBytes())).toBytes();
  }

  public void add(Hash id, PublicKey author) {
    ids.add(id);
    authors.add(author);
  }
}
