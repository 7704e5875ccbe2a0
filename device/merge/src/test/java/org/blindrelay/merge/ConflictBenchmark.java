package org.blindrelay.merge;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.blindrelay.merge.edit.Document;

/**
 * Times the listing of conflicts in one text. Two people type at its ends, and sync after every
 * key. One conflict stays open throughout. See journal/sentence-conflicts.md.
 */
final class ConflictBenchmark {
  private static final String SENTENCE = " Frame 12 is sound.";

  private final List<Device> crew = Device.sharing(2, "{'t':'Bow.\\nGap 3/4.\\nKeel.'}");
  private final Device first = crew.get(0);
  private int typed;

  private ConflictBenchmark(int changes) {
    first.edit(edit -> edit.splice("/t", 9, 1, "1"));
    crew.get(1).edit(edit -> edit.splice("/t", 11, 1, "8"));
    Device.syncAll(crew);
    while (2 * typed < changes) {
      typeApart();
    }
  }

  public static void main(String[] args) {
    System.out.println("changes  replayed ms  next sync ms  from snapshot ms");
    for (int changes : new int[] {1000, 10_000, 100_000}) {
      ConflictBenchmark text = new ConflictBenchmark(changes);
      System.out.printf(
          "%7d %12.1f %13.1f %17.1f%n",
          changes,
          median(() -> Device.replay(text.first.log.values())),
          median(text::typeApart),
          median(text::reopenAndType));
    }
  }

  private Document typeApart() {
    String key = String.valueOf(SENTENCE.charAt(typed % SENTENCE.length()));
    Change own = first.edit(edit -> edit.splice("/t", "Bow.".length() + typed, 0, key));
    first.receive(crew.get(1).edit(edit -> edit.splice("/t", edit.length("/t"), 0, key)));
    crew.get(1).receive(own);
    typed++;
    return first.document;
  }

  private Document reopenAndType() {
    first.document = Device.reload(first.document);
    return typeApart();
  }

  private static double median(Supplier<Document> setUp) {
    double[] times = new double[7];
    for (int i = 0; i < times.length; i++) {
      Document document = setUp.get();
      long start = System.nanoTime();
      if (document.conflicts().size() != 1) {
        throw new AssertionError("the text must have just its first conflict");
      }
      times[i] = (System.nanoTime() - start) / 1e6;
    }
    Arrays.sort(times);
    return times[times.length / 2];
  }
}
