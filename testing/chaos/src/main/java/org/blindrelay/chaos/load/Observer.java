package org.blindrelay.chaos.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.chaos.record.Event;
import org.blindrelay.chaos.record.Event.Described;
import org.blindrelay.chaos.record.Event.Described.Kind;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;

/** What all devices of a load share: the record, and the names that it uses. Thread-safe. */
final class Observer {
  final RecordFile record;

  /** When each attachment was first acked. */
  final Map<Hash, Long> attachmentAcks = new ConcurrentHashMap<>();

  private final Set<String> described = ConcurrentHashMap.newKeySet();
  private final Map<Hash, String> spaceNames = new ConcurrentHashMap<>();

  Observer(RecordFile record) {
    this.record = record;
    record.events(Described.class).forEach(item -> described.add(item.item()));
    record.events(Founded.class).forEach(space -> name(Hash.fromHex(space.id()), space.space()));
  }

  void name(Hash space, String name) {
    spaceNames.put(space, name);
  }

  /** Inboxes have no name, and are left out. */
  Map<Hash, String> spaces() {
    return new HashMap<>(spaceNames);
  }

  synchronized void describe(String space, Item item) {
    if (described.add(item.id().toString())) {
      List<Event.Change> changes = List.of();
      Kind kind = item.isCache() ? Kind.SNAPSHOT : Kind.ACCESS;
      if (item instanceof AttachmentHeader) {
        kind = Kind.ATTACHMENT;
      } else if (item instanceof Bundle bundle) {
        kind = Kind.BUNDLE;
        changes =
            bundle.changes().stream()
                .map(one -> new Event.Change(one.id().toString(), hex(one.dependencies())))
                .toList();
      }
      String id = item.id().toString();
      record.add(new Described(record.now(), space, id, kind, hex(item.needs()), changes));
    }
  }

  private static List<String> hex(List<Hash> ids) {
    return ids.stream().map(Hash::toString).toList();
  }
}
