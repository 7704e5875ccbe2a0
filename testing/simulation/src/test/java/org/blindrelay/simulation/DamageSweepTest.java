package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Part;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever one server's disk does wrong, everyone ends up as if it had done nothing wrong. */
@Tag("slow")
class DamageSweepTest {
  /** Keys for so many go in sheets, and not in the record. */
  private static final int TABLETS = 68;

  /** An attachment of this size has a part that lists its chunks. */
  private static final int PHOTO_BYTES = 1_100_000;

  @Test
  void eachKindOfObjectRotsOnEachReplicaInTurn() {
    Quay quay = new Quay(Scenario.Host.HONEST, TABLETS, 20 * MILLI);
    quay.world.scrubs = false; // It would mend the damage before any reader met it.
    Hash space = history(quay);
    JsonObject report = document(quay.ben, space, "report").read();
    byte[] photo = photo(quay, quay.ben, space);
    Set<ByteString> onTablet = Set.copyOf(quay.ben.image().disk().bodies());
    Set<ByteString> onNode = Set.copyOf(quay.world.servers.get(0).disk().bodies());
    Map<String, ByteString> kinds = kinds(quay, space);
    assertThat(kinds).containsKeys("removal", "sheet", "index", "chunk", "snapshot's chunk");

    for (Map.Entry<String, ByteString> kind : kinds.entrySet()) {
      for (Server server : quay.world.servers) {
        String where = kind.getKey() + " on " + server;
        rot(quay, server, kind.getValue());
        quay.ben.restore(quay.scheduler.now());
        quay.scheduler.sleep(MILLI);
        SyncResult result = quay.sync(quay.ben);
        assertThat(result.problems()).as(where).isEmpty();
        assertThat(result.warnings()).as(where).isEmpty();
        assertThat(quay.ben.image().disk().bodies().containsAll(onTablet)).as(where).isTrue();
        Quay.inOrder(quay.ben, space);
        assertThat(document(quay.ben, space, "report").read()).as(where).isEqualTo(report);
        assertThat(photo(quay, quay.ben, space)).isEqualTo(photo);

        rot(quay, server, kind.getValue());
        Server rebuilt = quay.world.servers.get((server.node() + 1) % 3);
        rebuilt.replaceDisk(quay.world.newDisk(), quay.scheduler.now());
        quay.awaitVoting();
        quay.scheduler.sleep(SECOND);
        assertThat(rebuilt.disk().bodies().containsAll(onNode)).as(where).isTrue();
        server.disk().recover(kind.getValue());
      }
    }
  }

  /** Restarts the node too, so that it has no copy in memory. */
  private static void rot(Quay quay, Server server, ByteString body) {
    quay.world.durability.rotted(body);
    server.kill(quay.scheduler.now());
    quay.awaitVoting();
    server.disk().rot(body, quay.scheduler.pick(List.of(Disk.Rot.values())));
  }

  private static Document document(Tablet tablet, Hash space, String name) {
    return Reader.open(tablet.run(), new Edits.Place(space, name));
  }

