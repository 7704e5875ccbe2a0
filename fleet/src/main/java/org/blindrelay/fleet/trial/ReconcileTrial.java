package org.blindrelay.fleet.trial;

import static java.util.stream.Collectors.toSet;
import static org.blindrelay.fleet.trial.ReconcileSide.OWNER;
import static org.blindrelay.fleet.trial.ReconcileSide.SPACE;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.fleet.trial.Sketch.Difference;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.reconcile.Intake;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Source;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Place;

/**
 * Finds the difference between two stores in four ways, and checks each answer. A run ends once the
 * reader knows which ids to fetch. Arguments: an empty folder, then the sizes of the spaces.
 */
public final class ReconcileTrial {
  private enum Method {
    LOG,
    TREE,
    IBLT_FRESH,
    IBLT_STORED
  }

  private static final int FIRST_CELLS = 16;

  /** A space's id, a key or a range, and framing. */
  private static final int IBLT_REQUEST_BYTES = 56;

  private final SecureRandom random = new SecureRandom();
  private final ReconcileSide source;
  private final ReconcileSide reader;
  private final int size;
  private long bytes;
  private int trips;

  private ReconcileTrial(ReconcileSide source, ReconcileSide reader, int size) {
    this.source = source;
    this.reader = reader;
    this.size = size;
  }

  public static void main(String[] args) {
    for (int i = 1; i < args.length; i++) {
      try (ReconcileSide source = new ReconcileSide(Path.of(args[0], "source" + i));
          ReconcileSide reader = new ReconcileSide(Path.of(args[0], "reader" + i))) {
        new ReconcileTrial(source, reader, Integer.parseInt(args[i])).run();
      }
    }
  }

  private void run() {
    for (int i = 0; i < size; i++) {
      source.add(i);
      reader.add(size - 1 - i);
    }
    for (ReconcileSide side : List.of(source, reader)) {
      side.space().tree();
      side.foldSketch();
      side.reopen();
    }
    Cursor good = source.space().end();
    // The same ids in another order: a place in a log that the source no longer has.
    Cursor replaced = reader.space().end();
    compare("new=0", good, ids(0, 0), ids(0, 0));
    compare("replaced,same", replaced, ids(0, 0), ids(0, 0));
    int added = 0;
    for (int difference : new int[] {1, 30, 1000}) {
      grow(source, added, difference);
      added = difference;
      compare("new=" + difference, good, ids(0, difference), ids(0, 0));
    }
    grow(reader, 0, 1000);
    compare("1000-held", good, ids(0, 0), ids(0, 0));
    grow(source, 1000, 1030);
    grow(reader, 1030, 1060);
    compare("replaced,30+30", replaced, ids(1000, 1030), ids(1030, 1060));
  }

