package org.blindrelay.sync.upload;

import static java.util.stream.Collectors.toList;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.reconcile.Fragments;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptCount;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.download.Repairs;
import org.blindrelay.sync.download.ReplicaCursors;
import org.blindrelay.sync.receipts.ReceiptStore.Receipted;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Stored;
import org.jspecify.annotations.Nullable;

/**
 * One pass over one space's outbox: offer ids, send what the replicas lack, and collect receipts.
 * The first try asks just one replica what it lacks, and sends the other ids with the bodies. On a
 * slow link it also asks what shipmates are sending, and waits for that. An item is acked only by
 * signed receipts that form a quorum. Whatever goes wrong ends the pass, and the next round offers
 * again.
 */
final class SpaceUpload {
  private static final int MAX_IDS_PER_OFFER = 2048;

  /** Sending fewer twice costs less than the round trip that would prevent it. */
  private static final int MIN_IDS_TO_SHARE_OUT = 8;

  /** Whether it has some of a backlog of attachments, and nothing else. */
  final boolean isBatch;

  final Sharing sharing;
  final long attachmentBytes;

  private final Upload upload;
  private final Round round;
  private final VerifiedStore verifiedStore;
  final Hash space;
  private final Entry first;
  private final boolean inbox;
  private final Quorums quorums;
  private final List<Integer> replicas;
  private final Map<Hash, Entry> unacked = new LinkedHashMap<>();
  private final ReceiptCount receipts;
  private final Deque<Put.Builder> offers = new ArrayDeque<>();
  private final Set<Hash> lacked = new LinkedHashSet<>();

  /** The items and parts that each replica has no copy of, sound or not, when all were asked. */
  private final Map<Vote, Set<Hash>> noCopies = new LinkedHashMap<>();

  /** The items that some replica has, but cannot read with all they need. */
  private final Set<Hash> unreadable = new HashSet<>();

  /** The offers that went to all replicas. */
  private final List<Sent> offersToAll = new ArrayList<>();

  /** Set while a quorum has answered every offer, and the others' word is awaited. */
  private Loop.@Nullable Timer witnessWait;

  private @Nullable Challenge challenge;

  /** The items that were saved, and that a quorum has lacked in this pass. */
  private final Set<Hash> foundLost = new HashSet<>();

  private final Deque<Entry> neverSent = new ArrayDeque<>();
  private final Set<Hash> withoutParts = new HashSet<>();
  private final List<Sent> open = new ArrayList<>();
  private final Set<Integer> failedNodes = new HashSet<>();
  private final Set<Integer> rejectingNodes = new HashSet<>();
  private final Set<String> refusals = new LinkedHashSet<>();
  private final PutPlan plan;
  private PartPages pages;
  private final List<Hash> sentByShipmates = new ArrayList<>();

  /** The ids that are to be acked without their bodies, once a query has been answered. */
  private final Deque<List<Hash>> claims = new ArrayDeque<>();

  /** The one node that is asked what it lacks, or -1 if all are. */
  private int queried = -1;

  /** The node that was asked before it, and could not say; or -1. */
  private int passedOver = -1;

  private boolean offering;

  /** Whether its next Put may need one that is still on its way, its own or a shipmate's. */
  private boolean followsOthers;

  private boolean leftOut;

  /** Whether one of the refusals is that this device's own copy is damaged. */
  private boolean damagedHere;

  private boolean withheld;

  /** Whether a replica lacks sheets of some key, so that bundles count only after the records. */
  private boolean recordsCountFirst;

  private final List<Runnable> putOff = new ArrayList<>();
  private boolean membershipDenied;
  private boolean finished;

