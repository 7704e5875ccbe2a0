package org.blindrelay.chaos.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.blindrelay.chaos.record.Event;
import org.blindrelay.chaos.record.Event.Access;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Described;
import org.blindrelay.chaos.record.Event.Held;
import org.blindrelay.chaos.record.Event.Saved;
import org.blindrelay.chaos.record.Event.Wrote;

/** A record, indexed for the questions that several checks ask. */
final class History {
  static final long NEVER = Long.MAX_VALUE;

  /** A device and one of its spaces. */
  record Seat(String device, String space) {}

  final List<Event> events;
  final Map<String, Described> items = new HashMap<>();
  final Map<String, Wrote> writes = new HashMap<>();
  private final Map<String, Wrote> writesByToken = new HashMap<>();
  private final Map<String, String> bundlesByChange = new HashMap<>();
  private final Map<String, Acked> firstAcks = new HashMap<>();
  private final Map<String, List<Acked>> acksBySpace = new HashMap<>();
  private final Map<String, Map<String, Long>> heldAt = new HashMap<>();
  private final Map<Seat, List<Access>> access = new HashMap<>();

  History(List<Event> events) {
    this.events = events;
    all(Described.class).forEach(item -> items.put(item.item(), item));
    for (Described item : items.values()) {
      item.changes().forEach(change -> bundlesByChange.put(change.id(), item.item()));
    }
    all(Wrote.class).forEach(write -> writes.put(write.change(), write));
    writes.values().forEach(write -> writesByToken.put(write.token(), write));
    for (Acked ack : inTimeOrder(Acked.class)) {
      if (!isSnapshot(ack.item()) && firstAcks.putIfAbsent(ack.item(), ack) == null) {
        acksBySpace.computeIfAbsent(ack.space(), unused -> new ArrayList<>()).add(ack);
      }
    }
    for (Held held : all(Held.class)) {
      heldAt
          .computeIfAbsent(held.device(), unused -> new HashMap<>())
          .putIfAbsent(held.item(), held.at());
    }
    for (Access one : inTimeOrder(Access.class)) {
      access
          .computeIfAbsent(new Seat(one.device(), one.space()), unused -> new ArrayList<>())
          .add(one);
    }
  }

  <T extends Event> List<T> all(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  <T extends Event> List<T> inTimeOrder(Class<T> type) {
    return all(type).stream().sorted(Comparator.comparingLong(Event::at)).toList();
  }

  /** The first ack of each item of a space, earliest first. */
  List<Acked> acks(String space) {
    return acksBySpace.getOrDefault(space, List.of());
  }

  List<Wrote> writesOf(Saved saved) {
    return saved.tokens().stream()
        .filter(writesByToken::containsKey)
        .map(writesByToken::get)
        .toList();
  }

  /** Nobody waits for a snapshot, and servers may drop one. */
  boolean isSnapshot(String id) {
    Described item = items.get(id);
    return item != null && item.kind() == Described.Kind.SNAPSHOT;
  }

  /** A change that was never sealed stands for itself, and nobody holds or acks it. */
  String bundleOf(Wrote write) {
    return bundlesByChange.getOrDefault(write.change(), write.change());
  }

  int ackedItems() {
    return firstAcks.size();
  }

  long ackedAt(String item) {
    Acked ack = firstAcks.get(item);
    return ack == null ? NEVER : ack.at();
  }

  long heldAt(String device, String item) {
    return heldAt.getOrDefault(device, Map.of()).getOrDefault(item, NEVER);
  }

  /** Its grants, demotions and removals, in order. */
  List<Access> access(Seat seat) {
    return access.getOrDefault(seat, List.of());
  }

  /** The last grant or removal that had been begun by then. */
  Optional<Access> access(Seat seat, long at) {
    return access(seat).stream().filter(one -> one.at() < at).reduce((earlier, later) -> later);
  }

  /** Whether, at some time in between, the latest word on itself that it held forbade writing. */
  boolean knewItWasRemoved(Seat seat, long from, long to) {
    boolean removed = false;
    for (Access one : access(seat)) {
      // The first record is the grant or the removal. A new key may follow it.
      long learnt = heldAt(seat.device(), one.records().get(0));
      removed = one.writes() ? removed && learnt >= from : removed || learnt <= to;
    }
    return removed;
  }

  /** A demotion counts too. */
  boolean wasRemovedBefore(Seat seat, long at) {
    return access(seat).stream().anyMatch(one -> !one.writes() && one.at() < at);
  }

  /** Whether a grant had been acked by then, with no removal begun since. */
  boolean isMember(Seat seat, long at) {
    return access(seat, at)
        .filter(one -> one.member() && one.records().stream().allMatch(id -> ackedAt(id) < at))
        .isPresent();
  }
}
