package org.blindrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verifier;
import org.junit.jupiter.api.Test;

class LogRepairTest {
  private static final Hash SPACE = Hash.fromHex("01".repeat(32));
  private static final Topic DOCUMENT = Topic.fromBytes(FixedBytes.unhex("02".repeat(16)));

  private final Signer author = Signer.generate(new Random(1));
  private final MemoryEngine engine = new MemoryEngine();
  private final Store store = Store.ofDevice(engine);

  private Hash add(int number) {
    ChangeContext context = ChangeContext.of(SPACE, author.publicKey(), SPACE, SPACE);
    BundleBuilder builder = new BundleBuilder(context, null);
    Change change = new Change(context, DOCUMENT, List.of(), new byte[12], new byte[20 + number]);
    assertThat(builder.add(change, List.of(), List.of())).isTrue();
    Bundle bundle = builder.seal(author);
    store.space(SPACE).add(new Verifier().verify(bundle), new Batch());
    return bundle.id();
  }

  @Test
  void aCutThroughASharedTopicRowKeepsItsStartAndRemembersAnUnreadableItem() {
    List<Hash> ids = LongStream.rangeClosed(1, 100).mapToObj(n -> add((int) n)).toList();
    LogRepair repair = new LogRepair(store, SPACE);

    repair.cut(store.space(SPACE).entry(10).after(), Set.of(30L));
    assertThat(store.space(SPACE).positions(DOCUMENT, 7, 100)).containsExactly(8L, 9L, 10L);

    repair.addUnreadable(ids.get(29), 30);
    add(101);
    assertThat(Store.ofDevice(engine).space(SPACE).positions(DOCUMENT, 0, 100))
        .isEqualTo(LongStream.rangeClosed(1, 12).boxed().toList());
  }

  @Test
  void aRepairSeesALostRowThatTheLogsTailWouldHide() {
    Hash id = add(1);
    byte[] key = store.space(SPACE).key(Row.ID).id(id).toBytes();
    engine.write(new Batch().delete(Engine.Table.INDEX, key));

    assertThat(new LogRepair(store, SPACE).entry(1)).isNull();
  }
}
