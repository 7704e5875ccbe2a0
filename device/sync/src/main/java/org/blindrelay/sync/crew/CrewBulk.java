package org.blindrelay.sync.crew;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.Store;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.attachments.AttachmentIndex.Row;
import org.blindrelay.sync.attachments.ClusterAttachments;
import org.blindrelay.sync.cluster.Findings;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.cluster.Rounds;
import org.blindrelay.sync.download.ClusterIntake;
import org.blindrelay.sync.download.QuorumRead;
import org.blindrelay.sync.download.SpaceDownload;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.upload.Acks;
import org.blindrelay.sync.upload.AttachmentBacklog;
import org.blindrelay.sync.upload.Upload;
import org.blindrelay.wire.CrewNote.Tidings;
import org.jspecify.annotations.Nullable;

/**
 * The bulk of a sync among shipmates, over one link. It uploads and downloads whatever no shipmate
 * carries, from the first moment, and takes on its riders' work as that arrives. Text and
 * attachments go up in two lanes, of which the second gives way. It tries nothing twice, and
 * decides nothing: what is left falls to the passes that follow.
 */
final class CrewBulk {
  /** During a long upload, so that little is left to list when it ends. */
  private static final int LIST_EVERY_MILLIS = 2000;

  /** If attachments keep a rider this long after its text, it has a quorum confirm that. */
  private static final int CONFIRM_AFTER_MILLIS = 1000;

  /** Riders fetch the parts of these as they come, and so see that the carrier is working. */
  private static final int ATTACHMENTS_NAMED_EARLY = 2;

  private static final int NOTICE_MILLIS = 500;
  private static final int ACTIVITY_MILLIS = 250;
  private static final int GAP_FILLING_FRACTION = 4;
  private static final int MIN_GAP_MILLIS = 500;

  /** Entries that go up together. */
  private static final class Lane {
    final List<Entry> entries = new ArrayList<>();
    @Nullable Upload upload;
  }

  /** How far one space has got. */
  private static final class Progress {
    final List<ReplicaLog> logs = new ArrayList<>();

    /** Rises when riders need more of the cluster's logs than has been read for them. */
    int needed;

    int read = -1;
    int boardings;
    int jobs;
    long listedAt;
    long textDoneAt = Long.MAX_VALUE;
    boolean isDownloaded;
    boolean isConfirmed;

    /** If so, what no shipmate has of it is left to the passes. */
    final boolean isBehind;

    Progress(boolean isBehind) {
      this.isBehind = isBehind;
      this.isDownloaded = isBehind;
    }
  }

  final Patience patience;
  private final CrewSync sync;
  private final SyncHost host;
  private final Findings findings;
  private final Acks acks;
  private final Rounds rounds;
  private final Round round;
  private final Consumer<Round> done;
  private final ClusterAttachments attachments;
  private final AuthorsLead authorsLead;
  private final MoreFlows moreFlows;
  private final Bypass bypass;
  private final Map<Hash, Progress> spaces = new LinkedHashMap<>();
  private final Set<Hash> givenUp = new HashSet<>();
  private final Set<Hash> tried = new HashSet<>();
  private final Lane text = new Lane();
  private final Lane files = new Lane();
  private final List<Row> fetching = new ArrayList<>();
  private final Set<Hash> withAttachmentsLeft = new HashSet<>();
  private List<Entry> waiting = new ArrayList<>();
  private Set<Hash> unfinishedText = Set.of();
  private long earlierTextBytes;
  private long namedAt;
  private long regroupedAt = Long.MIN_VALUE;
  private int failedCarriers;
  private boolean hasNewAttachments;
  private boolean isOver;

  CrewBulk(CrewSync sync, Rounds rounds, Consumer<Round> done) {
    this.sync = sync;
    this.host = sync.host;
    this.findings = sync.findings;
    this.acks = findings.acks;
    this.rounds = rounds;
    this.round = rounds.next();
    this.done = done;
    this.attachments = new ClusterAttachments(round, findings);
    this.authorsLead = new AuthorsLead(round, sync::changed);
    this.moreFlows = new MoreFlows(sync, round);
    this.bypass = new Bypass(sync, round);
    this.patience = new Patience(sync, round);
  }

