package org.blindrelay.sync.upload;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Invariant;
import org.blindrelay.format.Item;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.Notice;
import org.blindrelay.reconcile.LossProof;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.LostItem;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.Tally;
import org.blindrelay.sync.receipts.NodeKeys;
import org.blindrelay.sync.receipts.Receipts;
import org.blindrelay.sync.receipts.UnheardDecisions;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.state.Outbox.State;
import org.blindrelay.wire.ContradictedReceipts;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.ReceiptQuorum;
import org.jspecify.annotations.Nullable;

/** What one sync has learned of its outbox: what is acked, what is refused, what the host lost. */
public final class Acks {
  private static final int MAX_KEPT_BYTES = 2 * 1024 * 1024;

  private record ReceiptsFor(List<Entry> entries, Map<Integer, Receipt> pair) {}

  public final List<LostItem> losses = new ArrayList<>();
  public final List<String> warnings = new ArrayList<>();

  /** Spaces whose replicas will not take what is left, and why. */
  public final Map<Hash, SyncProblem> refused = new LinkedHashMap<>();

  /** Spaces to which nothing goes for now, since too few of their replicas serve, and why. */
  public final Map<Hash, SyncProblem> setAside = new LinkedHashMap<>();

  /** Spaces that the device has left, and asks about only because a notice says to. */
  public final Set<Hash> turnedAwayFrom = new LinkedHashSet<>();

  /** By space, the items that were freed here and that a quorum has lacked. */
  public final Map<Hash, Set<Hash>> lostOfFreed = new LinkedHashMap<>();

  /** See {@link PartPages}. */
  final Set<Hash> partsInPlace = new HashSet<>();

  private final SyncHost host;
  private final Tally tally;
  private final SyncObserver listener;
  private final Set<Hash> confirmed = new HashSet<>();

  /**
   * What a shipmate says the cluster has. It is offered only if the next read does not show that.
   */
  private final Set<Hash> presumed = new HashSet<>();

  /** Receipts whose signers knew of decisions that the device has yet to read. */
  private final List<ReceiptsFor> putOff = new ArrayList<>();

  private BiConsumer<Hash, Map<Integer, Receipt>> observer = (space, pair) -> {};
  private final Set<Hash> askedFor = new HashSet<>();
  private final Set<Hash> rejectedOnce = new HashSet<>();
  private final Set<Hash> withheldOnce = new HashSet<>();
  private final Set<Hash> neverSent = new HashSet<>();
  private final Map<Hash, Integer> absentAttachments = new HashMap<>();
  private final Map<Hash, Integer> arrivalsBelieved = new HashMap<>();
  private final Set<Hash> sentToMend = new HashSet<>();
  private final Set<Hash> warnedSpaces = new LinkedHashSet<>();
  private final Set<Hash> contradictedSpaces = new HashSet<>();
  private final Set<Hash> unreadableSpaces = new HashSet<>();
  private final Map<Hash, Item> kept = new HashMap<>();

  /** The cluster's at the last complete sync before this one. */
  private final long generationSynced;

  private long keptBytes;
  private long generation;

  public Acks(SyncHost host, Tally tally, SyncObserver listener) {
    this.host = host;
    this.tally = tally;
    this.listener = listener;
    Restores restores = new Restores(engine());
    this.generationSynced = restores.hasRelocated() ? Long.MAX_VALUE : restores.generationSynced();
  }

  /** Seals, and returns the new bundles, which nobody else can have. Sync before sending any. */
  public Set<Hash> seal() {
    List<Entry> before = host.outbox().entries();
    host.seal();
    Set<Hash> sealed = new HashSet<>();
    host.outbox().entries().forEach(entry -> sealed.add(entry.id()));
    before.forEach(entry -> sealed.remove(entry.id()));
    neverSent.addAll(sealed);
    return sealed;
  }

  /** Whether an item can go without an offer. It is true once at most. */
  public boolean takeNeverSent(Entry entry) {
    return neverSent.remove(entry.id()) || entry.kind() == Outbox.Kind.NOTICE;
  }

