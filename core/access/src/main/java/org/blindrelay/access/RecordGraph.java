package org.blindrelay.access;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * A space's access records, and which follow which.
 *
 * <p>Only administrators' records are <em>ordered</em>: each lies on a chain, and every record has
 * a vector clock over the chains, so "does A follow B" is one comparison. There are about as many
 * chains as administrators ever worked at once. How records fall on chains depends on the order of
 * arrival; the answers do not.
 */
final class RecordGraph {
  private static final int UNORDERED = -1;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Node(AccessRecord record, int chain, int[] clock) {}

  private final Map<Hash, Node> nodes = new HashMap<>();
  private final List<AccessRecord> arrivals = new ArrayList<>();
  private final List<Integer> chainLengths = new ArrayList<>();
  private final Set<Hash> heads = new TreeSet<>();
  private final Set<Hash> headsButRequests = new TreeSet<>();

  /** Adds a record whose needs are here. */
  void add(AccessRecord record) {
    int[] clock = new int[chainLengths.size()];
    for (Hash need : record.needs()) {
      int[] earlier = node(need).clock;
      for (int i = 0; i < earlier.length; i++) {
        clock[i] = Math.max(clock[i], earlier[i]);
      }
    }
    int chain = UNORDERED;
    if (record.action().requires() == Role.ADMIN) {
      chain = chainEndingBefore(clock);
      clock = Arrays.copyOf(clock, chainLengths.size());
      chainLengths.set(chain, ++clock[chain]);
      record.needs().forEach(heads::remove);
      heads.add(record.id());
      if (!(record.action() instanceof Action.RequestErasure)) {
        record.needs().forEach(headsButRequests::remove);
        headsButRequests.add(record.id());
      }
    }
    nodes.put(record.id(), new Node(record, chain, clock));
    arrivals.add(record);
  }

  private int chainEndingBefore(int[] clock) {
    for (int chain = 0; chain < clock.length; chain++) {
      if (clock[chain] == chainLengths.get(chain)) {
        return chain;
      }
    }
    chainLengths.add(0);
    return clock.length;
  }

  /** Whether {@code earlier}, an administrator's record, is {@code later} or in its past. */
  boolean follows(Hash later, Hash earlier) {
    Node before = node(earlier);
    int[] clock = node(later).clock;
    return before.chain < clock.length && clock[before.chain] >= before.clock[before.chain];
  }

  /** Whether a removal, if it takes effect, ends a grant of its target. */
  boolean wouldEnd(Hash removal, Hash grant) {
    Action.Remove remove = (Action.Remove) get(removal).action();
    Action.Demotion closes = remove.closes();
    return !follows(grant, removal)
        && remove.reaches(get(grant))
        && !(closes != null
            && isGrantBefore(closes.grant(), removal)
            && follows(grant, closes.grant()));
  }

  private boolean isGrantBefore(Hash id, Hash later) {
    AccessRecord record = find(id);
    return record != null && record.action() instanceof Action.Add && follows(later, id);
  }

  @Nullable AccessRecord find(Hash id) {
    Node node = nodes.get(id);
    return node == null ? null : node.record;
  }

  AccessRecord get(Hash id) {
    return node(id).record;
  }

  /** All records, each after its needs. */
  List<AccessRecord> records() {
    return Collections.unmodifiableList(arrivals);
  }

  /** The administrators' records that no other administrator's record names. */
  List<Hash> heads() {
    return new ArrayList<>(heads);
  }

  /** What the heads would be without the requests for erasure. */
  List<Hash> headsButRequests() {
    return new ArrayList<>(headsButRequests);
  }

  /** These records and their past, each after its needs. */
  List<Hash> withPast(Collection<Hash> ids) {
    Set<Hash> wanted = new HashSet<>(ids);
    List<Hash> past = new ArrayList<>();
    for (int i = arrivals.size() - 1; i >= 0; i--) {
      AccessRecord record = arrivals.get(i);
      if (wanted.contains(record.id())) {
        wanted.addAll(record.needs());
        past.add(record.id());
      }
    }
    Collections.reverse(past);
    return past;
  }

  private Node node(Hash id) {
    Node node = nodes.get(id);
    if (node == null) {
      throw new FormatException("access record " + id.brief() + " is missing");
    }
    return node;
  }
}
