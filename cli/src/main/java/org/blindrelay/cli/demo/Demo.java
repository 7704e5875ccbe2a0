package org.blindrelay.cli.demo;

import static org.blindrelay.cli.demo.Narrator.require;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.access.Role;
import org.blindrelay.cli.demo.Survey.Tablet;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.fleet.bench.Sandbox;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.server.LocalCluster;

/** The main job as a story. It checks each claim before it makes it. */
public final class Demo {
  private static final Duration CATCH_UP_LIMIT = Duration.ofMinutes(2);

  private final Sandbox sandbox;
  private final LocalCluster cluster;
  private final Narrator narrator;
  private final Saboteur saboteur;
  private final List<Tablet> tablets = new ArrayList<>();

  private Demo(Sandbox sandbox, Narrator narrator) {
    this.sandbox = sandbox;
    this.cluster = sandbox.cluster();
    this.narrator = narrator;
    this.saboteur = new Saboteur(cluster, narrator);
  }

  /**
   * Tells the story line by line, and leaves nothing behind.
   *
   * @param styled whether the reader's terminal shows bold and colour
   */
  public static void run(Consumer<String> out, boolean styled) throws IOException {
    Narrator narrator = new Narrator(out, styled);
    narrator.title("Three inspectors, one hull report, and a host that cannot read it");
    try (Sandbox sandbox = new Sandbox("demo")) {
      narrator.chapter("The host starts three servers, each a process with a store of its own");
      sandbox.start("Tidewater", LocalCluster.Options.defaults());
      new Demo(sandbox, narrator).play();
    }
    narrator.chapter("The servers are stopped, and every file is deleted");
    narrator.say("To do this yourself, follow docs/quick-start.md, or see blindrelay --help.");
  }

  private void play() throws IOException {
    for (LocalCluster.Status node : cluster.status()) {
      narrator.tell("node-" + node.node(), "serves on %s, pid %d", node.address(), node.pid());
    }
    Hash space = leavePort();
    narrator.chapter("At sea, each inspector edits the report without seeing the others");
    new Survey(narrator).inspect(tablets.get(0), tablets.get(1), tablets.get(2));
    meetInTheMess(tablets.get(2), tablets.get(1));
    returnToPort();
    Hash rating = compareReports();
    new Certificate(narrator, sandbox.admin(), tablets.get(1).device(), tablets.get(2).device())
        .play();
    showTheHost(saboteur.victim(), space, rating);
  }

  private Hash leavePort() {
    narrator.chapter("In port, the office hands out a blank report");
    Space space = sandbox.admin().createSpace(Survey.SPACE);
    DeviceOptions plain = DeviceOptions.defaults();
    enrol(space, "tablet-1", plain.withSocketFactory(saboteur));
    enrol(space, "tablet-2", plain);
    enrol(space, "tablet-3", plain);
    space.document(Survey.NAME).put(Survey.BLANK);
    Sandbox.sync(sandbox.admin(), SyncOptions.defaults());
    tablets.forEach(tablet -> Sandbox.sync(tablet.device(), SyncOptions.defaults()));
    narrator.say(
        "It enrols three tablets as writers in the space \"%s\". They sync:", space.name());
    narrator.say("%s", tablets.get(0).report().json());
    return space.id();
  }

  private void enrol(Space space, String name, DeviceOptions options) {
    tablets.add(new Tablet(name, sandbox.enrol(name, options)));
    space.add(name, Role.WRITER);
  }

  private void meetInTheMess(Tablet visitor, Tablet host) {
    narrator.gap();
    try (PeerServer server =
        host.device().servePeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      long sent =
          visitor
              .device()
              .syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults())
              .changesSent();
      narrator.tell(
          visitor.name(), "hands its %d changes to %s, with no server near", sent, host.name());
    }
  }

  private void returnToPort() {
    narrator.chapter("Back in port, a server dies in the middle of the first sync");
    Tablet first = tablets.get(0);
    narrator.tell(
        first.name(),
        "connects, with %,d changes to save",
        first.device().status().unackedChanges());
    sync(first);
    require(first.device().status().unackedChanges() == 0, "changes stayed unacked");
    narrator.say("It went on through another server, and two disks now hold every change.");
    narrator.gap();
    narrator.say(
        "With that server still down, the others sync. tablet-2 uploads for tablet-3 too.");
    for (Tablet tablet : List.of(tablets.get(1), tablets.get(2), first)) {
      sync(tablet);
    }
  }

  private void sync(Tablet tablet) {
    long start = System.nanoTime();
    SyncResult result = Sandbox.sync(tablet.device(), SyncOptions.defaults());
    narrator.tell(
        tablet.name(),
        "is up to date after %,d ms: %,d changes acked, %,d received",
        (result.completedNanos() - start) / 1_000_000,
        result.changesSent(),
        result.changesReceived());
  }

  /** Returns the change that rated frame 12 as pitted. */
  private Hash compareReports() {
    narrator.chapter("Every tablet has merged the edits into the same report");
    for (Tablet tablet : tablets) {
      require(tablet.report().json().equals(tablets.get(0).report().json()), "the reports differ");
      ByteArrayOutputStream photo = new ByteArrayOutputStream();
      tablet.report().attachment(Survey.PHOTO, photo);
      require(Arrays.equals(photo.toByteArray(), Survey.photo()), "the photo was altered");
      narrator.say("On %s:", tablet.name());
      tablet
          .report()
          .read()
          .asMap()
          .forEach((field, value) -> narrator.say("  %-9s %s", field, Json.print(value)));
    }
    narrator.gap();
    narrator.say("The counts add up, the notes do not interleave, and the photo is intact.");
    narrator.say("Two inspectors rated frame 12. All show the same rating, and keep the other:");
    List<Conflict> conflicts = tablets.get(2).report().conflicts();
    require(conflicts.size() == 1, "there should be one conflict");
    List<Conflict.Value> ratings = conflicts.get(0).values();
    ratings.forEach(value -> narrator.tell(value.author(), "wrote %s", Json.print(value.value())));
    return ratings.stream()
        .filter(value -> value.author().equals(tablets.get(0).name()))
        .findFirst()
        .orElseThrow()
        .change();
  }

  private void showTheHost(int victim, Hash space, Hash rating) throws IOException {
    narrator.chapter("What the host sees");
    sandbox.startNode(victim);
    cluster.awaitServing(victim, CATCH_UP_LIMIT);
    List<Hash> bundles = Sandbox.bundles(tablets.get(0).device().space(Survey.SPACE));
    require(cluster.missing(victim, space, bundles).isEmpty(), "a server did not catch up");
    narrator.tell("node-" + victim, "restarts, and catches up from the other two");
    cluster.down();
    narrator.say("On its disk, this is tablet-1's rating of frame 12 as \"pitted\":");
    HostView host = new HostView(narrator);
    Change change = host.showChange(cluster, victim, space, rating);
    host.search(sandbox.clusterDir(), Survey.SECRETS, change);
  }
}
