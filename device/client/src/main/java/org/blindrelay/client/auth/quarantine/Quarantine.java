package org.blindrelay.client.auth.quarantine;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Suspension;
import org.blindrelay.client.auth.keys.KeptRequests;
import org.blindrelay.client.auth.keys.Trust;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.SizedCache;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Footprint;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Which bundles are held: a function of the items in the store, and of the revocation list.
 *
 * <p>A bundle has effect if an administrator admitted it, or if its grant stands and every removal
 * that ends the grant keeps it. A removal keeps its named heads and their earlier bundles, which
 * are traced once and then remembered. Until a removal settles an {@link OpenCase}, its {@link
 * Attestation} says what is held.
 *
 * <p>While none of the bundles that a removal names is here, the store is merely behind: those that
 * it has come before them, and the removal holds only those that its {@link KeptDigest} shows to be
 * a fork. Nor does it hold any before a named bundle whose past is damaged here.
 */
public final class Quarantine {
  /** A view keeps the rights that it was computed from, so it weighs as they do. */
  private static final long VIEW_BYTES = Footprint.LIMIT / 4;

  private static final byte[] EMPTY = {};

  /**
   * What follows from one state of a space's records.
   *
   * @param awaits the items whose arrival may matter, while a kept bundle is missing or damaged
   * @param untraced for each removal that cannot be traced, the position up to which it holds none
   * @param digests for those that have one, what it holds all the same
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record View<V extends Verdict>(
      Object stamp,
      RevocationList list,
      Predicate<Hash> awaits,
      byte[] version,
      byte[] settled,
      Set<Hash> admitted,
      Map<Hash, Long> untraced,
      Map<Hash, KeptDigest> digests,
      OpenCases<V> cases) {}

  public final LateBundles late;
  public final Attestations attestations;
  public final KeptMarks kept;
  private final Trust trust;
  private final VerifiedStore verifiedStore;
  private final Engine engine;
  private final Function<Hash, FormatLevel> levels;
  private final SizedCache<Hash, View<Attestation>> views = SizedCache.keepingSeveral(VIEW_BYTES);

  // The same as others see it, who lack the records and reinstatements that are not saved.
  private final Trust savedTrust;
  private final Attestations savedAttestations;
  private final SavedRecords savedRecords = new SavedRecords();
  private final SizedCache<Hash, View<Attestation>> savedViews =
      SizedCache.keepingSeveral(VIEW_BYTES);

  public Quarantine(
      VerifiedStore verifiedStore,
      Outbox outbox,
      Trust trust,
      Trust savedTrust,
      Supplier<@Nullable ClusterMap> cluster,
      Function<Hash, FormatLevel> levels) {
    this.levels = levels;
    this.trust = trust;
    this.late = new LateBundles(verifiedStore, outbox, trust);
    this.verifiedStore = verifiedStore;
    this.engine = verifiedStore.store().engine();
    this.kept = new KeptMarks(engine);
    this.attestations = new Attestations(verifiedStore, trust, kept, cluster);
    this.savedTrust = savedTrust;
    this.savedAttestations = new Attestations(verifiedStore, savedTrust, kept, cluster);
    verifiedStore.observe(this::arrived);
  }

  public void arrived(Item item) {
    PublicKey author = LateBundles.authorOf(item);
    if (author != null && !isPlain(verifiedStore.access(item.space()))) {
      SpaceAccess access = verifiedStore.access(item.space());
      if (trust.isRevokedOther(author)) {
        late.arrived(OpenCase.revoked(author), item);
      }
      OpenCase.possible(access.rights(), author).forEach(open -> late.arrived(open, item));
    }
    for (SizedCache<Hash, View<Attestation>> cache : List.of(views, savedViews)) {
      View<Attestation> view = cache.get(item.space());
      if (view != null && view.awaits.test(item.id())) {
        cache.remove(item.space());
      }
    }
  }

  /** Whether nothing has ever been taken from anyone in the space, as is usual. */
  private boolean isPlain(SpaceAccess access) {
    return access.rights().removals().isEmpty()
        && access.rights().regranted().isEmpty()
        && trust.list().entries().isEmpty();
  }

