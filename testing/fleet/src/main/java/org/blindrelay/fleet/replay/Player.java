package org.blindrelay.fleet.replay;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.blindrelay.fleet.net.Line;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Push;
import org.blindrelay.wire.Read;
import org.jspecify.annotations.Nullable;

/** One replayed device. It speaks the real protocol, but verifies, decrypts and stores nothing. */
final class Player {
  private static final int STREAM_BYTES = 16 << 20;
  private static final int EDIT_BYTES = 70;

  /** About what a real device takes to store a listing's items and ask again. */
  private static final long READ_GAP_NANOS = 250_000_000;

  final Script script;
  final EventLoop loop;
  final ClusterMap map;
  final Line line;
  final Signer signer;
  final List<HeldSpace> spaces = new ArrayList<>();
  private final Queue<Runnable> syncsDue = new ArrayDeque<>();
  private @Nullable Connection online;
  private boolean behind;

  Player(Script script, EventLoop loop, ClusterMap map, Line line) {
    this.script = script;
    this.loop = loop;
    this.map = map;
    this.line = line;
    this.signer = new Signer(script.seed());
    script.spaces().forEach(space -> spaces.add(new HeldSpace(space, map, Bad.gw(script,map))));
  }

  HeldSpace space(ByteString id) {
    return spaces.stream().filter(space -> space.wireId.equals(id)).findAny().orElseThrow();
  }

  int streamBytes() {
    return STREAM_BYTES / spaces.size();
  }

  boolean isOnline() {
    return online != null;
  }

  private List<HeldSpace> allButTheInbox() {
    return spaces.subList(0, spaces.size() - 1);
  }

  /** Syncs on a link of its own. The first time, it uploads and downloads its backlog. */
  void sync(boolean first, Runnable done) {
    Connection connection = new Connection(this, Bad.gw(script,map));
    Runnable end =
        () -> {
          connection.close();
          done.run();
        };
    Countdown bulk = new Countdown(() -> new LeasedRead(this, connection, end).start());
    if (first) {
      List<Upload> uploads = new ArrayList<>();
      for (HeldSpace space : spaces) {
        if (!space.script.outbox().isEmpty()) {
          Upload upload = new Upload(loop, connection, space, space.script.outbox(), bulk.andOne());
          uploads.add(upload.start(space.script.neverSent()));
        }
      }
      prefetch(connection, allButTheInbox(), uploads, bulk);
    }
    bulk.run();
  }

  /** While its upload is held up, a device reads again what its shipmates write to. */
  private void prefetch(
      Connection connection, List<HeldSpace> which, List<Upload> uploads, Countdown bulk) {
    Runnable again =
        () -> {
          if (!uploads.stream().allMatch(Upload::isAcked)) {
            boolean heldUp =
                connection.isSending() || uploads.stream().anyMatch(Upload::awaitsShipmates);
            List<HeldSpace> written = uploads.stream().map(upload -> upload.space).toList();
            prefetch(connection, heldUp ? written : List.of(), uploads, bulk);
          }
        };
    bulk.andOne();
    Countdown all =
        new Countdown(
            () -> {
              loop.after(READ_GAP_NANOS, again);
              bulk.run();
            });
    which.forEach(space -> list(connection, space, all.andOne()));
    all.run();
  }

  private void list(Connection connection, HeldSpace space, Runnable done) {
    Page page = new Page(connection, space, space.source);
    Ask.Builder ask = space.stream(space.source, streamBytes()).setOptional(true);
    ask.addPlaces(Wire.place(space.cursors[space.source]));
    connection.ask(
        Frame.newBuilder().setNode(space.members.get(space.source)).setList(ask),
        reply -> {
          if (reply.hasRefusal()) {
            done.run(); // The leased read brings it.
          } else if (reply.hasListing()) {
            page.listed(reply.getListing());
          } else {
            page.streamed(reply.getObjects());
          }
          if (page.isHere()) {
            space.unproved = page.last() == null ? space.unproved : page.last();
            page.fetchRest(done);
          }
        });
  }

  /** Syncs, and stays connected, with a standby link. */
  void goOnline(Runnable done) {
    Connection connection = new Connection(this, Bad.gw(script,map));
    online = connection;
    Runnable synced =
        () -> {
          openStandby();
          done.run();
          syncNext();
        };
    enqueue(() -> new LeasedRead(this, connection, synced).start());
  }

  private void openStandby() {
    List<Integer> others = new ArrayList<>(spaces.get(0).members);
    others.remove((Integer) Bad.gw(script,map)); others.removeIf(Bad::is); if(others.isEmpty())return;
    Connection standby = new Connection(this, others.get(script.number() % others.size()));
    Read.Builder read = Read.newBuilder().setWatch(true).setQuorumOnly(true);
    for (HeldSpace space : allButTheInbox()) {
      read.addAsks(space.atAllReplicas(space.ask(), (space.source + 1) % space.members.size()));
    }
    standby.ask(Frame.newBuilder().setRead(read.setStandbyFor(Bad.gw(script,map))), unused -> {});
    standby.rest();
  }

  /** Uploads one new change of random bytes, and then reads all its spaces. */
  void edit(int spaceIndex, Runnable acked, Runnable done) {
    Connection connection = requireNonNull(online);
    HeldSpace space = spaces.get(spaceIndex);
    Runnable read =
        () -> {
          acked.run();
          new LeasedRead(this, connection, () -> finish(done)).start();
        };
    enqueue(() -> new Upload(loop, connection, space, List.of(seal(space)), read).start(true));
  }

  private Script.Body seal(HeldSpace space) {
    Script.Rights rights = requireNonNull(space.script.rights());
    ChangeContext context =
        ChangeContext.of(
            space.id,
            signer.publicKey(),
            Hash.fromBytes(rights.grant()),
            Hash.fromBytes(rights.epoch()));
    Topic topic = Topic.fromBytes(random(Topic.BYTES));
    Change change =
        new Change(
            context, topic, List.of(space.id), random(Change.NONCE_BYTES), random(EDIT_BYTES));
    BundleBuilder builder = new BundleBuilder(context, space.lastBundle);
    builder.add(change, List.of(), List.of());
    Bundle bundle = builder.seal(signer);
    space.lastBundle = bundle.id();
    space.add(bundle.id());
    List<Long> needs = List.of(context.grant().longAt(0));
    return new Script.Body(bundle.id().toBytes(), bundle.encoded(), needs, List.of());
  }

  private static byte[] random(int count) {
    byte[] bytes = new byte[count];
    ThreadLocalRandom.current().nextBytes(bytes);
    return bytes;
  }

  /** A push without its item makes the device read again. */
  void pushed(Push push) {
    HeldSpace space = space(push.getSpace());
    Hash id = Wire.hash(push.getId());
    if (!push.getItem().isEmpty()) {
      space.add(id);
      space.unproved = id;
    } else if (!space.holds(id) && !behind) {
      behind = true;
      enqueue(
          () -> {
            behind = false;
            new LeasedRead(this, requireNonNull(online), this::syncNext).start();
          });
    }
    for (Push next : push.getMoreList()) {
      pushed(next.toBuilder().setSpace(push.getSpace()).build());
    }
  }

  private void enqueue(Runnable sync) {
    syncsDue.add(sync);
    if (syncsDue.size() == 1) {
      sync.run();
    }
  }

  private void finish(Runnable done) {
    done.run();
    syncNext();
  }

  private void syncNext() {
    syncsDue.remove();
    if (syncsDue.isEmpty()) {
      requireNonNull(online).rest();
    } else {
      syncsDue.element().run();
    }
  }
}
