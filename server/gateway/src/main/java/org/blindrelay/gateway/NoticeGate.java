package org.blindrelay.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptCount;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Refusal;

/**
 * Lets a courier's grant through only once its notices are acked. A device sees to that order
 * itself, but a courier can leave out any frame. Notices follow from their grant, so the gateway
 * makes and uploads them, while the courier's frames wait in order. It runs on the gateway's loop.
 */
final class NoticeGate implements Link.Listener {
  /** Far above the window that a courier keeps to. */
  private static final int MAX_WAITING_FRAMES = 32;

  private static final int MAX_OPEN_NOTICES = 256;

  private record Sent(Hash id, Quorums quorums, ReceiptCount receipts, Set<Integer> refusedBy) {}

  private final Supplier<ClusterMap> maps;
  private final Link courier;
  private final Link back = new Back();
  private final Link.Listener session;
  private final Deque<Frame> waiting = new ArrayDeque<>();

  /** The notices of the first waiting frame. Those that are sent have negative request numbers. */
  private final Deque<Notice> unsent = new ArrayDeque<>();

  private final Map<Long, Sent> open = new HashMap<>();
  private long lastRequest;
  private boolean examined;
  private boolean ended;

  /** {@code sessions} makes the session behind the gate, given the link for its replies. */
  NoticeGate(Supplier<ClusterMap> maps, Link courier, Function<Link, Link.Listener> sessions) {
    this.maps = maps;
    this.courier = courier;
    this.session = sessions.apply(back);
  }

  @Override
  public void opened(Link link, Hash tlsPin) {
    session.opened(back, tlsPin);
  }

  @Override
  public void received(Link link, Frame frame) {
    if (waiting.size() == MAX_WAITING_FRAMES) {
      courier.abort();
    } else {
      waiting.add(frame);
      advance();
    }
  }

  @Override
  public void closed(Link link, String reason) {
    ended = true;
    session.closed(back, reason);
  }

  private void advance() {
    while (!ended && !waiting.isEmpty() && open.size() < MAX_OPEN_NOTICES) {
      if (!examined) {
        examined = true;
        examine(waiting.element().getPut());
      } else if (!unsent.isEmpty()) {
        send(unsent.remove());
      } else if (open.isEmpty()) {
        examined = false;
        session.received(back, waiting.remove());
      } else {
        return;
      }
    }
  }

  private void examine(Put put) {
    for (ByteString encoded : put.getItemsList()) {
      try {
        if (Item.parseStored(Wire.hash(put.getSpace()), encoded.toByteArray())
            instanceof Statement record) {
          SpaceAccess.grantees(record)
              .forEach(grantee -> unsent.add(new Notice(grantee, record.space(), record.id())));
        }
      } catch (FormatException ignored) {
        // It grants nothing, and the replicas will say why they refuse it.
      }
    }
  }

  private void send(Notice notice) {
    ClusterMap map = maps.get();
    Hash inbox = notice.space();
    Quorums quorums = new Quorums(map, map.partitionNumber(inbox));
    ReceiptCount receipts = new ReceiptCount(map.cluster(), quorums, inbox, new Verifier());
    open.put(--lastRequest, new Sent(notice.id(), quorums, receipts, new HashSet<>()));
    Put.Builder put = Put.newBuilder().setSpace(Wire.bytes(inbox)).setEpoch(quorums.epoch());
    put.addItems(Wire.bytes(notice.encoded()));
    session.received(back, Frame.newBuilder().setRequest(lastRequest).setPut(put).build());
  }

  private void replied(Sent sent, Frame reply) {
    if (reply.hasRefusal()) {
      sent.refusedBy.add(sent.quorums.members().indexOf(reply.getNode()));
      if (!sent.quorums.canForm(slot -> !sent.refusedBy.contains(slot))) {
        giveUp(Wire.detail(reply.getRefusal()));
      }
    } else if (reply.hasReceipt()
        && !sent.receipts.add(reply.getNode(), reply.getReceipt(), sent.id::equals).isEmpty()) {
      open.remove(reply.getRequest());
      advance();
    }
  }

  private void giveUp(String cause) {
    ended = true;
    open.clear();
    String detail = "a grant's notice was not acked: " + cause;
    courier.send(Wire.refusal(Refusal.Reason.NOT_READY, detail).build());
    courier.finish();
  }

  /** The way back to the courier, for all but the replies about notices. */
  private final class Back implements Link {
    @Override
    public void send(Frame frame) {
      Sent sent = open.get(frame.getRequest());
      if (frame.getRequest() >= 0) {
        courier.send(frame);
      } else if (sent != null) {
        try {
          replied(sent, frame);
        } catch (FormatException e) {
          giveUp(String.valueOf(e.getMessage()));
        }
      }
    }

    @Override
    public void finish() {
      courier.finish();
    }

    @Override
    public void abort() {
      courier.abort();
    }

    @Override
    public long queuedBytes() {
      return courier.queuedBytes();
    }

    @Override
    public long arrivingBytes() {
      return courier.arrivingBytes();
    }

    @Override
    public void readUpTo(long limit, Runnable reached) {
      courier.readUpTo(limit, reached);
    }

    @Override
    public long bytesSent() {
      return courier.bytesSent();
    }

    @Override
    public long bytesReceived() {
      return courier.bytesReceived();
    }
  }
}
