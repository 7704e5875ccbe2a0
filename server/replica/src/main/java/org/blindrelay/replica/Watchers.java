package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ReplyBody;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Push;
import org.jspecify.annotations.Nullable;

/**
 * The online devices to which a shard pushes new items. A push promises nothing and may be lost. A
 * device watches at one replica over each of its two links; see {@link StandbyPushes}.
 */
final class Watchers {
  /** Devices renew within six minutes. This only clears away those whose gateway died. */
  private static final int EXPIRY_MILLIS = 15 * 60_000;

  /** A standby is told one id this often, in case the first link has failed with no node silent. */
  private static final int SPOT_CHECK_MILLIS = 10_000;

  /** By then a sound first link has brought the item. */
  private static final int SPOT_CHECK_DELAY_MILLIS = 300;

  private static final int MAX_PUSHED_BYTES = 16 * 1024;
  private static final int MAX_BATCH = 32;
  private static final int MAX_SPACES_PER_WATCHER = 16_384;

  private record Connection(int gateway, long session) {
    static Connection of(Frame request) {
      return new Connection(request.getNode(), request.getSession());
    }

    // A record's own go through method handles, which the quick compiler does not inline.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Connection that && gateway == that.gateway && session == that.session;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(session * 1021 + gateway);
    }
  }

  private static final class Watcher {
    final PublicKey device;
    final Set<Hash> spaces = new LinkedHashSet<>();
    DeviceReplies reply;
    Loop.@Nullable Timer expiry;
    long expiresAt;
    boolean takesBatches;
    boolean takesBacklogs;
    Set<Integer> firstPath = Set.of();
    long spotCheckAt = Long.MIN_VALUE;

    Watcher(PublicKey device, DeviceReplies reply) {
      this.reply = reply;
      this.device = device;
    }
  }

  private final Loop loop;
  private final GroupCommit disk;
  private final StandbyPushes standbyPushes;
  private final PacedPushes<Watcher> paced;
  private final int crowd;

  /** What the running task has added to watched spaces. */
  private final Map<Hash, List<Item>> added = new LinkedHashMap<>();

  private final Map<Connection, Watcher> byConnection = new HashMap<>();
  private final Map<Hash, Set<Watcher>> bySpace = new HashMap<>();

  /** If more than {@code crowd} links watch a space, about so many a second are pushed to. */
  Watchers(Loop loop, GroupCommit disk, StandbyPushes standbyPushes, int crowd) {
    this.crowd = crowd;
    this.paced = new PacedPushes<>(loop, crowd);
    this.standbyPushes = standbyPushes;
    this.disk = disk;
    this.loop = loop;
  }

  /**
   * {@code spaces} says of each whether this replica is to push it. {@code firstPath} is empty but
   * for a standby link.
   */
  void watch(
      Frame request,
      PublicKey device,
      Map<Hash, Boolean> spaces,
      Set<Integer> firstPath,
      DeviceReplies reply) {
    Connection connection = Connection.of(request);
    Watcher earlier = byConnection.get(connection);
    if (earlier != null && !earlier.device.equals(device)) {
      remove(connection); // Its gateway has restarted, and numbers its sessions afresh.
    }
    Watcher watcher =
        byConnection.computeIfAbsent(connection, unused -> new Watcher(device, reply));
    watcher.reply = reply;
    watcher.firstPath = firstPath;
    watcher.takesBatches = request.getRead().getQuorumOnly();
    watcher.takesBacklogs = !request.getRead().getWithoutBacklogs();
    watcher.expiresAt = loop.nowMillis() + EXPIRY_MILLIS;
    if (watcher.expiry == null) {
      expire(connection, watcher);
    }
    spaces.forEach(
        (space, pushes) -> {
          if (!pushes && watcher.spaces.remove(space)) {
            unindex(space, watcher);
          } else if (pushes
              && watcher.spaces.size() < MAX_SPACES_PER_WATCHER
              && watcher.spaces.add(space)) {
            bySpace.computeIfAbsent(space, unused -> new LinkedHashSet<>()).add(watcher);
          }
        });
  }

  private void expire(Connection connection, Watcher watcher) {
    long left = watcher.expiresAt - loop.nowMillis();
    if (left > 0) {
      watcher.expiry = loop.after(left, () -> expire(connection, watcher));
    } else {
      remove(connection);
    }
  }

  void unwatch(Frame request) {
    remove(Connection.of(request));
  }

  private void remove(Connection connection) {
    Watcher watcher = byConnection.remove(connection);
    if (watcher == null) {
      return;
    }
    if (watcher.expiry != null) {
      watcher.expiry.cancel();
    }
    watcher.spaces.forEach(space -> unindex(space, watcher));
  }

  private void unindex(Hash space, Watcher watcher) {
    Set<Watcher> others = bySpace.get(space);
    if (others != null && others.remove(watcher) && others.isEmpty()) {
      bySpace.remove(space);
    }
  }

  /** The items of one Put go in one frame, once they are durable. */
  void added(VerifiedStore verifiedStore, Item item) {
    if (!bySpace.containsKey(item.space())) {
      return;
    }
    List<Item> items = added.computeIfAbsent(item.space(), unused -> new ArrayList<>());
    items.add(item);
    if (items.size() == 1) {
      loop.execute(
          () -> {
            added.remove(item.space());
            long bytes = items.stream().mapToLong(each -> each.encoded().length).sum();
            disk.whenDurable(bytes, () -> push(verifiedStore, item.space(), items));
          });
    }
  }

  private void push(VerifiedStore verifiedStore, Hash space, List<Item> items) {
    Set<PublicKey> authors = new HashSet<>();
    items.forEach(item -> authors.add(authorOf(item)));
    List<Watcher> all = new ArrayList<>(bySpace.getOrDefault(space, Set.of()));
    if (items.stream().anyMatch(item -> item.topics().contains(Topic.ACCESS))) {
      all.forEach(watcher -> tellIfRemoved(verifiedStore.access(space), items, watcher));
    }
    if (items.stream().allMatch(Item::isContent)
        && items.stream().anyMatch(item -> isBacklog(item) || item instanceof AttachmentHeader)) {
      all.removeIf(watcher -> !watcher.takesBacklogs);
    }
    if (all.isEmpty()) {
      return;
    } else if (all.size() > crowd) {
      nameInTurn(verifiedStore, items.get(items.size() - 1), all);
      return;
    }
    List<ReplyBody> usual = encode(items, MAX_BATCH);
    for (Watcher watcher : all) {
      if (new Responder(verifiedStore, watcher.device).mayRead(space)) {
        boolean isUsual = watcher.takesBatches && !authors.contains(watcher.device);
        List<ReplyBody> pushes = isUsual ? usual : encodeFor(watcher, items);
        if (watcher.firstPath.isEmpty()) {
          send(watcher, pushes);
        } else if (!pushes.isEmpty()) {
          standbyPushes.hold(watcher.firstPath, () -> send(watcher, pushes));
          spotCheck(watcher, items.get(items.size() - 1));
        }
      }
    }
  }

  /** It may read no more of the space than that, so no other push would tell it. */
  private static void tellIfRemoved(SpaceAccess access, List<Item> items, Watcher watcher) {
    List<Hash> evidence = access.removalEvidence(watcher.device);
    items.stream()
        .filter(item -> evidence.contains(item.id()))
        .findFirst()
        .ifPresent(record -> watcher.reply.push(bodyOf(pushOf(record).clearItem())));
  }

  /** A device that lacks the item reads the space, and so gets all that came before its turn. */
  private void nameInTurn(VerifiedStore verifiedStore, Item newest, List<Watcher> all) {
    Hash space = newest.space();
    ReplyBody named = bodyOf(pushOf(newest).clearItem());
    all.removeIf(watcher -> watcher.device.equals(authorOf(newest)));
    paced.add(
        space,
        all,
        watcher -> {
          if (!bySpace.getOrDefault(space, Set.of()).contains(watcher)
              || !new Responder(verifiedStore, watcher.device).mayRead(space)) {
            return;
          } else if (watcher.firstPath.isEmpty()) {
            watcher.reply.push(named);
          } else {
            standbyPushes.hold(watcher.firstPath, () -> watcher.reply.push(named));
          }
        });
  }

  private static void send(Watcher watcher, List<ReplyBody> pushes) {
    for (ReplyBody push : pushes) {
      watcher.reply.push(push);
    }
  }

  private void spotCheck(Watcher standby, Item item) {
    if (loop.nowMillis() >= standby.spotCheckAt) {
      standby.spotCheckAt = loop.nowMillis() + SPOT_CHECK_MILLIS;
      ReplyBody named = bodyOf(pushOf(item).clearItem());
      loop.after(
          SPOT_CHECK_DELAY_MILLIS + (isBacklog(item) ? Wire.BACKLOG_PUSH_MILLIS : 0),
          () -> standby.reply.push(named));
    }
  }

  private static ReplyBody bodyOf(Push.Builder push) {
    return new ReplyBody.Encoded(Frame.BodyCase.PUSH, push.build().toByteString());
  }

  private static List<ReplyBody> encodeFor(Watcher watcher, List<Item> items) {
    List<Item> others = new ArrayList<>(items);
    others.removeIf(item -> watcher.device.equals(authorOf(item)));
    return encode(others, watcher.takesBatches ? MAX_BATCH : 1);
  }

  private static List<ReplyBody> encode(List<Item> items, int perFrame) {
    List<ReplyBody> frames = new ArrayList<>();
    for (List<Item> batch : Chunks.of(items, perFrame)) {
      Push.Builder push = pushOf(batch.get(0));
      for (Item more : batch.subList(1, batch.size())) {
        push.addMore(pushOf(more));
      }
      frames.add(bodyOf(push.setBacklog(batch.stream().allMatch(Watchers::isBacklog))));
    }
    return frames;
  }

  /** Such work has waited at its author already. A bundle of one change may be someone typing. */
  private static boolean isBacklog(Item item) {
    return item instanceof Bundle && item.changeCount() > 1;
  }

  private static @Nullable PublicKey authorOf(Item item) {
    return item instanceof Bundle bundle
        ? bundle.context().author()
        : item instanceof AttachmentHeader header ? header.author() : null;
  }

  private static Push.Builder pushOf(Item item) {
    Push.Builder push = Push.newBuilder().setSpace(Wire.bytes(item.space()));
    if (item.encoded().length <= MAX_PUSHED_BYTES && item.parts().isEmpty()) {
      push.setItem(Wire.bytes(item.encoded()));
    }
    return push.setId(Wire.bytes(item.id()));
  }
}
