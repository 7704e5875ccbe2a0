package org.blindrelay.fleet.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.blindrelay.fleet.workload.Draws;
import org.blindrelay.fleet.workload.Edit;
import org.blindrelay.fleet.workload.EditStream;
import org.blindrelay.fleet.workload.EditStream.Burst;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;

/**
 * Every burst of the history and the shore edits, sorted by space.
 *
 * <p>A device's stream runs through several spaces, and how far an edit moves it depends on a
 * length that others changed. So one pass draws everything in order, skipping content, and notes
 * where each burst starts, in about 14 bytes. After that, spaces can be replayed independently,
 * from any number of threads.
 */
public final class HistoryPlan {
  /** Chooses the documents whose bursts to keep. */
  public interface Filter {
    boolean keeps(int space, int document);
  }

  /** Receives a space's bursts in order. */
  public interface Visitor {
    void burst(int author, int document, boolean ashore, List<Edit> edits);
  }

  private final Fleet fleet;
  private final List<Encoder> bursts = new ArrayList<>();

  public HistoryPlan(Fleet fleet, Filter filter) {
    this.fleet = fleet;
    Planner planner = new Planner(filter);
    Workload.History history = fleet.workload().history();
    int devices = fleet.workload().population().devices();
    long edits = history.changes() - history.documents();
    planner.takeTurns("history", 0, false, device -> Fleet.dealt(edits, devices, device));
    for (int ship = 0; ship < history.longDocuments(); ship++) {
      planner.lengthen(ship, history.longChanges());
    }
    int returning = fleet.workload().voyage().devices();
    planner.takeTurns("shore", returning, true, unused -> history.shoreChanges());
  }

  public Fleet fleet() {
    return fleet;
  }

  /** Draws a space's edits again. The creations, which draw nothing, are not among them. */
  public void replay(int space, Visitor visitor) {
    Lengths lengths = new Lengths(fleet.documents(space));
    Decoder in = new Decoder(bursts.get(space).toBytes());
    while (in.remaining() > 0) {
      int author = in.varint(Integer.MAX_VALUE);
      int document = in.varint(Integer.MAX_VALUE);
      long lengthAndPhase = in.varint();
      EditStream stream = EditStream.ofHistory(fleet, new Draws(in.fixed(Long.BYTES)));
      List<Edit> edits = new ArrayList<>();
      while (edits.size() < lengthAndPhase >> 1) {
        edits.add(lengths.draw(stream, document));
      }
      visitor.burst(author, document, (lengthAndPhase & 1) == 1, edits);
    }
  }

  /** The state that only the planning pass needs. */
  private final class Planner {
    private final Filter filter;
    private final List<Lengths> lengths = new ArrayList<>();

    Planner(Filter filter) {
      this.filter = filter;
      for (int space = 0; space < fleet.spaces(); space++) {
        lengths.add(new Lengths(fleet.documents(space)));
        bursts.add(new Encoder());
      }
    }

    void takeTurns(String purpose, int first, boolean ashore, IntToLongFunction editsOf) {
      int devices = fleet.workload().population().devices();
      EditStream[] streams = new EditStream[devices];
      long[] left = new long[devices];
      long total = 0;
      for (int device = first; device < devices; device++) {
        streams[device] = EditStream.ofHistory(fleet, fleet.workload().draws(purpose, device));
        left[device] = editsOf.applyAsLong(device);
        total += left[device];
      }
      while (total > 0) {
        for (int device = first; device < devices; device++) {
          if (left[device] > 0) {
            Burst burst = streams[device].burst(device, left[device]);
            note(device, burst, ashore, streams[device]);
            left[device] -= burst.length();
            total -= burst.length();
          }
        }
      }
    }

    void lengthen(int ship, long edits) {
      EditStream stream = EditStream.ofHistory(fleet, fleet.workload().draws("long", ship));
      List<Integer> crew = fleet.crew(ship);
      long left = edits;
      for (int turn = 0; left > 0; turn++) {
        Burst burst = stream.burstIn(ship, 0, left);
        note(crew.get(turn % crew.size()), burst, false, stream);
        left -= burst.length();
      }
    }

    private void note(int author, Burst burst, boolean ashore, EditStream stream) {
      if (filter.keeps(burst.space(), burst.document())) {
        bursts
            .get(burst.space())
            .varint(author)
            .varint(burst.document())
            .varint(2L * burst.length() + (ashore ? 1 : 0))
            .fixed(stream.state(), Long.BYTES);
      }
      Lengths ofSpace = lengths.get(burst.space());
      for (int i = 0; i < burst.length(); i++) {
        ofSpace.draw(stream, burst.document());
      }
    }
  }
}
