package org.blindrelay.sync.crew;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Mailbox;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.cluster.Findings;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.cluster.Rounds;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.wire.CrewNote;
import org.blindrelay.wire.CrewNote.Boarding;
import org.blindrelay.wire.CrewNote.Standing;
import org.blindrelay.wire.CrewNote.Tidings;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * One sync's dealings with its shipmates, from its start until its {@link CrewBulk} has ended.
 *
 * <p>Each sync takes a ticket above all that it has heard of. A space is carried by the lowest
 * ticket that offers it, so shipmates agree without a word, and one that comes late joins the
 * carrier that there is. Rides only go to lower tickets. Where two disagree they form a chain,
 * which works too.
 *
 * <p>It runs on the sync's loop, and does not need the sync's link to be open.
 */
public final class CrewSync {
  /** Any others are synced as if nobody were near. */
  static final int MAX_SPACES = 64;

  /** What defeats so many carriers lies with the cluster, so the device then goes by itself. */
  private static final int MAX_FAILED_CARRIERS = 3;

  private static final int MAX_RIDERS_PULLED_AT_ONCE = 8;

  /** How long it waits to hear of a shipmate's ticket, while links are still opening. */
  private static final int MAX_ROLL_CALL_MILLIS = 1500;

  private static final int ROLL_CALL_POLL_MILLIS = 20;

  /** Time to hear of a ticket that was taken at the same moment. */
  private static final int TIE_MILLIS = 30;

  /** The same if the roll call ran out, as it does for a whole crew at once when cores are busy. */
  private static final int SLOW_TIE_MILLIS = 500;

  /** How long riders' own work has the ship's network to itself, before news is passed on. */
  private static final int GATHER_FIRST_MILLIS = 600;

  final SyncHost host;
  final Findings findings;
  final Crowding crowding;

  /** So that two shipmates are not asked for the same one. */
  final Set<Hash> attachmentsUnderWay = new HashSet<>();

  /** The spaces whose outbox may have grown, or become this device's to upload. */
  final Set<Hash> grown = new HashSet<>();

  /** The share of the sync's progress that says nothing of its carriers. */
  long progressFromRiders;

  /** Rises while a carrier uploads. */
  long receiptsHeard;

  private final Loop loop;
  private final Muster muster;
  private final Mailbox mailbox;
  private final Silences silences;
  private final Map<Shipmate, Standing> standings = new LinkedHashMap<>();
  private final Set<Hash> spaces = new LinkedHashSet<>();
  private final Set<Hash> offered = new LinkedHashSet<>();
  private final Map<Hash, Ride> rides = new LinkedHashMap<>();
  private final Map<Hash, List<Rider>> riders = new LinkedHashMap<>();
  private final Map<Shipmate, Supply> supplies = new LinkedHashMap<>();
  private final Map<Hash, Integer> boardings = new HashMap<>();
  private final Set<Hash> handedOver = new HashSet<>();
  private final Set<PublicKey> failedCarriers = new HashSet<>();
  private final Set<PublicKey> shunned = new HashSet<>();
  private final String rank;
  private final long enrolledAt;
  private @Nullable CrewBulk bulk;
  private long ticket;
  private long gatheringSince = Long.MAX_VALUE;
  private boolean hasBegun;
  private boolean isDue;
  private boolean hasHauled;
  private volatile boolean hasLeft;

  CrewSync(SyncHost host, Loop loop, Muster muster, Findings findings) {
    this.host = host;
    this.loop = loop;
    this.muster = muster;
    this.findings = findings;
    this.mailbox = new Mailbox(loop, Link.MAX_QUEUED_BYTES);
    this.crowding = new Crowding(loop);
    this.silences = new Silences(loop, this);
    this.rank = Shipmate.rankOf(muster.ownAddress, host.signer().publicKey());
    this.enrolledAt = loop.nowMillis();
    loop.execute(this::begin);
  }

