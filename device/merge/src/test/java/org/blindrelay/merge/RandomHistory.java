package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.edit.Document;

/** Has a few devices edit and sync at random, and returns all changes in a causal order. */
final class RandomHistory {
  private final Random random;
  private final RandomEdits edits;
  private final List<Device> devices;

  private RandomHistory(Random random) {
    this.random = random;
    this.edits = new RandomEdits(random);
    this.devices = Device.sharing(2 + random.nextInt(4), "{'a':'seed','b':[1,{}]}");
  }

  static List<Change> honest(Random random) {
    return new RandomHistory(random).run(false);
  }

  /** Some changes are garbled, replayed elsewhere in the graph, or held afterwards. */
  static List<Change> hostile(Random random) {
    List<Change> changes = new RandomHistory(random).run(true);
    changes.replaceAll(change -> random.nextInt(8) == 0 ? Device.held(change) : change);
    return changes;
  }

  private List<Change> run(boolean hostile) {
    for (int step = 0; step < 80; step++) {
      Device device = pick(devices);
      int action = random.nextInt(hostile ? 14 : 10);
      if (action < 2) {
        device.pull(pick(devices));
      } else if (action < 3) {
        device.document = Device.reload(device.document);
      } else if (action < 10) {
        edit(device);
      } else {
        attack(device);
      }
    }
    Device.syncAll(devices);
    List<Change> changes = new ArrayList<>(devices.get(0).log.values());
    byte[] expected = Device.replay(changes).snapshot().root();
    devices.forEach(device -> assertThat(device.document.snapshot().root()).isEqualTo(expected));
    return changes;
  }

  private void edit(Device device) {
    List<JsonElement> seen = new ArrayList<>();
    device.edit(
        transaction -> {
          for (int i = random.nextInt(3) == 0 ? random.nextInt(6) : 0; i >= 0; i--) {
            step(transaction);
          }
          seen.add(transaction.get("").orElseThrow());
        });
    assertThat(Json.print(device.document.value())).isEqualTo(Json.print(seen.get(0)));
  }

  private void step(Transaction transaction) {
    switch (random.nextInt(40)) {
      case 0 -> transaction.put(edits.object(0));
      case 1 -> transaction.delete();
      case 2 -> transaction.undelete();
      case 3 -> Attachments.attach(transaction, "photo", new byte[] {(byte) random.nextInt()});
      case 4 -> transaction.name("report" + random.nextInt(3));
      default -> RandomEdits.perform(edits.next(transaction.get("").orElseThrow()), transaction);
    }
  }

  private void attack(Device device) {
    List<Change> known = new ArrayList<>(device.log.values());
    TreeSet<Hash> dependencies = new TreeSet<>(device.document.heads());
    if (random.nextBoolean()) {
      dependencies.clear();
      for (int i = random.nextInt(4); i > 0; i--) {
        dependencies.add(pick(known).id());
      }
    }
    byte[] plaintext =
        random.nextBoolean() ? pick(known).plaintext() : plaintextOfNextEdit(device.document);
    device.receive(
        device.forge(
            List.copyOf(dependencies),
            random.nextInt(3) == 0 ? plaintext : Seeds.mutate(plaintext, random)));
  }

  private byte[] plaintextOfNextEdit(Document document) {
    Device forger = new Device("forger");
    return document.edit(this::step).seal(forger.key, forger::id).get(0).plaintext();
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
