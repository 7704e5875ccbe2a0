package org.blindrelay.merge;

import com.google.gson.JsonArray;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.snapshot.Snapshot;

/**
 * Times this module alone, with no cryptography but the sections' digests. See
 * journal/measurements/long-documents.md.
 */
final class MergeBenchmark {
  private static final int LATE_CHANGES = 2000;
  private static final long WARM_UP_NANOS = 1_500_000_000L;
  private static final Random RANDOM = new Random(1);

  private MergeBenchmark() {}

  public static void main(String[] args) throws IOException {
    JsonArray trace = TraceTest.read("automerge-paper").getAsJsonArray("txns");
    System.out.println("history        load    merge    apply snapshot   root B    all B B/change");
    linear("fields", 100_000, "{}", unused -> MergeBenchmark::field);
    linear("text", 100_000, "{'t':''}", i -> TraceTest.typing(trace.get(i)));
    String form = "{'text':'','list':[],'counter':0}";
    linear("fleet", 100_000, form, unused -> MergeBenchmark::fleetEdit);
    linear("fields 1M", 1_000_000, "{}", unused -> MergeBenchmark::field);
    for (int authors : new int[] {500, 2000, 8000}) {
      List<Change> changes = offline(authors, form);
      report(authors + " forks", changes, List.of());
    }
  }

  private static void linear(
      String name, int count, String start, IntFunction<Consumer<Transaction>> edits) {
    List<Device> writers = Device.sharing(20, start);
    Document document = writers.get(0).document;
    List<Change> changes = new ArrayList<>(writers.get(0).log.values());
    Device late = new Device("late");
    for (int i = 0; i < count; i++) {
      if (i == count / 2) {
        late.document = Device.reload(document);
      }
      Device writer = writers.get(name.equals("text") ? 0 : RANDOM.nextInt(writers.size()));
      changes.addAll(document.edit(edits.apply(i)).seal(writer.key, writer::id));
      document.apply(changes.get(changes.size() - 1));
    }
    for (int i = 0; i < LATE_CHANGES; i++) {
      late.edit(edits.apply(count / 2 + i));
    }
    report(name, changes, List.copyOf(late.log.values()));
  }

  /** Each author makes ten edits to the same empty form. Then one of them makes 2,000 more. */
  private static List<Change> offline(int authors, String form) {
    List<Device> devices = Device.sharing(authors, form);
    devices.forEach(
        device -> {
          for (int i = 0; i < 10; i++) {
            device.edit(MergeBenchmark::fleetEdit);
          }
        });
    devices.forEach(devices.get(0)::pull);
    for (int i = 0; i < LATE_CHANGES; i++) {
      devices.get(0).edit(MergeBenchmark::fleetEdit);
    }
    return List.copyOf(devices.get(0).log.values());
  }

  private static void report(String name, List<Change> changes, List<Change> late) {
    Document whole = Device.replay(changes);
    Snapshot snapshot = whole.snapshot();
    Supplier<Document> load = () -> Document.load(snapshot.root(), snapshot::section);
    System.out.printf(
        "%-10s %8.2f %8.2f %8.1f %8.1f %8d %8d %8.1f%n",
        name,
        median(() -> load, supplier -> supplier.get().value()),
        late.isEmpty() ? Double.NaN : median(load, document -> applied(document, late)),
        median(Document::new, document -> applied(document, changes)),
        median(() -> whole, Document::snapshot),
        snapshot.root().length,
        snapshot.root().length
            + snapshot.sections().stream().mapToInt(id -> snapshot.section(id).length).sum(),
        changes.stream().mapToInt(change -> change.plaintext().length).average().orElseThrow());
  }

  private static Object applied(Document document, List<Change> changes) {
    changes.forEach(document::apply);
    return document.value();
  }

  /** In milliseconds. */
  private static <T> double median(Supplier<T> setUp, Function<T, Object> work) {
    for (long start = System.nanoTime(); System.nanoTime() - start < WARM_UP_NANOS; ) {
      time(setUp.get(), work);
    }
    double[] times = new double[5];
    Arrays.setAll(times, unused -> time(setUp.get(), work));
    Arrays.sort(times);
    return times[times.length / 2];
  }

  private static <T> double time(T input, Function<T, Object> work) {
    long start = System.nanoTime();
    return work.apply(input) == null ? Double.NaN : (System.nanoTime() - start) / 1e6;
  }

  private static void field(Transaction edit) {
    edit.set("/field" + String.valueOf(1000 + RANDOM.nextInt(500)).substring(1), letters(20));
  }

  /** The edit mix of the port workloads' history. */
  private static void fleetEdit(Transaction edit) {
    int kind = RANDOM.nextInt(984);
    int size = (int) (4 * Math.pow(201.0 / 4, RANDOM.nextDouble()));
    if (kind < 550) {
      edit.set("/field" + RANDOM.nextInt(50), letters(size));
    } else if (kind >= 930) {
      edit.increment("/counter", 1 + RANDOM.nextInt(10));
    } else {
      String pointer = kind < 770 ? "/text" : "/list";
      int length = edit.length(pointer);
      boolean inserts = length == 0 || RANDOM.nextInt(5) > 0;
      int at = RANDOM.nextInt(inserts ? length + 1 : length);
      if (kind < 770) {
        edit.splice(
            pointer, at, inserts ? 0 : Math.min(size, length - at), inserts ? letters(size) : "");
      } else if (inserts) {
        edit.insert(pointer, at, new JsonPrimitive(letters(size)));
      } else {
        edit.remove(pointer + "/" + at);
      }
    }
  }

  private static String letters(int count) {
    return new String(RANDOM.ints(count, 'a', 'z' + 1).toArray(), 0, count);
  }
}
