package org.blindrelay.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.Document;
import org.blindrelay.client.ErasurePlan;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.ObjectStore;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Violation;
import org.jspecify.annotations.Nullable;

/**
 * Memos that everyone writes and that the administrator erases, all through the storm. They share
 * their bundles with the documents for which the promises are checked.
 */
final class Erasures {
  private static final String SECRET = "secret of ";
  private static final int LARGE_BYTES = 1_100_000;
  private static final int MAX_FOLLOW_UPS = 4;

  private final World world;
  private final Scheduler dice;
  private final @Nullable Reseals reseals;

  /** Everyone writes to the last two. */
  private int memos = 2;

  /** The scrub would hide a part that an erasure has missed. */
  Erasures(World world, boolean reseals) {
    this.world = world;
    this.reseals = reseals ? new Reseals(world) : null;
    this.dice = world.scheduler;
    world.scrubs = false;
  }

  void visit(Tablet.Run run) {
    List<Hash> spaces = world.spaces.stream().filter(one -> Reader.isMember(run, one)).toList();
    if (spaces.isEmpty()) {
      return;
    }
    Hash space = dice.pick(spaces);
    checkNothingShows(run, space);
    Document memo = memo(run, space, memos - dice.between(1, 2));
    if (run.tablet().id.equals(world.tablets.get(0).id) && memo.exists() && dice.chance(0.4)) {
      memos += dice.chance(0.3) ? 1 : 0;
      erase(run, space, dice.chance(0.8) ? List.of(memo.name()) : List.of());
    } else if (dice.chance(0.4)) {
      memo.attach(
          Writer.ATTACHMENT,
          dice.bytes(dice.chance(0.03) ? LARGE_BYTES : dice.between(50, 100_000)));
    } else {
      memo.edit(edit -> edit.set("/" + run.tablet(), secretOf(space, memo)));
      if (reseals != null) {
        reseals.wroteMemo(run);
      }
    }
  }

  private static String secretOf(Hash space, Document memo) {
    return SECRET + memo.name() + " in " + space.brief();
  }

  private static Document memo(Tablet.Run run, Hash space, int number) {
    return Reader.open(run, new Edits.Place(space, "memo" + number));
  }

  /** Returns whether there was anything to erase. */
  static boolean erase(Tablet.Run run, Hash space, List<String> names) {
    return run.core.with(
        parts -> {
          ErasurePlan plan = parts.erasures(space).plan(names);
          String kit = parts.administration().exportRecoveryKey();
          parts.erasures(space).confirm(names, plan.code(), kit);
          parts.carryOutErasures();
          for (ErasurePlan.Entry each : plan.documents()) {
            run.tablet().world.note(each.followUp() ? "follow-up erasure" : "erasure", each);
          }
          return !plan.documents().isEmpty();
        });
  }

  private void checkNothingShows(Tablet.Run run, Hash space) {
    for (int number = 0; number < memos; number++) {
      Document memo = memo(run, space, number);
      if (memo.isErased() && !memo.heads().isEmpty()) {
        throw new Violation("erasure: " + run.tablet() + " shows " + memo.name());
      }
    }
  }

  /** Follows the erasures up, and then searches the disks of all members, nodes and mirrors. */
  void demandGone(Calm calm, List<MirrorHost> mirrors) {
    if (reseals != null) {
      reseals.demandGone(calm);
    }
    for (int round = 0; followUp(calm); round++) {
      if (round == MAX_FOLLOW_UPS) {
        throw new Violation("erasure: follow-ups never end");
      }
      calm.spread();
    }
    for (Hash space : world.spaces) {
      Set<Topic> erased = new HashSet<>();
      List<ByteString> texts = new ArrayList<>();
      calm.onEveryTablet(
          (run, done) -> {
            for (int number = 0; number < memos && Reader.isMember(run, space); number++) {
              Document memo = memo(run, space, number);
              if (memo.isErased()
                  && erased.add(run.core.documents().topicOf(run.core, space, memo.name()))) {
                texts.add(ByteString.copyFromUtf8(secretOf(space, memo)));
              }
            }
            done.run();
          });
      search(calm, space, erased, texts);
      Sought sought = new Sought(world.ledger, space, erased, texts);
      for (MirrorHost mirror : mirrors) {
        calm.await(
            () -> sought.onNode(mirror.disk).isEmpty(),
            () -> "the mirror keeps " + sought.onNode(mirror.disk));
      }
    }
  }

  private boolean followUp(Calm calm) {
    List<Hash> followedUp = new ArrayList<>();
    calm.onEveryTablet(
        (run, done) -> {
          if (run.tablet().equals(world.tablets.get(0))) {
            world.spaces.stream()
                .filter(space -> Reader.isMember(run, space) && needsAnotherRound(run, space))
                .forEach(followedUp::add);
          }
          done.run();
        });
    return !followedUp.isEmpty();
  }

  /** The plan may be the first to read a rotten item, and then rightly asks for a sync. */
  private boolean needsAnotherRound(Tablet.Run run, Hash space) {
    try {
      return erase(run, space, List.of());
    } catch (BlindrelayException e) {
      if (world.rottedOnTablets.isEmpty() || !e.toString().contains("is damaged here; sync")) {
        throw e;
      }
      return true;
    }
  }

  private void search(Calm calm, Hash space, Set<Topic> erased, List<ByteString> texts) {
    Sought sought = new Sought(world.ledger, space, erased, texts);
    List<Server> nodes =
        world.servers.stream()
            .filter(server -> !server.isDead() && !world.map.isGone(server.node()))
            .toList();
    // A restart spares the run the ten minutes for which a node leaves such chunks.
    nodes.stream().filter(server -> sought.cameAgainTo(server.disk())).forEach(Server::restartNow);
    calm.await(
        () -> nodes.stream().allMatch(server -> sought.onNode(server.disk()).isEmpty()),
        () ->
            "erased bytes stay: "
                + nodes.stream().map(one -> one + " " + sought.onNode(one.disk())).toList());
    calm.onEveryTablet(
        (run, done) -> {
          if (Reader.isMember(run, space) && !sought.on(run.image.disk()).isEmpty()) {
            throw new Violation(
                "erasure: " + run.tablet() + " keeps " + sought.on(run.image.disk()));
          }
          done.run();
        });
    Buckets cold = world.buckets;
    for (ObjectStore bucket :
        cold == null ? List.<ObjectStore>of() : List.of(cold.first, cold.second)) {
      calm.await(() -> sought.in(bucket).isEmpty(), () -> bucket + " keeps " + sought.in(bucket));
    }
    if (!erased.isEmpty()) {
      world.note("disks searched for erased bytes", space.brief());
    }
  }
}
