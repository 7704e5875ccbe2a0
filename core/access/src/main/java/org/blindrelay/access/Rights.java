package org.blindrelay.access;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * Which records and grants are in effect. Every answer depends only on the set of records.
 *
 * <p>A removal <em>ends</em> the target's grants that do not follow it, or if it closes a demotion
 * just the higher of those. It <em>undercuts</em> what the target did under those grants and the
 * remover had not seen, unless that was {@linkplain AdmittedRecords admitted} since. A record
 * <em>stands</em> if its authority stands and no effective removal undercuts it. A removal that
 * fails still {@linkplain UndoneRemovals suspends} its target: the device has no role, though what
 * it wrote keeps its effect.
 */
public final class Rights {
  private final RecordGraph graph;
  private final Organization organization;
  private final AdmittedRecords admitted;

  /** Records that are taken to be undercut, whatever the others say. Usually there are none. */
  private final Set<Hash> discounted;

  private final Set<PublicKey> regranted = new TreeSet<>();
  private final List<AccessRecord> removals = new ArrayList<>();
  private final Map<PublicKey, List<AccessRecord>> removalsOf = new HashMap<>();
  private final Map<PublicKey, List<AccessRecord>> grantsOf = new LinkedHashMap<>();

  /** The roles of the members that were asked about since the last record came. */
  private final Map<PublicKey, Role> knownRoles = new HashMap<>();

  /** Null from the arrival of a removal until the next question. */
  private @Nullable Disputes disputes;

  /** For each administrator's record that does not stand, a removal that is to blame. */
  private final Map<Hash, Hash> fallen = new HashMap<>();

  /** Made anew with {@link #disputes}. */
  private @Nullable UndoneRemovals undone;

  /** The targets of the failed removals. A grant to one can change which of those are ignored. */
  private final Set<PublicKey> contested = new HashSet<>();

  private final List<AccessRecord> ignored = new ArrayList<>();

  Rights(RecordGraph graph, Organization organization, Set<Hash> discounted) {
    this.organization = organization;
    this.discounted = discounted;
    this.graph = graph;
    this.admitted = new AdmittedRecords(graph);
  }

  void add(AccessRecord record) {
    knownRoles.clear();
    for (Grant grant : record.grants()) {
      if (grantsOf.containsKey(grant.device().id())) {
        regranted.add(grant.device().id());
      }
      grantsOf.computeIfAbsent(grant.device().id(), id -> new ArrayList<>(1)).add(record);
    }
    if (record.action() instanceof Action.Remove remove) {
      removals.add(record);
      removalsOf.computeIfAbsent(remove.device(), id -> new ArrayList<>(1)).add(record);
      disputes = null;
    } else if (admitted.add(record)
        || record.grants().stream().anyMatch(each -> contested.contains(each.device().id()))) {
      disputes = null;
    } else if (disputes != null) {
      judge(record, disputes);
      undone().add(record);
    }
  }

  /** The device's role, or null if it is no member. */
  public @Nullable Role role(PublicKey device) {
    Role known = knownRoles.get(device);
    return known != null ? known : knownRoles.computeIfAbsent(device, this::highestCurrentRole);
  }

  private @Nullable Role highestCurrentRole(PublicKey device) {
    Role best = null;
    for (AccessRecord record : currentGrants(device)) {
      Role role = record.roleOf(device);
      best = best == null || role.includes(best) ? role : best;
    }
    return best;
  }

  /** The live grants that no later one, even a suspended one, has lowered, in order of arrival. */
  public List<AccessRecord> currentGrants(PublicKey device) {
    List<AccessRecord> current = unlowered(unendedGrants(device), device);
    current.removeIf(grant -> undone().suspender(device, grant.id()) != null);
    return current;
  }

  private List<AccessRecord> unlowered(List<AccessRecord> grants, PublicKey device) {
    List<AccessRecord> current = new ArrayList<>(grants);
    current.removeIf(grant -> grants.stream().anyMatch(other -> lowers(other, grant, device)));
    return current;
  }

  /**
   * The lowest of the grants that have lowered the device's role while a higher one is still live,
   * and that no later grant has raised again. Until a removal ends the higher ones, what the device
   * did under them stays in effect, and a concurrent one still gives it its role.
   */
  public List<AccessRecord> openDemotions(PublicKey device) {
    List<AccessRecord> open = demotionsAmong(currentGrants(device), device);
    List<AccessRecord> lowest = new ArrayList<>(open);
    lowest.removeIf(
        grant -> !open.stream().allMatch(other -> other.gives(device, grant.roleOf(device))));
    return lowest;
  }

