package org.blindrelay.fleet.rig;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.blindrelay.client.Device;
import org.blindrelay.client.Space;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.run.Reading;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;

/**
 * What a crew's sync must achieve, found once by letting each tablet sync by itself, ashore.
 *
 * @param ashore what the cluster holds before the crew arrives
 * @param brought what each tablet arrives with
 * @param readings for each space, a fingerprint of all its documents once all have synced
 */
record Survey(
    Holdings ashore,
    Map<Integer, Holdings> brought,
    Map<Integer, Long> readings,
    Distinct all,
    Distinct text) {

  /** The bytes that only the crew has, and those that none of the crew has. */
  record Distinct(long up, long down) {}

  static Survey take(Stage stage, List<Integer> crew) {
    Map<Integer, List<Entry>> before = new ConcurrentHashMap<>();
    Tasks.forEach(crew, tablet -> before.put(tablet, list(stage, tablet)));
    Set<Entry> aboard = new HashSet<>();
    before.values().forEach(aboard::addAll);
    Set<Hash> unsaved = unsaved(stage, aboard);
    Tasks.forEach(
        crew,
        tablet -> {
          try (Device device = stage.open(tablet)) {
            Stage.catchUp(device);
          }
        });
    Set<Entry> after = ConcurrentHashMap.newKeySet();
    Map<Integer, Long> readings = new ConcurrentHashMap<>();
    Map<Integer, Set<Integer>> readers = readers(stage.kit().fleet(), crew);
    Tasks.forEach(
        readers.entrySet(),
        reader -> {
          try (Device device = stage.open(reader.getKey())) {
            Stage.catchUp(device);
            after.addAll(Entry.in(stage.kit(), reader.getKey(), device, Map.of()));
            reader.getValue().forEach(n -> readings.merge(n, read(device, n), Survey::same));
          }
        });

    // A tablet seals its last bundles when it syncs.
    List<Entry> sealed =
        after.stream().filter(e -> !aboard.contains(e) && crew.contains(e.author())).toList();
    sealed.forEach(entry -> unsaved.add(entry.id()));
    Map<Integer, Holdings> brought = new HashMap<>();
    before.forEach(
        (tablet, entries) -> {
          sealed.stream().filter(entry -> entry.author() == tablet).forEach(entries::add);
          brought.put(tablet, Holdings.of(entries));
        });
    List<Entry> up = after.stream().filter(entry -> unsaved.contains(entry.id())).toList();
    List<Entry> ashore = after.stream().filter(entry -> !unsaved.contains(entry.id())).toList();
    List<Entry> down = ashore.stream().filter(entry -> !aboard.contains(entry)).toList();
    return new Survey(
        Holdings.of(ashore),
        brought,
        readings,
        new Distinct(bytes(up, true), bytes(down, true)),
        new Distinct(bytes(up, false), bytes(down, false)));
  }

  private static List<Entry> list(Stage stage, int tablet) {
    try (Device device = stage.open(tablet)) {
      return Entry.in(stage.kit(), tablet, device, Map.of());
    }
  }

  private static Set<Hash> unsaved(Stage stage, Set<Entry> entries) {
    Set<Hash> unsaved = new HashSet<>();
    entries.stream()
        .collect(groupingBy(Entry::space, mapping(Entry::id, toList())))
        .forEach(
            (space, ids) -> {
              Set<Hash> nowhere = new HashSet<>(ids);
              stage
                  .missing(stage.kit().roster().spaceId(space), ids)
                  .forEach(lacked -> nowhere.retainAll(new HashSet<>(lacked)));
              unsaved.addAll(nowhere);
            });
    return unsaved;
  }

  /**
   * The spaces that each tablet reads whole. That takes longer than a sync, so only the first and
   * the last of a space's followers do.
   */
  static Map<Integer, Set<Integer>> readers(Fleet fleet, List<Integer> crew) {
    Map<Integer, Integer> first = new HashMap<>();
    Map<Integer, Integer> last = new HashMap<>();
    for (int tablet : crew) {
      for (int space : fleet.follows(tablet)) {
        first.putIfAbsent(space, tablet);
        last.put(space, tablet);
      }
    }
    return Stream.concat(first.entrySet().stream(), last.entrySet().stream())
        .collect(groupingBy(Map.Entry::getValue, mapping(Map.Entry::getKey, toSet())));
  }

  /** Reads every document of a space, with its photos. */
  static long read(Device device, int number) {
    Space space = device.space(Names.space(number));
    return space.documents().stream()
        .mapToLong(name -> Reading.fingerprint(space, number, name))
        .sum();
  }

  private static Long same(Long one, Long other) {
    if (!one.equals(other)) {
      throw new BlindrelayException("two tablets that have synced read a space differently");
    }
    return one;
  }

  private static long bytes(List<Entry> entries, boolean withPhotos) {
    return entries.stream().filter(e -> withPhotos || !e.isPhoto()).mapToLong(Entry::bytes).sum();
  }
}