  private void begin() {
    if (hasLeft) {
      return;
    } else if (loop.nowMillis() - enrolledAt < MAX_ROLL_CALL_MILLIS
        && muster.awaitsAnswers()
        && muster.standings().values().stream().allMatch(one -> one.getTicket() == 0)) {
      loop.after(ROLL_CALL_POLL_MILLIS, this::begin);
      return;
    }
    standings.putAll(muster.standings());
    long highest = standings.values().stream().mapToLong(Standing::getTicket).max().orElse(0);
    ticket = Math.min(highest, Long.MAX_VALUE - 1) + 1;
    spaces.addAll(spacesToShare(host));
    Coverage coverage = host.following().coverage();
    if (!coverage.isMetered()) {
      spaces.stream().filter(space -> !coverage.isBehind(space)).forEach(offered::add);
    }
    findings.acks.observe((space, pair) -> tellRiders(space, Rider.ofReceipts(pair)));
    findings.tally.observeDownloads(this::gained);
    muster.announce(ticket, offered);
    loop.after(
        loop.nowMillis() - enrolledAt < MAX_ROLL_CALL_MILLIS ? TIE_MILLIS : SLOW_TIE_MILLIS,
        () -> {
          hasBegun = true;
          changed();
        });
    silences.start();
    advance();
  }

  /** Those with work to send come first. The directory's records are few, and hold nobody up. */
  static Set<Hash> spacesToShare(SyncHost host) {
    Set<Hash> followed = host.following().spaces();
    Set<Hash> all = new LinkedHashSet<>();
    host.outbox().entries().forEach(entry -> all.add(entry.space()));
    all.retainAll(followed);
    all.addAll(followed);
    all.remove(host.verifiedStore().organization().directory());
    return all.stream()
        .filter(host.following()::wantsDocuments)
        .filter(host.following().coverage()::isAlwaysRead)
        .limit(MAX_SPACES)
        .collect(toCollection(LinkedHashSet::new));
  }

  /** Whether any shipmate could carry for this device, or ride with it. */
  public boolean isWorthwhile() {
    return !hasLeft
        && (ticket == 0
            || muster.awaitsAnswers()
            || standings.keySet().stream().anyMatch(one -> spaces.stream().anyMatch(one::shares)));
  }

  /** Moves the bulk over a link that has just opened. */
  public void moveBulk(Rounds rounds, Consumer<Round> done) {
    bulk = new CrewBulk(this, rounds, done);
    bulk.start();
    changed();
  }

  boolean hasAllCarriers() {
    return ticket != 0 && !hasLeft && spaces.stream().allMatch(this::isCarried);
  }

  boolean isMovingBulk() {
    return bulk != null && !hasLeft;
  }

  boolean hasLeft() {
    return hasLeft;
  }

  /** Ends it without touching the store. It needs no transaction. */
  public void leave() {
    leave(Set.of());
  }

  private void leave(Set<Hash> synced) {
    if (!hasLeft) {
      hasLeft = true;
      muster.left(
          this,
          synced,
          () -> {
            crowding.stop();
            rides.values().forEach(ride -> ride.haul.end());
            riders.values().forEach(some -> some.forEach(rider -> rider.haul.end()));
          });
    }
  }

  /** The bulk has been moved, so whoever comes late can have it from this device. */
  void finish() {
    findings.tally.makeDurable();
    leave(offered);
  }

  /** Called on the muster's loop. */
  void post(Shipmate from, Frame frame) {
    if (ticket != 0 && !hasLeft && !mailbox.offer(frame, () -> received(from, frame))) {
      from.abort();
    }
  }

  /** Called on the muster's loop. */
  void lost(Shipmate shipmate) {
    loop.execute(
        () -> {
          if (!hasLeft && standings.remove(shipmate) != null) {
            riders.values().forEach(some -> drop(some, shipmate));
            changed();
          }
        });
  }

  private void received(Shipmate from, Frame frame) {
    if (hasLeft) {
      return;
    } else if (!host.verifiedStore().store().engine().hasRoom()) {
      leave();
      changed();
      return;
    }
    try {
      if (frame.hasCrew()) {
        heard(from, frame.getCrew());
      } else {
        from.calls.deliver(frame);
      }
    } catch (FormatException e) {
      from.abort();
    }
  }