  void start() {
    round.yieldsWhenFull = true;
    round.onEnd(() -> isOver = true);
    for (Hash space : host.following().spaces()) {
      if (host.following().coverage().isAlwaysRead(space)) {
        spaces.put(space, new Progress(host.following().coverage().isBehind(space)));
      }
    }
    round.onUnreachable(
        node ->
            spaces.values().stream()
                .flatMap(space -> space.logs.stream())
                .filter(log -> log.node == node)
                .forEach(ReplicaLog::stop));
    patience.start();
    waiting = acks.pending(false);
    moreFlows.start(waiting);
    rounds.watchForStall(round, this::bytesInFlight, this::awaitsReplies);
  }

  /** Changes a few times a second while the link moves bytes. */
  long activity() {
    return rounds.activeAt() / ACTIVITY_MILLIS;
  }

  private long bytesInFlight() {
    return Stream.of(text, files)
        .mapToLong(lane -> lane.upload == null ? 0 : lane.upload.bytesInFlight())
        .sum();
  }

  private boolean awaitsReplies() {
    return bytesInFlight() > 0
        || patience.isTiming()
        || attachments.isRunning()
        || spaces.values().stream().anyMatch(space -> space.jobs > 0);
  }

  void advance() {
    if (isOver) {
      sync.tellRiders(space -> Tidings.Stage.WORKING);
    } else if (sync.hasLeft() || round.gatewayCutOff) {
      end();
    } else if (sync.hasBegun()) {
      sendText();
      read(); // Before the attachments, behind which it would wait.
      sendAttachments();
      fetchAttachments();
      bypass.advance();
      sync.tellRiders(this::stageOf);
      if (isAllMoved()) {
        sync.finish();
        end();
      }
    }
  }

  private void end() {
    isOver = true;
    if (!round.gatewayCutOff) {
      sync.leave();
    }
    round.soon(() -> done.accept(round));
  }

  private void sendText() {
    if (sync.grown.removeIf(space -> !sync.isTextRidden(space))) {
      waiting = acks.pending(false);
      hasNewAttachments = true;
    }
    waiting.removeIf(
        entry ->
            tried.contains(entry.id())
                || acks.isSettled(entry.id())
                || givenUp.contains(entry.space()));
    List<Entry> ready =
        text.upload == null && !isRegrouping()
            ? ready(entry -> entry.kind() != Outbox.Kind.ATTACHMENT)
            : List.of();
    if (!ready.isEmpty()) {
      Upload upload = open(text, ready);
      if (round.isFar() && earlierTextBytes == 0) {
        upload.beginSmall(); // Riders give up on a carrier that has nothing to show.
      }
      if (sync.hasTakenOver()) {
        upload.ignoreReservations();
      }
      ready.stream()
          .map(Entry::space)
          .filter(spaces::containsKey)
          .forEach(id -> progressOf(id).needed++);
      upload.start();
    }
  }

  /** Just after a carrier has failed, the others are about to bring their work. */
  private boolean isRegrouping() {
    if (sync.failedCarriers() != failedCarriers) {
      failedCarriers = sync.failedCarriers();
      long millis = round.roundTripMillis; // Work that misses an offer waits for two.
      regroupedAt = round.nowMillis() + millis;
      round.after(millis, sync::changed);
    }
    return round.nowMillis() < regroupedAt && sync.expectsWork();
  }

