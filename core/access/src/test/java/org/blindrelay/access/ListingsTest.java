package org.blindrelay.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.junit.jupiter.api.Test;

/** Runs itself in a small heap. */
class ListingsTest {
  private static final int ERASURES = 300;
  private static final int ITEMS = 1000;

  @Test
  void manyErasedBundlesFitASmallHeapAndEachIsFound() throws Exception {
    assertThat(inSmallHeap("bundles")).endsWith("exit 0");
  }

  // purge-14
  @Test
  void soDoAMillionErasedDocumentsBesideThem() throws Exception {
    assertThat(inSmallHeap("documents")).endsWith("exit 0");
  }

  private String inSmallHeap(String what) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process run =
        new ProcessBuilder(
                java, "-Xmx56m", "-XX:+UseSerialGC", "-cp", classes, getClass().getName(), what)
            .redirectErrorStream(true)
            .start();
    String said = new String(run.getInputStream().readAllBytes(), UTF_8);
    return said + "exit " + run.waitFor();
  }

  public static void main(String[] args) {
    Signer signer = Signer.generate(new Random(1));
    Hash space = item(-1);
    Topic document = Topic.fromBytes(Arrays.copyOf(space.toBytes(), Topic.BYTES));
    ErasureIndex index = new ErasureIndex(ListingRows.NONE);
    for (int first = 0; args[0].equals("documents") && first < 1_000_000; first += ITEMS) {
      TreeSet<Topic> documents = new TreeSet<>();
      for (int n = first; n < first + ITEMS; n++) {
        documents.add(Topic.fromBytes(Arrays.copyOf(item(n).toBytes(), Topic.BYTES)));
      }
      Action erase = new Action.Erase(documents, List.of(), List.of());
      index.add(
          new AccessRecord(
              AccessRecord.sign(space, signer, space, List.of(), erase, Wraps.of(Map.of()))));
    }
    for (int first = 0; first < ERASURES * ITEMS; first += ITEMS) {
      List<Action.Erased> items =
          IntStream.range(first, first + ITEMS)
              .mapToObj(ListingsTest::item)
              .sorted()
              .map(id -> new Action.Erased(id, id, List.of()))
              .toList();
      Action erase = new Action.Erase(new TreeSet<>(List.of(document)), List.of(), items);
      index.add(
          new AccessRecord(
              AccessRecord.sign(space, signer, space, List.of(), erase, Wraps.of(Map.of()))));
    }
    for (int n = 0; args[0].equals("documents") && n < 1_001_000; n++) {
      Topic topic = Topic.fromBytes(Arrays.copyOf(item(n).toBytes(), Topic.BYTES));
      assertThat(index.isErased(topic)).isEqualTo(n < 1_000_000);
    }
    for (int n = 0; n < (ERASURES + 1) * ITEMS; n++) {
      assertThat(index.lists(item(n), document)).isEqualTo(n < ERASURES * ITEMS);
    }
  }

  private static Hash item(int number) {
    return new Encoder().string("item " + number).hash();
  }
}
