package org.blindrelay.fleet.team;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HubTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @TempDir Path dir;
  private final Progress silent = new Progress(new PrintStream(OutputStream.nullOutputStream()));
  private final Hub hub = new Hub(new InetSocketAddress(LOOPBACK, 0), Hash.ZERO, 2, silent);
  private CompletableFuture<List<Path>> records;

  @BeforeEach
  void serve() {
    records = CompletableFuture.supplyAsync(() -> hub.serve(dir), task -> new Thread(task).start());
  }

  @AfterEach
  void stop() {
    hub.close();
  }

  @Test
  void workersShareTheirPostsAndDeliverTheirRecords() throws IOException {
    Path record = Files.writeString(dir.resolve("mine"), "a record");
    Tasks.allAtOnce(
        List.of(3L, 4L),
        value -> {
          try (Member member = join(Hash.ZERO)) {
            member.meet("ready");
            member.post("numbers", value);
            assertThat(member.collect("numbers", Long.class)).containsExactlyInAnyOrder(3L, 4L);
            assertThat(member.clockDoubtNanos()).isPositive();
            member.deliver(record);
          }
        });
    assertThat(records.join())
        .hasSize(2)
        .allSatisfy(file -> assertThat(file).hasContent("a record"));
  }

  @Test
  void aLostWorkerFailsTheRunForAll() {
    try (Member waiting = join(Hash.ZERO)) {
      join(Hash.ZERO).close();
      assertThatThrownBy(() -> waiting.meet("ready")).hasMessageContaining("stopped before");
    }
    assertThatThrownBy(records::join).hasMessageContaining("stopped before");
  }

  @Test
  void anotherKitAndAWorkerTooManyAreTurnedAway() {
    byte[] other = new byte[Hash.BYTES];
    Arrays.fill(other, (byte) 1);
    assertThatThrownBy(() -> join(Hash.fromBytes(other))).hasMessageContaining("another kit");
    try (Member first = join(Hash.ZERO);
        Member second = join(Hash.ZERO)) {
      assertThatThrownBy(() -> join(Hash.ZERO)).hasMessageContaining("already has its 2");
      Tasks.allAtOnce(List.of(first, second), member -> member.meet("unharmed"));
    }
  }

  private Member join(Hash token) {
    return Member.join(new InetSocketAddress(LOOPBACK, hub.port()), token);
  }
}