  private Set<Hash> ids(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> ReconcileSide.item(size + i).id())
        .collect(toSet());
  }

  private void grow(ReconcileSide side, int from, int to) {
    IntStream.range(from, to).forEach(i -> side.add(size + i));
    upkeep("tree", to - from, side, () -> side.space().tree());
    upkeep("cells", to - from, side, side::foldSketch);
  }

  private void upkeep(String what, int added, ReconcileSide side, Runnable fold) {
    side.reset();
    side.run(fold);
    System.out.printf(
        "upkeep %d %s added=%d us=%d rows=%d written=%d%n",
        size, what, added, side.cpuNanos / 1000, side.rowsRead, side.bytesWritten);
  }

  private void compare(String name, Cursor cursor, Set<Hash> missing, Set<Hash> extra) {
    for (Method method : Method.values()) {
      int runs = method == Method.IBLT_FRESH && size > 10_000 ? 3 : missing.size() < 100 ? 101 : 21;
      long[][] figures = new long[6][runs];
      for (int run = 0; run < runs; run++) {
        reader.space().saveCursor(OWNER, cursor);
        source.reset();
        reader.reset();
        bytes = 0;
        trips = 0;
        Difference found = new Difference(new HashSet<>(), new HashSet<>());
        switch (method) {
          case LOG, TREE -> pull(method == Method.LOG, found);
          case IBLT_FRESH, IBLT_STORED -> iblt(method == Method.IBLT_FRESH, found);
        }
        if (!found.equals(new Difference(missing, extra))) {
          throw new IllegalStateException(method + " gave a wrong answer in " + name);
        }
        long[] row = {
          bytes,
          trips,
          source.cpuNanos / 1000,
          reader.cpuNanos / 1000,
          source.rowsRead,
          reader.rowsRead
        };
        for (int i = 0; i < row.length; i++) {
          figures[i][run] = row[i];
        }
      }
      Arrays.stream(figures).forEach(Arrays::sort);
      int median = runs / 2;
      System.out.printf(
          "%d %s %s bytes=%d trips=%d us=%d/%d rows=%d/%d%n",
          size,
          name,
          method,
          figures[0][median],
          figures[1][median],
          figures[2][median],
          figures[3][median],
          figures[4][median],
          figures[5][median]);
    }
  }

  private record Request(Frame frame, Consumer<Frame> replies) {}

  private void pull(boolean withCursor, Difference found) {
    List<Request> requests = new ArrayList<>();
    Source wire = (request, replies) -> requests.add(new Request(request.build(), replies));
    // No cursor is ever saved under the second key, since the pull is handed an empty place.
    PublicKey key = withCursor ? OWNER : PublicKey.fromBytes(SPACE.toBytes());
    Pull.Target target = new Pull.Target(SPACE, key, null);
    Pull pull = new Pull(new Recorder(found), target, wire, done -> {});
    if (withCursor) {
      reader.run(pull::start);
    } else {
      Place none = Place.getDefaultInstance();
      wire.ask(
          Frame.newBuilder().setList(target.ask().addPlaces(none)),
          reply -> pull.start(none, reply.getListing()));
    }
    while (!requests.isEmpty() && !requests.get(0).frame.hasGet()) {
      Request request = requests.remove(0);
      trips++;
      List<Frame> replies = new ArrayList<>();
      source.run(
          () ->
              new Responder(source.holdings, null)
                  .serve(request.frame, reply -> replies.add(reply.build())));
      bytes += request.frame.getSerializedSize() + replies.get(0).getSerializedSize();
      reader.run(() -> request.replies.accept(replies.get(0)));
    }
    requests.forEach(get -> found.missing().addAll(Wire.hashes(get.frame.getGet().getItems())));
    if (pull.outcome() == Pull.Outcome.FAILED) {
      throw new IllegalStateException(pull.failure());
    }
  }

  /** With a fresh key each side scans once, and the source keeps its cells between requests. */
  private void iblt(boolean fresh, Difference found) {
    byte[] key = ReconcileSide.LASTING_KEY.clone();
    if (fresh) {
      random.nextBytes(key);
    }
    Sketch theirs = fresh ? source.timed(() -> source.sketch(key, 0)) : null;
    Sketch ours = fresh ? reader.timed(() -> reader.sketch(key, 0)) : null;
    Sketch difference = reader.timed(() -> new Sketch(key));
    int received = 0;
    int wanted = FIRST_CELLS;
    for (boolean done = false; !done; ) {
      int from = received;
      int to = ReconcileSide.wholeRows(wanted);
      FormatException.check(from < to, "the table ran out of cells");
      byte[] cells =
          source.timed(
              () -> theirs == null ? source.storedCells(from, to) : theirs.encode(from, to));
      trips++;
      bytes += IBLT_REQUEST_BYTES + cells.length;
      done =
          reader.timed(
              () -> {
                difference.merge(from, cells, 1);
                difference.merge(
                    from, ours == null ? reader.storedCells(from, to) : ours.encode(from, to), -1);
                return difference.peel(to, found);
              });
      received = to;
      wanted = Math.max(3 * to, difference.imbalance() * 3 / 2 + FIRST_CELLS);
    }
  }

  private final class Recorder implements Intake {
    private final Difference found;

    Recorder(Difference found) {
      this.found = found;
    }

    @Override
    public Holdings holdings() {
      return reader.holdings;
    }

    @Override
    public void store(Item item) {
      throw new IllegalStateException("no body is ever sent");
    }

    @Override
    public int windowBytes() {
      return 1 << 30;
    }

    @Override
    public boolean giveUpOnItem(Hash space, Hash item, String cause) {
      return false;
    }

    @Override
    public boolean giveUpOnPart(Item item, Hash part) {
      return false;
    }

    @Override
    public void sourceLacks(Hash space, Hash item) {
      found.extra().add(item);
    }
  }
}
