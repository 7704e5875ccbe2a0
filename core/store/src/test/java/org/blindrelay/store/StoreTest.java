package org.blindrelay.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.format.Verifier;
import org.junit.jupiter.api.Test;

class StoreTest {
  private static final PublicKey OWNER = PublicKey.fromBytes(new byte[32]);
  private static final Hash SPACE = Notice.inboxOf(OWNER);
  private static final PublicKey OTHER_OWNER = PublicKey.fromHex("01".repeat(32));
  private static final Hash OTHER_SPACE = Notice.inboxOf(OTHER_OWNER);

  private final MemoryEngine engine = new MemoryEngine();
  private final Store store = new Store(engine, 7);

  private static Hash hash(int number) {
    return Domain.PART.begin().varint(number).hash();
  }

  private static List<Item> items(int count) {
    return items(OWNER, count);
  }

  private static List<Item> items(PublicKey owner, int count) {
    List<Item> items = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      items.add(new Notice(owner, hash(i), hash(i)));
    }
    return items;
  }

  private static Verified verified(Item item) {
    return new Verifier().verify(item);
  }

  private void add(Hash space, Item item) {
    store.space(space).add(verified(item), new Batch());
  }

  @Test
  void itemsAreFoundByArrivalIdAndTopicAfterReopening() {
    List<Item> items = items(5);
    items.forEach(item -> add(SPACE, item));
    SpaceStore space = new Store(engine, 7).space(SPACE);
    assertThat(space.log(2, 2))
        .extracting(LogEntry::id)
        .containsExactly(items.get(2).id(), items.get(3).id());
    assertThat(space.body(items.get(4).id())).isEqualTo(items.get(4).encoded());
    assertThat(space.positions(Topic.ACCESS, 3, 10)).containsExactly(4L, 5L);
    assertThat(space.topics()).containsExactly(Topic.ACCESS);
    assertThat(new Store(engine, 8).space(SPACE).holds(items.get(0).id())).isFalse();
  }

  @Test
  void aDevicesFeedMovesASpaceOnlyIfAReaderMayHavePassedIt() {
    Store device = Store.ofDevice(engine);
    List<Item> some = items(3);
    List<Item> others = items(OTHER_OWNER, 2);
    for (Item item : List.of(some.get(0), others.get(0), some.get(1), others.get(1))) {
      device.space(item.space()).add(verified(item), new Batch());
    }
    assertThat(device.feed(0, 9))
        .containsExactly(new Store.FeedEntry(1, SPACE), new Store.FeedEntry(2, OTHER_SPACE));

    device.space(SPACE).add(verified(some.get(2)), new Batch());
    assertThat(device.feed(2, 9)).containsExactly(new Store.FeedEntry(3, SPACE));
  }

  @Test
  void aStoreThatKeepsTailsAnswersAsOneThatKeepsNone() {
    List<List<Item>> bySpace = List.of(items(3000), items(OTHER_OWNER, 3000));
    for (int memory : new int[] {100, 30_000, 140_000, 1_000_000}) {
      Store keeping = new Store(new MemoryEngine(), 0, new StoreMemory(memory, 1 << 20));
      Store plain = new Store(new MemoryEngine(), 0);
      Random random = new Random(memory);
      for (int i = 0; i < 12_000; i++) {
        List<Item> items = bySpace.get(random.nextInt(4) == 0 ? 1 : 0);
        Hash id = items.get(0).space();
        SpaceStore actual = keeping.space(id);
        SpaceStore expected = plain.space(id);
        Item item = items.get(random.nextInt(1 + i / 4));
        assertThat(actual.position(item.id())).isEqualTo(expected.position(item.id()));
        assertThat(actual.holds(item.id())).isEqualTo(expected.holds(item.id()));
        if (random.nextInt(500) == 0) {
          actual.markDamaged(item.id());
          expected.markDamaged(item.id());
          assertThat(actual.holds(item.id())).isFalse();
        }
        if (!expected.holds(item.id())) {
          actual.add(verified(item), new Batch());
          expected.add(verified(item), new Batch());
        }
        long end = expected.end().position();
        long after = Math.max(0, end - random.nextInt(random.nextInt(50) == 0 ? 1500 : 30));
        int limit = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(20);
        assertThat(actual.log(after, limit)).isEqualTo(expected.log(after, limit));
        long position = 1L + random.nextInt((int) end);
        assertThat(actual.entry(position)).isEqualTo(expected.entry(position));
        assertThat(actual.bodyToSend(position)).isEqualTo(expected.body(position));
        assertThat(actual.bodyToSend(Math.max(1, after)))
            .isEqualTo(expected.body(Math.max(1, after)));
        if (random.nextInt(3000) == 0) {
          keeping.reload();
        }
      }
    }
  }

  @Test
  void onlyABodyToSendComesFromMemoryAndOnlyUntilTheDiskIsReadAgain() {
    Engine disk = new MemoryEngine();
    Item item = items(1).get(0);
    SpaceStore space = new Store(disk, 0, new StoreMemory(1 << 20, 1 << 20)).space(item.space());
    space.add(verified(item), new Batch());
    assertThat(space.bodyToSend(1)).isEqualTo(item.encoded());

    disk.write(new Batch().put(Engine.Table.BODIES, space.bodyKey(1), new byte[] {8})); // Rot.
    assertThat(space.bodyToSend(1)).isEqualTo(item.encoded());
    assertThat(space.body(1)).containsExactly(8);
    assertThat(space.bodyToSend(1)).containsExactly(8);
  }

  @Test
  void aRingGivesABodyAsItWasOrNotAtAll() {
    BodyRing ring = new BodyRing(128 * 1024);
    Random random = new Random(2);
    List<byte[]> bodies = new ArrayList<>();
    List<Long> handles = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      byte[] body = new byte[1 + random.nextInt(8192)];
      random.nextBytes(body);
      bodies.add(body);
      handles.add(ring.put(body));
      int age = random.nextInt(Math.min(50, i + 1));
      byte[] found = ring.get(handles.get(i - age));
      if (found != null || age < 8) {
        assertThat(found).isEqualTo(bodies.get(i - age));
      }
    }
    assertThat(ring.get(handles.get(0))).isNull();
  }

  @Test
  void everySnapshotIsACacheAndNothingElseIsHoweverManyThereAre() {
    Signer author = new Signer(new byte[Signer.SEED_BYTES]);
    Topic topic = Topic.fromBytes(Arrays.copyOf(hash(0).toBytes(), Topic.BYTES));
    List<Item> all = new ArrayList<>();
    for (Item notice : items(1500)) {
      Item snapshot =
          Statement.snapshot(SPACE, author, topic, List.of(notice.id()), List.of(), new byte[0]);
      for (Item item : List.of(notice, snapshot)) {
        assertThat(store.space(SPACE).isCache(item.id())).isFalse();
        add(SPACE, item);
        assertThat(store.space(SPACE).isCache(item.id())).isEqualTo(item.isCache());
        all.add(item);
      }
      if (all.size() % 1000 == 0) {
        store.reload();
        assertThat(all).allMatch(item -> store.space(SPACE).isCache(item.id()) == item.isCache());
      }
    }
  }

  @Test
  void aCursorFromALostHistoryDoesNotPass() {
    List<Item> items = items(3);
    add(SPACE, items.get(0));
    engine.sync();
    Cursor kept = store.space(SPACE).end();
    add(SPACE, items.get(1));
    Cursor lost = store.space(SPACE).end();
    engine.crash(0);
    store.reload();
    assertThat(store.space(SPACE).passes(lost)).isFalse();
    add(SPACE, items.get(2));
    add(SPACE, items.get(1));
    assertThat(store.space(SPACE).passes(lost)).isFalse();
    assertThat(store.space(SPACE).passes(kept)).isTrue();
  }

  @Test
  void theTreeDependsOnTheSetAloneNotOnOrderOrWhenItWasFolded() {
    Random random = new Random(4);
    for (int size : new int[] {0, 1, 32, 33, 700, 9000}) {
      List<Item> items = items(size);
      SpaceStore atOnce = new Store(new MemoryEngine(), 0).space(SPACE);
      items.forEach(item -> atOnce.add(verified(item), new Batch()));
      Collections.shuffle(items, random);
      SpaceStore inSteps = new Store(new MemoryEngine(), 0).space(SPACE);
      for (Item item : items) {
        if (random.nextInt(20) == 0) {
          assertThat(inSteps.tree().root()).isNotEqualTo(atOnce.tree().root());
        }
        inSteps.add(verified(item), new Batch());
      }
      assertThat(inSteps.tree().root()).isEqualTo(atOnce.tree().root());
      assertThat(inSteps.tree().members(TreePath.ROOT)).hasSize(size);
    }
  }

  @Test
  void theFeedNamesEachGrownSpaceOnceAndMissesNoGrowthAfterARead() {
    List<Item> items = items(4);
    add(SPACE, items.get(0));
    add(OTHER_SPACE, items(OTHER_OWNER, 1).get(0));
    add(SPACE, items.get(2));
    assertThat(store.feed(0, 10))
        .extracting(Store.FeedEntry::space)
        .containsExactly(OTHER_SPACE, SPACE);
    long seen = store.feedEnd();
    assertThat(store.feed(seen, 10)).isEmpty();
    add(SPACE, items.get(3));
    assertThat(store.feed(seen, 10)).extracting(Store.FeedEntry::space).containsExactly(SPACE);
  }

  @Test
  void anItemIsNeverStoredInAnotherSpace() {
    assertThatIllegalStateException().isThrownBy(() -> add(OTHER_SPACE, items(1).get(0)));
    assertThat(store.space(OTHER_SPACE).end()).isEqualTo(Cursor.START);
  }

  @Test
  void aLostBodyIsListedAsDamagedUntilItIsAddedAgain() {
    Item item = items(1).get(0);
    Part part = Part.of(List.of(), new byte[] {1});
    add(SPACE, item);
    SpaceStore space = store.space(SPACE);
    space.addPart(part);
    Batch loss = new Batch();
    engine.scan(
        Engine.Table.BODIES,
        new byte[] {0},
        (key, value) -> loss.delete(Engine.Table.BODIES, key) != null);
    engine.write(loss);

    assertThat(space.body(item.id())).isNull();
    assertThat(space.part(part.id())).isNull();
    assertThat(space.holds(item.id())).isFalse();
    assertThat(space.knows(item.id())).isTrue();
    assertThat(store.damageCount()).isEqualTo(2);
    assertThat(new Store(engine, 7).damageCount()).isEqualTo(2);
    assertThat(store.damage(10))
        .containsExactlyInAnyOrder(
            new Store.Damage(SPACE, item.id(), false), new Store.Damage(SPACE, part.id(), true));

    add(SPACE, item);
    space.addPart(part);
    assertThat(store.damage(10)).isEmpty();
    assertThat(space.end().position()).isEqualTo(1);
    assertThat(space.body(item.id())).isEqualTo(item.encoded());
  }
}