  /** What remains to be acked over this connection. */
  public List<Entry> pending(boolean caches) {
    List<Entry> pending = host.outbox().entries();
    Set<Hash> heldUp = heldUp().keySet();
    pending.removeIf(
        entry ->
            isConfirmed(entry)
                || isPresumed(entry)
                || refused.containsKey(entry.space())
                || heldUp.contains(entry.space())
                || caches != (entry.kind() == Outbox.Kind.CACHE));
    return pending;
  }

  /**
   * A replica needs an item. One that was saved stays so until a quorum denies it, since that
   * replica may merely lag. But this sync claims nothing until a quorum has confirmed it.
   */
  void wasAskedFor(Hash space, Hash id) {
    host.outbox().keepOffering(space, id);
    host.outbox().doubt(space, id);
    if (host.outbox().state(space, id) == State.ACKED) {
      askedFor.add(id);
    }
  }

  /** Whether work that the cluster once had may no longer be saved, in any space but these. */
  public boolean doubtsAnyOutside(Set<Hash> spaces) {
    return host.outbox().entries().stream()
        .filter(entry -> entry.kind() != Outbox.Kind.CACHE && !spaces.contains(entry.space()))
        .anyMatch(
            entry ->
                entry.state() == State.DOUBTED
                    || entry.state() == State.LOST
                    || (askedFor.contains(entry.id()) && !isConfirmed(entry)));
  }

  /**
   * The spaces that are set aside, and those with a grant whose notice is in one of them. A grant
   * that was acked before its notice could be missed by a sync.
   */
  public Map<Hash, SyncProblem> heldUp() {
    Map<Hash, SyncProblem> all = new LinkedHashMap<>(setAside);
    if (setAside.isEmpty()) {
      return all;
    }
    List<Entry> unconfirmed = host.outbox().entries();
    unconfirmed.removeIf(this::isConfirmed);
    Map<Hash, Hash> spaceOfRecord = new LinkedHashMap<>();
    unconfirmed.stream()
        .filter(entry -> entry.kind() == Outbox.Kind.ACCESS)
        .forEach(entry -> spaceOfRecord.put(entry.id(), entry.space()));
    for (Entry entry : unconfirmed) {
      if (entry.kind() == Outbox.Kind.NOTICE && setAside.containsKey(entry.space())) {
        Set<Hash> grants =
            item(entry) instanceof Notice notice ? Set.of(notice.grant()) : spaceOfRecord.keySet();
        grants.stream()
            .filter(spaceOfRecord::containsKey)
            .forEach(grant -> all.computeIfAbsent(spaceOfRecord.get(grant), this::awaitsNotice));
      }
    }
    return all;
  }

  private SyncProblem awaitsNotice(Hash space) {
    String message =
        ("work in space " + host.describe(space))
            + " waits for a grant, since no two replicas can tell the device that it adds";
    return SyncProblem.in(host, space, SyncProblem.Kind.NO_QUORUM, message);
  }

  /** The host may have lost what it acked, as when every server is restored between two links. */
  public void doubtConfirmed() {
    confirmed.clear();
    countPutOff(space -> false);
    forgetRejections();
  }

  /**
   * A link that breaks early cannot carry the receipts of every attachment again, so there those of
   * this sync stand until a restore shows.
   *
   * @param linksAreBrief whether there is no time for both an offer and a read. The same then goes
   *     for all that the read must list before the sync can end.
   */
  public void reconnected(boolean linksAreShort, boolean linksAreBrief) {
    List<Entry> standing = new ArrayList<>();
    if ((linksAreShort || linksAreBrief) && generation == host.map().generation()) {
      Set<Hash> unread = spacesUnread();
      for (Entry entry : host.outbox().entries()) {
        boolean isRead =
            (entry.isContent() || entry.kind() == Outbox.Kind.ACCESS)
                && !unread.contains(entry.space());
        if (isConfirmed(entry)
            && ((linksAreShort && entry.kind() == Outbox.Kind.ATTACHMENT)
                || (linksAreBrief && isRead))) {
          standing.add(entry);
        }
      }
    }
    doubtConfirmed();
    standing.forEach(entry -> confirmed.add(entry.id()));
    generation = host.map().generation();
  }

