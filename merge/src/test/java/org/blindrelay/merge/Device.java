package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/** A replica for tests: a document, the changes it holds, and hashing in place of encryption. */
final class Device {
  final PublicKey key;
  final Map<Hash, Change> log = new LinkedHashMap<>();
  Document document = new Document();

  Device(String name) {
    key = PublicKey.fromBytes(Domain.HELLO.begin().string(name).hash().toBytes());
  }

  /** Devices that all hold one change, which wrote this JSON. Single quotes stand for double. */
  static List<Device> sharing(int count, String json) {
    List<Device> devices = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      devices.add(new Device("device" + i));
    }
    Change first = devices.get(0).put(json);
    devices.forEach(device -> device.receive(first));
    return devices;
  }

  static void syncAll(List<Device> devices) {
    devices.forEach(devices.get(0)::pull);
    devices.forEach(device -> device.pull(devices.get(0)));
  }

  static Document replay(Collection<Change> changes) {
    Document document = new Document();
    changes.forEach(document::apply);
    return document;
  }

  static Document reload(Document document) {
    Snapshot snapshot = document.snapshot();
    return Document.load(snapshot.root(), snapshot::section);
  }

  static String quoted(String json) {
    return json.replace('\'', '"');
  }

  static Change held(Change change) {
    return Change.held(change.id(), change.author(), change.dependencies(), change.plaintext());
  }

  Hash id(List<Hash> dependencies, byte[] plaintext) {
    return Domain.CHANGE.begin().id(key).ids(dependencies).bytes(plaintext).hash();
  }

  /** A signed change with any content, not applied here. */
  Change forge(List<Hash> dependencies, byte[] plaintext) {
    return Change.of(id(dependencies, plaintext), key, dependencies, plaintext);
  }

  Change edit(Consumer<Transaction> edits) {
    List<Change> changes = document.edit(edits).seal(key, this::id);
    changes.forEach(this::receive);
    return changes.get(changes.size() - 1);
  }

  Change put(String json) {
    return edit(edit -> edit.put(Json.parseObject(quoted(json))));
  }

  Change patch(String... steps) {
    return edit(edit -> edit.patch(Json.parse(quoted(Arrays.toString(steps)))));
  }

  void receive(Change change) {
    log.putIfAbsent(change.id(), change);
    document.apply(change);
  }

  void pull(Device other) {
    for (Change change : List.copyOf(other.log.values())) {
      if (!log.containsKey(change.id())) {
        receive(change);
      }
    }
  }

  List<Conflict> conflicts() {
    return document.conflicts(log.values()::forEach);
  }

  Change resolve(Conflict conflict, int choice) {
    return edit(new Resolution(conflict.id(), choice, log.values()::forEach));
  }

  /** For an undo that needs no change at an earlier version. */
  void undo(Change change) {
    UndoHistory history = new UndoHistory(Document::new, List.copyOf(log.values()), Map.of());
    Reversal.of(history, Set.of(change.id()), Change.MAX_PLAINTEXT_BYTES)
        .commit((base, undo) -> edit(undo).id());
  }

  /** Settles the first conflict, after showing that an undo of that brings all of them back. */
  void resolveUndoAndResolve(int choice) {
    List<Conflict> before = conflicts();
    undo(resolve(before.get(0), choice));
    document = reload(document);
    assertThat(offers(conflicts())).isEqualTo(offers(before));
    resolve(conflicts().get(0), choice);
  }

  /** Each outcome of each conflict, with its place. */
  static Set<String> offers(List<Conflict> conflicts) {
    Set<String> offers = new TreeSet<>();
    for (Conflict conflict : conflicts) {
      for (Conflict.Value value : conflict.values()) {
        offers.add(conflict.pointer() + " " + (value.removed() ? "removed" : value.value()));
      }
    }
    return offers;
  }

  String string(String pointer) {
    return document.get(pointer).orElseThrow().getAsString();
  }

  /** The value, with single quotes. */
  String json() {
    return json(document);
  }

  static String json(Document document) {
    return Json.print(document.value()).replace('"', '\'');
  }
}