  /**
   * The grants that lowered the device's role while a higher one is still live, and that a later
   * one has raised or lowered again, in order of arrival.
   */
  public List<AccessRecord> supersededDemotions(PublicKey device) {
    List<AccessRecord> live = unendedGrants(device);
    List<AccessRecord> superseded = new ArrayList<>(live);
    superseded.removeIf(
        grant ->
            undone().suspender(device, grant.id()) != null
                || live.stream().noneMatch(other -> lowers(grant, other, device))
                || live.stream()
                    .noneMatch(
                        other -> raises(other, grant, device) || lowers(other, grant, device)));
    return superseded;
  }

  /**
   * The grants that have lowered a suspended device's role while a higher one is unended, and that
   * no later grant has raised again. They are open demotions but for the suspension.
   */
  public List<AccessRecord> suspendedDemotions(PublicKey device) {
    return demotionsAmong(suspension(device) == null ? List.of() : unendedGrants(device), device);
  }

  private List<AccessRecord> demotionsAmong(List<AccessRecord> grants, PublicKey device) {
    List<AccessRecord> unended = unendedGrants(device);
    List<AccessRecord> demotions = new ArrayList<>(grants);
    demotions.removeIf(
        grant ->
            unended.stream().noneMatch(other -> lowers(grant, other, device))
                || unended.stream().anyMatch(other -> raises(other, grant, device)));
    return demotions;
  }

  /** The superseded demotions, and then the open ones. */
  public List<AccessRecord> unclosedDemotions(PublicKey device) {
    List<AccessRecord> unclosed = new ArrayList<>();
    if (regranted.contains(device)) {
      unclosed.addAll(supersededDemotions(device));
      unclosed.addAll(openDemotions(device));
    }
    return unclosed;
  }

  private boolean raises(AccessRecord later, AccessRecord earlier, PublicKey device) {
    return !earlier.gives(device, later.roleOf(device)) && graph.follows(later.id(), earlier.id());
  }

  private boolean lowers(AccessRecord later, AccessRecord earlier, PublicKey device) {
    return !later.gives(device, earlier.roleOf(device)) && graph.follows(later.id(), earlier.id());
  }

  /** The device's grants that stand and that no removal ends or suspends, in order of arrival. */
  public List<AccessRecord> liveGrants(PublicKey device) {
    List<AccessRecord> live = new ArrayList<>(allGrants(device));
    live.removeIf(record -> !isLive(device, record.id()));
    return live;
  }

  /**
   * The standing grants that give the device at least the role that this one does, and that it may
   * have had when it got this one. Whatever takes that role from one of them reaches this one too.
   */
  public List<AccessRecord> standIns(PublicKey device, AccessRecord grant) {
    Role role = grant.roleOf(device);
    List<AccessRecord> standing = new ArrayList<>(allGrants(device));
    standing.removeIf(other -> !stands(other.id()));
    List<AccessRecord> others = new ArrayList<>(standing);
    others.removeIf(other -> !other.gives(device, role) || graph.follows(other.id(), grant.id()));
    for (AccessRecord removal : removalsOf(device)) {
      if (((Action.Remove) removal.action()).reaches(grant)) {
        boolean ends = graph.wouldEnd(removal.id(), grant.id());
        others.removeIf(other -> graph.wouldEnd(removal.id(), other.id()) != ends);
      }
    }
    for (AccessRecord lower : standing) {
      if (!lower.gives(device, role)
          && standing.stream().anyMatch(earlier -> lowers(lower, earlier, device))) {
        boolean isPast = graph.follows(grant.id(), lower.id());
        others.removeIf(other -> graph.follows(other.id(), lower.id()) != isPast);
      }
    }
    return others;
  }

  /** The records that ever gave the device a role, in order of arrival. */
  public List<AccessRecord> allGrants(PublicKey device) {
    return Collections.unmodifiableList(grantsOf.getOrDefault(device, List.of()));
  }

  /** Every device that was ever given a role. */
  public Set<PublicKey> everGranted() {
    return Collections.unmodifiableSet(grantsOf.keySet());
  }

  /** The devices with more than one grant, in order of id. No other can have been demoted. */
  public Set<PublicKey> regranted() {
    return Collections.unmodifiableSet(regranted);
  }

