package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.access.Role;
import org.blindrelay.app.Caller;
import org.blindrelay.cli.port.Port;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Invitation;
import org.blindrelay.client.Invitations;
import org.blindrelay.client.JoinProgress;
import org.blindrelay.client.People;
import org.blindrelay.client.Roster;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.sync.Errand;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.JoinRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the times in journal/invitations.md. It runs only by name, one method at a time. Tablets
 * start with empty folders, and each ends up to date with the report of each of its three ships.
 */
class InvitationBenchmark {
  private static final int TABLETS = Integer.getInteger("tablets", 2000);
  private static final int AT_ONCE = Integer.getInteger("atOnce", 400);
  private static final int STRANGERS_PER_SECOND = Integer.getInteger("strangers", 150);
  private static final int SHIPS = Math.max(3, TABLETS / 10);
  private static final int SHIPS_EACH = 3;

  @TempDir Path dir;
  private Port port;
  private Shell shell;

  @BeforeEach
  void applyRoster() {
    port = new Port(dir);
    shell = new Shell(dir);
    List<Roster.Row> rows = new ArrayList<>();
    for (int i = 0; i < TABLETS; i++) {
      rows.add(Roster.invited("inspector-" + i, "tablet-" + i));
      rows.add(Roster.member("inspector-" + i, "crew-" + i % SHIPS));
    }
    for (int crew = 0; crew < SHIPS; crew++) {
      for (int next = 0; next < SHIPS_EACH; next++) {
        rows.add(Roster.teamRole("crew-" + crew, "ship-" + (crew + next) % SHIPS, Role.WRITER));
      }
    }
    People people = port.admin.organization().people();
    people.apply(new Roster(rows), people.plan(new Roster(rows)).code());
    port.admin.spaces().forEach(ship -> ship.document("survey").put("{\"hull\": \"sound\"}"));
    Port.sync(port.admin);
  }

  @AfterEach
  void stop() {
    port.close();
  }

  @Test
  void library() throws Exception {
    long start = System.nanoTime();
    Invitations invitations = port.admin.invitations();
    List<Invitations.Made> made = invitations.make(invitations.uninvited(), Duration.ofDays(1));
    Port.sync(port.admin);
    print("library: made", start);
    try (BackgroundSync unused = port.admin.syncInBackground(BackgroundOptions.defaults())) {
      joinAll(made.stream().map(Invitations.Made::link).toList());
    }
    assertThat(invitations.list())
        .hasSize(TABLETS)
        .allMatch(each -> each.state() == Invitation.State.USED);
  }

  @Test
  void command() throws Exception {
    handOverToCommands();
    long start = System.nanoTime();
    String csv =
        shell.ok("unset BLINDRELAY_JAVA_OPTS; blindrelay --home admin invitation make --qr codes");
    print("command: made, with QR codes", start);
    Shell.Job job =
        shell.start(
            "unset BLINDRELAY_JAVA_OPTS; exec blindrelay --home admin invitation answer --watch");
    try {
      joinAll(csv.lines().skip(1).map(line -> line.substring(line.lastIndexOf(',') + 1)).toList());
    } finally {
      job.process().destroy();
      job.await();
    }
  }

  @Test
  void api() throws Exception {
    handOverToCommands();
    Shell.Job job = shell.start("unset BLINDRELAY_JAVA_OPTS; exec blindrelay --home admin app");
    try {
      job.awaitOutput("Open ");
      long start = System.nanoTime();
      JsonObject made = new Caller(dir.resolve("admin/app")).ok("POST", "/v1/invitations", "{}");
      print("api: made", start);
      joinAll(
          made.getAsJsonArray("invitations").asList().stream()
              .map(each -> each.getAsJsonObject().get("link").getAsString())
              .toList());
    } finally {
      job.process().destroy();
      job.await();
    }
  }

  /** A member's syncs of one edit, alternately without and with strangers' requests. */
  @Test
  void strangers() throws Exception {
    Device member = port.writer("busy");
    List<ClusterMap.Node> nodes = ClusterMapJson.parse(port.cluster.clusterJson()).nodes();
    Frame junk =
        Frame.newBuilder()
            .setJoinRequest(JoinRequest.newBuilder().setSealed(ByteString.copyFrom(new byte[3000])))
            .build();
    for (int run = 0; run < 8; run++) {
      AtomicInteger sent = new AtomicInteger();
      ScheduledExecutorService crowd = Executors.newSingleThreadScheduledExecutor();
      if (run % 2 == 1) {
        var unused =
            crowd.scheduleAtFixedRate(
                () -> {
                  String address = nodes.get(sent.incrementAndGet() % nodes.size()).address();
                  Errand.start(new TlsDialer(null), address, null, List.of(junk), () -> {});
                },
                0,
                1_000_000 / STRANGERS_PER_SECOND,
                TimeUnit.MICROSECONDS);
      }
      List<Long> micros = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        member.space("busy").document("survey-" + run + "-" + i).put("{}");
        long start = System.nanoTime();
        Port.sync(member);
        micros.add((System.nanoTime() - start) / 1000);
      }
      crowd.shutdownNow();
      Collections.sort(micros);
      System.out.printf(
          "%d strangers: median %d us, p99 %d us%n", sent.get(), micros.get(100), micros.get(197));
    }
  }

  private void handOverToCommands() {
    port.admin.changeUnlock(Unlock.passphrase("correct horse battery staple".toCharArray()));
    port.admin.close();
  }

  private void joinAll(List<String> links) throws Exception {
    assertThat(links).hasSize(TABLETS);
    List<String> shuffled = new ArrayList<>(links);
    Collections.shuffle(shuffled);
    ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE);
    try {
      long start = System.nanoTime();
      List<Future<Long>> waits =
          shuffled.stream().map(link -> threads.submit(() -> join(link))).toList();
      List<Long> millis = new ArrayList<>();
      for (Future<Long> each : waits) {
        millis.add(each.get());
      }
      print(TABLETS + " tablets have their ships", start);
      Collections.sort(millis);
      System.out.printf(
          "one tablet: median %d ms, p99 %d ms%n",
          millis.get(TABLETS / 2), millis.get(TABLETS * 99 / 100));
    } finally {
      threads.shutdownNow();
    }
  }

  private long join(String link) {
    long start = System.nanoTime();
    String name = Invitations.read(link).device();
    try (Device tablet =
        Device.request(port.home(name), Unlock.key(new byte[32]), name, DeviceOptions.defaults())) {
      tablet.invitation().accept(link);
      assertThat(tablet.invitation().await(progress -> true).state())
          .isEqualTo(JoinProgress.State.JOINED);
      Port.sync(tablet);
      assertThat(tablet.spaces())
          .hasSize(SHIPS_EACH)
          .allMatch(ship -> ship.document("survey").json().contains("sound"));
    }
    return (System.nanoTime() - start) / 1_000_000;
  }

  private static void print(String what, long startNanos) {
    System.out.printf("%s in %.1f s%n", what, (System.nanoTime() - startNanos) / 1e9);
  }
}
