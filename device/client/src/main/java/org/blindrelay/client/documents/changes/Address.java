package org.blindrelay.client.documents.changes;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;

/** Which document. */
public record Address(Hash space, Topic topic) {
  /** The key of its row of that kind. */
  public byte[] key(PrivateRow kind) {
    return kind.key(space, topic);
  }

  /** The same, for a caller that adds more. */
  public Encoder begin(PrivateRow kind) {
    return kind.begin(space, topic);
  }

  /** The document of each row of that kind whose key starts with these ids. */
  public static List<Address> scan(Engine engine, PrivateRow kind, Hash... ids) {
    List<Address> documents = new ArrayList<>();
    engine.scan(
        Engine.Table.PRIVATE,
        kind.key(ids),
        (key, value) -> {
          Decoder in = kind.parse(key);
          return documents.add(new Address(in.hash(), in.topic()));
        });
    return documents;
  }

  // A process's first use of a record's own methods takes 25 ms, and a sync needs no others.
  @Override
  public boolean equals(Object other) {
    return other instanceof Address that && space.equals(that.space) && topic.equals(that.topic);
  }

  @Override
  public int hashCode() {
    return 31 * space.hashCode() + topic.hashCode();
  }
}
