package org.blindrelay.replica.notary;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.blindrelay.wire.NoteReply;
import org.blindrelay.wire.NoteRequest;
import org.blindrelay.wire.NotedRow;
import org.blindrelay.wire.NotedRow.Lineage;
import org.blindrelay.wire.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * What one node has noted of another's store. Its owner fsyncs the {@link #row} before it sends any
 * reply.
 */
final class Notary {
  /** Only a replaced process still uses any but the last. */
  private static final int MAX_LINEAGES = 8;

  private static final Comparator<Watermark> ORDER =
      Comparator.comparingLong(Watermark::getRun)
          .thenComparingLong(Watermark::getLife)
          .thenComparingLong(Watermark::getCount);

  private final List<Lineage> lineages;

  Notary(NotedRow row) {
    this.lineages = new ArrayList<>(row.getLineagesList());
  }

  NotedRow row() {
    return NotedRow.newBuilder().addAllLineages(lineages).build();
  }

  /** This node's store has gone back. It can still refute another, but proves none until told. */
  void doubt() {
    lineages.replaceAll(one -> one.toBuilder().setDoubted(true).build());
  }

  NoteReply answer(NoteRequest request) {
    NoteReply.Builder reply = NoteReply.newBuilder().setRequest(request);
    Lineage latest = latest();
    if (latest != null
        && request.hasNote()
        && latest.getLast().getLineage() == request.getNote().getLineage()) {
      latest = null;
    }
    reply.setDepth(latest == null ? 0 : latest.getLast().getDepth());
    reply.setWentBack(request.hasFound() && knowsLater(request.getFound(), latest));
    if (request.hasNote()) {
      note(request, reply);
    } else if (request.getClaim() > 0 && !reply.getWentBack()) {
      promise(request, reply);
    }
    return reply.build();
  }

  private boolean knowsLater(Watermark found, @Nullable Lineage latest) {
    Lineage own = find(found.getLineage());
    if (own != null && isLater(own.getLast(), found)) {
      return true;
    }
    return latest != null
        && !latest.equals(own)
        && ((own != null && own.getSettled()) || latest.getLast().getDepth() >= found.getDepth());
  }

  /** Two processes have one life if the first died before its disk had any of it. */
  private static boolean isLater(Watermark one, Watermark other) {
    return ORDER.compare(one, other) > 0
        || (one.getRun() == other.getRun()
            && one.getLife() == other.getLife()
            && one.getProcess() != other.getProcess());
  }

  private void note(NoteRequest request, NoteReply.Builder reply) {
    Watermark note = request.getNote();
    Lineage known = find(note.getLineage());
    Lineage.Builder next = known == null ? Lineage.newBuilder() : known.toBuilder();
    reply.setAgrees(note.getRun() >= next.getPromised()).setPromised(next.getPromised());
    if (!reply.getAgrees() || (known != null && ORDER.compare(known.getLast(), note) > 0)) {
      return;
    }
    if (note.getRun() > next.getPromised()) {
      next.setPromised(note.getRun()).clearPromisedTo();
    }
    lineages.remove(known);
    lineages.add(next.setLast(note).setSettled(request.getSettled()).clearDoubted().build());
    if (lineages.size() > MAX_LINEAGES) {
      lineages.remove(lineages.get(0).equals(latest()) ? 1 : 0);
    }
  }

  private void promise(NoteRequest request, NoteReply.Builder reply) {
    Lineage known = find(request.getFound().getLineage());
    if (known == null || known.getDoubted()) {
      return;
    }
    long claim = request.getClaim();
    if (claim > known.getPromised()
        || (claim == known.getPromised() && request.getProcess() == known.getPromisedTo())) {
      lineages.set(
          lineages.indexOf(known),
          known.toBuilder().setPromised(claim).setPromisedTo(request.getProcess()).build());
      reply.setAgrees(true);
    }
    reply.setPromised(Math.max(claim, known.getPromised()));
  }

  private @Nullable Lineage find(long lineage) {
    for (Lineage one : lineages) {
      if (one.getLast().getLineage() == lineage) {
        return one;
      }
    }
    return null;
  }

  /** The last that was heard of, of those that had caught up. */
  private @Nullable Lineage latest() {
    for (int index = lineages.size() - 1; index >= 0; index--) {
      if (lineages.get(index).getSettled()) {
        return lineages.get(index);
      }
    }
    return null;
  }
}
