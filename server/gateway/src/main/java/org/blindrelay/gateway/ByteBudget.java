package org.blindrelay.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.reconcile.InFlight;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.reconcile.ReplySize;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;

/**
 * Keeps the bytes that pass through a gateway within its heap and its links' queues. A reply cannot
 * be stopped once it has been asked for, so a request goes on only when there is room for it and
 * for the most that it can bring. Those that lack room take turns.
 *
 * <p>Fetches leave a quarter of the budget to listings, so a device that has little to fetch
 * finishes while slow links hold the rest.
 */
final class ByteBudget {
  /** Uploads that one node has yet to answer. More would only delay what follows on its link. */
  private static final int UPLOAD_WINDOW_BYTES = 8 * 1024 * 1024;

  /** A backlog of attachments may have this much of that for each shard, and once more. */
  private static final int BACKLOG_BYTES_PER_SHARD = 1024 * 1024;

  /** Replies that one other node has yet to send. */
  private static final int REPLY_WINDOW_BYTES = 24 * 1024 * 1024;

  /** A quorum does not wait for the slowest replica. This far behind, it is sent nothing more. */
  private static final int MAX_BEHIND_BYTES = Link.MAX_QUEUED_BYTES / 2;

  /** Uploads that a slow node may put off. They count against no window, so nothing waits for them. */
  private static final int MAX_SPARE_BYTES = 8 * 1024 * 1024;

  /** One device gets this part of what is free, so that the room lasts however many come. */
  private static final int SHARE_FRACTION = 16;

  private static final int MIN_SHARE_BYTES = 32 * 1024;
  private static final int MAX_SHARE_BYTES = 16 * 1024 * 1024;

  /** A link does not say when it has drained. The gap grows with the links to look at. */
  private static final int LOOK_EVERY_MILLIS = 5;

  private static final int LINKS_PER_MILLI = 200;

  /** What a request has to wait for. */
  enum Lack {
    NOTHING,
    /** Devices to read what has been queued for them. */
    LINKS,
    /** Replicas, or its turn. */
    NODES,
    /** A lull in other uploads, or its turn among the backlogs of attachments. */
    LULL
  }

  /** One device's session. */
  interface Tenant {
    /** What its link holds that will leave the heap without a request of its own going on. */
    long linkBytes();

    /** Whether that may grow with nothing being sent to it. */
    boolean isUploading();

    /** Tries again what lacked room. */
    void retry();
  }

  private final Loop loop;
  private final int self;
  private final long budget;
  private final int backlogWindowBytes;
  private final Supplier<ClusterMap> maps;
  private final IntPredicate suspect;
  private final IntPredicate spared;
  private final InFlight uploads;
  private final InFlight spareCopies;
  private final InFlight replies;
  private final Set<Tenant> active = new LinkedHashSet<>();
  private final Set<Tenant> waiting = new LinkedHashSet<>();
  private long linkBytes;
  private long heldBytes;
  private long measureAt = Long.MIN_VALUE;

  /** Since the last look, some request has lacked room that all share. None may overtake it. */
  private boolean contended;

  /** It was a fetch, which smaller ones behind it would otherwise starve. */
  private boolean bulkWaits;

  /** Since the last look, a backlog has lacked room. Only other backlogs wait behind it. */
  private boolean backlogWaits;

  private boolean lookDue;
  private boolean looking;

  ByteBudget(
      Loop loop,
      int self,
      int shards,
      long budget,
      Supplier<ClusterMap> maps,
      IntPredicate suspect,
      IntPredicate spared) {
    this.loop = loop;
    this.self = self;
    this.budget = budget;
    this.backlogWindowBytes =
        Math.min((shards + 1) * BACKLOG_BYTES_PER_SHARD, UPLOAD_WINDOW_BYTES * 3 / 4);
    this.maps = maps;
    this.suspect = suspect;
    this.spared = spared;
    this.uploads = new InFlight(loop);
    this.spareCopies = new InFlight(loop);
    this.replies = new InFlight(loop);
  }

  /** Whether a device's request must wait, and for what. */
  Lack lack(long session, Link link, Frame request) {
    boolean uploading = request.hasPut() && request.getSerializedSize() > Wire.MAX_LIGHT_BYTES;
    if (!uploading && !request.hasRead() && !Responder.serves(request)) {
      return Lack.NOTHING;
    }
    boolean isBulk = request.hasGet() || request.hasDescend();
    measure();
    if (uploading && request.getPut().getBacklog()) {
      boolean waits = ((contended || backlogWaits) && !looking) || awaitsNodes(request);
      backlogWaits |= waits;
      return waits ? Lack.LULL : Lack.NOTHING;
    } else if (!uploading && isOverShare(link.queuedBytes() + replies.of(session, spared))) {
      return Lack.LINKS;
    } else if (contended && !looking) {
      return Lack.NODES;
    } else if (isBulk
        && (bulkWaits || freeForBulk() < Math.min(ReplySize.of(request), budget / 2))) {
      contended = true;
      bulkWaits = true;
      return Lack.LINKS;
    } else if ((!uploading && isFull()) || awaitsNodes(request)) {
      contended = true;
      return Lack.NODES;
    }
    return Lack.NOTHING;
  }