  private void heard(Shipmate from, CrewNote note) {
    switch (note.getBodyCase()) {
      case STANDING -> {
        Standing before = standings.put(from, note.getStanding());
        if (before != null && before.getTicket() != note.getStanding().getTicket()) {
          riders.values().forEach(some -> drop(some, from));
        }
      }
      case BOARDING -> boarded(from, note.getBoarding());
      case LEAVING -> drop(ridersOf(Wire.hash(note.getLeaving())), from);
      case TIDINGS -> {
        Ride ride = rides.get(Wire.hash(note.getTidings().getSpace()));
        if (ride != null && ride.carrier.equals(from)) {
          receiptsHeard += note.getTidings().getReceiptsCount();
          ride.heard(note.getTidings());
        }
      }
      case BODY_NOT_SET -> {}
    }
    changed();
  }

  private void boarded(Shipmate from, Boarding boarding) {
    Hash space = Wire.hash(boarding.getSpace());
    if (boarding.getTicket() != ticket || !offered.contains(space) || !from.shares(space)) {
      muster.announceTo(from);
      return;
    }
    List<Rider> aboard = riders.computeIfAbsent(space, unused -> new ArrayList<>());
    Rider rider = aboard.stream().filter(one -> one.shipmate.equals(from)).findAny().orElse(null);
    if (rider == null) {
      rider = new Rider(this, from, space);
      aboard.add(rider);
    }
    silences.boarded(from);
    rider.boarded(boarding);
    boardings.merge(space, 1, Integer::sum);
  }

  private static void drop(List<Rider> aboard, Shipmate shipmate) {
    for (Rider rider : List.copyOf(aboard)) {
      if (rider.shipmate.equals(shipmate)) {
        rider.haul.end();
        aboard.remove(rider);
      }
    }
  }

  void hauled(Hash space) {
    hasHauled = true;
    grown.add(space);
    changed();
  }

  /** Has it look at everything again, once the frames that have arrived are handled. */
  void changed() {
    if (!isDue) {
      isDue = true;
      loop.execute(this::advance);
    }
  }

  private void advance() {
    isDue = false;
    if (!hasLeft && ticket != 0) {
      if (hasHauled) {
        hasHauled = false;
        host.afterDownload();
      }
      spaces.forEach(this::advanceRiders);
      spaces.forEach(this::advanceRide);
    }
    if (bulk != null) {
      bulk.advance();
    } else {
      tellRiders(space -> Tidings.Stage.WORKING);
    }
  }

  private void advanceRiders(Hash space) {
    List<Rider> aboard = ridersOf(space);
    for (Rider rider : List.copyOf(aboard)) {
      if (!rider.shipmate.shares(space)) {
        drop(aboard, rider.shipmate);
        muster.announceTo(rider.shipmate);
      }
    }
    Ride own = rides.get(space);
    boolean hasMore = false;
    for (Rider rider : aboard) {
      long pulling = aboard.stream().filter(one -> one.haul.isPulling() && !one.isLate).count();
      rider.haul.advance(pulling < MAX_RIDERS_PULLED_AT_ONCE);
      rider.isLate &= !rider.haul.hasAll();
      if (!rider.haul.isPulling()) {
        hasMore |= !rider.haul.brought.isEmpty();
        rider.haul.brought.clear();
      }
    }
    if (hasMore && own != null && own.ticket != 0 && isStillCarrying(own, space)) {
      own.board();
    }
  }

  private void advanceRide(Hash space) {
    Ride ride = rides.get(space);
    if (ride != null) {
      boolean wasDone = !isTextRidden(space);
      boolean isThere =
          ride.isAllDone()
              || (standings.containsKey(ride.carrier)
                  && !shunned.contains(ride.carrier.id())
                  && (ride.ticket == 0 || ride.hasHeardAll() || isStillCarrying(ride, space)));
      if (!isThere || !ride.advance()) {
        failed(space, ride, isThere);
        ride = null;
      } else if (ride.ticket != 0 && (wasDone || ride.hasHeardAll())) {
        return;
      }
    }
    Shipmate carrier = failedCarriers.size() < MAX_FAILED_CARRIERS ? best(space, true) : null;
    if (carrier != null) {
      long its = requireNonNull(standings.get(carrier)).getTicket();
      if (ride == null || ride.ticket == 0 || outranks(carrier, ride.ticket, ride.carrier.rank)) {
        board(space, carrier, its);
      }
    } else if (ride == null && !handedOver.contains(space)) {
      handedOver.add(space);
      Shipmate ashore = best(space, false);
      if (ashore != null) {
        board(space, ashore, 0);
      }
    }
  }

