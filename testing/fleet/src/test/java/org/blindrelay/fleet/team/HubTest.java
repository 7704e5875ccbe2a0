package org.blindrelay.fleet.team;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.team.Member.Standing;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HubTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @TempDir Path dir;
  private final CompletableFuture<Boolean> noticedLoss = new CompletableFuture<>();
  private final Progress log =
      new Progress(
          new PrintStream(
              new ByteArrayOutputStream() {
                @Override
                public void flush() {
                  if (toString(UTF_8).contains("start it again")) {
                    noticedLoss.complete(true);
                  }
                }
              },
              true,
              UTF_8));
  private final Hub hub = new Hub(new InetSocketAddress(LOOPBACK, 0), Hash.ZERO, 2, log);
  private final AtomicInteger joined = new AtomicInteger();
  private CompletableFuture<List<Path>> records;

  @BeforeEach
  void serve() {
    records =
        CompletableFuture.supplyAsync(
            () -> hub.serve(dir, names -> ""), task -> new Thread(task).start());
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
  void aWorkerLostDuringSetUpFailsTheRunForAll() {
    try (Member waiting = join(Hash.ZERO)) {
      join(Hash.ZERO).close();
      assertThatThrownBy(() -> waiting.meet("ready")).hasMessageContaining("stopped before");
    }
    assertThatThrownBy(records::join).hasMessageContaining("stopped before");
  }

  @Test
  void theOthersGoOnWithoutAWorkerThatHadNoServers() {
    try (Member waiting = join(Hash.ZERO)) {
      join("ships", Standing.DISPENSABLE).close();
      waiting.post("numbers", 1L);
      assertThat(waiting.collect("numbers", Long.class)).containsExactly(1L);
    }
  }

  @Test
  void aWorkerLostBeforeAllHaveJoinedCanBeStartedAgain() {
    try (Member lost = join("first", Standing.FINAL)) {
      lost.post("numbers", 1L);
    }
    noticedLoss.join();
    try (Member other = join("second", Standing.FINAL);
        Member again = join("first", Standing.FINAL)) {
      other.post("numbers", 2L);
      other.clockDoubtNanos(); // The hub has the post once it has answered this.
      again.post("numbers", 3L);
      assertThat(other.collect("numbers", Long.class)).containsExactlyInAnyOrder(2L, 3L);
    }
  }

  @Test
  void aWorkerCollectsOnlyTheKeysThatItNames() {
    try (Member first = join(Hash.ZERO);
        Member second = join(Hash.ZERO)) {
      first.postByKey("words", Map.of(1, "a b\nc", 2, "d"));
      second.postByKey("words", Map.of(1, "e", 11, "f"));
      assertThat(first.collect("words", List.of(1, 3), String.class))
          .containsExactlyInAnyOrder("a b\nc", "e");
    }
  }

  @Test
  void theOthersFinishWithoutAWorkerLostAfterTimeZero() throws IOException {
    try (Member survivor = join(Hash.ZERO)) {
      try (Member lost = join(Hash.ZERO)) {
        start(survivor, lost);
      }
      survivor.meet("done");
      survivor.deliver(Files.writeString(dir.resolve("mine"), "a record"));
    }
    assertThat(records.join()).hasSize(1);
  }

  @Test
  void aServerWorkerIsWaitedForAndResumes() {
    try (Member devices = join(Hash.ZERO)) {
      assertThatThrownBy(() -> join("servers", Standing.RESUMING)).hasMessageContaining("no run");
      try (Member servers = join("servers", Standing.RESUMABLE)) {
        start(devices, servers);
      }
      devices.postUrgently("fault", 1L);
      assertThat(devices.collect("fault", Long.class)).containsExactly(1L);
      devices.post("done", 2L);
      try (Member servers = join("servers", Standing.RESUMING)) {
        servers.post("done", 3L);
        assertThat(devices.collect("done", Long.class)).containsExactlyInAnyOrder(2L, 3L);
      }
    }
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
    return Member.join(address(), token, "worker " + joined.incrementAndGet(), Standing.FINAL);
  }

  private Member join(String name, Standing standing) {
    return Member.join(address(), Hash.ZERO, name, standing);
  }

  private InetSocketAddress address() {
    return new InetSocketAddress(LOOPBACK, hub.port());
  }

  private static void start(Member... members) {
    Tasks.allAtOnce(List.of(members), member -> member.meet(Team.TIME_ZERO));
  }
}
