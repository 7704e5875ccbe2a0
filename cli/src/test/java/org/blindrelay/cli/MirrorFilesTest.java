package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Disk;
import org.blindrelay.server.MirrorDirectory;
import org.blindrelay.server.MirrorFounding;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whatever befalls its files, a mirror founds a cluster with all that it had, or owns up. */
@Tag("slow")
class MirrorFilesTest extends WithMirror {
  private static final String STOP = "kill $!; wait $! || true\n";
  private static final String RUN =
      """
      trap 'kill $(jobs -p) || true; wait' EXIT
      blindrelay mirror run --dir m 2>> m.log &
      until blindrelay mirror status --dir m; do kill -0 $!; sleep 0.5; done
      """;

  private enum Fault {
    FLIP,
    ZEROS,
    CUT,
    DELETE
  }

  private record Outcome(Set<String> held, boolean isCalledWhole) {}

  private final Random random = new Random(1);

  @Test
  void damageToItsIndexCostsNothingAndASegmentsIsMendedBeforeItIsCurrent() throws IOException {
    shell.ok(
        PHOTO
            + """
            echo '{"name": "a cook"}' | blindrelay --home admin doc put aurora medical
            head -c 200000 /dev/urandom > scan
            blindrelay --home admin doc attach aurora medical scan scan
            blindrelay --home admin sync
            """
            + running
            + """
            blindrelay --home admin erasure confirm aurora medical --recovery admin-recovery-key.json --yes
            blindrelay --home admin org withdraw-mirror $(blindrelay mirror init --dir other)
            blindrelay --home admin sync
            until grep -q purged m.log; do sleep 0.5; done
            """
            + STOP);
    shell.ok("echo '{}' | blindrelay --home t1 doc put aurora later; blindrelay --home t1 sync");
    long saved = Instant.now().getEpochSecond();
    shell.ok(
        RUN
            + ("until [ $(jq .current_as_of m/status.json) -gt "
                + saved
                + " ]; do sleep 0.5; done\n")
            + STOP);
    Set<String> all = found("m").held;
    assertThat(all).hasSizeGreaterThan(50).anyMatch(one -> one.startsWith("revocation"));

    for (String file : List.of(".sst", "MANIFEST", ".packed", ".segment")) {
      for (Fault fault : Fault.values()) {
        shell.ok("rm -rf copy; cp -r m copy");
        strike("copy", file, fault);
        Outcome outcome = found("copy");
        if (outcome.isCalledWhole || file.equals(".sst") || file.equals("MANIFEST")) {
          assertThat(outcome.held).as("%s in %s", fault, file).isEqualTo(all);
        }
      }
    }

    for (String file : List.of(".packed", ".sst")) {
      strike("m", file, file.equals(".sst") ? Fault.FLIP : Fault.DELETE);
      shell.ok("! blindrelay mirror status --dir m || exit 1\n" + RUN + STOP);
      assertThat(found("m")).as(file).isEqualTo(new Outcome(all, true));
    }
  }

  @Test
  void aProcessWithADeadMirrorsIdDoesNotPassForIt() {
    shell.ok(
        running
            + "kill -9 $!; wait $! || true\necho "
            + ProcessHandle.current().pid()
            + " > m/pid");

    assertThat(shell.ok("timeout 120 blindrelay mirror audit --dir m 2>&1 || echo status $?"))
        .contains("does not run", "status 1\n");
  }

  /** Spoils the largest such file. */
  private void strike(String mirror, String kind, Fault fault) throws IOException {
    Path file =
        Disk.tree(dir.resolve(mirror).resolve("data")).stream()
            .filter(one -> one.toFile().getName().contains(kind))
            .max(Comparator.comparingLong(one -> one.toFile().length()))
            .orElseThrow();
    int size = (int) Files.size(file);
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      int at = random.nextInt(size * 3 / 4);
      bytes.seek(at);
      int was = bytes.read();
      bytes.seek(at);
      switch (fault) {
        case FLIP -> bytes.write(was ^ 1);
        case ZEROS -> bytes.write(new byte[Math.min(4096, size - at)]);
        case CUT -> bytes.setLength(at);
        case DELETE -> Files.delete(file);
      }
    }
  }

  private Outcome found(String mirror) {
    Path cluster = dir.resolve("founded");
    Disk.deleteTree(cluster);
    MirrorFounding.Founded founded =
        new MirrorFounding(new MirrorDirectory(dir.resolve(mirror)))
            .found(
                cluster,
                Stream.of(1, 2, 3).map(n -> ClusterLayout.Host.parse("127.0.0.1:" + n)).toList(),
                Signer.generate(random).publicKey());
    Set<String> held = new TreeSet<>();
    try (RocksEngine node = RocksEngine.open(cluster.resolve("node-0/data"))) {
      for (int partition : Store.namespaces(node)) {
        Store store = new Store(node, partition);
        store.spaces().forEach(space -> addReadable(store, space, held));
      }
      node.scan(
          Engine.Table.PRIVATE,
          RevocationRows.prefix(),
          (key, value) -> held.add("revocation " + HexFormat.of().formatHex(value)));
    }
    return new Outcome(held, founded.currentAsOf() > 0 && founded.lacking().isEmpty());
  }

  private static void addReadable(Store store, Hash id, Set<String> held) {
    SpaceStore space = store.space(id);
    for (long position = 1; position <= space.end().position(); position++) {
      Item item = space.item(position);
      if (item != null) {
        held.add("item " + item.id() + " less " + item.erasures());
        addReadable(space, item.parts(), held);
      }
    }
  }

  private static void addReadable(SpaceStore space, List<Hash> parts, Set<String> held) {
    for (Hash id : parts) {
      byte[] body = space.part(id);
      if (body != null && Part.isEncodingOf(id, body)) {
        held.add("part " + id);
        addReadable(space, Part.decode(body).children(), held);
      }
    }
  }
}
