package org.blindrelay.client.runtime;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.client.HistoryProgress;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Store;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Joining;

/** Names what one sync, whole or partial, has left on the cluster. Needs the lock. */
public final class LeftOut {
  private static final String ON_DEMAND = "attachments that come on demand";
  private static final String IN_PART = " (only its newest documents are here)";

  private final Core core;
  private final Coverage coverage;
  private final Set<Hash> wantedBefore;
  private final int meterings;
  private final Set<Hash> joinedBefore;

  /** Make it before the sync. */
  public LeftOut(Core core) {
    this.core = core;
    this.coverage = core.following().coverage();
    this.wantedBefore = wanted().map(AttachmentIndex.Row::id).collect(toSet());
    this.meterings = coverage.meterings();
    this.joinedBefore = coverage.joinedAtSea();
  }

  /** Call it after the sync. */
  public List<String> names() {
    List<String> names = new ArrayList<>();
    for (Hash space : coverage.spacesBehind()) {
      if (!coverage.isFollowed(space)
          || core.verifiedStore().access(space).isMember(core.identity().id())) {
        names.add("space " + core.describe(space) + (coverage.isJoining(space) ? IN_PART : ""));
      }
    }
    coverage.joinedAtSea().stream()
        .filter(space -> !joinedBefore.contains(space) && !coverage.isBehind(space))
        .forEach(space -> names.add("space " + core.describe(space) + IN_PART));
    if (!coverage.bareAfter(null, 1).isEmpty()
        || wanted().filter(this::wasLeft).anyMatch(this::isSavedOrShown)) {
      names.add("some attachments");
    }
    return withEvicted(names, core);
  }

  /** After a partial sync, which keeps the time of the last whole one, and so all that it left. */
  public List<String> addedTo(List<String> earlier) {
    Set<String> all = new LinkedHashSet<>(earlier);
    all.addAll(names());
    return List.copyOf(all);
  }

  /** How far each space that is joining has got. */
  public static List<HistoryProgress> histories(Core core) {
    Coverage coverage = core.following().coverage();
    Store store = core.verifiedStore().store();
    Ahead ahead = core.following().ahead();
    List<HistoryProgress> all = new ArrayList<>();
    for (Hash space : coverage.spacesBehind()) {
      if (coverage.isJoining(space) && core.following().isMember(space)) {
        long length = new Joining(store.engine(), space).length();
        long percent = length == 0 ? 0 : 100 * store.space(space).end().position() / length;
        List<Topic> ready = ahead.documents(space);
        ready.removeAll(core.alwaysNeeded(space));
        all.add(
            new HistoryProgress(core.describe(space), ready.size(), (int) Math.min(percent, 99)));
      }
    }
    all.sort(Comparator.comparing(HistoryProgress::space));
    return all;
  }

  /** Adds what the budget or a policy leaves out, which it may do at any time. */
  public static List<String> withEvicted(List<String> names, Core core) {
    List<String> all = new ArrayList<>(names);
    if (!all.contains(ON_DEMAND)
        && core.outbox().attachments().hasAny(AttachmentIndex.State.LEFT)) {
      all.add(ON_DEMAND);
    }
    return List.copyOf(all);
  }

  /** A later sync may have begun to fetch another. That was not left out, if the link was free. */
  private boolean wasLeft(AttachmentIndex.Row row) {
    return coverage.isFollowed(row.space())
        && (wantedBefore.contains(row.id()) || coverage.wasMeteredSince(meterings));
  }

  private Stream<AttachmentIndex.Row> wanted() {
    return core.outbox().attachments().rows(AttachmentIndex.State.WANTED).stream();
  }

  /** Any other never arrived and was replaced since, like one that a salvage gave up. */
  private boolean isSavedOrShown(AttachmentIndex.Row row) {
    return core.outbox().saved().wasVouchedFor(row.space(), row.id())
        || core.shownAttachments(row.space(), row.document()).test(row.content());
  }
}