  private static byte[] photo(Quay quay, Tablet tablet, Hash space) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    document(tablet, space, quay.anna.name).attachment(Writer.ATTACHMENT, out);
    return out.toByteArray();
  }

  private static Hash history(Quay quay) {
    Hash space = quay.found();
    grantToAll(quay, space);
    Core admin = core(quay.admin);
    admin.remove(space, quay.world.tablets.get(3).name);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    quay.edit(quay.anna, space, 2);
    quay.attach(quay.anna, space, PHOTO_BYTES);
    quay.edit(quay.anna, space, 2);
    Part chunk = Part.of(List.of(), quay.scheduler.bytes(100));
    Topic topic = SnapshotIndex.topicOf(Topic.fromBytes(quay.scheduler.bytes(Topic.BYTES)));
    admin.run(
        () -> {
          admin.verifiedStore().store().space(space).addPart(chunk);
          Item snapshot =
              Statement.snapshot(
                  space, admin.signer(), topic, List.of(space), List.of(chunk.id()), new byte[1]);
          admin.outbox().publish(snapshot, new Batch());
        });
    List.of(quay.anna, quay.admin, quay.ben).forEach(quay::upToDate);
    quay.scheduler.sleep(4 * SECOND);
    return space;
  }

  /** One body of each kind. The sheet is the one with Ben's latest key. */
  private static Map<String, ByteString> kinds(Quay quay, Hash space) {
    Map<String, ByteString> kinds = new LinkedHashMap<>();
    SpaceStore all = core(quay.admin).verifiedStore().store().space(space);
    SpaceStore bens = core(quay.ben).verifiedStore().store().space(space);
    List<Item> items = new ArrayList<>(Quay.inOrder(quay.ben, Notice.inboxOf(quay.ben.id)));
    items.addAll(Quay.inOrder(quay.admin, space));
    List<String> records = new ArrayList<>(List.of("notice", "founding", "grant", "removal"));
    for (Item item : items) {
      String kind =
          item instanceof Bundle
              ? item.parts().isEmpty() ? "bundle" : "bundle with a photo"
              : item.isContent()
                  ? "attachment"
                  : item.isCache() ? "snapshot" : records.isEmpty() ? "record" : records.remove(0);
      kinds.putIfAbsent(kind, Wire.bytes(item.encoded()));
      for (Hash part : core(quay.admin).verifiedStore().reachableParts(item)) {
        if (item.isCache()) {
          kinds.put("snapshot's chunk", Wire.bytes(all.part(part)));
        } else if (bens.holdsPart(part)) {
          boolean isLeaf = bens.partChildren(part).isEmpty();
          String name =
              item.isContent() ? isLeaf ? "chunk" : "index" : isLeaf ? "sheet" : "top sheet";
          kinds.put(name, Wire.bytes(bens.part(part)));
        }
      }
    }
    return kinds;
  }

  /** The failing node is one of two ackers, and the other then loses its disk. */
  @ParameterizedTest
  @EnumSource
  void eachCallOnANodesDiskFailsOnceInTurn(Disk.Failure how) {
    int call = 0;
    for (boolean struck = true; struck; call++) {
      Quay quay = new Quay(Scenario.Host.HONEST, 3, 20 * MILLI);
      Hash space = quay.found(quay.anna, quay.ben);
      List.of(quay.admin, quay.anna).forEach(quay::upToDate);
      List<Server> servers = quay.world.servers;
      servers.get(2).kill(Long.MAX_VALUE);
      servers.get(0).disk().failOnce(call, how);
      quay.attach(quay.anna, space, 100);
      quay.upToDate(quay.anna);
      byte[] photo = photo(quay, quay.anna, space);
      servers.get(1).replaceDisk(quay.world.newDisk(), quay.scheduler.now());
      servers.get(2).restartNow();
      quay.awaitVoting();
      quay.upToDate(quay.ben);
      struck = servers.get(0).disk().hasFailedOnce();

      assertThat(photo(quay, quay.ben, space)).as("after call %d failed", call).isEqualTo(photo);
      quay.world.checkAckedItemsSurvive();
    }
    assertThat(call).isGreaterThan(20);
  }

  @Test
  void anEditUnderAKeyWhoseSheetsTheHostLostCanBeReadByEveryMember() {
    Quay quay = new Quay(Scenario.Host.FORGETFUL, TABLETS, 20 * MILLI);
    Hash space = quay.found();
    grantToAll(quay, space);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    quay.scheduler.sleep(4 * SECOND);
    Runnable restore = quay.backUp();
    core(quay.admin).remove(space, quay.ben.name);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    restore.run();
    quay.edit(quay.anna, space, 1);

    quay.upToDate(quay.anna);

    JsonObject report = document(quay.anna, space, "report").read();
    List<Tablet> readers = new ArrayList<>(quay.world.tablets.subList(3, TABLETS));
    readers.sort(Comparator.comparing(tablet -> tablet.id));
    for (Tablet reader : List.of(readers.get(0), readers.get(readers.size() - 1))) {
      quay.upToDate(reader);
      assertThat(document(reader, space, "report").read()).isEqualTo(report);
    }
  }

  @Test
  void soCanOneUnderAKeyWhoseRecordACarrierPutBackWithoutItsSheets() {
    Quay quay = new Quay(Scenario.Host.FORGETFUL, TABLETS, 20 * MILLI);
    Hash space = quay.found();
    grantToAll(quay, space);
    List<Tablet> readers = new ArrayList<>(quay.world.tablets.subList(3, TABLETS));
    readers.sort(Comparator.comparing(tablet -> tablet.id));
    Tablet carrier = readers.remove(1);
    List.of(quay.admin, quay.anna, carrier).forEach(quay::upToDate);
    quay.scheduler.sleep(4 * SECOND);
    Runnable restore = quay.backUp();
    core(quay.admin).remove(space, quay.ben.name);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    for (Item record : Quay.inOrder(quay.anna, space)) {
      core(carrier).run(() -> core(carrier).outbox().publish(record, new Batch()));
    }
    restore.run();
    quay.sync(carrier);
    Tablet writer = quay.anna;
    quay.edit(writer, space, 1);

    // The edit is not saved for as long as the new sheets do not get through.
    quay.loses = (from, frame) -> Quay.sends(writer, from) && frame.getPut().getPartsCount() > 0;
    quay.sync(writer);
    assertThat(core(writer).status().unackedChanges()).isPositive();
    quay.loses = (from, frame) -> false;
    quay.upToDate(writer);

    JsonObject report = document(writer, space, "report").read();
    for (Tablet reader : List.of(readers.get(0), readers.get(readers.size() - 1))) {
      quay.upToDate(reader);
      assertThat(document(reader, space, "report").read()).isEqualTo(report);
    }
  }

  @Test
  void aWriterWhoseGrantTheHostLostSavesItsEditInOneSync() {
    Quay quay = new Quay(Scenario.Host.FORGETFUL, TABLETS, 20 * MILLI);
    Hash space = quay.found();
    Map<String, Role> crew = new LinkedHashMap<>();
    quay.world.tablets.stream().skip(2).forEach(tablet -> crew.put(tablet.name, Role.WRITER));
    core(quay.admin).grant(space, crew);
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(4 * SECOND);
    Runnable restore = quay.backUp();
    core(quay.admin).remove(space, quay.ben.name);
    quay.grant(space, quay.anna);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    restore.run();
    quay.edit(quay.anna, space, 1);

    quay.upToDate(quay.anna);

    Tablet reader = quay.world.tablets.get(3);
    quay.upToDate(reader);
    assertThat(document(reader, space, "report").read())
        .isEqualTo(document(quay.anna, space, "report").read());
  }

  private static void grantToAll(Quay quay, Hash space) {
    Map<String, Role> crew = new LinkedHashMap<>();
    quay.world.tablets.stream().skip(1).forEach(tablet -> crew.put(tablet.name, Role.WRITER));
    core(quay.admin).grant(space, crew);
  }
}