  SpaceUpload(Upload upload, List<Entry> entries, boolean inbox, boolean isBatch) {
    this.isBatch = isBatch;
    this.attachmentBytes = entries.stream().mapToLong(Entry::attachmentBytes).sum();
    this.upload = upload;
    this.round = upload.round;
    this.verifiedStore = round.host.verifiedStore();
    this.space = entries.get(0).space();
    this.inbox = inbox;
    this.quorums = round.quorums(space);
    this.receipts =
        new ReceiptCount(round.host.map().cluster(), quorums, space, verifiedStore.verifier());
    this.replicas = quorums.members();
    this.pages = new PartPages(upload.acks.partsInPlace);
    this.first = entries.get(0);
    this.plan =
        new PutPlan(
            round.host,
            space,
            upload.sendsLargeFrames() ? PutPlan.LARGE_FRAME_BYTES : PutPlan.SMALL_FRAME_BYTES);
    if (upload.beginsSmall) {
      plan.beginSmall();
    }
    this.sharing = new Sharing(this, upload, plan);
    // Access records need only each other, and one of them may be what lets this device upload.
    for (Entry entry : round.host.outbox().inOrderOfUpload(entries)) {
      unacked.put(entry.id(), entry);
      if (upload.acks.takeNeverSent(entry)) {
        neverSent.add(entry);
      } else {
        offering = true;
      }
    }
    if (offering) {
      // A loss takes a quorum's word, which must come before the bodies wipe out its traces.
      boolean queries =
          upload.manner.queries()
              && !round.linksAreShort()
              && entries.stream().noneMatch(this::wasSaved);
      queried = queries ? replicas.get(slotToQuery()) : -1;
      prepareOffers();
    } else {
      planBodies(true);
    }
  }

  /**
   * Shipmates must all reserve at the same replica, but a little is not worth a trip to another
   * site. Otherwise the nearest will do.
   */
  private int slotToQuery() {
    boolean isFar =
        round.host.sites().rank(round.host.map(), round.gateway, replicas.get(crewsSlot())) > 0;
    return upload.reserves() && !(isFar && isLittle())
        ? crewsSlot()
        : new ReplicaCursors(round, space, null).source();
  }

  private boolean isLittle() {
    return attachmentBytes == 0
        && unacked.keySet().stream().mapToLong(this::mostBytesOf).sum() <= Wire.MAX_LIGHT_BYTES;
  }

  private int crewsSlot() {
    return (int) Math.floorMod(space.longAt(Long.BYTES), (long) replicas.size());
  }

  /** The first replica in the crew's order that has not failed, or -1. */
  int crewsReplica() {
    List<Integer> left = new ArrayList<>(replicas);
    Collections.rotate(left, -crewsSlot());
    left.removeAll(failedNodes);
    return left.isEmpty() ? -1 : left.get(0);
  }

  private boolean wasSaved(Entry entry) {
    return !entry.isToBeSent() || upload.acks.isHearsay(entry);
  }

  private void prepareOffers() {
    SpaceStore stored = verifiedStore.store().space(space);
    Set<Hash> parts = new LinkedHashSet<>();
    for (Entry entry : unacked.values()) {
      long position = stored.position(entry.id());
      boolean idIsEnough = isBatch && entry.state() == Outbox.State.ACKED;
      if (position != 0 && !idIsEnough && stored.entry(position).partCount() > 0) {
        Item item = upload.acks.itemToSend(entry);
        if (item instanceof AttachmentHeader && round.linksAreShort()) {
          pages.add(verifiedStore.reachableParts(item));
        } else if (item != null) {
          parts.addAll(verifiedStore.reachableParts(item));
        }
      }
    }
    List<Hash> ids = new ArrayList<>(unacked.keySet());
    int items = ids.size();
    ids.addAll(parts);
    ids.addAll(pages.next(lacked));
    offers.addAll(offersOf(ids, items));
  }

  /** The first so many of the ids are of items, and the rest of parts. */
  List<Put.Builder> offersOf(List<Hash> ids, int items) {
    List<Put.Builder> puts = new ArrayList<>();
    for (int from = 0; from < ids.size(); from += MAX_IDS_PER_OFFER) {
      int to = Math.min(ids.size(), from + MAX_IDS_PER_OFFER);
      int split = Math.max(from, Math.min(to, items));
      Put.Builder offer = newPut().setOfferedItems(Wire.bytes(ids.subList(from, split)));
      puts.add(offer.setOfferedParts(Wire.bytes(ids.subList(split, to))));
    }
    return puts;
  }

