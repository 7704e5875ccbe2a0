package org.blindrelay.client.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.blindrelay.client.Document;
import org.blindrelay.client.internal.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;

class CatchingUpTest {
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
