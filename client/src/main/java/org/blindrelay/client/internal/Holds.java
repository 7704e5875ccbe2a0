package org.blindrelay.client.internal;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Suspension;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.Outbox;

/**
 * Which bundles are held: a function of the items in the store, but for the {@link OpenCases}.
 *
 * <p>A bundle has effect if an administrator admitted it, or if its grant stands and every removal
 * that ends the grant keeps it. A removal keeps its named heads and their earlier bundles, which
 * are traced once and then remembered.
 *
 * <p>While none of the bundles that a removal names is here, the store is merely behind: those that
 * it has come before them, and the removal holds only those that a shipmate has brought since,
 * which may be a fork. Nor does it hold any before a named bundle whose past is damaged here.
 */
final class Holds {
  private static final int MAX_CACHED_SPACES = 256;
  private static final byte[] EMPTY = {};

  /**
   * What follows from one state of a space's records.
   *
   * @param awaits whether a kept bundle is missing or damaged, so that any arrival may matter
   * @param untraced for each removal that cannot be traced, the position up to which it holds none
   * @param carried the bundles that it holds all the same
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record View(
      Object stamp,
      RevocationList list,
      boolean awaits,
      byte[] version,
      byte[] settled,
      Set<Hash> admitted,
      Map<Hash, Long> untraced,
      Set<Hash> carried,
      OpenCases cases,
      boolean hasUnsettled) {}

  final LateBundles late;
  private final Trust trust;
  private final Holdings holdings;
  private final Outbox outbox;
  private final Engine engine;
  private final Map<Hash, View> views = new LruMap<>(MAX_CACHED_SPACES);

  Holds(Holdings holdings, Outbox outbox, Trust trust) {
    this.outbox = outbox;
    this.trust = trust;
    this.late = new LateBundles(holdings, trust, views::remove);
    this.holdings = holdings;
    this.engine = holdings.store().engine();
    holdings.observe(this::arrived);
  }

  private void arrived(Item item) {
    PublicKey author = LateBundles.authorOf(item);
    if (author != null && !isPlain(holdings.access(item.space()))) {
      SpaceAccess access = holdings.access(item.space());
      if (trust.isRevokedOther(author)) {
        late.arrived(OpenCase.revoked(author), item);
      }
      OpenCase.possible(access.rights(), author).forEach(open -> late.arrived(open, item));
    }
    views.computeIfPresent(item.space(), (id, view) -> view.awaits ? null : view);
  }

  /** Whether nothing has ever been taken from anyone in the space, as is usual. */
  private boolean isPlain(SpaceAccess access) {
    return access.rights().removals().isEmpty()
        && access.rights().regranted().isEmpty()
        && trust.list().entries().isEmpty();
  }

  boolean hasOpenCase(SpaceAccess access, PublicKey device) {
    return !isPlain(access) && !cases(access).of(device).isEmpty();
  }

  OpenCases cases(SpaceAccess access) {
    return view(access).cases;
  }

  boolean isHeld(Hash bundle, BundleHeader header) {
    ChangeContext context = header.context();
    SpaceAccess access = holdings.access(context.space());
    // A grant that is not here is damaged; the version changes once it is mended.
    if (!access.has(context.grant()) || isPlain(access)) {
      return false;
    }
    View view = view(access);
    if (view.admitted.contains(bundle)) {
      return false;
    }
    Rights rights = view.cases.rights();
    List<AccessRecord> endings = rights.endings(context.author(), context.grant());
    return !rights.stands(context.grant())
        || endings.stream().anyMatch(removal -> holds(access, removal.id(), bundle))
        || view.cases.of(context.author()).stream()
            .anyMatch(open -> holds(access, open, bundle, !endings.isEmpty()));
  }

  private boolean holds(SpaceAccess access, OpenCase open, Hash bundle, boolean isSettled) {
    OpenCases cases = cases(access);
    Hash record = open.record();
    return (isSettled ? cases.isLate(open, bundle) : cases.mayBeLate(open, bundle))
        && open.concernsBundles(access)
        && !(record != null && keeps(access.space(), record, bundle));
  }

  /** Whether any bundle of the space can be {@linkplain #isUnsettled unsettled}. */
  boolean hasUnsettled(Hash space) {
    SpaceAccess access = holdings.access(space);
    return !isPlain(access) && view(access).hasUnsettled;
  }

  /**
   * Whether a bundle has effect although a removal may have meant to hold it: one that cannot be
   * traced here yet, or one that failed and suspends the author. So is one that the replicas have
   * yet to date against a demotion, since members who have asked them may hold it.
   */
  boolean isUnsettled(Hash bundle, BundleHeader header) {
    ChangeContext context = header.context();
    SpaceAccess access = holdings.access(context.space());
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
    return removals.stream().anyMatch(removal -> !keeps(access.space(), removal.id(), bundle))
        || cases(access).of(context.author()).stream()
            .anyMatch(open -> awaitsDating(access, open, bundle));
  }

  private boolean awaitsDating(SpaceAccess access, OpenCase open, Hash bundle) {
    Hash space = access.space();
    return open.kind() == OpenCase.Kind.DEMOTED
        && open.concernsBundles(access)
        && !keeps(space, requireNonNull(open.record()), bundle)
        && !late.isDated(space, open, holdings.store().space(space).position(bundle));
  }

  private boolean holds(SpaceAccess access, Hash removal, Hash bundle) {
    Long limit = view(access).untraced.get(removal);
    long position = limit == null ? 0 : holdings.store().space(access.space()).position(bundle);
    boolean mayBeKept =
        limit != null
            && position != 0
            && position <= limit
            && !view(access).carried.contains(bundle);
    return !mayBeKept && !keeps(access.space(), removal, bundle);
  }