  private void planBodies(boolean everything) {
    Set<Hash> plannedParts = new HashSet<>();
    List<Hash> planned = new ArrayList<>();
    if (queried >= 0 && !everything) {
      List<Hash> held = new ArrayList<>(unacked.keySet());
      held.removeIf(lacked::contains);
      claims.addAll(Chunks.of(held, MAX_IDS_PER_OFFER));
    }
    for (Entry entry : new ArrayList<>(unacked.values())) {
      boolean lacking = everything || lacked.contains(entry.id());
      Item item = lacking ? upload.acks.itemToSend(entry) : null;
      if (item != null
          && item.isContent()
          && verifiedStore.missingParts(item).stream().anyMatch(lacked::contains)
          && !(item instanceof Bundle && givesUpParts(item))) {
        refusals.add(whyItsAttachmentIsAwaited(item));
        // One that mends a damaged copy gets no receipt, but what builds on it then can.
        if (!unreadable.contains(item.id()) || !upload.acks.takeTurnToMend(item.id())) {
          continue;
        }
      }
      if (item != null) {
        List<Hash> parts = verifiedStore.reachableParts(item);
        parts.removeIf(part -> !(everything || lacked.contains(part)) || !plannedParts.add(part));

        plan.add(item, parts);
        planned.add(item.id());
      } else if (lacking) {
        refusals.add(
            "this device's copy of item " + entry.id() + " is damaged" + Repairs.OR_SALVAGE);
        damagedHere = true;
        upload.acks.unreadable(entry);
        if (withheld && entry.kind() == Outbox.Kind.ACCESS) {
          claims.add(List.of(entry.id())); // Nobody has said that it is missing.
        } else {
          unacked.remove(entry.id());
          leftOut = true;
        }
      }
    }
    lacked.clear();
    planned.addAll(plannedParts);
    if (queried < 0
        && !everything
        && planned.size() >= MIN_IDS_TO_SHARE_OUT
        && upload.reserves()
        && !round.linksAreShort()) {
      plan.await(planned);
      sharing.shareOut();
    } else {
      release();
    }
  }

  private String whyItsAttachmentIsAwaited(Item bundle) {
    String what = "the attachment of item " + bundle.id();
    String nobodyHasIt = "neither they nor this device have " + what;
    if (verifiedStore.missingParts(bundle).stream()
        .anyMatch(verifiedStore.store().space(space)::isDamaged)) {
      damagedHere = true;
      return nobodyHasIt + ", as it is damaged" + Repairs.OR_SALVAGE;
    }
    return unreadable.contains(bundle.id())
        ? "they cannot read " + what + " just now; try again, or sync a device that has it"
        : nobodyHasIt + "; a device that has it must sync";
  }

  /**
   * An attachment that a quorum lacks, and that this device never had, must not keep the work that
   * builds on its bundle from being saved. One that is only damaged, here or there, may yet be
   * read. A replica that cannot read the bundle has no say, as it may not know what that names.
   */
  private boolean givesUpParts(Item bundle) {
    List<Hash> absent = verifiedStore.missingParts(bundle);
    SpaceStore stored = verifiedStore.store().space(space);
    Map<Vote, Set<Hash>> witnesses = new LinkedHashMap<>(noCopies);
    witnesses.values().removeIf(ids -> !ids.contains(bundle.id()));
    if (absent.stream().anyMatch(stored::isDamaged)
        || absent.stream().noneMatch(part -> quorums.lack(witnesses, part))
        || !upload.acks.givesUpAttachment(space, bundle.id())) {
      return false;
    }
    withoutParts.add(bundle.id());
    return true;
  }

  /** What shipmates have sent is claimed at the end, since each claim costs three signatures. */
  void release() {
    if (offering) {
      return;
    }
    sentByShipmates.addAll(plan.release());
    sharing.restartWait();
    if (plan.awaitsShipmates()) {
      followsOthers = true;
      upload.trial.waitBegan();
    } else {
      claims.addAll(Chunks.of(List.copyOf(sentByShipmates), MAX_IDS_PER_OFFER));
      sentByShipmates.clear();
    }
    upload.pumpSoon();
    awaitReceiptsIfAllSent();
  }