  /** A rejection counts only if a download has had the chance to find its cause. */
  public void forgetRejections() {
    rejectedOnce.clear();
  }

  /** For receipts that came over the link. Those that cannot count yet await the next read. */
  public void acked(List<Entry> entries, Map<Integer, Receipt> pair) {
    List<Entry> early = countAllButEarly(entries, pair, true);
    if (!early.isEmpty()) {
      putOff.add(new ReceiptsFor(early, pair));
      early.forEach(entry -> presumed.add(entry.id()));
    }
  }

  /** For a courier's receipts. Returns the entries for which they cannot count yet. */
  public List<Entry> ackedByCourier(List<Entry> entries, Map<Integer, Receipt> pair) {
    return countAllButEarly(entries, pair, false);
  }

  private List<Entry> countAllButEarly(
      List<Entry> entries, Map<Integer, Receipt> pair, boolean canRead) {
    if (entries.isEmpty()) {
      return List.of();
    }
    Hash space = entries.get(0).space();
    if (canRead) {
      UnheardDecisions.recallIfAny(host, space, pair.values());
    }
    UnheardDecisions unheard = new UnheardDecisions(host, space, pair.values(), canRead);
    Map<Boolean, List<Entry>> isEarly =
        entries.stream()
            .collect(
                partitioningBy(
                    entry ->
                        !unheard.areNone() && entry.isToBeSent() && unheard.mayHold(item(entry))));
    Map<Integer, Receipt> signed = signedPart(pair);
    count(requireNonNull(isEarly.get(false)), signed);
    host.outbox().receipts().keep(space, signed, host);
    observer.accept(space, signed);
    return requireNonNull(isEarly.get(true));
  }

  private static Map<Integer, Receipt> signedPart(Map<Integer, Receipt> pair) {
    Map<Integer, Receipt> signed = new TreeMap<>(pair);
    signed.replaceAll(
        (node, one) -> one.getRemoval().isEmpty() ? one : one.toBuilder().clearRemoval().build());
    return signed;
  }

  /** A quorum has been read of these spaces, so no saved decision there is unheard of any more. */
  public void countPutOff(Predicate<Hash> isRead) {
    for (ReceiptsFor early : putOff) {
      early.entries.forEach(entry -> presumed.remove(entry.id()));
      if (isRead.test(early.entries.get(0).space())) {
        count(early.entries, signedPart(early.pair));
      }
    }
    putOff.clear();
  }

  public boolean hasPutOff() {
    return !putOff.isEmpty();
  }

  private void count(List<Entry> entries, Map<Integer, Receipt> pair) {
    Invariant.hold(pair.size() >= 2, "an ack has two receipts");
    Batch batch = new Batch();
    List<Hash> ids = new ArrayList<>();
    List<Entry> vouched = new ArrayList<>();
    for (Entry entry : entries) {
      Item item = entry.isToBeSent() ? itemAsSent(entry) : null;
      if (item == null && entry.isToBeSent() && isRepairable(entry)) {
        continue; // The listener needs a sound copy. The next round repairs it, and offers again.
      }
      confirmed.add(entry.id());
      // Another upload of this device may have had it acked meanwhile, or found it lost.
      State now = host.outbox().state(entry.space(), entry.id());
      if (entry.state() == State.UNCONFIRMED && (now == null || now == State.UNCONFIRMED)) {
        vouched.add(entry);
      } else if (now == entry.state() && now != State.ACKED) {
        host.outbox().put(batch, entry.with(State.ACKED));
        if (entry.isToBeSent()) {
          ids.add(entry.id());
          tally.changesSent += entry.changes();
          tally.progress++;
          if (item != null) {
            listener.acked(item);
          }
        }
      }
    }
    if (!ids.isEmpty()) {
      Receipts.put(batch, ids, pair);
    }
    if (!batch.writes().isEmpty()) {
      engine().write(batch);
    }
    tally.progress += vouched.size();
    retire(vouched);
  }

