package org.blindrelay.fleet.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.Holding;
import org.blindrelay.fleet.record.SpaceRecord;
import org.blindrelay.fleet.record.WorkerRecord;

/** What all the records say about one space: who wrote what, who held what, and what was acked. */
public final class SpaceLedger {
  private static final Holding NOTHING = new Holding(Map.of(), 0, 0);

  /**
   * One follower of the space.
   *
   * @param stored when a live device stored each bundle
   */
  public record Member(DeviceRecord device, SpaceRecord log, Chain chain, Map<Long, Long> stored) {}

  private final int space;
  private final Holding preloaded;
  private final Map<Long, Long> firstAcks = new HashMap<>();
  private final Map<Integer, Member> members = new TreeMap<>();

  /** For each member and author, the member's count of bundles from each mark at which it grew. */
  private final Map<Integer, Map<Integer, NavigableMap<Integer, Integer>>> counts = new HashMap<>();

  private SpaceLedger(int space, Holding preloaded, Map<DeviceRecord, SpaceRecord> logs) {
    this.space = space;
    this.preloaded = preloaded;
    for (SpaceRecord log : logs.values()) {
      log.acks().forEach(ack -> firstAcks.merge(ack.bundle(), ack.at(), Math::min));
    }
    logs.forEach(
        (device, log) -> {
          Map<Long, Long> stored = new HashMap<>();
          log.stored().forEach(event -> stored.putIfAbsent(event.bundle(), event.at()));
          members.put(device.device(), new Member(device, log, new Chain(log, firstAcks), stored));
          counts.put(device.device(), countsOf(log.verifiedStore()));
        });
  }

  /** Visits each space that any device recorded, building one ledger at a time. */
  public static void forEach(List<WorkerRecord> records, Consumer<SpaceLedger> visitor) {
    Map<Integer, Holding> preloaded = new HashMap<>();
    Map<Integer, Map<DeviceRecord, SpaceRecord>> spaces = new TreeMap<>();
    for (WorkerRecord worker : records) {
      preloaded.putAll(worker.preloaded());
      for (DeviceRecord device : worker.devices()) {
        for (SpaceRecord log : device.spaces()) {
          spaces.computeIfAbsent(log.space(), unused -> new IdentityHashMap<>()).put(device, log);
        }
      }
    }
    spaces.forEach(
        (space, logs) ->
            visitor.accept(new SpaceLedger(space, preloaded.getOrDefault(space, NOTHING), logs)));
  }

  private static Map<Integer, NavigableMap<Integer, Integer>> countsOf(
      List<Holding> verifiedStore) {
    Map<Integer, NavigableMap<Integer, Integer>> byAuthor = new HashMap<>();
    for (int mark = 0; mark < verifiedStore.size(); mark++) {
      for (Map.Entry<Integer, Integer> count : verifiedStore.get(mark).bundles().entrySet()) {
        byAuthor
            .computeIfAbsent(count.getKey(), unused -> new TreeMap<>())
            .put(mark, count.getValue());
      }
    }
    return byAuthor;
  }

  public int space() {
    return space;
  }

  public List<Member> members() {
    return new ArrayList<>(members.values());
  }

  /** When anyone was first told that an attachment is saved. */
  public long ackedAt(SpaceRecord.Attached attachment) {
    return firstAcks.getOrDefault(attachment.id(), Chain.NEVER);
  }

  /** Whether a member wrote any of the history, or made an edit since, sealed or not. */
  boolean hasWritten(Member member) {
    return preloaded.bundles().containsKey(member.device.device())
        || !member.chain.bundles().isEmpty()
        || member.log.verifiedStore().stream().anyMatch(holding -> holding.edits() > 0);
  }

  Holding preloaded() {
    return preloaded;
  }

  /** How many of an author's bundles from the run a device held. Negative if it lacked history. */
  int held(int device, int mark, int author) {
    NavigableMap<Integer, Integer> series = counts.getOrDefault(device, Map.of()).get(author);
    Map.Entry<Integer, Integer> count = series == null ? null : series.floorEntry(mark);
    return (count == null ? 0 : count.getValue()) - preloaded.bundles().getOrDefault(author, 0);
  }

  /** Whether a device held one of an author's edits at a mark. */
  boolean holdsEdit(int device, int mark, Member author, int edit) {
    return edit < author.chain.edits(held(device, mark, author.device.device()));
  }
}