  /** Whether it may have reserved something that it cannot send before a replica's word comes. */
  boolean awaitsWord() {
    return sharing.hasReserved() && (offering || plan.awaitsShipmates());
  }

  boolean awaitsShipmates() {
    return plan.awaitsShipmates();
  }

  boolean hasMoreToSend() {
    return offering || plan.hasNext();
  }

  boolean isItem(Hash id) {
    return unacked.containsKey(id);
  }

  int mostBytesOf(Hash id) {
    SpaceStore stored = verifiedStore.store().space(space);
    long position = unacked.containsKey(id) ? stored.position(id) : 0;
    return position == 0 ? Part.MAX_BYTES : stored.entry(position).bytes();
  }

  Put.Builder newPut() {
    return Put.newBuilder()
        .setSpace(Wire.bytes(space))
        .setEpoch(quorums.epoch())
        .setBacklog(isBatch)
        .setWithContext(true);
  }

  private boolean areQuorum(Set<Integer> nodes) {
    return quorums.canForm(slot -> nodes.contains(replicas.get(slot)));
  }

  /** Sends one frame, and returns whether there was one to send. */
  boolean sendOffer() {
    if (finished || offers.isEmpty()) {
      return false;
    }
    boolean query = queried >= 0;
    sharing.reservesAt(query && upload.reserves() ? queried : -1);
    send(offers.remove().setQuery(query).setReserve(query && upload.reserves()), List.of());
    return true;
  }

  /**
   * While the query is on its way, begins a large bundle that nobody else can have. TCP's window
   * then opens a round trip sooner. Returns whether there was one.
   */
  boolean sendEarly() {
    while (!finished && offering && queried >= 0 && !neverSent.isEmpty()) {
      if (upload.acks.itemToSend(neverSent.remove()) instanceof Bundle bundle
          && bundle.encoded().length > Fragments.BYTES) {
        Put.Builder put = newPut();
        plan.begin(put, bundle);
        round.calls.ask(Frame.newBuilder().setPut(put), reply -> {});
        followsOthers = true;
        return true;
      }
    }
    return false;
  }

  /** Sends one frame, and returns whether there was one to send. */
  boolean sendBodies(boolean attachmentsToo) {
    Put.Builder put = newPut();
    List<Hash> items = new ArrayList<>();
    if (finished || offering) {
      return false;
    } else if (!claims.isEmpty()) {
      put.setOfferedItems(Wire.bytes(claims.remove()));
    }
    plan.setFragmenting(round.linksAreShort());
    if (!plan.next(put, items, attachmentsToo) && put.getOfferedItems().isEmpty()) {
      return false;
    }
    put.setWithoutParts(
        Wire.bytes(items.stream().filter(withoutParts::contains).collect(toList())));
    send(put.setAlone(!followsOthers), items);
    followsOthers = true;
    return true;
  }

  private void send(Put.Builder put, List<Hash> items) {
    Put built = upload.marked(put);
    Sent sent = new Sent(built.getSerializedSize(), offering, offering ? offered(built) : items);
    open.add(sent);
    if (offering && queried < 0) {
      offersToAll.add(sent);
    }
    upload.inFlight(sent.bytes);
    round.calls.ask(
        Frame.newBuilder().setPut(built).setNode(Math.max(0, queried)),
        reply -> replied(reply, stored -> sent.stored(reply.getNode(), stored)));
  }

  static List<Hash> offered(Put offer) {
    return Wire.hashes(offer.getOfferedItems().concat(offer.getOfferedParts()));
  }