  /**
   * Two replicas will not take a space's items. That is final the second time: the first may only
   * mean that they have lost this device's grant, which is therefore offered again.
   */
  void rejected(Hash space, SyncProblem.Kind kind, String cause, boolean deniesMembership) {
    if (!rejectedOnce.add(space)) {
      String message = "work in space " + host.describe(space) + " was refused: " + cause;
      refused.put(space, SyncProblem.in(host, space, kind, message));
    } else if (deniesMembership || isRemovedFrom(space)) {
      host.outbox().doubtAccessRecords(space);
    }
  }

  /**
   * A quorum has left some items out of its answer, so they are not saved. That says nothing of
   * those that were on their way to it.
   *
   * @param offered what the same round has offered
   */
  public void unlisted(Hash space, List<Hash> items, List<Entry> offered) {
    Set<Hash> doubted = new LinkedHashSet<>(items);
    for (Entry entry : items.isEmpty() ? List.<Entry>of() : offered) {
      if ((entry.isToBeSent() || confirmed.contains(entry.id())) && doubted.remove(entry.id())) {
        host.outbox().denied(entry);
      }
    }
    doubted.forEach(id -> host.outbox().unlisted(space, id));
  }

  /**
   * The same in a read that followed all acks. If it had just acked one, the host is hiding it.
   * Once may be a restore; the second time is final.
   */
  public void unlistedAfterAcks(Hash space, List<Hash> items) {
    if (items.stream().anyMatch(confirmed::contains)) {
      doubtConfirmed();
      String problem = "the host withholds data of space " + host.describe(space);
      if (withheldOnce.add(space)) {
        warn(problem + ": it acks items, and leaves them out of its answers");
      } else {
        refused.put(
            space,
            SyncProblem.in(
                host, space, SyncProblem.Kind.WITHHELD, problem + "; tell your administrator"));
      }
    }
  }

  /**
   * Neither a quorum nor this device has a bundle's attachment. Returns whether it goes up without.
   * It does the second time: at the first, the third replica may be about to pass it on.
   */
  boolean givesUpAttachment(Hash space, Hash bundle) {
    int times = absentAttachments.merge(bundle, 1, Integer::sum);
    if (times == 2) {
      warn(
          ("the host has lost an attachment of bundle " + bundle.brief() + " in space ")
              + host.describe(space)
              + ", and this device has no copy; the edits are saved without it, until a device"
              + " that has it syncs");
    }
    return times >= 2;
  }

  /** A quorum lacks attachments of which this device has only the headers, at these positions. */
  public void unlistedWithoutParts(Hash space, PositionSet positions) {
    host.outbox().rememberLost(space, positions);
    if (positions.size() > 0 && host.outbox().saved().unvouch(space, positions)) {
      warn(
          ("the host has lost an attachment in space " + host.describe(space) + orNeverGotIt())
              + ", and this device has no copy; it is not saved until a device that has it syncs");
    }
  }

  /** Whether what one replica has need not be sent. Twice at most, as the others may lack it. */
  boolean believesArrivalsIn(Hash space) {
    return arrivalsBelieved.merge(space, 1, Integer::sum) <= 2;
  }

  /** Whether to send a bundle that cannot be acked. Only once, since that ends the pass early. */
  boolean takeTurnToMend(Hash bundle) {
    return sentToMend.add(bundle);
  }

  private String cause() {
    return host.map().generation() > generationSynced
        ? sinceRestore()
        : ", as if it withheld it or was restored from a backup";
  }

  private String sinceRestore() {
    return ", since the cluster lost replicas or was restored from a backup as generation "
        + host.map().generation();
  }