  public boolean hasOpenCase(SpaceAccess access, PublicKey device) {
    return !isPlain(access) && !cases(access).of(device).isEmpty();
  }

  public OpenCases<Attestation> cases(SpaceAccess access) {
    return view(access).cases;
  }

  /** The documents that await the recovery key, each with the requests for it that count. */
  public SortedMap<Topic, SortedSet<Hash>> requestedErasures(SpaceAccess access) {
    return access
        .erasures()
        .requested(
            id ->
                !cases(access).mayBeLate(access.record(id))
                    && KeptRequests.stands(access, cases(access).rights(), id));
  }

  public boolean isHeld(Hash bundle, BundleHeader header) {
    SpaceAccess access = verifiedStore.access(header.context().space());
    return !isPlain(access) && isHeld(access, view(access), bundle, header);
  }

  private boolean isHeld(SpaceAccess access, View<?> view, Hash bundle, BundleHeader header) {
    ChangeContext context = header.context();
    // A grant that is not here is damaged; the version changes once it is mended.
    if (!access.has(context.grant()) || view.admitted.contains(bundle)) {
      return false;
    }
    Rights rights = view.cases.rights();
    List<AccessRecord> endings = rights.endings(context.author(), context.grant());
    Predicate<Verdict> holds =
        verdict -> endings.isEmpty() ? verdict.mayBeLate(bundle) : verdict.isLate(bundle);
    return (!hasGrant(access, rights, header) && !outlivesItsGrant(access, bundle, context.grant()))
        || endings.stream().anyMatch(removal -> holds(access, view, removal.id(), bundle))
        || view.cases.of(context.author()).stream()
            .anyMatch(
                open ->
                    concerns(access, open, bundle, header) && holds.test(view.cases.verdict(open)));
  }

  /** Earlier releases took no other grant for the cited one, and what they held stays held. */
  private static boolean hasGrant(SpaceAccess access, Rights rights, BundleHeader header) {
    ChangeContext context = header.context();
    return rights.stands(context.grant())
        || (header.version().compareTo(FormatVersion.V0_5) >= 0
            && !rights.standIns(context.author(), access.record(context.grant())).isEmpty());
  }

  /** Whether its grant only looks late after a restore, and a writer of 0.3.0 spoke for it. */
  private boolean outlivesItsGrant(SpaceAccess access, Hash bundle, Hash grant) {
    OpenCases<Attestation> cases = cases(access);
    List<OpenCase> against = cases.against(grant);
    return access.rights().stands(grant)
        && !against.isEmpty()
        && against.stream()
            .map(cases::verdict)
            .allMatch(
                each ->
                    each.isDated()
                        && !each.isLate(bundle)
                        && each.writersFor(bundle).anyMatch(by -> !cases.isWriterInDoubt(by)));
  }

  /** Whether a case against its author would hold a bundle that came late. */
  public boolean concerns(SpaceAccess access, OpenCase open, Hash bundle, BundleHeader header) {
    Hash record = open.record();
    return open.reaches(access, header)
        && !(record != null && kept.keeps(access.space(), record, bundle));
  }

  /** What a removal that this device records is to leave out. Use it only until the next record. */
  public final class Doubts {
    private final SpaceAccess access;
    private final View<Verdict> view;

    private Doubts(SpaceAccess access, View<Verdict> view) {
      this.access = access;
      this.view = view;
    }

    public boolean covers(Hash bundle, BundleHeader header) {
      return isHeld(access, view, bundle, header);
    }

    public Set<Hash> lateRecordsOf(PublicKey device) {
      Set<Hash> records = new TreeSet<>();
      view.cases.of(device).forEach(open -> records.addAll(view.cases.lateRecords(open)));
      return records;
    }
  }

  /**
   * All that the replicas call late, and all that this device has reason to think late. Another
   * member's word is none, or a reader could have saved work left out of a removal.
   *
   * @param dated a case on which it has just heard the replicas, so that no member's word counts
   */
  public Doubts doubts(SpaceAccess access, @Nullable OpenCase dated) {
    return new Doubts(
        access,
        compute(
            access,
            trust.list(),
            new OpenCases<>(
                access,
                trust,
                open ->
                    either(
                        late.belief(access.space(), open),
                        attestations.of(access, open),
                        open.equals(dated)),
                // Work under a grant that proves late is held whatever the removal keeps.
                (verdict, grant) -> false),
            verdict -> Set.of(),
            verdict -> Set.of()));
  }

