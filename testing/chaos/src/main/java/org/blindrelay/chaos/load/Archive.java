package org.blindrelay.chaos.load;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.record.Event.Viewed;
import org.blindrelay.chaos.record.Event.Warned;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Erasures;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Engine;

/**
 * A space whose memos are written, given photos and erased all through the faults. Each memo's
 * edits share their bundles with a register that stays. The record gets only what was found wrong.
 */
final class Archive implements AutoCloseable {
  static final String REGISTRAR = "registrar";
  static final List<String> CLERKS = List.of("clerk-1", "clerk-2");
  static final String NEWCOMER = "historian";
  static final String NAME = "archive";

  private static final String REGISTER = "register";
  private static final int MAX_IDLE_MILLIS = 700;
  private static final int MAX_PHOTO_BYTES = 200_000;
  private static final int SAMPLE_BYTES = 32;

  private final Homes homes;
  private final RecordFile record;
  private final Device registrar;
  private final List<Device> clerks;
  private final AtomicInteger newest = new AtomicInteger();
  private final Set<String> entries = ConcurrentHashMap.newKeySet();

  /** By document, some bytes of each of its changes and chunks. */
  private final Map<Topic, Set<ByteBuffer>> samples = new ConcurrentHashMap<>();

  Archive(Homes homes, RecordFile record) {
    this.homes = homes;
    this.record = record;
    this.registrar = homes.open(REGISTRAR);
    this.clerks = CLERKS.stream().map(homes::open).toList();
  }

  static void found(Device admin) {
    Space space = admin.createSpace(NAME);
    space.add(REGISTRAR, Role.ADMIN);
    CLERKS.forEach(clerk -> space.add(clerk, Role.WRITER));
    space.add(NEWCOMER, Role.READER);
    space.unfollow();
  }

  /** Returns a step for each device, to be run again and again. */
  List<Runnable> begin(Random seeds) {
    List<Runnable> steps = new ArrayList<>();
    for (Device clerk : clerks) {
      Random random = new Random(seeds.nextLong());
      steps.add(() -> step(clerk, random, () -> write(clerk, random)));
    }
    Random random = new Random(seeds.nextLong());
    steps.add(() -> step(registrar, random, () -> eraseNewest(random)));
    return steps;
  }

  private void step(Device device, Random random, Runnable work) {
    Waiting.sleep(Duration.ofMillis(random.nextInt(MAX_IDLE_MILLIS)));
    try {
      sync(device, Extra.pick(Extra.LIMITS, random));
      if (device.hasSpace(NAME) && device.space(NAME).role() != null && isWhole(device)) {
        work.run();
      }
    } catch (RuntimeException e) {
      record.add(Load.failure(record, device.name(), e));
    }
  }

  private static boolean isWhole(Device device) {
    return device.space(NAME).warnings().isEmpty();
  }

  private void write(Device clerk, Random random) {
    Document memo = memo(clerk, newest.get());
    String entry = UUID.randomUUID().toString();
    clerk.space(NAME).document(REGISTER).edit(edit -> edit.set("/" + entry, entry));
    entries.add(entry);
    if (!memo.isErased()) {
      memo.edit(edit -> edit.set("/" + clerk.name(), entry));
      byte[] photo = new byte[SAMPLE_BYTES + random.nextInt(MAX_PHOTO_BYTES)];
      memo.attach("photo", photo);
    }
    sampleNewItems(clerk);
  }

  private void sampleNewItems(Device clerk) {
    Space space = clerk.space(NAME);
    long before = space.itemCount();
    Internals.core(clerk).seal();
    space.inventory(before, item -> sample(Internals.core(clerk).verifiedStore(), item));
  }

  private void sample(VerifiedStore store, Item item) {
    if (item instanceof Bundle bundle) {
      bundle.changes().forEach(change -> note(change.document(), change.ciphertext()));
    } else if (item instanceof AttachmentHeader header) {
      for (Hash part : header.parts()) {
        note(header.document(), requireNonNull(store.store().space(item.space()).part(part)));
      }
    }
  }