  private void replied(Frame reply, Consumer<Stored> onStored) {
    int node = reply.getNode();
    if (finished || !replicas.contains(node)) {
      return;
    }
    Receipt receipt = reply.getReceipt();
    if (reply.hasRefusal() && offering && queried >= 0) {
      queryFailed(node);
    } else if (reply.hasRefusal()) {
      refused(node, reply.getRefusal());
    } else if (reply.hasStored() || receipt.hasStored()) {
      Stored stored = reply.hasStored() ? reply.getStored() : receipt.getStored();
      if (replacesSheetsOf(Wire.hashes(stored.getEpochsWithoutSheets()))) {
        finish(false);
      } else {
        onStored.accept(stored);
      }
    }
    if (!finished && Wire.hashes(receipt.getIds()).stream().anyMatch(unacked::containsKey)) {
      receipt(node, receipt.toBuilder().clearStored().build());
    }
  }

  /** The one replica that was asked cannot say. A crew moves on to the same next one. */
  private void queryFailed(int node) {
    if (node == passedOver) {
      return;
    }
    boolean triesNext = upload.reserves() && passedOver < 0;
    passedOver = queried;
    queried = triesNext ? replicas.get((replicas.indexOf(queried) + 1) % replicas.size()) : -1;
    plan.stopAwaiting(plan.awaited(), false);
    open.forEach(sent -> upload.inFlight(-sent.bytes));
    open.clear();
    offers.clear();
    pages = new PartPages(upload.acks.partsInPlace);
    lacked.clear();
    prepareOffers();
    upload.pumpSoon();
  }

  /** One Put, until a quorum has said what they stored. */
  private final class Sent {
    final int bytes;
    final boolean isOffer;
    final Set<Integer> replied = new HashSet<>();

    /** The ids that a reply's indexes refer to. */
    final List<Hash> items;

    /** What each replica has said that it did not have. */
    final Map<Vote, Set<Hash>> absences = new LinkedHashMap<>();

    /** The same, less what a replica has but cannot read. */
    final Map<Vote, Set<Hash>> unknown = new LinkedHashMap<>();

    Sent(int bytes, boolean isOffer, List<Hash> items) {
      this.items = items;
      this.isOffer = isOffer;
      this.bytes = bytes;
    }

    void stored(int node, Stored stored) {
      if (sharing.heard(items, stored)) {
        return;
      }
      Vote vote = new Vote(replicas.indexOf(node), stored.getIncarnationsList());
      if (isOffer && !open.contains(this)) {
        if (offering && offersToAll.contains(this) && replied.add(node)) {
          noteNoCopies(vote, stored);
          endOfferingIfWitnessed();
        }
        return;
      } else if (!replied.add(node)) {
        return;
      }
      withheld |= stored.getWithheld();
      List<Hash> missing = Wire.hashes(stored.getMissingItems());
      boolean isQuery = isOffer && queried >= 0;
      if (isQuery) {
        plan.await(at(items, stored.getReservedByOthersList()));
      } else {
        noteAbsent(vote, isOffer ? missing : at(items, stored.getAddedList()), stored);
      }
      missing.addAll(Wire.hashes(stored.getMissingParts()));
      lacked.addAll(missing);
      if (!isOffer) {
        pages.missing(missing);
      }
      if (isOffer && round.linksAreShort()) {
        plan.resume(missing, stored.getBegunList());
      }
      if (!isOffer && !missing.isEmpty()) {
        refusals.add("node " + node + " lacks what an item needs");
        failed(node);
      }
      if (!finished && (isQuery || areQuorum(replied)) && open.remove(this)) {
        round.tally.progress += isOffer ? 0 : 1;
        upload.inFlight(-bytes);
        settled();
      }
    }

