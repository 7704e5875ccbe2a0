package org.blindrelay.sync.attachments;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Source;
import org.blindrelay.store.PositionSet;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.attachments.AttachmentIndex.Row;
import org.blindrelay.sync.cluster.Findings;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.download.Download;
import org.jspecify.annotations.Nullable;

/** One round's download of the attachments that its replicas have listed. */
public final class ClusterAttachments implements AttachmentDownload.Events {
  private static final int QUORUM = 2;

  /** A message for each attachment that the replicas cannot read, by its id. */
  public final Map<Hash, SyncProblem> unobtained = new LinkedHashMap<>();

  private final Round round;
  private final Source calls;
  private final Findings findings;
  private final SyncHost host;
  private final Map<Hash, PositionSet> listed = new HashMap<>();
  private final Map<Hash, Set<Integer>> listers = new HashMap<>();
  private final Map<Integer, Source> sources = new HashMap<>();
  private @Nullable AttachmentDownload running;
  private Runnable done = () -> {};
  private boolean isComplete = true;

  public ClusterAttachments(Round round, Findings findings) {
    this(round, findings, round.calls);
  }

  /** It sends its requests through {@code calls}. */
  public ClusterAttachments(Round round, Findings findings, Source calls) {
    this.calls = calls;
    this.findings = findings;
    this.round = round;
    this.host = round.host;
    round.onUnreachable(
        node -> {
          if (running != null) {
            running.lose(source(node));
          }
        });
  }

  /** A replica has listed the items at these positions of this device's log. */
  public void listed(Hash space, int node, PositionSet positions) {
    listed.computeIfAbsent(space, unused -> new PositionSet()).addAll(positions);
    listers.computeIfAbsent(space, unused -> new LinkedHashSet<>()).add(node);
  }

  /** A quorum has listed this device's log up to a position. */
  public void listedUpTo(Hash space, long position) {
    listed.put(space, PositionSet.upTo(position, new PositionSet()));
  }

  /** The listed attachments that are yet to be decided on. A metered link leaves them so. */
  public List<Row> wanted() {
    if (round.isMetered) {
      return List.of();
    }
    List<Row> rows = host.outbox().cache().wanted(this::arrived);
    rows.removeIf(row -> !isListed(row));
    return rows;
  }

  /** The size of all that are yet to be decided on, listed or not. */
  public long undecidedBytes() {
    return round.isMetered
        ? 0
        : AttachmentIndex.bytesOf(host.outbox().cache().wanted(this::arrived));
  }

  public List<Row> choose(List<Row> wanted) {
    return host.outbox().cache().choose(wanted, host, findings.chosenAttachments, this::arrived);
  }

  /** What has been listed, but for spaces that no quorum gave in full and free of damage. */
  public Covered coveredBy(Download download) {
    Map<Hash, PositionSet> sound = new HashMap<>(listed);
    download.spaces().stream()
        .filter(read -> !read.isReadInFull() || !read.copies().isEmpty())
        .forEach(read -> sound.remove(read.space()));
    download
        .unchanged()
        .forEach(
            level -> sound.put(level.id(), PositionSet.upTo(level.length(), new PositionSet())));
    download.spaces().stream()
        .filter(read -> read.isAllListed() && read.copies().isEmpty())
        .forEach(
            read ->
                sound.putIfAbsent(
                    read.space(), PositionSet.upTo(read.lengthWhenAsked(), new PositionSet())));
    return (space, position) -> sound.getOrDefault(space, new PositionSet()).contains(position);
  }

  private boolean isListed(Row row) {
    PositionSet positions = listed.get(row.space());
    return positions != null && positions.contains(host.outbox().attachments().position(row));
  }

  /** {@code then} follows, perhaps at once. */
  public void fetch(List<Row> chosen, Runnable then) {
    done = then;
    round.fetchesAttachments |= !chosen.isEmpty();
    round.movesAttachments |= round.fetchesAttachments;
    running = new AttachmentDownload(host, findings.confirmed(), this);
    running.start(chosen, this::sourcesOf);
  }

  public boolean isRunning() {
    return running != null;
  }

  /** Whether every attachment that it was to fetch has come. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Those that have answered come first, and of those the gateway or the nearest. */
  private List<Source> sourcesOf(Hash space) {
    Set<Integer> heard = listers.getOrDefault(space, Set.of());
    Set<Integer> nodes = new LinkedHashSet<>();
    if (heard.contains(round.gateway)) {
      nodes.add(round.gateway);
    }
    heard.stream()
        .sorted(
            comparingInt(node -> round.host.sites().rank(round.host.map(), round.gateway, node)))
        .forEach(nodes::add);
    nodes.addAll(round.replicas(space));
    List<Source> ordered = new ArrayList<>();
    nodes.forEach(node -> ordered.add(source(node)));
    return ordered;
  }

  private Source source(int node) {
    return sources.computeIfAbsent(
        node, unused -> (request, replies) -> calls.ask(request.setNode(node), replies));
  }

  @Override
  public boolean after(long millis, Runnable task) {
    round.after(millis, task);
    return true;
  }

  @Override
  public void arrived(AttachmentHeader header) {
    round.tally.downloaded(header);
  }

  @Override
  public void failed(AttachmentDownload.Job job) {
    isComplete = false;
    String message =
        ("no copy of attachment " + job.row.id() + " of space " + host.describe(job.row.space()))
            + " can be read just now; try again, or sync a device that has it";
    SyncProblem trouble =
        SyncProblem.in(host, job.row.space(), SyncProblem.Kind.UNAVAILABLE, message);
    if (round.troubles.isEmpty()) {
      round.troubles.add(trouble);
    }
    if (job.denials >= QUORUM) {
      unobtained.put(job.row.id(), trouble);
    }
  }

  @Override
  public void done() {
    running = null;
    done.run();
  }
}