  /** Whether the role that a record gave a device is still in effect. */
  public boolean isLive(PublicKey device, Hash grant) {
    return isUnended(device, grant)
        && (undone().isEmpty()
            || (undone().suspender(device, grant) == null && role(device) != null));
  }

  /** Why the device is out, if no effective removal says so; or null. */
  public @Nullable Suspension suspension(PublicKey device) {
    if (undone().isEmpty() || role(device) != null) {
      return null;
    }
    Suspension highest = null;
    for (AccessRecord grant : unlowered(unendedGrants(device), device)) {
      Hash removal = undone().suspender(device, grant.id());
      if (removal != null && (highest == null || grant.gives(device, highest.role()))) {
        highest = new Suspension(grant.roleOf(device), graph.get(removal));
      }
    }
    return highest;
  }

  /**
   * By member, a failed removal of it that is {@linkplain IgnoredRemovals ignored}, may have been
   * honest, and that no grant has answered.
   */
  public Map<PublicKey, AccessRecord> ignoredRemovals() {
    settled();
    Map<PublicKey, AccessRecord> open = new TreeMap<>();
    for (AccessRecord removal : ignored) {
      PublicKey target = ((Action.Remove) removal.action()).device();
      List<AccessRecord> grants = currentGrants(target);
      if (!grants.isEmpty()
          && grants.stream().allMatch(grant -> graph.wouldEnd(removal.id(), grant.id()))) {
        open.put(target, removal);
      }
    }
    return open;
  }

  /** The devices that have a {@link #suspension}, in order of id. */
  public Set<PublicKey> suspended() {
    Set<PublicKey> suspended = new TreeSet<>();
    if (!undone().isEmpty()) {
      everGranted().stream().filter(device -> suspension(device) != null).forEach(suspended::add);
    }
    return suspended;
  }

  private List<AccessRecord> unendedGrants(PublicKey device) {
    List<AccessRecord> unended = new ArrayList<>(allGrants(device));
    unended.removeIf(record -> !isUnended(device, record.id()));
    return unended;
  }

  private boolean isUnended(PublicKey device, Hash grant) {
    return stands(grant) && endings(device, grant).isEmpty();
  }

  /** Whether an administrator's record, other than a removal, is in effect. */
  public boolean stands(Hash record) {
    settled();
    return !fallen.containsKey(record);
  }

  /** The effective removals that end the role that a record gave a device. */
  public List<AccessRecord> endings(PublicKey device, Hash grant) {
    List<AccessRecord> endings = new ArrayList<>();
    for (AccessRecord removal : removalsOf.getOrDefault(device, List.of())) {
      if (takesEffect(removal.id()) && graph.wouldEnd(removal.id(), grant)) {
        endings.add(removal);
      }
    }
    return endings;
  }

  /** The effective removals that undercut an administrator's record itself. */
  public List<AccessRecord> undercutBy(AccessRecord record) {
    return undercutters(record).stream()
        .filter(this::takesEffect)
        .map(graph::get)
        .collect(toList());
  }

  /** Every removal, effective or not, in order of arrival. */
  public List<AccessRecord> removals() {
    return Collections.unmodifiableList(removals);
  }

  List<AccessRecord> removalsOf(PublicKey device) {
    return removalsOf.getOrDefault(device, List.of());
  }

  /** The admissions that name an access record, whether they stand or not. */
  public Set<AccessRecord> admissionsOfRecords() {
    return admitted.admissions();
  }

  public boolean takesEffect(Hash removal) {
    return settled().takesEffect(removal);
  }

  /** Whether a removal takes effect only because it is part of a cycle of removals. */
  public boolean isInCycle(Hash removal) {
    return settled().isInCycle(removal);
  }

  /** The removals that make one fail; none if it takes effect. */
  public Set<Hash> defeaters(Hash removal) {
    return settled().defeaters(removal);
  }

  /** The device's grants, and for each one that is not live, the removals that are to blame. */
  Set<Hash> evidence(PublicKey device) {
    Set<Hash> evidence = new HashSet<>();
    for (AccessRecord grant : allGrants(device)) {
      evidence.add(grant.id());
      endings(device, grant.id()).forEach(removal -> evidence.add(removal.id()));
      if (!stands(grant.id())) {
        evidence.add(requireNonNull(fallen.get(grant.id())));
      }
    }
    if (suspension(device) != null) {
      // Without those that defeat it, the device would take the undone removal for an effective
      // one.
      removals.forEach(removal -> evidence.add(removal.id()));
    }
    return evidence;
  }