  byte[] version(Hash space) {
    SpaceAccess access = holdings.access(space);
    return holdsNone(access) ? EMPTY : view(access).version.clone();
  }

  byte[] settledVersion(Hash space) {
    SpaceAccess access = holdings.access(space);
    return holdsNone(access) ? EMPTY : view(access).settled.clone();
  }

  private boolean holdsNone(SpaceAccess access) {
    return isPlain(access) || (access.rights().removals().isEmpty() && !cases(access).holdsAny());
  }

  /**
   * The held bundles, in order of arrival. Searches what has not been searched under this version.
   */
  List<Hash> held(Hash space) {
    byte[] version = version(space);
    if (version.length == 0) {
      return List.of();
    }
    List<Hash> held = new ArrayList<>();
    long searched = 0;
    byte[] row = engine.get(PRIVATE, Rows.HELD.key(space));
    if (row != null) {
      Decoder in = new Decoder(row);
      if (Arrays.equals(in.bytes(), version)) {
        searched = in.varint();
        held.addAll(in.hashes());
      }
    }
    SpaceStore store = holdings.store().space(space);
    if (searched < store.end().position()) {
      StoredBundles.forEach(
          store,
          searched,
          (id, header) -> {
            if (isHeld(id, header)) {
              held.add(id);
            }
          });
      if (holdings.store().damage(1).isEmpty()) {
        row = new Encoder().bytes(version).varint(store.end().position()).ids(held).toBytes();
        engine.write(Batch.recomputable().put(PRIVATE, Rows.HELD.key(space), row));
      }
    }
    return held;
  }

  void reload() {
    views.clear();
  }

  private View view(SpaceAccess access) {
    SpaceStore store = holdings.store().space(access.space());
    View view = views.get(access.space());
    if (view == null || !view.stamp.equals(access.stamp()) || !view.list.equals(trust.list())) {
      view = compute(access, store);
      views.put(access.space(), view);
    }
    return view;
  }

  private View compute(SpaceAccess access, SpaceStore store) {
    OpenCases cases =
        new OpenCases(
            access,
            store,
            trust,
            late,
            (position, author) -> carriedSince(store, position, author));
    Rights rights = cases.rights();
    Set<Hash> carried = new HashSet<>();
    Set<Hash> inEffect = new TreeSet<>();
    Set<Hash> awaited = new TreeSet<>();
    Set<Hash> admitted = new HashSet<>();
    Map<Hash, Long> untraced = new HashMap<>();
    for (AccessRecord record : access.records()) {
      if (record.action() instanceof Action.Remove remove && rights.takesEffect(record.id())) {
        inEffect.add(record.id());
        for (Hash head : remove.kept()) {
          if (!trace(store, record.id(), head)) {
            awaited.add(head);
            untraced.merge(record.id(), store.position(head), Math::max);
          }
        }
        if (!remove.kept().isEmpty() && remove.kept().stream().noneMatch(store::knows)) {
          untraced.put(record.id(), Long.MAX_VALUE);
          awaited.add(record.id());
          carried.addAll(carriedSince(store, store.position(record.id()), remove.device()));
        }
      } else if (record.action() instanceof Action.Admit admit
          && rights.stands(record.id())
          && cases.of(record.author()).stream()
              .noneMatch(open -> cases.mayBeLate(open, record.id()))) {
        inEffect.add(record.id());
        admitted.addAll(admit.bundles());
      }
    }
    if (holdings.isAccessDamaged(access.space())) {
      access.records().forEach(record -> inEffect.add(record.id()));
    }
    awaited.addAll(carried);
    for (OpenCase open : cases.all()) {
      for (Hash head : open.kept(access)) {
        inEffect.add(head);
        if (!trace(store, requireNonNull(open.record()), head)) {
          awaited.add(head);
        }
      }
    }
    boolean awaits = !awaited.isEmpty();
    cases.all().forEach(open -> inEffect.addAll(cases.late(open)));
    awaited.addAll(cases.undated());
    return new View(
        access.stamp(),
        trust.list(),
        awaits,
        digest(inEffect, awaited),
        digest(inEffect, Set.of()),
        admitted,
        untraced,
        carried,
        cases,
        !untraced.isEmpty()
            || !rights.suspended().isEmpty()
            || cases.all().stream().anyMatch(open -> open.kind() == OpenCase.Kind.DEMOTED));
  }

  private List<Hash> carriedSince(SpaceStore store, long position, PublicKey author) {
    List<Hash> carried = outbox.carriedBundles(store.id());
    carried.removeIf(
        id ->
            store.position(id) < position
                || !author.equals(
                    LateBundles.authorOf(holdings.item(store.id(), store.position(id)))));
    return carried;
  }

  private static byte[] digest(Set<Hash> inEffect, Set<Hash> awaited) {
    return Domain.ACCESS_VERSION.begin().ids(inEffect).ids(awaited).hash().toBytes();
  }

  /** Marks a head and the bundles before it as kept. Returns false if one is not here to read. */
  private boolean trace(SpaceStore store, Hash removal, Hash head) {
    Batch marks = Batch.recomputable();
    for (Hash id = head; id != null && !keeps(store.id(), removal, id); ) {
      byte[] body = store.body(id);
      if (body == null) {
        return false;
      }
      marks.put(PRIVATE, Rows.KEPT.key(store.id(), removal, id), EMPTY);
      id = Bundle.isBundle(body) ? BundleHeader.ofStored(store.id(), body).previous() : null;
    }
    if (!marks.writes().isEmpty()) {
      engine.write(marks);
    }
    return true;
  }

  private boolean keeps(Hash space, Hash removal, Hash bundle) {
    return engine.get(PRIVATE, Rows.KEPT.key(space, removal, bundle)) != null;
  }
}
