package org.blindrelay.client.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.store.Engine.Table.PRIVATE;
import static org.blindrelay.sync.state.PrivateRow.ATTACHMENT;
import static org.blindrelay.sync.state.PrivateRow.BARE_BUNDLE;
import static org.blindrelay.sync.state.PrivateRow.BEHIND;
import static org.blindrelay.sync.state.PrivateRow.CATALOG;
import static org.blindrelay.sync.state.PrivateRow.HELD;
import static org.blindrelay.sync.state.PrivateRow.INDEXES;
import static org.blindrelay.sync.state.PrivateRow.KEPT;
import static org.blindrelay.sync.state.PrivateRow.KEPT_RECEIPTS;
import static org.blindrelay.sync.state.PrivateRow.KEY;
import static org.blindrelay.sync.state.PrivateRow.LATE;
import static org.blindrelay.sync.state.PrivateRow.LEFTOVERS;
import static org.blindrelay.sync.state.PrivateRow.OPEN_PAGE;
import static org.blindrelay.sync.state.PrivateRow.OUTBOX;
import static org.blindrelay.sync.state.PrivateRow.OVERSIZE;
import static org.blindrelay.sync.state.PrivateRow.PREVIEW;
import static org.blindrelay.sync.state.PrivateRow.REVERSAL;
import static org.blindrelay.sync.state.PrivateRow.SECTION;
import static org.blindrelay.sync.state.PrivateRow.SNAPSHOT;
import static org.blindrelay.sync.state.PrivateRow.VERDICT;
import static org.blindrelay.sync.state.PrivateRow.VERSION_NAME;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.sync.state.PrivateRow.Event;
import org.junit.jupiter.api.Test;

class PrivateRowsTest {
  private final Engine engine = new LazySyncEngine(new MemoryEngine());
  private final Hash space = new Encoder().string("aurora").hash();
  private final Hash other = new Encoder().string("borealis").hash();
  private final Topic document = Topic.ACCESS;

  /** Every device of every test writes through such an engine. */
  @Test
  void writingARowThatIsNotDeclaredFailsATest() {
    Batch stray = new Batch().put(PRIVATE, new byte[] {'z', 'z'}, new byte[0]);
    assertThatThrownBy(() -> engine.write(stray))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("PrivateRow");
  }

  @Test
  void eachEventDeletesMoreOfItsSpaceAndNothingOfAnother() {
    plant();
    assertThat(after(Event.UNSEALED_REBUILT)).containsExactlyInAnyOrder(SNAPSHOT, SECTION, CATALOG);
    assertThat(after(Event.LOG_REORDERED)).containsExactlyInAnyOrder(HELD, VERDICT, OVERSIZE);
    assertThat(after(Event.SPACE_FREED)).contains(KEPT, OUTBOX, PREVIEW, ATTACHMENT, BARE_BUNDLE);
    assertThat(after(Event.SPACE_ERASED))
        .as("what no sync brings back outlasts a freeing")
        .contains(KEY, LATE, LEFTOVERS, REVERSAL, VERSION_NAME, INDEXES, KEPT_RECEIPTS, BEHIND);
    assertThat(rowsOf(other)).containsExactly(PrivateRow.values());
  }

  @Test
  void anErasedDocumentTakesItsOwnRowsButNoUnsentWork() {
    plant();
    PrivateRow.delete(engine, space, document);
    PrivateRow.deleteSections(engine, space, document);
    assertThat(rowsOf(space))
        .contains(OPEN_PAGE, OUTBOX)
        .doesNotContain(SNAPSHOT, SECTION, PREVIEW, REVERSAL, VERSION_NAME);
    assertThat(rowsOf(other)).containsExactly(PrivateRow.values());
  }

  private void plant() {
    Batch batch = new Batch();
    for (PrivateRow row : PrivateRow.values()) {
      batch.put(PRIVATE, row.key(space, document), new byte[0]);
      batch.put(PRIVATE, row.key(other, document), new byte[0]);
    }
    engine.write(batch);
  }

  /** Returns the rows that went. */
  private List<PrivateRow> after(Event event) {
    List<PrivateRow> gone = new ArrayList<>(rowsOf(space));
    Batch batch = new Batch();
    PrivateRow.delete(engine, space, event, batch);
    engine.write(batch);
    gone.removeAll(rowsOf(space));
    return gone;
  }

  private List<PrivateRow> rowsOf(Hash id) {
    return Stream.of(PrivateRow.values())
        .filter(row -> engine.get(PRIVATE, row.key(id, document)) != null)
        .toList();
  }
}