  private Verdict either(Verdict belief, Attestation attestation, boolean isFresh) {
    Predicate<Hash> recorded = item -> !isFresh && attestation.isLate(item);
    boolean restored = attestations.isRestored();
    return new Verdict() {
      @Override
      public boolean isLate(Hash item) {
        return (belief.isLate(item) || recorded.test(item)) && !attestation.proves(item, restored);
      }

      @Override
      public boolean mayBeLate(Hash item) {
        return (belief.mayBeLate(item) || recorded.test(item))
            && !attestation.proves(item, restored);
      }
    };
  }

  /** Whether any bundle of the space can be {@linkplain #isUnsettled unsettled}. */
  public boolean hasUnsettled(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    if (isPlain(access)) {
      return false;
    }
    View<Attestation> view = view(access);
    return !view.untraced.isEmpty()
        || view.cases.all().stream()
            .anyMatch(open -> open.record() != null || late.belief(space, open).hasDoubts());
  }

  /**
   * Whether a bundle has effect although a removal may have meant to hold it: one that cannot be
   * traced here yet, or one that failed and suspends the author. So is one that the replicas may
   * call late, while no record has their word.
   */
  public boolean isUnsettled(Hash bundle, BundleHeader header) {
    ChangeContext context = header.context();
    SpaceAccess access = verifiedStore.access(context.space());
    if (!access.has(context.grant())
        || isHeld(bundle, header)
        || view(access).admitted.contains(bundle)) {
      return false;
    }
    Rights rights = cases(access).rights();
    List<AccessRecord> removals = rights.endings(context.author(), context.grant());
    Suspension suspension = rights.suspension(context.author());
    if (suspension != null
        && suspension.removal().action() instanceof Action.Remove failed
        && failed.device().equals(context.author())) {

      removals.add(suspension.removal());
    }
    return removals.stream().anyMatch(removal -> !kept.keeps(access.space(), removal.id(), bundle))
        || cases(access).of(context.author()).stream()
            .anyMatch(open -> awaitsDating(access, open, bundle, header))
        || access.lineOf(context.grant()).stream().anyMatch(grant -> awaitsDating(access, grant));
  }

  /** Whether {@link #isHeld} says of such bundles what it would if the whole log were here. */
  public boolean isDecidedWithoutLog(ChangeContext context) {
    SpaceAccess access = verifiedStore.access(context.space());
    if (isPlain(access)) {
      return true;
    }
    View<Attestation> view = view(access);
    Rights rights = view.cases.rights();
    return access.has(context.grant())
        && view.cases.of(context.author()).isEmpty()
        && rights.suspension(context.author()) == null
        && rights.endings(context.author(), context.grant()).stream()
            .map(AccessRecord::id)
            .allMatch(id -> !view.untraced.containsKey(id) || view.digests.containsKey(id))
        && access.lineOf(context.grant()).stream()
            .allMatch(grant -> view.cases.against(grant.id()).isEmpty());
  }

  private boolean awaitsDating(SpaceAccess access, AccessRecord grant) {
    OpenCase open = OpenCase.revoked(grant.author());
    return !grant.founds()
        && cases(access).all().contains(open)
        && !cases(access).verdict(open).isDated()
        && !cases(access).verdict(open).proves(grant.id(), false)
        && late.belief(access.space(), open).mayBeLate(grant.id());
  }

  private boolean awaitsDating(
      SpaceAccess access, OpenCase open, Hash bundle, BundleHeader header) {
    LateBundles.Belief belief = late.belief(access.space(), open);
    return concerns(access, open, bundle, header)
        && !cases(access).verdict(open).isDated()
        && !cases(access).verdict(open).proves(bundle, false)
        && (belief.mayBeLate(bundle)
            || (open.kind() == OpenCase.Kind.DEMOTED && !belief.isDated(bundle)));
  }