  private boolean isStillCarrying(Ride ride, Hash space) {
    Standing now = standings.get(ride.carrier);
    return now != null && now.getTicket() == ride.ticket && offers(now, space);
  }

  private static boolean offers(Standing standing, Hash space) {
    return Wire.hashes(standing.getSpaces()).contains(space);
  }

  private void failed(Hash space, Ride ride, boolean isToBlame) {
    Standing now = standings.get(ride.carrier);
    boolean hasJustFinished =
        !ride.hasHeard() && now != null && now.getTicket() == 0 && offers(now, space);
    if (ride.ticket != 0 && (isToBlame || !hasJustFinished)) {
      failedCarriers.add(ride.carrier.id());
    }
    if (isToBlame || (ride.hasHeard() && now != null && now.getTicket() == 0)) {
      shunned.add(ride.carrier.id());
    }
    ride.end();
    rides.remove(space);
    grown.add(space);
  }

  /** The lowest ticket below this sync's or, of those with none, the last to have synced. */
  private @Nullable Shipmate best(Hash space, boolean isSyncing) {
    Comparator<Shipmate> byRank =
        isSyncing
            ? Comparator.comparingLong(this::ticketOf).thenComparing(one -> one.rank)
            : Comparator.comparingLong(one -> -one.standsSince);
    Map<PublicKey, Shipmate> newest = new LinkedHashMap<>();
    standings.forEach(
        (link, said) ->
            newest.merge(
                link.id(),
                link,
                (other, unused) ->
                    said.getVersion() > requireNonNull(standings.get(other)).getVersion()
                        ? link
                        : other));
    return newest.values().stream()
        .filter(
            one ->
                isSyncing ? ticketOf(one) != 0 && outranks(one, ticket, rank) : ticketOf(one) == 0)
        .sorted(byRank)
        .filter(one -> !shunned.contains(one.id()))
        .filter(one -> offers(requireNonNull(standings.get(one)), space) && one.shares(space))
        .findFirst()
        .orElse(null);
  }

  private long ticketOf(Shipmate shipmate) {
    return requireNonNull(standings.get(shipmate)).getTicket();
  }

  private boolean outranks(Shipmate shipmate, long otherTicket, String otherRank) {
    long its = ticketOf(shipmate);
    return its < otherTicket || (its == otherTicket && shipmate.rank.compareTo(otherRank) < 0);
  }

  private void board(Hash space, Shipmate carrier, long itsTicket) {
    Ride earlier = rides.put(space, new Ride(this, carrier, itsTicket, space));
    if (earlier != null) {
      earlier.end();
    }
    requireNonNull(rides.get(space)).board();
    silences.boarded(carrier);
    if (bulk != null) {
      bulk.patience.renew();
    }
  }

  /** Rides with a shipmate no more in this sync. */
  void shun(Shipmate shipmate) {
    shunned.add(shipmate.id());
    changed();
  }

  /** This device cannot sync a space just now, so another should try. */
  void withdraw(Hash space) {
    if (offered.remove(space)) {
      ridersOf(space).forEach(rider -> rider.haul.end());
      riders.remove(space);
      muster.announce(ticket, offered);
    }
  }

  private void gained(AttachmentHeader header) {
    Tidings.Builder news = Tidings.newBuilder().setAttachments(Wire.bytes(header.id()));
    Entry entry = host.outbox().entry(header.space(), header.id());
    if (entry != null && entry.isToBeSent() && !isCarried(header.space())) {
      news.setUnsent(Wire.bytes(header.id()));
    }
    tellRiders(header.space(), news.build());
  }

  void tellRiders(Hash space, Tidings news) {
    if (!hasLeft) {
      ridersOf(space).forEach(rider -> rider.add(news));
      changed();
    }
  }