  private void note(Topic document, byte[] bytes) {
    samples
        .computeIfAbsent(document, unused -> ConcurrentHashMap.newKeySet())
        .add(ByteBuffer.wrap(Arrays.copyOf(bytes, Math.min(bytes.length, SAMPLE_BYTES))));
  }

  private void eraseNewest(Random random) {
    Document memo = memo(registrar, newest.get());
    if (memo.isErased()) {
      newest.incrementAndGet();
    } else if (memo.exists()) {
      erase(List.of(memo.name()));
    } else if (random.nextBoolean()) {
      erasePending();
    }
  }

  private void erasePending() {
    Erasures erasures = registrar.space(NAME).erasures();
    erasures.confirmPending(erasures.planPending().code(), homes.recoveryKey(), null);
  }

  private void erase(List<String> names) {
    Erasures erasures = registrar.space(NAME).erasures();
    erasures.confirm(names, erasures.plan(names).code(), homes.recoveryKey(), null);
  }

  /**
   * On a healthy cluster, erases all that is left of the memos. Every device must then have the
   * whole register and none of their bytes. Returns those bytes.
   */
  Remains settle(Duration limit) {
    Set<ByteBuffer> erased = new HashSet<>();
    try (Device newcomer = homes.openCopy(NEWCOMER)) {
      List<Device> all = new ArrayList<>(clerks);
      all.add(registrar);
      all.forEach(device -> requireSync(device, limit));
      write(clerks.get(0), new Random(0));
      all.forEach(device -> requireSync(device, limit));
      erase(List.of(memo(registrar, newest.get()).name()));
      erasePending();
      requireSync(registrar, limit);
      for (int number = 0; number <= newest.get(); number++) {
        Topic memo =
            Internals.core(registrar)
                .documents()
                .topicOf(Internals.core(registrar), id(), "memo-" + number);
        erased.addAll(samples.getOrDefault(memo, Set.of()));
      }
      all.add(newcomer);
      all.forEach(device -> judge(device, new Remains(erased), limit));
    } catch (RuntimeException e) {
      record.add(Load.failure(record, NAME, e));
    }
    return new Remains(erased);
  }

  private void judge(Device device, Remains remains, Duration limit) {
    requireSync(device, limit);
    List<String> wrong = new ArrayList<>();
    if (!device.space(NAME).document(REGISTER).read().keySet().containsAll(entries)) {
      wrong.add("a register that lacks entries");
    }
    if (!device.space(NAME).documents().equals(List.of(REGISTER))) {
      wrong.add("the documents " + device.space(NAME).documents());
    }
    // Its files are encrypted once more, so they are searched through its engine.
    Engine engine = Internals.core(device).verifiedStore().store().engine();
    for (Engine.Table table : List.of(Engine.Table.BODIES, Engine.Table.PRIVATE)) {
      Internals.core(device)
          .run(
              () ->
                  engine.scan(
                      table,
                      new byte[0],
                      new byte[] {-1},
                      (key, value) -> !remains.areIn(value) || !wrong.add("erased bytes")));
    }
    record.add(new Viewed(record.now(), device.name(), NAME, "store after erasures", wrong));
  }

  private void requireSync(Device device, Duration limit) {
    if (!sync(device, limit)) {
      throw new BlindrelayException(device.name() + " did not settle on a healthy cluster");
    }
  }

  private boolean sync(Device device, Duration limit) {
    SyncResult result = device.sync(SyncOptions.defaults().withTimeout(limit));
    result.warnings().forEach(text -> record.add(new Warned(record.now(), device.name(), text)));
    return result.upToDate();
  }

  private Hash id() {
    return registrar.space(NAME).id();
  }

  private static Document memo(Device device, int number) {
    return device.space(NAME).document("memo-" + number);
  }

  @Override
  public void close() {
    registrar.close();
    clerks.forEach(Device::close);
  }
}