  private boolean holds(SpaceAccess access, View<?> view, Hash removal, Hash bundle) {
    Long limit = view.untraced.get(removal);
    long position =
        limit == null ? 0 : verifiedStore.store().space(access.space()).position(bundle);
    KeptDigest digest = view.digests.get(removal);
    boolean precedesHead = limit != null && position != 0 && position <= limit;
    boolean mayBeKept = digest == null ? precedesHead : digest.mayKeep(bundle);
    return !mayBeKept && !kept.keeps(access.space(), removal, bundle);
  }

  public boolean disputesMixes(Hash space) {
    return levels.apply(space).allows(FormatFeature.DISPUTED_MIX);
  }

  public byte[] version(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    return holdsNone(access) ? EMPTY : view(access).version.clone();
  }

  public byte[] settledVersion(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    return holdsNone(access) ? EMPTY : view(access).settled.clone();
  }

  private boolean holdsNone(SpaceAccess access) {
    return isPlain(access)
        || (access.rights().removals().isEmpty()
            && cases(access).all().stream()
                .allMatch(open -> cases(access).verdict(open).ids().isEmpty()));
  }

  /** The held bundles, in order of arrival. */
  public List<Hash> held(Hash space) {
    byte[] version = version(space);
    if (Coverage.isJoining(engine, space) && !Arrays.equals(version, settledVersion(space))) {
      // Otherwise each removal whose bundles the history brings would have it all searched again.
      version = new Encoder().raw(settledVersion(space)).u8(0).toBytes();
    }
    return version.length == 0
        ? List.of()
        : search(space, PrivateRow.HELD.key(space), version, this::isHeld);
  }

  /**
   * What would be held without the records at these positions of the log, and without the
   * reinstatements that are not saved. It is empty if they make no difference.
   */
  public List<Hash> heldWithout(Hash space, BitSet positions) {
    SpaceAccess rest = accessWithout(space, positions);
    if (rest == null) {
      return List.of();
    }
    View<?> view = savedView(rest);
    return search(
        space,
        PrivateRow.HELD.begin(space).u8('s').toBytes(),
        view.version,
        (id, header) -> isHeld(rest, view, id, header));
  }

  /** The same as a test of any bundle, or null. */
  public @Nullable BiPredicate<Hash, BundleHeader> holdsWithout(Hash space, BitSet positions) {
    SpaceAccess rest = accessWithout(space, positions);
    return rest == null ? null : (id, header) -> isHeld(rest, savedView(rest), id, header);
  }

  private @Nullable SpaceAccess accessWithout(Hash space, BitSet positions) {
    SpaceAccess access = verifiedStore.access(space);
    boolean isListSaved = savedTrust.list().equals(trust.list());
    if (isListSaved && (positions.isEmpty() || holdsNone(access))) {
      return null;
    }
    SpaceAccess rest =
        positions.isEmpty()
            ? access
            : savedRecords.of(access, verifiedStore.store().space(space), positions);
    if ((isListSaved && rest.equals(access)) || isPlain(rest) || !rest.has(space)) {
      return null;
    }
    return Arrays.equals(savedView(rest).version, view(access).version) ? null : rest;
  }

  /** Searches what the row with that key has not searched under this version. */
  private List<Hash> search(
      Hash space, byte[] key, byte[] version, BiPredicate<Hash, BundleHeader> isHeld) {
    List<Hash> held = new ArrayList<>();
    long searched = 0;
    byte[] row = engine.get(PRIVATE, key);
    if (row != null) {
      Decoder in = new Decoder(row);
      if (Arrays.equals(in.bytes(), version)) {
        searched = in.varint();
        held.addAll(in.hashes());
      }
    }
    SpaceStore store = verifiedStore.store().space(space);
    if (searched < store.end().position()) {
      StoredBundles.forEach(
          store,
          searched,
          (id, header) -> {
            if (isHeld.test(id, header)) {
              held.add(id);
            }
          });
      if (verifiedStore.store().damage(1).isEmpty()) {
        row = new Encoder().bytes(version).varint(store.end().position()).ids(held).toBytes();
        engine.write(Batch.recomputable().put(PRIVATE, key, row));
      }
    }
    return held;
  }

  public void reload() {
    attestations.forget();
    savedAttestations.forget();
    forgetViews();
  }

  private void forgetViews() {
    views.clear();
    savedViews.clear();
  }

  private View<Attestation> view(SpaceAccess access) {
    return access.isWithoutSome() ? savedView(access) : view(access, views, trust, attestations);
  }

