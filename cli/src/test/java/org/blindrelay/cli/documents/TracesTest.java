package org.blindrelay.cli.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.Role;
import org.blindrelay.cli.port.Port;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.fleet.bench.Trace;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Item;
import org.blindrelay.store.Batch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real editing traces, one change for each transaction, through real servers. */
@Tag("slow")
class TracesTest {
  private static Port port;

  /** The two typists' positions presume that both their edits of one sentence show. */
  @BeforeAll
  static void openPort(@TempDir Path dir) {
    port = new Port(dir, FormatLevel.V0_6);
  }

  @AfterAll
  static void closePort() {
    port.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"automerge-paper", "sveltecomponent"})
  void oneAuthorsTraceEndsInItsTextOnASecondDevice(String name) {
    Trace trace = read(name);
    Device author = port.writer(name);
    Document document = author.space(name).document("paper");
    document.put("{\"text\": \"\"}");
    trace.txns().forEach(transaction -> type(document, transaction));
    Port.sync(author);

    assertArrives(name, trace);
  }

  /**
   * Each typist must see exactly the other's work that the trace names. A sync would bring all of
   * it, so while they type, the test carries their bundles from store to store.
   */
  @Test
  void twoTypistsTraceEndsInItsTextOnAThirdDevice() {
    String name = "friendsforever";
    Trace trace = read(name);
    List<Trace.Transaction> transactions = trace.txns();
    List<Typist> typists = List.of(new Typist(name), new Typist(name));
    typists.get(0).document.put("{\"text\": \"\"}");
    Port.meet(typists.get(0).device, typists.get(1).device);
    Set<Integer> seenByTheOther = new HashSet<>();
    for (Trace.Transaction transaction : transactions) {
      transaction.parents().stream()
          .filter(parent -> transactions.get(parent).agent() != transaction.agent())
          .forEach(seenByTheOther::add);
    }

    for (int i = 0; i < transactions.size(); i++) {
      Trace.Transaction transaction = transactions.get(i);
      Typist typist = typists.get(transaction.agent());
      for (int parent : transaction.parents()) {
        if (transactions.get(parent).agent() != transaction.agent()) {
          typist.receive(typists.get(1 - transaction.agent()), parent);
        }
      }
      type(typist.document, transaction);
      if (seenByTheOther.contains(i)) {
        typist.release(i);
      }
    }
    Port.meet(typists.get(0).device, typists.get(1).device);

    assertArrives(name, trace);
    typists.forEach(typist -> assertThat(text(typist.document)).isEqualTo(trace.endContent()));
  }

  private static final class Typist {
    private record Released(int upToTransaction, List<Item> bundles) {}

    final Device device;
    final Document document;
    private final Core core;
    private final List<Item> sealed = new ArrayList<>();
    private final Deque<Released> released = new ArrayDeque<>();

    Typist(String space) {
      device = port.writer(space);
      document = device.space(space).document("paper");
      core = Internals.core(device);
      core.verifiedStore()
          .observe(
              item -> {
                if (item instanceof Bundle bundle
                    && bundle.context().author().equals(device.id())) {
                  sealed.add(item);
                }
              });
    }

    void release(int upToTransaction) {
      core.seal();
      released.add(new Released(upToTransaction, List.copyOf(sealed)));
      sealed.clear();
    }

    void receive(Typist other, int upToTransaction) {
      while (!other.released.isEmpty()
          && other.released.peek().upToTransaction <= upToTransaction) {
        for (Item bundle : other.released.remove().bundles) {
          core.run(() -> core.outbox().publish(bundle, new Batch()));
        }
      }
    }
  }

  private static void assertArrives(String space, Trace trace) {
    Device reader = port.newcomer(space, Role.READER);
    assertThat(Port.sync(reader).changesReceived()).isEqualTo(trace.txns().size() + 1);
    assertThat(text(reader.space(space).document("paper"))).isEqualTo(trace.endContent());
  }

  private static void type(Document document, Trace.Transaction transaction) {
    document.edit(
        edit ->
            transaction.edits().forEach(p -> edit.splice("/text", p.at(), p.delete(), p.insert())));
  }

  private static String text(Document document) {
    return document.read().get("text").getAsString();
  }

  private static Trace read(String name) {
    return Trace.read(Path.of(System.getProperty("blindrelay.root"), "traces", name + ".json.gz"));
  }
}
