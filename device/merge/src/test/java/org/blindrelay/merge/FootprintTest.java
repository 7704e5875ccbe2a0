package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.snapshot.Snapshot;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what documents say that they take with what the collector finds. */
@Isolated
class FootprintTest {
  private static final int LIMIT = 1 << 20;

  static Stream<Named<Consumer<Device>>> shapes() {
    Random random = new Random(1);
    return Stream.of(
        Named.of("rows", device -> device.put(rows(1000))),
        Named.of("a short report", device -> device.put(rows(20))),
        Named.of("numbers", device -> device.put(list(3000, i -> "" + i % 10))),
        Named.of("empty lists", device -> device.put(list(1000, i -> "[]"))),
        Named.of("nested maps", device -> device.put(list(500, i -> "{'':{'':{'':{}}}}"))),
        Named.of(
            "scattered typing",
            device -> {
              device.put("{'t':''}");
              repeat(3000, device, i -> edit -> edit.splice("/t", random.nextInt(i + 1), 0, "ø"));
            }),
        Named.of(
            "a counter",
            device -> {
              device.put("{'n':0}");
              repeat(3000, device, i -> edit -> edit.increment("/n", i));
            }),
        Named.of(
            "removed rows",
            device -> {
              device.put(rows(1000));
              repeat(900, device, i -> edit -> edit.remove("/rows/" + i % 100));
            }),
        Named.of(
            "three writers",
            device -> {
              List<Device> crew = List.of(device, new Device("b"), new Device("c"));
              for (int round = 0; round < 200; round++) {
                crew.forEach(each -> each.put("{'n':" + random.nextInt() + "}"));
                Device.syncAll(crew);
              }
            }));
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void countsAtLeastWhatItRetainsAndNotMuchMore(Consumer<Device> shape) {
    Device device = new Device("a");
    shape.accept(device);
    Supplier<Document> replayed = () -> Device.replay(device.log.values());
    long said = read(replayed.get()).footprint();
    assertThat(retained(replayed, said)).isBetween(said / 6, said);

    Snapshot snapshot = device.document.snapshot();
    Supplier<Document> loaded = () -> Document.load(snapshot.root(), snapshot::section);
    said = read(loaded.get()).footprint();
    assertThat(retained(loaded, said)).isLessThan(said);
  }

  @Test
  void aDocumentStopsAtItsLimitAndItsOutlineGoesOn() {
    Device desktop = new Device("desktop");
    desktop.edit(edit -> edit.name("log"));
    desktop.put(rows(2000));
    desktop.edit(Transaction::delete);
    Document whole = new Document(name -> true, LIMIT);
    assertThatThrownBy(() -> desktop.log.values().forEach(whole::apply))
        .isInstanceOf(TooLargeException.class);
    assertThatThrownBy(whole::value).isInstanceOf(TooLargeException.class);

    Document outline = new Document(name -> true, LIMIT).outline();
    desktop.log.values().forEach(outline::apply);
    assertThat(outline.name()).contains("log");
    assertThat(outline.isDeleted()).isTrue();
    assertThat(outline.heads()).isEqualTo(desktop.document.heads());
    assertThatThrownBy(outline::value).isInstanceOf(TooLargeException.class);
    assertThatThrownBy(() -> outline.edit(edit -> edit.put(new JsonObject())))
        .isInstanceOf(TooLargeException.class);
  }

  @Test
  void aDeviceCanReadAndShrinkWhateverItWasAllowedToWrite() {
    Device tablet = new Device("tablet");
    tablet.document = new Document(name -> true, LIMIT);
    assertThatThrownBy(() -> repeat(LIMIT, tablet, i -> e -> e.set("/" + i, new JsonArray())))
        .isInstanceOf(TooLargeException.class)
        .hasMessageContaining("was not made");
    assertThat(tablet.document.value()).isEqualTo(Device.replay(tablet.log.values()).value());
    tablet.edit(edit -> edit.remove("/0"));
    tablet.edit(Transaction::delete);
    assertThat(tablet.document.isDeleted()).isTrue();
  }

  @Test
  void overwrittenValuesDoNotCount() {
    Device tablet = new Device("tablet");
    tablet.document = new Document(name -> true, LIMIT);
    repeat(200, tablet, i -> edit -> edit.set("/note", i + "x".repeat(20_000)));
    assertThat(tablet.document.footprint()).isLessThan(LIMIT / 2);
  }

  /** Reads all that a reader and the next snapshot would. */
  private static Document read(Document document) {
    document.value();
    document.conflicts();
    document.snapshot();
    return document;
  }

  private static long retained(Supplier<Document> maker, long about) {
    List<Document> copies = new ArrayList<>();
    long before = used();
    for (long bytes = 0; bytes < 16 << 20; bytes += about) {
      copies.add(read(maker.get()));
    }
    try {
      return (used() - before) / copies.size();
    } finally {
      Reference.reachabilityFence(copies);
    }
  }

  private static long used() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static void repeat(int times, Device device, IntFunction<Consumer<Transaction>> edit) {
    IntStream.range(0, times).forEach(i -> device.edit(edit.apply(i)));
  }

  private static String rows(int count) {
    return list(count, i -> "{'frame':'F" + i + "','mm':12.5,'note':'sound'}");
  }

  private static String list(int count, IntFunction<String> item) {
    return "{'rows':" + IntStream.range(0, count).mapToObj(item).toList() + "}";
  }
}
