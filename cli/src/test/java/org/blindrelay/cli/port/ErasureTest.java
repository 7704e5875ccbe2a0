package org.blindrelay.cli.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.cli.port.Port.sync;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.load.Waiting;
import org.blindrelay.client.Courier;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.ErasurePlan;
import org.blindrelay.client.Erasures;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.Topic;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.Store;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Erasures on real servers, whose files are searched afterwards. */
@Tag("slow")
class ErasureTest extends WithPort {
  private static final String SPACE = "ship";
  private static final String LOG = "log";

  @Test
  void aLongDocumentGoesWithItsSnapshotsAndNoCourierBringsItBack(@TempDir Path dir) {
    Device author = port.writer(SPACE);
    Document log = author.space(SPACE).document(LOG);
    for (int i = 0; i < 10_500; i++) {
      String entry = "entry " + i;
      log.edit(edit -> edit.set("/latest", entry));
    }
    author.space(SPACE).document("report").put("{\"hull\":\"sound\"}");
    log.attach("scan", new byte[1_500_000]);
    author.files().write(dir.resolve("stick"));
    sync(author);
    author = port.restart(author); // By now it has published a snapshot.
    Device fetcher = port.newcomer(SPACE, Role.READER);
    assertThat(fetcher.fetch(SPACE, LOG, Port.SYNC).snapshotAuthor()).isEqualTo(author.name());
    List<String> samples = samplesOf(author);
    assertThat(foundOnNodes(samples)).containsAll(samples);

    sync(port.admin);
    Erasures erasures = port.admin.space(SPACE).erasures();
    erasures.request(List.of("report"));
    String pending = erasures.planPending().code();
    String kit = port.admin.organization().exportRecoveryKey();
    assertThatThrownBy(() -> erasures.plan(List.of())).hasMessageContaining("No document");
    assertThatThrownBy(() -> erasures.confirm(List.of(), pending, kit, null))
        .hasMessageContaining("No document");
    ErasurePlan plan = erasures.plan(List.of(LOG));
    assertThat(plan.documents()).singleElement().returns(10_501L, ErasurePlan.Entry::changes);
    assertThat(plan.documents().get(0).snapshots()).isPositive();
    erasures.confirm(List.of(LOG), plan.code(), kit, null);
    sync(port.admin);
    assertThat(
            Courier.deliver(
                    dir.resolve("stick"), port.cluster.clusterJson(), dir.resolve("receipts"), null)
                .problems())
        .isEmpty();

    assertThat(fetcher.fetch(SPACE, LOG, Port.SYNC).snapshotAuthor()).isNull();
    assertThat(fetcher.space(SPACE).document(LOG).exists()).isFalse();
    Device newcomer = port.newcomer(SPACE, Role.READER);
    newcomer.fetch(SPACE, "report", Port.SYNC);
    assertThat(newcomer.space(SPACE).document("report").json()).contains("sound");
    Port.meet(author, fetcher, newcomer, port.admin);
    for (Device device : List.of(author, fetcher, newcomer)) {
      assertThat(device.space(SPACE).documents()).containsExactly("report");
      assertThat(device.space(SPACE).document(LOG).snapshots()).isEmpty();
      assertThat(device.status().unackedItems()).isZero();
      assertThat(samplesOf(device)).isEmpty();
    }
    assertThat(Waiting.until(Duration.ofMinutes(2), () -> foundOnNodes(samples).isEmpty()))
        .isTrue();
  }

  /** Some ciphertext from each of the log's bundles, and from each of its stored chunks. */
  private static List<String> samplesOf(Device device) {
    Core core = Internals.core(device);
    Hash space = device.space(SPACE).id();
    Topic log = core.documents().topicOf(core, space, LOG);
    List<byte[]> samples = new ArrayList<>();
    device
        .space(SPACE)
        .inventory(
            item -> {
              if (item instanceof Bundle bundle) {
                bundle.changesOf(log).stream()
                    .limit(1)
                    .forEach(change -> samples.add(change.ciphertext()));
              }
            });
    core.run(
        () -> {
          Store store = core.verifiedStore().store();
          for (Hash part : new PartUses(store, space).partsAfter(null, Integer.MAX_VALUE)) {
            samples.add(Part.decode(store.space(space).part(part)).payload());
          }
        });
    return samples.stream()
        .filter(bytes -> bytes.length > 0)
        .map(bytes -> new String(bytes, 0, 16, ISO_8859_1))
        .toList();
  }

  /** All of them, if a file went while it was being read. */
  private static Set<String> foundOnNodes(List<String> samples) {
    Set<String> found = new HashSet<>();
    for (int node : port.cluster.present()) {
      try (Stream<Path> files = Files.walk(port.cluster.dataDir(node))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          samples.stream().filter(Files.readString(file, ISO_8859_1)::contains).forEach(found::add);
        }
      } catch (IOException | UncheckedIOException e) {
        found.addAll(samples);
      }
    }
    return found;
  }
}