  private void sendAttachments() {
    Set<Hash> awaitingGrants = spacesWithUnsentRecords();
    List<Entry> ready =
        ready(
            entry ->
                entry.kind() == Outbox.Kind.ATTACHMENT && !awaitingGrants.contains(entry.space()));
    if (text.upload == null ? !sync.ridesAnyText() : !text.upload.hasMoreToSend()) {
      authorsLead.textIsSent();
    }
    if (spaces.keySet().stream().allMatch(this::isTextDone)) {
      authorsLead.start();
    }
    ready.removeIf(moreFlows::leavesToCarrier);
    authorsLead.leaveOut(ready, gapFillingBytes());
    if (ready.isEmpty()) {
      return;
    }
    ready.forEach(acks::takeNeverSent); // Shipmates may have them by now.
    if (files.upload == null) {
      Upload upload = open(files, ready);
      upload.giveWayWhile(this::textNeedsLink);
      upload.start();
    } else if (files.upload.add(ready)) {
      assign(files, ready);
    }
  }

  /** A header needs its author's grant, which may be among the text. */
  private Set<Hash> spacesWithUnsentRecords() {
    return Stream.concat(waiting.stream(), text.entries.stream())
        .filter(entry -> entry.kind() == Outbox.Kind.ACCESS && entry.isToBeSent())
        .filter(entry -> !acks.isSettled(entry.id()))
        .map(Entry::space)
        .collect(toSet());
  }

  /** Riders wait for their spaces, so those come first. */
  private List<Entry> ready(Predicate<Entry> belongs) {
    return waiting.stream()
        .filter(entry -> !sync.isTextRidden(entry.space()) || moreFlows.goesAheadOfText(entry))
        .filter(belongs)
        .sorted(Comparator.comparing(entry -> sync.ridersOf(entry.space()).isEmpty()))
        .collect(toList());
  }

  private void assign(Lane lane, List<Entry> entries) {
    lane.entries.addAll(entries);
    entries.forEach(entry -> tried.add(entry.id()));
    waiting.removeIf(entry -> tried.contains(entry.id()));
  }

  private Upload open(Lane lane, List<Entry> entries) {
    assign(lane, entries);
    Upload.Manner manner = rounds.manner(round, !findings.asksAll);
    lane.upload = new Upload(round, acks, entries, manner, () -> round.soon(() -> sent(lane)));
    return lane.upload;
  }

  /** Until the last text is acked, attachments only fill the gaps, and so delay it by little. */
  private boolean textNeedsLink() {
    Upload sending = text.upload;
    if (sending != null && sending.hasMoreToSend()) {
      return true;
    } else if (sync.allRiders().isEmpty() && !AttachmentBacklog.existsIn(files.entries)) {
      return false; // As for a device by itself, a few go with the text.
    } else if (sync.ridesAnyText()) {
      return true;
    }
    return !unfinishedText.isEmpty()
        && files.upload != null
        && files.upload.bytesInFlight() >= Math.min(gapFillingBytes(), bytesOfOneGap());
  }

  /** What the link has moved in so long. Text that follows would wait behind any more. */
  private long bytesOfOneGap() {
    long millis = MIN_GAP_MILLIS + 2 * round.roundTripMillis;
    return textBytes() * millis / Math.max(1, round.nowMillis() - round.startedAt);
  }

  private long gapFillingBytes() {
    return textBytes() / GAP_FILLING_FRACTION;
  }

  private long textBytes() {
    return earlierTextBytes + (text.upload == null ? 0 : text.upload.bytesSent());
  }

  private void sent(Lane lane) {
    for (Entry entry : lane.entries) {
      if (!acks.isSettled(entry.id()) && !requireNonNull(lane.upload).allAcked()) {
        giveUp(entry.space());
        if (entry.kind() == Outbox.Kind.NOTICE) {
          spaces.keySet().forEach(this::giveUp); // No grant may be acked before its notice.
          waiting.forEach(other -> giveUp(other.space()));
        }
      }
    }
    earlierTextBytes += lane.equals(text) ? requireNonNull(lane.upload).bytesSent() : 0;
    lane.entries.clear();
    lane.upload = null;
    sync.changed();
  }

  private void giveUp(Hash space) {
    givenUp.add(space);
    sync.withdraw(space);
  }

