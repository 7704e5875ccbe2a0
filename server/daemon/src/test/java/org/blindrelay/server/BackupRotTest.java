package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine.Table;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rot on the node must not get into a backup that is called sound, nor displace one. */
class BackupRotTest {
  private static final byte[] KEY = {1};

  @TempDir Path dir;
  private NodeDirectory node;
  private NodeDirectory target;
  private Backups backups;

  @BeforeEach
  void layOut() {
    ClusterLayout.create(
        dir.resolve("c"),
        IntStream.range(1, 4).mapToObj(n -> ClusterLayout.Host.parse("127.0.0.1:" + n)).toList(),
        LocalClusterTest.ORGANIZATION);
    node = ClusterLayout.node(dir.resolve("c"), 0);
    target = new NodeDirectory(dir.resolve("target"));
    backups = new Backups(dir.resolve("backups"));
    try (RocksEngine engine = RocksEngine.open(node.data())) {
      engine.write(new Batch().put(Table.BODIES, KEY, new byte[5000]));
      engine.sync();
    }
  }

  // bilge-2
  @Test
  void aReadFaultThatHasPassedIsInNoLaterBackup() throws IOException {
    Path segment =
        Disk.tree(node.data()).stream()
            .filter(file -> file.toString().endsWith(".segment"))
            .findFirst()
            .orElseThrow();
    byte[] sound = Files.readAllBytes(segment);
    RocksEngine.open(node.data()).close();
    byte[] rotten = sound.clone();
    rotten[rotten.length / 2] ^= 1;
    Files.write(segment, rotten);
    assertThatThrownBy(() -> backups.create(node, 7, 0)).hasMessageContaining("damaged");
    Files.write(segment, sound);

    backups.create(node, 7, 0);

    backups.restore(target, null);
    try (RocksEngine engine = RocksEngine.open(target.data())) {
      assertThat(engine.get(Table.BODIES, KEY)).isEqualTo(new byte[5000]);
    }
  }

  // bilge-6
  @ParameterizedTest
  @ValueSource(strings = {"tls_certificate", "tls_key"})
  void rottenKeysDoNotDisplaceThoseInTheBackups(String field) {
    backups.create(node, 7, 0);
    Path file = node.path().resolve(NodeDirectory.IDENTITY_FILE);
    String sound = Disk.read(file);
    JsonObject identity = JsonParser.parseString(sound).getAsJsonObject();
    String hex = identity.get(field).getAsString();
    identity.addProperty(field, hex.substring(0, hex.length() - 1) + (hex.endsWith("0") ? 1 : 0));
    Disk.write(file, identity.toString());

    assertThatThrownBy(() -> backups.create(node, 7, 0))
        .hasMessageContainingAll(NodeDirectory.IDENTITY_FILE, "damaged");

    backups.restore(target, null);
    assertThat(target.path().resolve(NodeDirectory.IDENTITY_FILE)).hasContent(sound);
  }
}
