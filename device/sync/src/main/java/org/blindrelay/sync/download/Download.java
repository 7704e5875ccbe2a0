package org.blindrelay.sync.download;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.attachments.ClusterAttachments;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Read;
import org.jspecify.annotations.Nullable;

/**
 * One round's reading: asks the replicas of every space, and fetches what the first quorum of each
 * lists. A device with many spaces first finds out which of them have changed.
 */
public final class Download {

  static final int MAX_SPACES_FETCHING = 24;

  public interface Events {
    /** This much more may be on its way. */
    void fetching(long bytes);

    void done();
  }

  final boolean quorumOnly;

  private final Round round;
  private final ClusterIntake intake;
  private final @Nullable Topic topic;
  private final Events events;
  private final BriefRead brief;
  private final SignedRead read;
  private final Map<Hash, SpaceDownload> spaces = new LinkedHashMap<>();
  private final Deque<SpaceDownload> ready = new ArrayDeque<>();

  private int running;
  private int streaming;
  private int unfinished;

  /** With {@code quorum_only} among the options, one of the two replicas of each space streams. */
  public Download(
      Round round,
      ClusterIntake intake,
      Collection<Hash> ids,
      @Nullable Topic topic,
      Read.Builder options,
      Events events) {
    this.round = round;
    this.intake = intake;
    this.topic = topic;
    this.events = events;
    this.quorumOnly = options.getQuorumOnly();

    this.read = new SignedRead(round, options.setWithReceipts(true), this::streamed);
    this.brief = new BriefRead(round, ids, this::topicOf, quorumOnly);
    add(brief.others());
  }

  private @Nullable Topic topicOf(Hash space) {
    if (topic != null || intake.newestFirst.readsLog(space, round.isMetered)) {
      return topic;
    }
    return round.host.following().topic(space, round.host.outbox());
  }

  private List<SpaceDownload> add(List<Hash> ids) {
    unfinished += ids.size();
    intake.shareWindow(unfinished);
    List<SpaceDownload> added = new ArrayList<>();
    ids.forEach(id -> added.add(new SpaceDownload(this, round, intake, id, topicOf(id))));
    added.forEach(one -> spaces.put(one.space(), one));
    return added;
  }

  public ByteString nonce() {
    return read.nonce();
  }

  /** Those that it reads one by one. */
  public List<SpaceDownload> spaces() {
    return new ArrayList<>(spaces.values());
  }

  /** The others, once it is done. Each is complete, and leaves nothing to account for. */
  public List<LevelSpace> unchanged() {
    return brief.unchanged();
  }

  /** Whether it has asked about each of these spaces for as much as a new round would. */
  public boolean covers(Collection<Hash> wanted) {
    Map<Hash, Boolean> askedInFull = new HashMap<>();
    spaces.forEach((id, read) -> askedInFull.put(id, read.ask().getTopic().isEmpty()));
    askedInFull.keySet().removeIf(id -> requireNonNull(spaces.get(id)).isPutOff());
    unchanged().forEach(level -> askedInFull.put(level.id(), level.inFull()));
    return wanted.stream()
        .allMatch(
            id -> askedInFull.containsKey(id) && (askedInFull.get(id) || topicOf(id) != null));
  }

  /** Says what the replicas have listed. */
  public void tellListed(ClusterAttachments attachments) {
    spaces.values().forEach(each -> each.tellListed(attachments));
    for (LevelSpace each : unchanged()) {
      if (each.inFull()) {
        attachments.listedUpTo(each.id(), each.length());
      }
    }
  }

  public void start() {
    List<SignedRead.Question> questions = new ArrayList<>(spaces.values());
    questions.addAll(brief.questions(this::readChanged));
    read.ask(questions);
  }

  private void readChanged(List<Hash> changed) {
    if (!changed.isEmpty()) {
      round.briefReadMillis = round.nowMillis() - round.startedAt;
      round.readSecond = changed;
      read.ask(add(changed));
    } else if (unfinished == 0) {
      events.done();
    }
  }

  private void streamed(int node, Frame objects) {
    SpaceDownload space = spaces.get(Wire.hash(objects.getObjects().getItemsOf()));
    if (space != null) {
      space.streamed(node, objects);
    }
  }

  /** A space has heard all that it will wait for. */
  void ready(SpaceDownload space) {
    ready.add(space);
    startReady();
  }

  private void startReady() {
    intake.shareWindow(Math.max(streaming, Math.min(unfinished, MAX_SPACES_FETCHING)));
    while (running < MAX_SPACES_FETCHING && !ready.isEmpty()) {
      running++;
      ready.remove().start();
    }
  }

  /** A space has begun, or ceased, to take a stream, which waits for no turn. */
  void streaming(boolean now) {
    streaming += now ? 1 : -1;
  }

  void fetching(long bytes) {
    events.fetching(bytes);
  }

  void finished() {
    running--;
    if (--unfinished == 0 && brief.isDecided()) {
      events.done();
    } else {
      round.soon(this::startReady);
    }
  }
}