  private UndoneRemovals undone() {
    settled();
    return requireNonNull(undone);
  }

  private Disputes settled() {
    if (disputes == null) {
      admitted.countNone();
      do {
        disputes = decide();
      } while (admitted.count(each -> stands(each.id()) && !undone().putsInDoubt(each)));
    }
    return disputes;
  }

  private Disputes decide() {
    Map<Hash, Set<Hash>> opponents = opponents();
    IgnoredRemovals rules = new IgnoredRemovals(graph, organization, opponents);
    Disputes decided = new Disputes(opponents);
    fallen.clear();
    graph.records().forEach(record -> judge(record, decided));
    undone = suspensions(decided, rules);
    return decided;
  }

  private UndoneRemovals suspensions(Disputes decided, IgnoredRemovals rules) {
    List<AccessRecord> failed = new ArrayList<>(removals);
    failed.removeIf(removal -> decided.takesEffect(removal.id()));
    contested.clear();
    ignored.clear();
    Set<Hash> inert = new HashSet<>();
    for (AccessRecord removal : failed) {
      contested.add(((Action.Remove) removal.action()).device());
      if (rules.isAnswerToRevoker(removal.id(), decided)
          || rules.isShutOutByRecoveryKey(removal.id(), decided)) {
        inert.add(removal.id());
      }
    }
    UndoneRemovals doubts = undoneBut(failed, inert);
    Predicate<AccessRecord> isBeyondDoubt =
        record -> !fallen.containsKey(record.id()) && !doubts.putsInDoubt(record);
    boolean more = inert.addAll(rules.ruledOut(failed, decided, this::allGrants, isBeyondDoubt));
    failed.stream()
        .filter(each -> inert.contains(each.id()) && !rules.isAnswerToRevoker(each.id(), decided))
        .forEach(ignored::add);
    return more ? undoneBut(failed, inert) : doubts;
  }

  private UndoneRemovals undoneBut(List<AccessRecord> failed, Set<Hash> inert) {
    Set<Hash> without = new HashSet<>(inert);
    List<AccessRecord> suspending = new ArrayList<>(failed);
    suspending.removeIf(removal -> without.contains(removal.id()));
    return new UndoneRemovals(
        graph,
        suspending,
        record -> {
          List<Hash> undercutters = undercutters(record);
          undercutters.removeAll(without);
          return undercutters;
        });
  }

  /** For each removal, those that undercut it or any record that its authority rests on. */
  private Map<Hash, Set<Hash>> opponents() {
    Map<Hash, Set<Hash>> against = new HashMap<>();
    Map<Hash, Set<Hash>> ofRemovals = new LinkedHashMap<>();
    Set<Hash> without = new HashSet<>();
    for (AccessRecord record : graph.records()) {
      if (discounted.contains(record.id()) || without.contains(record.authority())) {
        without.add(record.id());
      } else if (record.action().requires() == Role.ADMIN) {
        Set<Hash> all = against.getOrDefault(record.authority(), Set.of());
        List<Hash> own = undercutters(record);
        if (!own.isEmpty()) {
          all = new HashSet<>(all);
          all.addAll(own);
        }
        (record.action() instanceof Action.Remove ? ofRemovals : against).put(record.id(), all);
      }
    }
    if (!without.isEmpty()) {
      ofRemovals.replaceAll(
          (removal, all) -> all.stream().filter(id -> !without.contains(id)).collect(toSet()));
    }
    return ofRemovals;
  }

  private void judge(AccessRecord record, Disputes decided) {
    if (record.action().requires() == Role.ADMIN) {
      Hash blamed = discounted.contains(record.id()) ? record.id() : fallen.get(record.authority());
      for (Hash removal : undercutters(record)) {
        blamed = blamed == null && decided.takesEffect(removal) ? removal : blamed;
      }
      if (blamed != null) {
        fallen.put(record.id(), blamed);
      }
    }
  }

  private List<Hash> undercutters(AccessRecord record) {
    List<Hash> undercutters = new ArrayList<>();
    for (AccessRecord removal : removalsOf.getOrDefault(record.author(), List.of())) {
      boolean accepted =
          graph.follows(removal.id(), record.id())
              && (record.founds()
                  || !((Action.Remove) removal.action()).overruled().contains(record.id()));
      if (!accepted
          && graph.wouldEnd(removal.id(), record.authority())
          && !admitted.survives(record.id(), removal.id())) {
        undercutters.add(removal.id());
      }
    }
    return undercutters;
  }
}