  private boolean awaitsNodes(Frame request) {
    int window = request.getPut().getBacklog() ? backlogWindowBytes : UPLOAD_WINDOW_BYTES;
    IntPredicate uploadsWait = node -> uploads.at(node) >= window;
    IntPredicate repliesWait = node -> node != self && replies.at(node) >= REPLY_WINDOW_BYTES;
    try {
      if (request.hasPut()) {
        return uploads.total() >= window && lacksQuorum(request.getPut().getSpace(), uploadsWait);
      } else if (request.hasRead()) {
        return replies.total() >= REPLY_WINDOW_BYTES
            && request.getRead().getAsksList().stream()
                .anyMatch(ask -> lacksQuorum(ask.getSpace(), repliesWait));
      }
      return repliesWait.test(request.getNode());
    } catch (FormatException e) {
      return false; // It is refused when it is routed.
    }
  }

  /** It can do without one replica. Waiting is of no use for those that do not answer. */
  private boolean lacksQuorum(ByteString space, IntPredicate full) {
    List<Integer> members = maps.get().partitionOf(Wire.hash(space)).members();
    return members.stream().anyMatch(full::test)
        && members.stream().filter(node -> full.test(node) || suspect.test(node)).count() > 1;
  }

  /** Whether a node is so far behind that it is not to be sent this. */
  boolean isBehind(int node, Frame request) {
    return request.hasPut()
        ? uploads.at(node) >= MAX_BEHIND_BYTES
        : node != self && replies.at(node) >= MAX_BEHIND_BYTES;
  }

  /** If not, the node is left to copy that upload from its peers. */
  boolean takesSpareCopy(int node) {
    return spareCopies.at(node) < MAX_SPARE_BYTES;
  }

  /** Shortens the streams that a request asks of a node. The device fetches what they leave out. */
  Frame fit(int node, Frame request) {
    long asked = ReplySize.ofStreams(request);
    if (asked == 0) {
      return request;
    }
    long nodeRoom = node == self ? MAX_SHARE_BYTES : (REPLY_WINDOW_BYTES - replies.at(node)) / 2;
    long room = Math.max(0, Math.min(share(), nodeRoom));
    if (asked <= room) {
      return request;
    }
    List<Ask> asks =
        request.hasList() ? List.of(request.getList()) : request.getRead().getAsksList();
    List<Ask> fitted = new ArrayList<>();
    for (Ask ask : asks) {
      fitted.add(
          ask.toBuilder().setStreamBytes((int) (ReplySize.ofStream(ask) * room / asked)).build());
    }
    return request.hasList()
        ? request.toBuilder().setList(fitted.get(0)).build()
        : request.toBuilder()
            .setRead(request.getRead().toBuilder().clearAsks().addAllAsks(fitted))
            .build();
  }

  void sent(int node, Frame request) {
    int bytes = request.getSerializedSize();
    (request.getSpareCopy() ? spareCopies : uploads).sent(node, request, bytes > Wire.MAX_LIGHT_BYTES ? bytes : 0);
    replies.sent(node, request, ReplySize.of(request));
  }

  void replied(int node, Reply reply) {
    uploads.replied(node, reply);
    spareCopies.replied(node, reply);
    replies.replied(node, reply);
  }

  void lost(int node) {
    uploads.lost(node);
    spareCopies.lost(node);
    replies.lost(node);
  }

  /** A tenant's link holds this much more, or may from now on. */
  void grew(Tenant tenant, long bytes) {
    active.add(tenant);
    linkBytes += bytes;
  }

  /** Requests of this size have begun to wait or, if negative, ceased. */
  void held(long bytes) {
    heldBytes += bytes;
  }

  /** Whether the requests that wait take more than their own budget. */
  boolean holdsTooMuch() {
    return heldBytes > budget;
  }

  boolean isFull() {
    measure();
    return linkBytes + replies.total() >= budget;
  }

  boolean isOverShare(long bytes) {
    return bytes >= MIN_SHARE_BYTES && bytes >= share();
  }

  /** How much may be queued for one device before it is to get no more. */
  long share() {
    return Math.max(MIN_SHARE_BYTES, Math.min(freeForBulk() / SHARE_FRACTION, MAX_SHARE_BYTES));
  }

  private long freeForBulk() {
    measure();
    return budget * 3 / 4 - linkBytes - replies.total();
  }

  /** Has a tenant retry soon. One that is already waiting keeps its turn. */
  void await(Tenant tenant) {
    waiting.add(tenant);
    if (!lookDue) {
      lookDue = true;
      loop.after(LOOK_EVERY_MILLIS + waiting.size() / LINKS_PER_MILLI, this::look);
    }
  }

  /** A tenant has had its turn. */
  void served(Tenant tenant) {
    waiting.remove(tenant);
  }

  void leave(Tenant tenant) {
    waiting.remove(tenant);
    active.remove(tenant);
  }

  private void look() {
    lookDue = false;
    contended = false;
    bulkWaits = false;
    backlogWaits = false;
    looking = true;
    new ArrayList<>(waiting).forEach(Tenant::retry);
    looking = false;
  }

  private void measure() {
    long now = loop.nowMillis();
    if (now >= measureAt) {
      measureAt = now + LOOK_EVERY_MILLIS + active.size() / LINKS_PER_MILLI;
      linkBytes = 0;
      for (Iterator<Tenant> all = active.iterator(); all.hasNext(); ) {
        Tenant tenant = all.next();
        long bytes = tenant.linkBytes();
        linkBytes += bytes;
        if (bytes == 0 && !tenant.isUploading()) {
          all.remove();
        }
      }
      uploads.forgetSilent();
      spareCopies.forgetSilent();
      replies.forgetSilent();
    }
  }
}
