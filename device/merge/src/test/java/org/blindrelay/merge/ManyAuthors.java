package org.blindrelay.merge;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.snapshot.Snapshot;

/**
 * Twenty authors take turns to splice all over one text and sync. As a program, it prints the CPU
 * time of a first read, for each shape and number of turns. See journal/long-texts.md.
 */
final class ManyAuthors {
  /** What they type. */
  enum Shape {
    NO_STOPS(0),
    LONG_SENTENCES(20_000),
    SHORT_SENTENCES(40),
    /** Whole lines, which they put anywhere and never erase. */
    LINES(0);

    private final int sentenceLength;

    Shape(int sentenceLength) {
      this.sentenceLength = sentenceLength;
    }
  }

  private static final int AUTHORS = 20;
  private static final int SPLICES_PER_TURN = 22;

  private ManyAuthors() {}

  /** Its arguments are numbers of turns. */
  public static void main(String[] args) {
    System.out.println("shape           turns  replay ms  snapshot ms  listing ms  digest");
    for (Shape shape : Shape.values()) {
      for (String turns : args) {
        List<Change> changes = changes(shape, Integer.parseInt(turns));
        System.out.printf("%-15s %5s", shape, turns);
        Document replayed = timed(() -> Device.replay(changes));
        Snapshot snapshot = timed(replayed::snapshot);
        List<Conflict> conflicts = timed(replayed::conflicts);
        List<String> ids = conflicts.stream().map(Conflict::id).toList();
        System.out.printf("  %08x%n", List.of(ids, Arrays.hashCode(snapshot.root())).hashCode());
      }
    }
  }

  static List<Change> changes(Shape shape, int turns) {
    List<Device> crew = Device.sharing(AUTHORS, "{'t':''}");
    List<Change> all = new ArrayList<>(crew.get(0).log.values());
    int[] known = new int[AUTHORS];
    Random random = new Random(1);
    for (int turn = 0; turn < turns; turn++) {
      Device author = crew.get(turn % AUTHORS);
      for (int i = 0; i < SPLICES_PER_TURN; i++) {
        all.add(author.edit(edit -> splice(edit, shape, random)));
      }
      all.subList(known[turn % AUTHORS], all.size()).forEach(author::receive);
      known[turn % AUTHORS] = all.size();
    }
    return all;
  }

  private static void splice(Transaction edit, Shape shape, Random random) {
    int length = edit.length("/t");
    int at = random.nextInt(length + 1);
    int size = 1 + random.nextInt(200);
    if (shape == Shape.LINES) {
      edit.splice("/t", at, 0, "Frame " + random.nextInt(1_000_000) + " is sound.\n");
    } else if (random.nextInt(5) == 0) {
      edit.splice("/t", at, Math.min(size, length - at), "");
    } else {
      StringBuilder text = new StringBuilder();
      while (text.length() < size) {
        if (shape.sentenceLength > 0 && random.nextInt(shape.sentenceLength) == 0) {
          text.append(". A");
        }
        text.append(random.nextInt(6) == 0 ? ' ' : (char) ('a' + random.nextInt(26)));
      }
      edit.splice("/t", at, 0, text.toString());
    }
  }

  private static <T> T timed(Supplier<T> work) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T result = work.get();
    long end = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    System.out.printf(" %11d", (end - start) / 1_000_000);
    return result;
  }
}
