package org.blindrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verifier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Notices stand for items, with needs that the test makes up. */
class LogOrderTest {
  private static final PublicKey OWNER = PublicKey.fromBytes(new byte[32]);
  private static final Hash SPACE = Notice.inboxOf(OWNER);

  private final MemoryEngine engine = new MemoryEngine();
  private final Store store = new Store(engine, 0);
  private final LogOrder order = new LogOrder(store);
  private final Map<Hash, List<Hash>> needs = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void itemsThatComeInAnyOrderEndUpAfterTheirNeedsWithAllElseUnchanged(int seed) {
    Random random = new Random(seed);
    List<Item> items = new ArrayList<>();
    for (int i = 0; i < 120; i++) {
      Item item = new Notice(OWNER, Domain.PART.begin().varint(i).hash(), Hash.ZERO);
      needs.put(item.id(), new ArrayList<>());
      for (int left = Math.min(i, 2); left > 0; left--) {
        needs.get(item.id()).add(items.get(random.nextInt(i)).id());
      }
      items.add(item);
    }
    Collections.shuffle(items, random);
    SpaceStore unmoved = new Store(new MemoryEngine(), 0).space(SPACE);
    Set<Hash> listed = new HashSet<>();
    for (Item item : items) {
      SpaceStore space = store.space(SPACE);
      needs.get(item.id()).stream()
          .filter(need -> !space.knows(need))
          .forEach(need -> order.await(SPACE, need));
      space.add(new Verifier().verify(item), new Batch());
      unmoved.add(new Verifier().verify(item), new Batch());
      if (random.nextBoolean()) {
        ReadMark mark = space.mark(OWNER) == null ? ReadMark.start() : space.mark(OWNER);
        mark.listed().add(space.end().position());
        space.saveMark(OWNER, mark);
        listed.add(item.id());
      }
      if (random.nextInt(10) == 0) {
        space.markDamaged(item.id());
        mend();
        store.space(SPACE).add(new Verifier().verify(item), new Batch());
      }
    }
    mend();

    SpaceStore space = new Store(engine, 0).space(SPACE);
    assertThat(order.isWhole(SPACE)).isTrue();
    assertThat(space.tree().root()).isEqualTo(unmoved.tree().root());
    assertThat(space.positions(Topic.ACCESS, 0, 999)).hasSize(items.size());
    for (Item item : items) {
      long position = space.position(item.id());
      assertThat(needs.get(item.id())).allMatch(need -> space.position(need) < position);
      assertThat(space.body(position)).isEqualTo(item.encoded());
      assertThat(space.mark(OWNER).listed().contains(position))
          .isEqualTo(listed.contains(item.id()));
    }
    Cursor end = Cursor.START;
    for (LogEntry entry : space.log(0, 999)) {
      end = end.then(entry.id());
    }
    assertThat(space.end()).isEqualTo(end);
  }

  private void mend() {
    if (order.outOfOrder().contains(SPACE)) {
      SpaceStore space = store.space(SPACE);
      order.mend(
          SPACE, at -> space.body(at) == null ? null : needs.get(space.entry(at).id()), () -> {});
      store.reload();
    }
  }
}