    /** It takes a quorum: one of two others may be a replaced process, whose word says nothing. */
    private void noteAbsent(Vote vote, List<Hash> absent, Stored reply) {
      absences.put(vote, new HashSet<>(absent));
      Set<Hash> neverHeardOf = new HashSet<>(absent);
      List<Hash> notRead = Wire.hashes(reply.getUnreadableItems());
      notRead.forEach(neverHeardOf::remove);
      unknown.put(vote, neverHeardOf);
      if (isOffer) {
        unreadable.addAll(notRead);
        noteNoCopies(vote, reply);
      }
      for (Hash id : absent) {
        Entry entry = unacked.get(id);
        if (entry != null && wasSaved(entry) && quorums.lack(absences, id)) {
          if (upload.acks.hadQuorumsWord(entry)) {
            foundLost.add(id);
          }
          unacked.put(id, upload.acks.lost(entry, !quorums.lack(unknown, id)));
        } else if (entry != null && entry.vouchedIn() != null && quorums.lack(unknown, id)) {
          round.host.outbox().denied(entry);
        }
      }
    }
  }

  static List<Hash> at(List<Hash> sent, List<Integer> indexes) {
    List<Hash> ids = new ArrayList<>();
    for (int index : indexes) {
      FormatException.check(index >= 0 && index < sent.size(), "it names what was not sent");
      ids.add(sent.get(index));
    }
    return ids;
  }

  private void noteNoCopies(Vote vote, Stored reply) {
    Set<Hash> items = new HashSet<>(Wire.hashes(reply.getMissingItems()));
    Wire.hashes(reply.getUnreadableItems()).forEach(items::remove);
    Set<Hash> ids = noCopies.computeIfAbsent(vote, unused -> new HashSet<>());
    ids.addAll(items);
    ids.addAll(Wire.hashes(reply.getAbsentParts()));
  }

  /**
   * Whether a reply that is still to come may decide that a part is given up. The first quorum to
   * answer may always include a replica that has the part, but damaged.
   */
  private boolean awaitsWitness() {
    Set<Integer> silent = new HashSet<>(replicas);
    silent.removeAll(failedNodes);
    silent.removeIf(node -> offersToAll.stream().allMatch(sent -> sent.replied.contains(node)));
    SpaceStore stored = verifiedStore.store().space(space);
    return !silent.isEmpty()
        && noCopies.values().stream()
            .flatMap(Set::stream)
            .anyMatch(
                id -> !stored.knows(id) && !stored.holdsPart(id) && !quorums.lack(noCopies, id));
  }

  /** If so, the next round starts afresh, so that no edit under such a key is acked before them. */
  private boolean replacesSheets() {
    boolean any = false;
    for (Entry entry : unacked.values()) {
      if (entry.kind() == Outbox.Kind.ACCESS && (withheld || lacked.contains(entry.id()))) {
        Item record = upload.acks.itemToSend(entry);
        any |=
            record != null
                && verifiedStore.missingParts(record).stream()
                    .anyMatch(sheet -> withheld || lacked.contains(sheet))
                && round.host.replaceSheets(space, entry.id());
      }
    }
    return any;
  }

  /** The same for epochs whose records a replica has got from another device. */
  private boolean replacesSheetsOf(List<Hash> epochs) {
    recordsCountFirst |= !epochs.isEmpty();
    boolean any = false;
    for (Hash epoch : epochs) {
      any |= round.host.replaceSheets(space, epoch);
    }
    return any;
  }

  private void settled() {
    if (offering && offers.isEmpty() && open.isEmpty()) {
      List<Hash> page = pages.next(lacked);
      if (!page.isEmpty()) {
        offers.add(newPut().setOfferedParts(Wire.bytes(page)));
        upload.pumpSoon();
      } else if (awaitsWitness()) {
        witnessWait = round.after(upload.manner.receiptWaitMillis(), this::endOffering);
      } else {
        endOffering();
      }
    } else {
      awaitReceiptsIfAllSent();
    }
  }

  private void endOfferingIfWitnessed() {
    if (witnessWait != null && !awaitsWitness()) {
      witnessWait.cancel();
      endOffering();
    }
  }

  private void endOffering() {
    witnessWait = null;
    if (finished || startsChallenge()) {
      return;
    }
    offering = false;
    if (replacesSheets()) {
      finish(false);
    } else {
      planBodies(withheld);
    }
  }

