package org.blindrelay.fleet.replay;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Release;
import org.blindrelay.wire.Revocations;

/** The round that ends a sync. It is made again, with a longer lease, if it outlasts its own. */
final class LeasedRead {
  private static final int NONCE_BYTES = 16;
  private static final int FIRST_LEASE_MILLIS = Bad.NEAR ? 520 : 750;

  private final Player player;
  private final Connection connection;
  private final Runnable done;
  private final int leaseMillis;
  private final byte[] nonce = new byte[NONCE_BYTES];
  private final long sentAt = System.nanoTime();
  private final Map<ByteString, List<Page>> pages = new LinkedHashMap<>();
  private final Set<HeldSpace> decided = new HashSet<>();
  private final Countdown spaces = new Countdown(this::end);
  private boolean over;

  LeasedRead(Player player, Connection connection, Runnable done) {
    this(player, connection, FIRST_LEASE_MILLIS, done);
  }

  private LeasedRead(Player player, Connection connection, int leaseMillis, Runnable done) {
    this.player = player;
    this.connection = connection;
    this.leaseMillis = leaseMillis;
    this.done = done;
  }

  void start() {
    ThreadLocalRandom.current().nextBytes(nonce);
    Read.Builder read = Read.newBuilder().setNonce(Wire.bytes(nonce)).setLeaseMs(leaseMillis);
    for (HeldSpace space : player.spaces) {
      Ask.Builder ask = space.stream(space.source, player.streamBytes());
      if (space.unproved != null) {
        ask.setUnproved(Wire.bytes(space.unproved));
        space.unproved = null;
      }
      read.addAsks(space.atAllReplicas(ask, space.source));
      IntStream slots = IntStream.range(0, space.members.size());
      pages.put(space.wireId, slots.mapToObj(slot -> new Page(connection, space, slot)).toList());
      spaces.andOne();
    }
    read.setWatch(player.isOnline()).setQuorumOnly(true).setWithReceipts(true);
    Revocations.Builder quietly = Revocations.newBuilder().setQuiet(true);
    connection.ask(Frame.newBuilder().setRevocations(quietly), unused -> {});
    connection.ask(Frame.newBuilder().setRead(read), this::replied);
    spaces.run();
  }

  private void replied(Frame reply) {
    if (reply.getRefusal().getRetryAfterMs() > 0 && !over) {
      release();
      long wait = TimeUnit.MILLISECONDS.toNanos(reply.getRefusal().getRetryAfterMs());
      player.loop.after(wait, this::again);
    }
    List<HeldSpace> heard = new ArrayList<>();
    for (Listing listing : reply.getAnswer().getListingsList()) {
      HeldSpace space = player.spaces.get(listing.getIndex());
      Page page = page(space, reply.getNode());
      page.listed(listing);
      heard.add(space);
      if (decided.contains(space) && !page.hasNews()) {
        page.fetchRest(() -> {});
      }
    }
    if (reply.hasObjects()) {
      HeldSpace space = player.space(reply.getObjects().getItemsOf());
      page(space, reply.getNode()).streamed(reply.getObjects());
      heard.add(space);
    }
    heard.forEach(this::decide);
  }

  private List<Page> pages(HeldSpace space) {
    return pages.getOrDefault(space.wireId, List.of());
  }

  private Page page(HeldSpace space, int node) {
    return pages(space).get(space.members.indexOf(node));
  }

  private void decide(HeldSpace space) {
    List<Page> listed = pages(space).stream().filter(Page::isListed).toList();
    if (listed.size() >= 2 && listed.stream().allMatch(Page::isHere) && decided.add(space)) {
      listed.forEach(page -> page.fetchRest(spaces.andOne()));
      spaces.run();
    }
  }

  private void end() {
    if (!over) {
      release();
      boolean late = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentAt) > 0.9 * leaseMillis;
      (late ? (Runnable) this::again : done).run();
    }
  }

  private void release() {
    over = true;
    connection.tell(
        Frame.newBuilder().setRelease(Release.newBuilder().setNonce(Wire.bytes(nonce))));
  }

  private void again() {
    int longer = Math.min(2 * leaseMillis, ReceiptDigests.LEASE_CAP_MILLIS);
    new LeasedRead(player, connection, longer, done).start();
  }
}