  /** The spaces with text that has yet to be acked, or to come from a shipmate. */
  private Set<Hash> spacesWithText() {
    Set<Hash> open = new HashSet<>();
    Stream.concat(waiting.stream(), text.entries.stream())
        .filter(entry -> entry.kind() != Outbox.Kind.ATTACHMENT && !acks.isSettled(entry.id()))
        .forEach(entry -> open.add(entry.space()));
    for (Hash space : spaces.keySet()) {
      if (sync.isTextRidden(space)
          || sync.ridersOf(space).stream()
              .anyMatch(rider -> rider.isAwaited() && !rider.haul.hasText())) {
        open.add(space);
      }
    }
    return open;
  }

  /** A space is downloaded at once, and again for its riders when all its text has gone up. */
  private void read() {
    unfinishedText = spacesWithText();
    long now = round.nowMillis();
    long wait =
        AttachmentBacklog.existsIn(waiting) ? 0 : CONFIRM_AFTER_MILLIS + round.roundTripMillis;
    List<Hash> downloads = new ArrayList<>();
    List<Hash> confirmations = new ArrayList<>();
    List<Hash> listings = new ArrayList<>();
    spaces.forEach(
        (id, space) -> {
          if (space.boardings != sync.boardings(id)) {
            space.boardings = sync.boardings(id);
            space.needed++;
          }
          boolean isSent = !unfinishedText.contains(id);
          boolean hasRiders = !sync.ridersOf(id).isEmpty();
          space.textDoneAt = isSent ? Math.min(space.textDoneAt, now) : Long.MAX_VALUE;
          space.isConfirmed &= isSent;
          if (space.jobs > 0 || givenUp.contains(id) || sync.isTextRidden(id)) {
            return;
          }
          boolean isLast = hasRiders && isSent && space.read != space.needed;
          boolean confirms = isSent && !space.isConfirmed && now - space.textDoneAt >= wait;
          if (!space.isBehind && !sync.isCarried(id) && (isLast || !space.isDownloaded)) {
            downloads.add(id);
            space.isDownloaded = true;
            space.isConfirmed = isSent;
          } else if (!space.isBehind && confirms) {
            confirmations.add(id);
            space.isConfirmed = true;
          }
          if (isLast || (hasRiders && !isSent && now - space.listedAt >= LIST_EVERY_MILLIS)) {
            listings.add(id);
            space.read = isLast ? space.needed : space.read;
          }
        });
    downloads.forEach(id -> progressOf(id).jobs++);
    download(downloads, () -> downloads.forEach(id -> progressOf(id).jobs--));
    download(confirmations, () -> {}); // Nothing waits for it, since a pass does the same.
    listings.forEach(this::list);
  }

  private void download(List<Hash> ids, Runnable then) {
    if (ids.isEmpty()) {
      return;
    }
    ClusterIntake intake = new ClusterIntake(round, findings, rounds.linkHasDropped());
    new QuorumRead(
            round,
            intake,
            attachments,
            ids,
            download -> {
              download.spaces().stream()
                  .filter(read -> !read.isComplete() || intake.isOutdated())
                  .forEach(read -> giveUp(read.space()));
              then.run();
              download.spaces().stream()
                  .filter(SpaceDownload::isReadInFull)
                  .forEach(read -> acks.retirePresumed(read.space()));
              hasNewAttachments = true;
              host.afterDownload();
              sync.changed();
            })
        .start();
  }

  private Progress progressOf(Hash space) {
    return requireNonNull(spaces.get(space));
  }

  private void list(Hash id) {
    Progress space = progressOf(id);
    Store store = host.verifiedStore().store();
    if (space.logs.isEmpty()) {
      for (int node : round.replicas(id)) {
        PublicKey key = round.keyOf(id, node);
        space.logs.add(new ReplicaLog(new Pull.Target(id, key, null), node));
      }
    }
    space.listedAt = round.nowMillis();
    space.jobs += space.logs.size();
    for (ReplicaLog log : space.logs) {
      sync.ridersOf(id).stream()
          .map(rider -> rider.cursors.get(Wire.bytes(log.target.source())))
          .filter(cursor -> cursor != null)
          .forEach(log::include);
      log.read(
          round,
          () -> {
            ReadMark own = log.target.mark(store);
            long position = own == null ? 0 : own.cursor().position();
            ReplicaLog.follow(store, log.target, position, log.after(position));
            sync.ridersOf(id).forEach(rider -> rider.add(log));
            space.jobs--;
            sync.changed();
          });
    }
  }

