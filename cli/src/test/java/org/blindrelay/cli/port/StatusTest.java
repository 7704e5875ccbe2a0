package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.client.DocumentStatus.HELD;
import static org.blindrelay.client.DocumentStatus.ON_DEVICE;
import static org.blindrelay.client.DocumentStatus.SAVED;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.blindrelay.client.Device;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Filter;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.Index;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Item;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A document's status, its feed and its indexes, through real servers. */
@Tag("slow")
class StatusTest extends WithPort {

  /** The status, on which the document and a query must agree. */
  private static DocumentStatus status(Device device, String space) {
    DocumentStatus status = device.space(space).document("report").status();
    assertThat(device.space(space).query(Query.all().where(Filter.status(status))).rows())
        .map(QueryResult.Row::name)
        .containsExactly("report");
    return status;
  }

  private static void write(Device device, String space, String value) {
    device.space(space).document("report").edit(edit -> edit.set("/by " + value, value));
  }

  @Test
  void aShipmatesUnackedEditCountsUntilThisDeviceSeesItAcked() {
    Device author = port.writer("relay");
    Device carrier = port.writer("relay");
    write(author, "relay", "author");
    assertThat(status(author, "relay")).isEqualTo(ON_DEVICE);
    Port.meet(author, carrier);
    assertThat(List.of(status(author, "relay"), status(carrier, "relay"))).containsOnly(SAVED);

    write(author, "relay", "again");
    try (PeerServer server =
        author.servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      carrier.syncWithPeer("127.0.0.1:" + server.port(), Port.SYNC);
    }
    assertThat(status(carrier, "relay")).isEqualTo(ON_DEVICE);
    Port.sync(carrier);
    assertThat(status(port.restart(carrier), "relay")).isEqualTo(SAVED);
    assertThat(status(author, "relay")).isEqualTo(ON_DEVICE);
  }

  @Test
  void aHostsLossTakesSavedBackUntilTheUploadIsAckedAgain() {
    Device author = port.writer("loss");
    port.cluster.down();
    IntStream.range(0, 3).forEach(port.cluster::backup);
    port.cluster.up();
    write(author, "loss", "author");
    Port.sync(author);
    assertThat(status(author, "loss")).isEqualTo(SAVED);
    port.cluster.down();
    IntStream.range(0, 3).forEach(port.cluster::restore);
    port.cluster.up();

    List<DocumentStatus> beforeTheAck = new ArrayList<>();
    SyncListener listener =
        new SyncListener() {
          @Override
          public void acked(Item item) {
            beforeTheAck.add(status(author, "loss"));
          }
        };
    assertThat(author.sync(Port.SYNC.withListener(listener)).losses()).isNotEmpty();
    assertThat(beforeTheAck).containsExactly(ON_DEVICE);
    assertThat(status(author, "loss")).isEqualTo(SAVED);
  }

  @Test
  void aListenerHearsOfAnEditBeingHeldAndAdmitted() throws InterruptedException {
    Device leaver = port.writer("held");
    Device reader = port.writer("held");
    write(leaver, "held", "leaver");
    Port.meet(leaver, reader);
    BlockingQueue<DocumentChange> heard = new LinkedBlockingQueue<>();
    reader.space("held").listen(changes -> heard.addAll(changes.documents()));

    Space space = port.admin.space("held");
    space.withoutSync().remove(leaver.name());
    Port.meet(port.admin, reader);
    assertThat(heard.poll(1, TimeUnit.MINUTES))
        .isEqualTo(new DocumentChange("report", false, HELD));
    assertThat(reader.space("held").documents()).isEmpty();

    space.admit(space.held().stream().map(HeldEdits::bundle).toList());
    Port.meet(port.admin, reader);
    assertThat(heard.poll(1, TimeUnit.MINUTES))
        .isEqualTo(new DocumentChange("report", true, SAVED));
  }

  @Test
  void nothingIsDecryptedOrIndexedBeforeASyncEndsUnlessSomeoneWatches()
      throws InterruptedException {
    Device author = port.writer("quiet");
    Device watcher = port.writer("quiet");
    Device reader = port.writer("quiet");
    for (int i = 0; i < 2000; i++) {
      author
          .space("quiet")
          .document("report " + i)
          .put("{\"notes\": \"" + "rust ".repeat(400) + "\"}");
    }
    Port.sync(author);
    Query rusty = Query.all().where(Filter.matches("words", "rust"));
    reader.space("quiet").declare(Index.text("words"));
    assertThat(reader.space("quiet").query(rusty).total()).isZero();

    List<Long> decrypted = new ArrayList<>();
    Internals.core(reader)
        .observeWrites(
            batch -> {
              if (Internals.core(reader).syncActivity().isRunning()) {
                decrypted.add(Internals.core(reader).documents().changesDecrypted());
              }
            });
    Port.sync(reader);

    assertThat(decrypted).hasSizeGreaterThan(10).containsOnly(0L);
    assertThat(reader.space("quiet").query(rusty).total()).isEqualTo(2000);

    Space space = watcher.space("quiet");
    space.declare(Index.text("words"));
    BlockingQueue<Integer> totals = new LinkedBlockingQueue<>();
    space.watch(rusty, r -> totals.add(r.total()));
    assertThat(totals.poll(1, TimeUnit.MINUTES)).isZero();
    Port.sync(watcher);
    // A listener does not wait for the sync, so it may hear of a part first.
    for (int heard = 0; heard < 2000; ) {
      Integer next = totals.poll(1, TimeUnit.MINUTES);
      assertThat(next).isBetween(heard, 2000);
      heard = next;
    }
    space.freeStorage();
    Integer afterFreeing;
    do { // The same total comes again if the sync's end changed the hits' statuses.
      afterFreeing = totals.poll(1, TimeUnit.MINUTES);
    } while (Integer.valueOf(2000).equals(afterFreeing));
    assertThat(afterFreeing).isZero();
    assertThat(space.query(Query.all()).warnings())
        .singleElement()
        .asString()
        .contains("unfollowed");
  }
}