  void tellRiders(Function<Hash, Tidings.Stage> stages) {
    if (!hasLeft) {
      boolean gathers =
          allRiders().stream().anyMatch(one -> one.isAwaited() && !one.haul.hasText());
      gatheringSince = gathers ? Math.min(gatheringSince, loop.nowMillis()) : Long.MAX_VALUE;
      boolean holdsNews = gathers && loop.nowMillis() - gatheringSince < GATHER_FIRST_MILLIS;
      long activity = bulk == null ? 0 : bulk.activity();
      riders.forEach(
          (space, aboard) -> {
            Tidings.Stage stage = stages.apply(space);
            aboard.stream()
                .filter(rider -> rider.shipmate.shares(space))
                .forEach(
                    rider ->
                        rider.tell(
                            rider.isLate ? Tidings.Stage.WORKING : stage, activity, holdsNews));
          });
    }
  }

  List<Rider> ridersOf(Hash space) {
    return riders.getOrDefault(space, new ArrayList<>());
  }

  int boardings(Hash space) {
    return boardings.getOrDefault(space, 0);
  }

  boolean hasBegun() {
    return hasBegun;
  }

  /** Whether a shipmate uploads and downloads the space in this device's place. */
  boolean isCarried(Hash space) {
    Ride ride = rides.get(space);
    return ride != null && ride.ticket != 0;
  }

  /** The same, and that shipmate's bulk is not over. */
  boolean isStillCarried(Hash space) {
    Ride ride = rides.get(space);
    return ride != null && ride.ticket != 0 && isStillCarrying(ride, space);
  }

  boolean hasAnyCarrier() {
    return rides.keySet().stream().anyMatch(this::isStillCarried);
  }

  boolean isTextRidden(Hash space) {
    Ride ride = rides.get(space);
    return ride != null && !ride.isTextDone();
  }

  boolean areAttachmentsRidden(Hash space) {
    Ride ride = rides.get(space);
    return ride != null && !ride.isAllDone();
  }

  boolean ridesAnyText() {
    return rides.keySet().stream().anyMatch(this::isTextRidden);
  }

  List<Ride> openRides() {
    return rides.values().stream().filter(ride -> !ride.isAllDone()).collect(toList());
  }

  List<Rider> allRiders() {
    return riders.values().stream().flatMap(List::stream).collect(toList());
  }

  /** How many shipmates have been found on the ship's network. */
  int nearby() {
    return muster.nearby();
  }

  Supply supplyFrom(Shipmate carrier) {
    return supplies.computeIfAbsent(carrier, unused -> new Supply(this, loop, carrier));
  }

  @Nullable Supply overloadedSupply() {
    return supplies.values().stream().filter(Supply::isOverloaded).findFirst().orElse(null);
  }

  /** One link to each shipmate that this sync does not wait for. */
  List<Shipmate> bystanders() {
    Set<PublicKey> passed = new HashSet<>();
    rides.values().forEach(ride -> passed.add(ride.carrier.id()));
    allRiders().stream()
        .filter(rider -> rider.haul.awaitsReplies())
        .forEach(rider -> passed.add(rider.shipmate.id()));
    List<Shipmate> all = new ArrayList<>(standings.keySet());
    all.removeIf(one -> !passed.add(one.id()));
    return all;
  }

  /** Whether a shipmate with a later ticket has yet to board, or to hand its text over. */
  boolean expectsWork() {
    Set<PublicKey> aboard = new HashSet<>();
    for (Rider rider : allRiders()) {
      if (rider.isAwaited() && !rider.haul.hasText()) {
        return true;
      }
      aboard.add(rider.shipmate.id());
    }
    return standings.keySet().stream()
        .filter(one -> !outranks(one, ticket, rank) && !aboard.contains(one.id()))
        .anyMatch(one -> offered.stream().anyMatch(one::shares));
  }

  int failedCarriers() {
    return failedCarriers.size();
  }

  /** If so, the failed carrier's reservations must not be waited for. */
  boolean hasTakenOver() {
    return !failedCarriers.isEmpty() && failedCarriers.size() < MAX_FAILED_CARRIERS;
  }
}