  private boolean isTextDone(Hash id) {
    Progress space = spaces.get(id);
    return space == null
        || givenUp.contains(id)
        || (!unfinishedText.contains(id)
            && space.jobs == 0
            && (space.isDownloaded || sync.isCarried(id))
            && (space.read == space.needed || sync.ridersOf(id).isEmpty()));
  }

  /** A backlog waits for all text, and nothing is fetched that a shipmate is about to bring. */
  private void fetchAttachments() {
    if (attachments.isRunning()) {
      nameAttachmentsUnderWay();
      return;
    }
    fetching.clear();
    boolean hasAllText = spaces.keySet().stream().allMatch(this::isTextDone);
    if (!hasNewAttachments && (withAttachmentsLeft.isEmpty() || !hasAllText)) {
      return;
    }
    hasNewAttachments = false;
    List<Row> wanted = new ArrayList<>(attachments.wanted());
    wanted.removeIf(
        row ->
            tried.contains(row.id())
                || givenUp.contains(row.space())
                || sync.isCarried(row.space())
                || sync.areAttachmentsRidden(row.space())
                || sync.ridersOf(row.space()).stream()
                    .anyMatch(one -> one.isAwaited() && one.haul.expects(row.id())));
    withAttachmentsLeft.clear();
    if (!hasAllText && AttachmentIndex.bytesOf(wanted) > AttachmentBacklog.BATCH_BYTES) {
      wanted.forEach(row -> withAttachmentsLeft.add(row.space()));
    } else if (!wanted.isEmpty()) {
      wanted.forEach(row -> tried.add(row.id()));
      fetching.addAll(attachments.choose(wanted));
      attachments.fetch(List.copyOf(fetching), sync::changed);
    }
  }

  private void nameAttachmentsUnderWay() {
    if (round.nowMillis() - namedAt >= NOTICE_MILLIS) {
      namedAt = round.nowMillis();
      AttachmentIndex index = host.outbox().attachments();
      int named = 0;
      for (Iterator<Row> rows = fetching.iterator();
          rows.hasNext() && named < ATTACHMENTS_NAMED_EARLY; ) {
        Row row = rows.next();
        if (index.header(row) instanceof AttachmentHeader header && index.lacksParts(header)) {
          named++;
          sync.tellRiders(
              row.space(), Tidings.newBuilder().setAttachments(Wire.bytes(row.id())).build());
        } else {
          rows.remove();
        }
      }
    }
  }

  private boolean hasAllAttachments(Hash space) {
    return !sync.areAttachmentsRidden(space)
        && !withAttachmentsLeft.contains(space)
        && !(attachments.isRunning()
            && (hasNewAttachments || fetching.stream().anyMatch(row -> row.space().equals(space))))
        && sync.ridersOf(space).stream().allMatch(one -> !one.isAwaited() || one.haul.hasAll());
  }

  private Tidings.Stage stageOf(Hash space) {
    if (!isTextDone(space)) {
      return Tidings.Stage.WORKING;
    }
    return hasAllAttachments(space) ? Tidings.Stage.ALL_DONE : Tidings.Stage.TEXT_DONE;
  }

  /** A lane need not end by itself if a carrier's receipts have acked all that is in it. */
  private boolean isAllMoved() {
    return waiting.isEmpty()
        && !attachments.isRunning()
        && Stream.concat(text.entries.stream(), files.entries.stream())
            .allMatch(entry -> acks.isSettled(entry.id()))
        && spaces.keySet().stream().allMatch(space -> stageOf(space) == Tidings.Stage.ALL_DONE);
  }
}