  /** The device has no copy of such work, so a former cluster's word for it was not taken back. */
  private String orNeverGotIt() {
    return host.revocations().list().relocations().latest() == null
        ? ""
        : ", unless it stayed with the former host";
  }

  private void warn(String warning) {
    warnings.add(warning);
    listener.warning(warning);
  }

  /** The cluster lacks an item that is damaged here. For a removed device that is final. */
  void unreadable(Entry entry) {
    if (entry.kind() != Outbox.Kind.CACHE && isRemovedFrom(entry.space())) {
      String cause = "this device is not a member any more, and its copy of an item is damaged";
      rejected(entry.space(), SyncProblem.Kind.DAMAGED, cause, false);
    }
  }

  /** Reads an item in order to send it, and keeps it for the listener while there is room. */
  public @Nullable Item itemToSend(Entry entry) {
    Item item = itemAsSent(entry);
    if (item != null
        && entry.isToBeSent()
        && keptBytes < MAX_KEPT_BYTES
        && kept.putIfAbsent(entry.id(), item) == null) {
      keptBytes += item.encoded().length;
    }
    return item;
  }

  /** A stored copy that still equals the one that was sent need not be parsed and hashed again. */
  private @Nullable Item itemAsSent(Entry entry) {
    Item sent = kept.remove(entry.id());
    if (sent == null) {
      return item(entry);
    }
    keptBytes -= sent.encoded().length;
    byte[] stored = host.verifiedStore().store().space(entry.space()).body(entry.id());
    return Arrays.equals(stored, sent.encoded()) ? sent : item(entry);
  }

  private @Nullable Item item(Entry entry) {
    long position = host.verifiedStore().store().space(entry.space()).position(entry.id());
    Item item = position == 0 ? null : host.verifiedStore().item(entry.space(), position);
    return item == null && entry.kind() == Outbox.Kind.NOTICE ? host.outbox().remake(entry) : item;
  }

  /**
   * Two voting replicas cannot vouch for an item that the cluster once had. Returns its new entry.
   *
   * @param unreadable whether that is because one of them fails to read it, which may pass
   */
  Entry lost(Entry entry, boolean unreadable) {
    Map<Integer, Receipt> receipts = Receipts.of(engine(), entry.id());
    if (!receipts.isEmpty()) {
      noteLoss(entry.space(), entry.id(), receipts);
    }
    boolean suspect = hadQuorumsWord(entry);
    Set<Hash> warned = unreadable ? unreadableSpaces : warnedSpaces;
    if (suspect && entry.kind() != Outbox.Kind.NOTICE && warned.add(entry.space())) {
      String data = "data of space " + host.describe(entry.space());
      warn(
          (unreadable
                  ? "the host cannot read " + data + " just now, as if its disks were failing"
                  : ("the host lacks " + data) + " that it had before" + cause())
              + "; uploading it again");
    }
    if (entry.kind() == Outbox.Kind.BUNDLE || entry.kind() == Outbox.Kind.ACCESS) {
      host.removals().lost(entry.space(), entry.id());
    }
    Entry unsaved = entry.with(State.LOST);
    engine().write(host.outbox().put(new Batch(), unsaved));
    return unsaved;
  }

  boolean hadQuorumsWord(Entry entry) {
    return !Receipts.of(engine(), entry.id()).isEmpty()
        || isHearsay(entry)
        || host.outbox().saved().wasVouchedFor(entry.space(), entry.id());
  }

  /** A quorum lacks an item for which the device has shown it receipts, its own or a shipmate's. */
  void contradicted(ContradictedReceipts proof, boolean isKept) {
    Hash space = Wire.hash(proof.getSpace());
    Hash item = Wire.hash(proof.getItem());
    contradictedSpaces.add(space);
    if (!warnedSpaces.add(space)) {
      return;
    } else if (isKept) {
      Map<Integer, Receipt> receipts = new TreeMap<>();
      Map<Integer, ClusterMap.Node> signers = new TreeMap<>();
      for (ReceiptQuorum.Signed one : proof.getReceipts().getSignedList()) {
        receipts.put(one.getNode(), one.getReceipt());
        signers.put(one.getNode(), MapCodec.node(new Decoder(one.getEntry().toByteArray())));
      }
      losses.add(new LostItem(space, item, receipts, signers));
    }
    warn(
        ("the host lacks data of space " + host.describe(space) + " that it signed for")
            + (LossProof.followsRestore(proof)
                ? sinceRestore()
                : ", as if it ran two copies of the cluster, or went back to a backup unannounced")
            + "; uploading it");
  }

