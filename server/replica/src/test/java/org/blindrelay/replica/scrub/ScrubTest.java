package org.blindrelay.replica.scrub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verifier;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.host.QuotaPolicy;
import org.blindrelay.reconcile.ManualLoop;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.replica.Quota;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.junit.jupiter.api.Test;

class ScrubTest {
  private static final long GRACE = 1000;
  private static final long BUDGET = 3 * SpaceScrub.OBJECT_COST;
  private static final ScrubPolicy POLICY = new ScrubPolicy(1 << 20, 1, GRACE);
  private static final Topic SNAPSHOTS = SnapshotIndex.topicOf(Topic.ACCESS);

  private final Random random = new Random(1);
  private final Signer author = Signer.generate(random);
  private final Statement founding = Statement.founding(author, new byte[1]);
  private final MemoryEngine engine = new MemoryEngine();
  private final Map<Measure, Long> totals = new EnumMap<>(Measure.class);
  private Store store = new Store(engine, 0);
  private Scrub scrub = open();

  private Scrub open() {
    store = new Store(engine, 0);
    DeviceKeys root = new DeviceKeys(author.publicKey(), Hash.ZERO);
    return new Scrub(
        new VerifiedStore(store, new Organization("", root, Hash.ZERO)),
        new NodeEvents() {
          @Override
          public void log(String line) {}

          @Override
          public void superseded() {}

          @Override
          public void measured(Measure what, long amount) {
            totals.merge(what, amount, Long::sum);
          }
        });
  }

  private SpaceStore space() {
    return store.space(founding.id());
  }

  private byte[] noise() {
    byte[] bytes = new byte[40];
    random.nextBytes(bytes);
    return bytes;
  }

  private static List<Hash> ids(Part... parts) {
    return Stream.of(parts).map(Part::id).toList();
  }

  private Part part(Part... children) {
    Part part = Part.of(ids(children), noise());
    space().addPart(part);
    return part;
  }

  private Item history(Part... parts) {
    return add(
        Statement.access(founding.id(), author, List.of(founding.id()), ids(parts), noise()));
  }

  private Item snapshot(Part... parts) {
    return add(
        Statement.snapshot(founding.id(), author, SNAPSHOTS, List.of(), ids(parts), noise()));
  }

  private Item add(Item item) {
    space().add(new Verifier().verify(item), new Batch());
    return item;
  }

  private void finishPass() {
    do {
      scrub.step(POLICY, BUDGET);
    } while (scrub.progress() < 1);
  }

  /** Leaves every idle part due for deletion in the next pass. */
  private void passAndWait() {
    finishPass();
    scrub.age(GRACE);
  }

  private List<Part> held(Part... parts) {
    return Stream.of(parts).filter(part -> space().holdsPart(part.id())).toList();
  }

  private void flipLastByte(byte[] body) {
    Batch rot = new Batch();
    byte[] bad = body.clone();
    bad[bad.length - 1] ^= 1;
    engine.scan(
        Engine.Table.BODIES,
        new byte[] {0},
        (key, value) ->
            !Arrays.equals(value, body) || rot.put(Engine.Table.BODIES, key, bad) == null);
    engine.write(rot);
  }

  @Test
  void findsARottenSignatureAndARottenPartThatNobodyHasRead() {
    Part chunk = part();
    history(chunk);
    Item item = history();
    flipLastByte(item.encoded());
    flipLastByte(chunk.encoded());
    finishPass();
    assertThat(store.damage(10))
        .extracting(Store.Damage::id)
        .containsExactlyInAnyOrder(item.id(), chunk.id());
    assertThat(totals).containsEntry(Measure.SCRUB_FINDS, 2L);
  }

  @Test
  void aRestartAfterEveryStepChecksEachItemOnce() {
    long bytes = IntStream.range(0, 20).mapToLong(i -> history().encoded().length).sum();
    do {
      scrub.step(POLICY, BUDGET);
      scrub = open();
    } while (scrub.progress() < 1);
    assertThat(totals).containsEntry(Measure.SCRUBBED_BYTES, bytes);
  }

  @Test
  void itKeepsToItsPaceAndGivesWayToDevicesWithoutStopping() {
    Stream.generate(this::part).limit(1000).forEach(unused -> {});
    ManualLoop loop = new ManualLoop();
    ScrubPolicy aStepASecond = new ScrubPolicy(64 * 1024, 1000, GRACE);
    // The count of requests rises from the tenth second on.
    LongSupplier requests = () -> Math.max(0, loop.nowMillis() - 10_500);
    new Scrubber(loop, aStepASecond, () -> List.of(scrub), requests).start();
    loop.advance(10_500);
    long idle = totals.getOrDefault(Measure.SCRUBBED_BYTES, 0L);
    loop.advance(20_000);
    long busy = totals.getOrDefault(Measure.SCRUBBED_BYTES, 0L) - idle;
    long step = 16L * part().encoded().length;
    assertThat(List.of(idle, busy)).containsExactly(10 * step, 2 * step);
  }

  @Test
  void anAbandonedUploadGoesOnlyAfterTheGracePeriod() {
    Part leaf = part();
    Part root = part(leaf);
    Part abandoned = part();
    history(root);
    finishPass();
    scrub.age(GRACE / 2);
    finishPass();
    assertThat(held(abandoned)).isNotEmpty();
    scrub.age(GRACE / 2);
    finishPass();
    assertThat(held(leaf, root, abandoned)).containsExactly(leaf, root);
    assertThat(store.damageCount()).isZero();
  }