  /** Returns whether the bodies must wait, since the device has receipts for one that is lacked. */
  private boolean startsChallenge() {
    if (challenge != null || lacked.isEmpty() || upload.acks.wasContradictedIn(space)) {
      return false;
    }
    List<Hash> items = new ArrayList<>(lacked);
    items.removeIf(
        id ->
            !unacked.containsKey(id)
                || unreadable.contains(id)
                || !(foundLost.contains(id) || unacked.get(id).state() == Outbox.State.UNSENT));
    ClusterMap map = items.isEmpty() ? null : round.host.mapForProofs();
    Receipted one = map == null ? null : round.host.outbox().receipts().oneOf(space, items, map);
    if (one == null) {
      return false;
    }
    Challenge asking = new Challenge(round, upload.acks, space, one, this::endOffering);
    challenge = asking;
    asking.start(newPut(), upload.manner.receiptWaitMillis());
    List.copyOf(failedNodes).forEach(asking::passOver);
    return true;
  }

  private void awaitReceiptsIfAllSent() {
    if (!offering && open.isEmpty() && plan.isEmpty() && claims.isEmpty()) {
      round.after(unacked.isEmpty() ? 0 : upload.manner.receiptWaitMillis(), this::giveUp);
    }
  }

  private void receipt(int node, Receipt receipt) {
    List<ReceiptCount.Ack> acks;
    try {
      acks = receipts.add(node, receipt, unacked::containsKey);
    } catch (FormatException e) {
      refusals.add(round.wronglySigned(node, "receipt"));
      failed(node);
      return;
    }
    for (ReceiptCount.Ack ack : acks) {
      List<Entry> entries = new ArrayList<>();
      ack.items().forEach(id -> entries.add(unacked.remove(id)));
      putOff.add(() -> upload.acks.acked(entries, ack.receipts()));
    }
    if (!recordsCountFirst
        || unacked.values().stream().noneMatch(entry -> entry.kind() == Outbox.Kind.ACCESS)) {
      putOff.forEach(Runnable::run);
      putOff.clear();
    }
    if (unacked.isEmpty() && leftOut) {
      giveUp();
    } else if (unacked.isEmpty()) {
      finish(true);
    }
  }

  private void refused(int node, Refusal refusal) {
    refusals.add(round.refused(node, refusal));
    if (Wire.isFinal(refusal.getReason())) {
      rejectingNodes.add(node);
      membershipDenied |= refusal.getReason() == Refusal.Reason.NOT_A_MEMBER;
    }
    failed(node);
  }

  void unreachable(int node) {
    if (offering && challenge != null) {
      challenge.passOver(node);
    } else if (offering && node == queried) {
      queryFailed(node);
    }
    if (replicas.contains(node)) {
      failed(node);
    }
    if (!offering) {
      sharing.unreachable(node);
    }
  }

  private void failed(int node) {
    failedNodes.add(node);
    if (!quorums.canForm(slot -> !failedNodes.contains(replicas.get(slot)))) {
      upload.cutOff(first, isBatch);
      giveUp();
    } else {
      endOfferingIfWitnessed();
    }
  }

  private void giveUp() {
    if (finished) {
      return;
    }
    if (!offering) {
      // What the replicas said that they need, this device may hold: it goes up next round.
      lacked.forEach(id -> upload.acks.wasAskedFor(space, id));
    }
    if (quorums.canForm(slot -> true)
        && !quorums.canForm(slot -> !rejectingNodes.contains(replicas.get(slot)))) {
      upload.rejected(
          space,
          unlessDamaged(SyncProblem.Kind.REFUSED),
          String.join("; ", refusals),
          membershipDenied);
    }
    round.noQuorum(
        space, unlessDamaged(SyncProblem.Kind.NO_QUORUM), "save the changes to", refusals);
    finish(false);
  }

  private void finish(boolean acked) {
    finished = true;
    sharing.end();
    open.forEach(sent -> upload.inFlight(-sent.bytes));
    open.clear();
    upload.finished(this, inbox, acked);
  }

  private SyncProblem.Kind unlessDamaged(SyncProblem.Kind kind) {
    return damagedHere ? SyncProblem.Kind.DAMAGED : kind;
  }
}