  boolean wasContradictedIn(Hash space) {
    return contradictedSpaces.contains(space);
  }

  private void noteLoss(Hash space, Hash item, Map<Integer, Receipt> receipts) {
    losses.add(
        new LostItem(
            space, item, receipts, NodeKeys.signers(host.verifiedStore(), host.map(), receipts)));
  }

  /** A quorum lacks an item that this device saw saved, and has freed. */
  public void lostAfterFreeing(Hash space, Hash bundle) {
    if (!lostOfFreed.computeIfAbsent(space, unused -> new LinkedHashSet<>()).add(bundle)) {
      return;
    }
    Receipts.putLossOfFreed(engine(), space);
    Map<Integer, Receipt> receipts = Receipts.of(engine(), bundle);
    if (!receipts.isEmpty()) {
      noteLoss(space, bundle, receipts);
    }
    if (warnedSpaces.add(space)) {
      warn(
          ("the host lacks saved work in space " + host.describe(space))
              + (cause() + orNeverGotIt() + ". It was freed here, so only")
              + " a device that still has it can upload it again");
    }
  }

  /** The same for a bundle that was fetched ahead of its needs, and so cannot be uploaded. */
  public void lostAhead(Hash space) {
    if (warnedSpaces.add(space)) {
      warn(
          ("the host lacks saved work in space " + host.describe(space))
              + (cause() + orNeverGotIt() + ". Only a device with all the")
              + " history before it can upload it again");
    }
  }

  /** Whether a shipmate's file said that the cluster has it. */
  boolean isHearsay(Entry entry) {
    return entry.kind() == Outbox.Kind.ACCESS && Receipts.isHearsay(engine(), entry.id());
  }

  /**
   * A quorum has been read since these acks, so saved cursors now cover their items, but for
   * bundles if only access records were read. No cursor covers a notice, so those stay while a
   * grant may yet go up. Nor does any cover a space that the device has left, or the bundles of one
   * that it does not follow.
   */
  public void retireConfirmed(boolean bundlesToo) {
    List<Entry> retired = confirmed.isEmpty() ? new ArrayList<>() : host.outbox().entries();
    boolean grantsWait =
        retired.stream().anyMatch(e -> e.kind() == Outbox.Kind.ACCESS && !isConfirmed(e));
    Coverage coverage = host.following().coverage();
    Set<Hash> left = retired.isEmpty() ? Set.of() : spacesLeft();
    Set<Hash> heldUp = heldUp().keySet();
    if (bundlesToo) {
      vouchInSpacesUnread();
    }
    retired.removeIf(
        entry ->
            !isConfirmed(entry)
                || heldUp.contains(entry.space())
                || (left.contains(entry.space()) && entry.kind() != Outbox.Kind.CACHE)
                || (entry.kind() == Outbox.Kind.NOTICE && grantsWait)
                || (entry.isContent() && !(bundlesToo && coverage.isAlwaysRead(entry.space()))));
    retire(retired);
    retired.forEach(entry -> confirmed.remove(entry.id()));
  }

  /** No read covers those, so there the receipts of a whole sync are the quorum's word. */
  public void vouchInSpacesUnread() {
    Set<Hash> unread = confirmed.isEmpty() ? Set.of() : spacesUnread();
    for (Hash space : unread) {
      List<Entry> entries = host.outbox().entries(space);
      entries.removeIf(entry -> !isConfirmed(entry));
      host.outbox().saved().vouch(entries);
    }
  }