  @Test
  void aSupersededSnapshotKeepsItsHeaderAndWhatItSharesWithHistoryOrANewerOne() {
    Part attachment = part();
    Part shared = part();
    Part own = part();
    Part third = part();
    history(attachment);
    Item old = snapshot(part(attachment, shared, own));
    snapshot(third);
    snapshot(shared);
    snapshot(part());
    passAndWait();
    finishPass();
    assertThat(held(attachment, shared, own, third)).containsExactly(attachment, shared, third);
    assertThat(space().holds(old.id())).isTrue();
  }

  @Test
  void anItemThatArrivesAtAnyMomentOfAPassKeepsTheOldPartsThatItFinds() {
    for (int steps = 0; steps < 8; steps++) {
      Part[] idle = Stream.generate(this::part).limit(12).toArray(Part[]::new);
      passAndWait();
      IntStream.range(0, steps).forEach(i -> scrub.step(POLICY, BUDGET));
      Part[] found = held(idle).toArray(Part[]::new);
      history(found);
      finishPass();
      assertThat(held(idle)).containsExactly(found);
    }
    assertThat(totals.get(Measure.RECLAIMED_PARTS)).isPositive();
  }

  @Test
  void aSheetThatArrivesAfterItsRecordKeepsItsOldChildren() {
    Part[] children = Stream.generate(this::part).limit(12).toArray(Part[]::new);
    Part sheet = Part.of(ids(children), noise());
    history(sheet);
    passAndWait();
    scrub.step(POLICY, BUDGET);
    List<Part> found = held(children);
    space().addPart(sheet);
    finishPass();
    assertThat(held(children)).isNotEmpty().isEqualTo(found);
  }

  @Test
  void nothingIsDeletedWhileDamageMayHideANeed() {
    Part leaf = part();
    Part root = part(leaf);
    Item item = history(root);
    space().markDamaged(item.id());
    passAndWait();
    passAndWait();
    add(item);
    space().markPartDamaged(root.id());
    passAndWait();
    passAndWait();
    assertThat(held(leaf)).isNotEmpty();
    assertThat(space().isDamaged(root.id())).isTrue();
  }

  @Test
  void peersAreNotAskedForEverForADamagedPartThatHistoryDoesNotNeed() {
    Part idle = part();
    Part cached = part();
    snapshot(cached);
    flipLastByte(idle.encoded());
    flipLastByte(cached.encoded());
    finishPass();
    assertThat(store.damage(10)).extracting(Store.Damage::id).containsExactly(cached.id());
    finishPass();
    assertThat(store.damage(10)).isEmpty();
  }

  @Test
  void powerCutsThatLoseMarksDeleteNothingThatIsNeeded() {
    List<Part> needed = new ArrayList<>();
    Part[] idle = Stream.generate(this::part).limit(30).toArray(Part[]::new);
    for (int round = 0; round < 400; round++) {
      if (round % 20 == 0) {
        Part leaf = part();
        needed.addAll(List.of(leaf, part(leaf)));
        history(needed.get(needed.size() - 1));
        engine.sync();
      }
      scrub.age(GRACE);
      scrub.step(POLICY, 4 * BUDGET);
      if (random.nextBoolean()) {
        engine.crash(random.nextInt(engine.unsyncedBatches() + 1));
        scrub = open();
      }
    }
    assertThat(held(needed.toArray(Part[]::new))).isEqualTo(needed);
    assertThat(held(idle)).isEmpty();
  }

  @Test
  void theAbsentChunksOfABundleAreMarkedButNotTheSheetsOfARecord() {
    Part chunk = Part.of(List.of(), noise());
    history(part(Part.of(List.of(), noise())));
    ChangeContext context =
        ChangeContext.of(founding.id(), author.publicKey(), Hash.ZERO, Hash.ZERO);
    Topic document = Topic.fromBytes(Arrays.copyOf(noise(), Topic.BYTES));
    BundleBuilder bundle = new BundleBuilder(context, null);
    byte[] nonce = new byte[Change.NONCE_BYTES];
    bundle.add(
        new Change(context, document, List.of(), nonce, noise()), List.of(), ids(part(chunk)));
    add(bundle.seal(author));

    passAndWait();
    passAndWait();

    assertThat(store.damage(10)).extracting(Store.Damage::id).containsExactly(chunk.id());
  }

  @Test
  void aReclaimedPartIsGivenBackToItsUploadersQuotaOnce() {
    QuotaPolicy policy = QuotaPolicy.defaults(() -> 0);
    Quota before = new Quota(store, author.publicKey(), policy);
    before.charge(10_000, () -> {});
    before.save();
    Part kept = Part.of(List.of(), noise());
    Part idle = Part.of(List.of(), noise());
    List.of(kept, idle).forEach(part -> space().addPart(part, author.publicKey()));
    history(kept);
    part();

    for (int pass = 0; pass < 4; pass++) {
      passAndWait();
    }

    assertThat(new Quota(store, author.publicKey(), policy).room())
        .isEqualTo(before.room() + 256 + idle.encoded().length);
  }
}
