package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.EpochKeys;
import org.blindrelay.client.auth.keys.Sealed;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.format.Hash;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.jspecify.annotations.Nullable;

/**
 * What one space's admins have stated in its encrypted notes.
 *
 * <p>Each fact is a multi-value register. A note replaces the values of the notes that it follows,
 * and of concurrent values the lesser right holds. So the result is a function of the set of
 * records.
 */
final class Facts {
  /** With the longest names, a note stays under the size limit of an item. */
  private static final int MAX_PER_NOTE = 1000;

  /** A value, and the note that has it. */
  record Stated(Hash note, String value) {}

  /** That a note called a device's owner by another name. */
  record Restated(Hash note, String before, String after) {}

  private final EpochKeys keys;
  private final Map<Fact, List<Stated>> stated = new HashMap<>();
  private final Map<Fact, List<Stated>> formerRoles = new HashMap<>();
  private final Set<Restated> restated = new HashSet<>();
  private final Set<Hash> lackedKeys = new HashSet<>();
  private byte[] grounds = {};
  private int recordsRead;
  private Hash lastRead = Hash.ZERO;
  private @Nullable Hash lastOnRoles;
  private boolean hasRivalRosters;
  private boolean everNamedApprovers;
  private Object version = new Object();

  Facts(EpochKeys keys) {
    this.keys = keys;
  }

  static void record(AuthContext auth, Hash space, Hash epoch, Map<Fact, String> values) {
    ContentKey key = requireNonNull(auth.keys.key(space, epoch));
    List<List<Map.Entry<Fact, String>>> notes = new ArrayList<>();
    // An earlier release passes over all of a note that has a kind which it does not know.
    new TreeMap<>(values)
        .entrySet().stream()
            .collect(groupingBy(each -> each.getKey().kind().note(), TreeMap::new, toList()))
            .values()
            .forEach(part -> notes.addAll(Chunks.of(part, MAX_PER_NOTE)));
    for (List<Map.Entry<Fact, String>> some : notes) {
      byte[] sealed =
          Sealed.FACTS.sealList(
              key,
              some,
              (out, each) -> each.getKey().encode(out).string(each.getValue()),
              auth.random);
      auth.recorder.record(
          space, new Action.Note(List.of(epoch), sealed), Wrapping.NONE, new Batch());
    }
  }

  /**
   * Takes in the new notes that count.
   *
   * @param newGrounds differs whenever an earlier note may have come to count, or ceased to
   */
  Facts catchUp(SpaceAccess access, byte[] newGrounds, Predicate<AccessRecord> counts) {
    List<AccessRecord> records = access.records();
    if (!Arrays.equals(grounds, newGrounds)
        || recordsRead > records.size()
        || (recordsRead > 0 && !records.get(recordsRead - 1).id().equals(lastRead))
        || lackedKeys.stream().anyMatch(epoch -> keys.key(access.space(), epoch) != null)) {
      stated.clear();
      formerRoles.clear();
      lastOnRoles = null;
      hasRivalRosters = false;
      everNamedApprovers = false;
      restated.clear();
      lackedKeys.clear();
      recordsRead = 0;
      grounds = newGrounds;
      version = new Object();
    }
    for (; recordsRead < records.size(); recordsRead++) {
      AccessRecord record = records.get(recordsRead);
      if (record.action() instanceof Action.Note note && counts.test(record)) {
        read(access, record.id(), note);
      }
      lastRead = record.id();
    }
    return this;
  }

  private void read(SpaceAccess access, Hash id, Action.Note note) {
    ContentKey key = keys.key(access.space(), note.epochs().get(0));
    if (key == null) {
      lackedKeys.add(note.epochs().get(0));
      return;
    }
    for (Map.Entry<Fact, String> each :
        Sealed.FACTS.openList(
            key, note.sealedEntries(), in -> Map.entry(Fact.decode(in), in.string()))) {
      if (each.getKey().allows(each.getValue())) {
        take(access, each.getKey(), new Stated(id, each.getValue()));
      }
    }
    version = new Object();
  }

  private void take(SpaceAccess access, Fact fact, Stated news) {
    List<Stated> values = stated.computeIfAbsent(fact, unused -> new ArrayList<>(1));
    List<Stated> replaced = new ArrayList<>(values);
    replaced.removeIf(old -> !access.follows(news.note, old.note));
    values.removeAll(replaced);
    values.add(news);
    if (fact.givesRoles()) {
      hasRivalRosters |= lastOnRoles != null && !access.follows(news.note, lastOnRoles);
      lastOnRoles = news.note;
      everNamedApprovers |= news.value.equals(Fact.APPROVER);
      replaced.forEach(
          old -> formerRoles.computeIfAbsent(fact, unused -> new ArrayList<>(1)).add(old));
    }
    String before = lesser(fact, replaced);
    if (fact.kind() == Fact.Kind.OWNER && !before.isEmpty() && !before.equals(news.value)) {
      restated.add(new Restated(news.note, before, news.value));
    }
  }

  private static String lesser(Fact fact, List<Stated> values) {
    return values.stream().map(Stated::value).reduce(fact::lesser).orElse("");
  }

  /** Equal to an earlier one only if no fact has changed since. */
  Object version() {
    return version;
  }

  /** Whether every note that counts could be opened. */
  boolean isWhole() {
    return lackedKeys.isEmpty();
  }

  String get(Fact fact) {
    return lesser(fact, rivals(fact));
  }

  /** The values that no note has replaced. */
  List<Stated> rivals(Fact fact) {
    return stated.getOrDefault(fact, List.of());
  }

  /** Whether any two notes on roles were ever written apart. */
  boolean hasRivalRosters() {
    return hasRivalRosters;
  }

  /** The value that a fact on roles had for the author of a note, once that was written. */
  String asOf(SpaceAccess access, Fact fact, Hash note) {
    List<Stated> seen = new ArrayList<>(formerRoles.getOrDefault(fact, List.of()));
    seen.addAll(rivals(fact));
    seen.removeIf(each -> !access.follows(note, each.note));
    List<Stated> last = new ArrayList<>();
    for (Stated each : seen) {
      last.removeIf(old -> access.follows(each.note, old.note));
      last.add(each);
    }
    return lesser(fact, last);
  }

  /** Whether any roster has ever made anyone an approver. */
  boolean everNamedApprovers() {
    return everNamedApprovers;
  }

  /** With those that no longer hold. */
  Set<Fact> everStated() {
    return stated.keySet();
  }

  Set<Restated> restated() {
    return restated;
  }

  /** Those of one kind that have a value, in order. */
  List<Fact> holding(Fact.Kind kind) {
    return stated.keySet().stream()
        .filter(fact -> fact.kind() == kind && !get(fact).isEmpty())
        .sorted()
        .collect(toList());
  }

  /** A copy of all that holds. */
  Map<Fact, String> all() {
    Map<Fact, String> all = new HashMap<>();
    stated.forEach((fact, values) -> all.put(fact, lesser(fact, values)));
    all.values().removeIf(String::isEmpty);
    return all;
  }
}
