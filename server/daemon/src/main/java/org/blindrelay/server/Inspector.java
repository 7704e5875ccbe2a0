package org.blindrelay.server;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Inspect;
import org.blindrelay.wire.NodeStatus;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Asks one node about itself, as whoever holds its key. Thread-safe. It keeps its connection, so
 * that polling costs the node no handshakes.
 */
public final class Inspector implements AutoCloseable {
  private static final int MAX_IDS_PER_QUESTION = 8192;
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(30);

  private final int number;
  private final ClusterMap.Node node;
  private final Signer signer;
  private @Nullable Connection connection;

  public Inspector(ClusterMap map, int number, NodeDirectory directory) {
    this.number = number;
    this.node = map.nodes().get(number);
    this.signer = directory.signer();
  }

  /** Throws if the node does not answer in time. */
  public NodeStatus status(Duration limit) {
    return ask(Inspect.getDefaultInstance(), limit);
  }

  /** The node's counters, by measure. Throws if the node does not answer in time. */
  Map<String, Long> totals(Duration limit) {
    return ask(Inspect.newBuilder().setTotals(true).build(), limit).getTotalsMap();
  }

  /** Which of a space's items the node lacks. It has fsynced the others. */
  public List<Hash> missing(Hash space, List<Hash> ids) {
    List<Hash> missing = new ArrayList<>();
    for (int from = 0; from < ids.size(); from += MAX_IDS_PER_QUESTION) {
      Encoder packed = new Encoder();
      ids.subList(from, Math.min(ids.size(), from + MAX_IDS_PER_QUESTION)).forEach(packed::id);
      Inspect question =
          Inspect.newBuilder()
              .setSpace(ByteString.copyFrom(space.toBytes()))
              .setItems(ByteString.copyFrom(packed.toBytes()))
              .build();
      ByteString answer = ask(question, ANSWER_LIMIT).getMissingItems();
      for (int at = 0; at < answer.size(); at += Hash.BYTES) {
        missing.add(Hash.fromBytes(answer.substring(at, at + Hash.BYTES).toByteArray()));
      }
    }
    return missing;
  }

  @Override
  public synchronized void close() {
    if (connection != null) {
      connection.link.abort();
      connection = null;
    }
  }

  private synchronized NodeStatus ask(Inspect question, Duration limit) {
    if (connection == null || connection.ended) {
      connection = new Connection();
    }
    connection.link.send(Frame.newBuilder().setRequest(1).setInspect(question).build());
    Frame reply;
    try {
      reply = connection.replies.poll(limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      close();
      throw Polling.interrupted(e);
    }
    if (reply == null || !reply.hasNodeStatus()) {
      close();
      throw new BlindrelayException(
          ("node " + number + " at " + node.address() + " does not answer")
              + (reply == null ? "" : " (" + reply.getRefusal().getDetail() + ")")
              + "; check that it is running, and see its log");
    }
    return reply.getNodeStatus();
  }

  private final class Connection implements Link.Listener {
    final BlockingQueue<Frame> replies = new LinkedBlockingQueue<>();
    final Link link;
    volatile boolean ended;

    Connection() {
      link = new TlsDialer(null).dial(node.address(), node.tlsPin(), this);
      link.send(Hellos.ofNode(number, signer, node.tlsPin()));
    }

    @Override
    public void opened(Link opened, Hash tlsPin) {}

    @Override
    public void received(Link from, Frame frame) {
      if (frame.hasNodeStatus() || frame.hasRefusal()) {
        replies.add(frame);
      }
    }

    @Override
    public void closed(Link from, String reason) {
      ended = true;
      replies.add(Frame.newBuilder().setRefusal(Refusal.newBuilder().setDetail(reason)).build());
    }
  }
}