  /** Whether receipts for an item have come over this connection. */
  public boolean isReceipted(Hash space, long position) {
    return position != 0
        && confirmed.contains(host.verifiedStore().store().space(space).entry(position).id());
  }

  /** The spaces that the device was removed from. */
  public Set<Hash> spacesLeft() {
    Set<Hash> left = host.outbox().saved().spacesEverGranted();
    left.removeAll(host.following().spaces());
    left.addAll(turnedAwayFrom);
    return left;
  }

  /** Those, and the ones that it does not follow, or is joining. */
  public Set<Hash> spacesUnread() {
    Set<Hash> unread = spacesLeft();
    Coverage coverage = host.following().coverage();
    coverage.spacesBehind().stream()
        .filter(one -> !coverage.isAlwaysRead(one))
        .forEach(unread::add);
    return unread;
  }

  /** For a connection on which a sync has completed: no restore leaves a link open. */
  public void trustSpacesUnread() {
    for (Hash space : spacesUnread()) {
      host.outbox().entries(space).stream()
          .filter(entry -> entry.state() == State.ACKED)
          .forEach(entry -> confirmed.add(entry.id()));
    }
  }

  /** Whether it was acked over this connection. */
  public boolean hasConfirmed(Hash item) {
    return confirmed.contains(item);
  }

  /** Sets who hears of the receipts of each ack, with their space. */
  public void observe(BiConsumer<Hash, Map<Integer, Receipt>> acks) {
    observer = acks;
  }

  /** For receipts that a shipmate has passed on. They ack, but may be from before a loss. */
  public void ackedElsewhere(List<Entry> entries, Map<Integer, Receipt> pair) {
    acked(entries, pair);
    entries.stream().map(Entry::id).filter(confirmed::remove).forEach(presumed::add);
  }

  /**
   * For items of other devices. This device's own take receipts, which wait for readers' leases.
   */
  public void presume(Collection<Hash> items) {
    presumed.addAll(items);
  }

  /** Whether nothing need be sent for the item before the next read. */
  public boolean isSettled(Hash item) {
    return confirmed.contains(item) || presumed.contains(item);
  }

  private boolean isPresumed(Entry entry) {
    return presumed.contains(entry.id())
        && (entry.state() == State.UNSENT || entry.state() == State.ACKED);
  }

  /** A quorum has just been read. What it has listed is now like any item from the cluster. */
  public void retirePresumed(Hash space) {
    if (!presumed.isEmpty()) {
      PositionSet vouched = host.outbox().saved().vouched(space);
      SpaceStore stored = host.verifiedStore().store().space(space);
      List<Entry> listed = host.outbox().entries(space);
      listed.removeIf(
          entry -> !isPresumed(entry) || !vouched.contains(stored.position(entry.id())));
      host.outbox().remove(listed);
    }
  }

  /** The same read has accounted for all items, so the acks that it has left standing are good. */
  public void confirmPresumed(Hash space) {
    if (!presumed.isEmpty()) {
      host.outbox().entries(space).stream()
          .filter(entry -> isPresumed(entry) && entry.state() == State.ACKED)
          .forEach(entry -> confirmed.add(entry.id()));
    }
  }

  public void endPresumption() {
    presumed.clear();
  }

  private boolean isConfirmed(Entry entry) {
    return entry.state() == State.ACKED && confirmed.contains(entry.id());
  }

  private void retire(List<Entry> entries) {
    host.outbox().saved().vouch(entries);
    host.outbox().remove(entries);
  }

  private boolean isRepairable(Entry entry) {
    return (entry.isContent() || entry.kind() == Outbox.Kind.ACCESS)
        && host.following().spaces().contains(entry.space())
        && !isRemovedFrom(entry.space());
  }

  private boolean isRemovedFrom(Hash space) {
    return !host.verifiedStore().access(space).removalEvidence(host.signer().publicKey()).isEmpty();
  }

  private Engine engine() {
    return host.verifiedStore().store().engine();
  }
}
