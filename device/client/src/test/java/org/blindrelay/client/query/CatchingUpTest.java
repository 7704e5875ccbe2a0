package org.blindrelay.client.query;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.blindrelay.client.Document;
import org.blindrelay.client.query.CatalogRows.Kind;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;

class CatchingUpTest {
  @Test
  void theFirstListReadsInProportionToTheUnackedBundles() {
    assertThat(rowsScannedByFirstList(4000)).isLessThan(6 * rowsScannedByFirstList(1000));
  }

  private static int rowsScannedByFirstList(int bundles) {
    AtomicInteger rows = new AtomicInteger();
    Engine counting =
        new ForwardingEngine(new MemoryEngine()) {
          @Override
          public void scan(Engine.Table table, byte[] from, byte[] to, Engine.Visitor visitor) {
            super.scan(
                table,
                from,
                to,
                (key, value) -> rows.incrementAndGet() > 0 && visitor.row(key, value));
          }
        };
    Core core = Core.createOrganization(counting, new Random(1), 1, "Tidewater");
    Hash space = core.createSpace("s");
    for (int i = 0; i < bundles; i++) {
      core.documents().document(core, space, "d" + i).put("{}");
    }
    core.seal();
    rows.set(0);
    try (Queries queries = new Queries(core)) {
      assertThat(queries.names(space)).hasSize(bundles);
    }
    return rows.get();
  }

  @Test
  void whatAnEarlierReleaseNotedOfWaitingEditsIsFoundOutAgain() {
    Core core = Core.createOrganization(new MemoryEngine(), new Random(1), 1000, "Tidewater");
    Hash space = core.createSpace("s");
    core.documents().document(core, space, "survey").put("{}");
    core.seal();
    Topic survey = core.documents().topicOf(core, space, "survey");
    new Catalogs(core).answerUnless(() -> false, space, answers -> true);
    core.run(
        () -> {
          CatalogRows rows = new CatalogRows(core.verifiedStore().store().engine(), space);
          Progress progress = Progress.decode(requireNonNull(rows.get(rows.key(Kind.PROGRESS))));
          progress.space.waiting.add(survey);
          byte[] row = progress.encode();
          rows.put(rows.key(Kind.PROGRESS), Arrays.copyOf(row, row.length - 1)); // As 0.6.0 had it.
          rows.commit(true);
        });
    try (Queries queries = new Queries(core)) {
      assertThat(queries.warnings(space)).isEmpty();
    }
  }

  @Test
  void anAnswerComesThoughWritersSpoilMoreBetweenTwoHoldsThanAStepMends() {
    Core core = Core.createOrganization(new MemoryEngine(), new Random(1), 1000, "Tidewater");
    Hash space = core.createSpace("s");
    List<Document> logs =
        IntStream.range(0, 24)
            .mapToObj(i -> core.documents().document(core, space, "log-" + i))
            .toList();
    logs.forEach(log -> log.put("{\"notes\": \"" + "12.5 mm; ".repeat(17_000) + "\"}"));
    AtomicInteger holds = new AtomicInteger();
    BooleanSupplier writeBeforeEachHold =
        () -> {
          logs.forEach(log -> log.edit(edit -> edit.set("/n", holds.get())));
          return holds.incrementAndGet() > 16;
        };
    assertThat(new Catalogs(core).answerUnless(writeBeforeEachHold, space, catalog -> true))
        .isPresent();
  }
}