  private View<Attestation> savedView(SpaceAccess access) {
    return view(access, savedViews, savedTrust, savedAttestations);
  }

  private View<Attestation> view(
      SpaceAccess access, SizedCache<Hash, View<Attestation>> cache, Trust by, Attestations words) {
    if (words.forgetIfStale()) {
      forgetViews();
    }
    View<Attestation> view = cache.get(access.space());
    if (view == null || !view.stamp.equals(access.stamp()) || !view.list.equals(by.list())) {
      OpenCases<Attestation> cases =
          new OpenCases<>(access, by, open -> words.of(access, open), Attestation::doubtsGrant);
      view = compute(access, by.list(), cases, Attestation::ids, Attestation::missing);
      cache.put(access.space(), view, access.heapBytes());
    }
    return view;
  }

  /** The functions say which records a verdict rests on, and which items it awaits. */
  private <V extends Verdict> View<V> compute(
      SpaceAccess access,
      RevocationList list,
      OpenCases<V> cases,
      Function<V, Set<Hash>> sources,
      Function<V, Set<Hash>> missing) {
    SpaceStore store = verifiedStore.store().space(access.space());
    Rights rights = cases.rights();
    Map<Hash, KeptDigest> digests = new HashMap<>();
    Set<Hash> inEffect = new TreeSet<>(cases.discounted());
    Set<Hash> awaited = new TreeSet<>();
    Set<Hash> admitted = new HashSet<>();
    Map<Hash, Long> untraced = new HashMap<>();
    boolean awaitsAny = false;
    for (AccessRecord record : access.records()) {
      if (record.action() instanceof Action.Remove remove && rights.takesEffect(record.id())) {
        inEffect.add(record.id());
        for (Hash head : remove.kept()) {
          if (!kept.trace(store, record.id(), head)) {
            awaited.add(head);
            untraced.merge(record.id(), store.position(head), Math::max);
            awaitsAny |= store.knows(head); // Otherwise nothing changes until it comes itself.
          }
        }
        if (!remove.kept().isEmpty() && remove.kept().stream().noneMatch(store::knows)) {
          untraced.put(record.id(), Long.MAX_VALUE);
          awaited.add(record.id());
        }
        if (untraced.containsKey(record.id())) {
          digests.compute(record.id(), (id, none) -> KeptDigest.of(access, record));
        }
      } else if (record.action() instanceof Action.Admit admit && cases.counts(record)) {
        inEffect.add(record.id());
        admitted.addAll(admit.bundles());
      }
    }
    for (PublicKey device : rights.regranted()) {
      rights.allGrants(device).stream()
          .filter(grant -> !rights.stands(grant.id()) && !rights.standIns(device, grant).isEmpty())
          .forEach(grant -> inEffect.add(new Encoder().id(device).id(grant.id()).hash()));
    }
    if (disputesMixes(access.space())) {
      inEffect.add(Hash.ZERO); // So that what is cached of a document is worked out again.
    }
    if (verifiedStore.isAccessDamaged(access.space())) {
      access.records().forEach(record -> inEffect.add(record.id()));
    }
    for (OpenCase open : cases.all()) {
      for (Hash head : open.kept(access)) {
        inEffect.add(head);
        if (!kept.trace(store, requireNonNull(open.record()), head)) {
          awaited.add(head);
          awaitsAny = true;
        }
      }
      if (open.sparesOldBundles(access)) {
        inEffect.add(requireNonNull(open.record()));
      }
      inEffect.addAll(sources.apply(cases.verdict(open)));
      Set<Hash> lacking = missing.apply(cases.verdict(open));
      awaited.addAll(lacking);
      awaitsAny |= !lacking.isEmpty();
    }
    return new View<>(
        access.stamp(),
        list,
        awaitsAny ? item -> true : awaited::contains,
        digest(inEffect, awaited),
        digest(inEffect, Set.of()),
        admitted,
        untraced,
        digests,
        cases);
  }

  private static byte[] digest(Set<Hash> inEffect, Set<Hash> awaited) {
    return Domain.ACCESS_VERSION.begin().ids(inEffect).ids(awaited).hash().toBytes();
  }
}
