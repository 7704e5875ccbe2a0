package org.blindrelay.sync.link;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.wire.AskStatuses;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Statuses;

/** Reads the devices' statuses from every node, since each keeps those that were left with it. */
public final class NodeStatuses implements Link.Listener {
  /** How long a node may be silent, or keep this device in its line. */
  private static final int PATIENCE_MILLIS = 10_000;

  /** More than the pulses of that time. */
  private static final int MIN_PROGRESS_BYTES = 16 * 1024;

  /** For each device that is enrolled, and a few more that this one has yet to hear of. */
  private final long maxBytes;

  private final ClusterMap map;
  private final Loop loop;
  private final Map<Link, Reading> awaited = new LinkedHashMap<>();
  private final List<Statuses.Entry> entries = new ArrayList<>();
  private final Map<Integer, String> failures = new TreeMap<>();
  private boolean hasOldMap;
  private long lostUntilSeconds;

  private static final class Reading {
    final int node;
    long bytesAtCheck = -MIN_PROGRESS_BYTES;
    long bytes;

    Reading(int node) {
      this.node = node;
    }
  }

  /** Starts asking. Call it on the loop, in a transaction. */
  public NodeStatuses(SyncHost host, int devices, Loop loop, Dialer dialer) {
    this.map = host.map();
    this.loop = loop;
    this.maxBytes = (devices + 1000L) * Wire.MAX_STATUS_BYTES;
    for (int node = 0; node < map.nodes().size(); node++) {
      ClusterMap.Node entry = map.nodes().get(node);
      if (!map.isGone(node)) {
        Link link = dialer.dial(entry.address(), entry.tlsPin(), new LoopListener(loop, this));
        awaited.put(link, new Reading(node));
        Frame.Builder hello =
            Hellos.ofDevice(host.credential(), host.signer(), entry.tlsPin()).toBuilder();
        hello.setMapVersion(map.version()).setHello(hello.getHello().toBuilder().setInsist(true));
        link.send(hello.build());
        ask(link, ByteString.EMPTY);
      }
    }
    dropStalled();
  }

  private static void ask(Link link, ByteString after) {
    AskStatuses.Builder ask = AskStatuses.newBuilder().setAfter(after);
    link.send(Frame.newBuilder().setRequest(1).setAskStatuses(ask).build());
  }

  private void dropStalled() {
    new LinkedHashMap<>(awaited)
        .forEach(
            (link, reading) -> {
              if (link.bytesReceived() - reading.bytesAtCheck < MIN_PROGRESS_BYTES) {
                fail(link, "is silent or busy");
              }
              reading.bytesAtCheck = link.bytesReceived();
            });
    if (!isDone()) {
      loop.after(PATIENCE_MILLIS, this::dropStalled);
    }
  }

  public void giveUp() {
    new ArrayList<>(awaited.keySet()).forEach(link -> fail(link, "was not waited for"));
  }

  public boolean isDone() {
    return awaited.isEmpty();
  }

  /** All that the nodes have sent, unchecked. */
  public List<Statuses.Entry> entries() {
    return entries;
  }

  /** The Unix time before which some node has lost statuses, or zero. */
  public long lostUntilSeconds() {
    return lostUntilSeconds;
  }

  /** A sentence for each reason why a newer status may be missing. */
  public List<String> gaps() {
    List<String> gaps = new ArrayList<>();
    failures.forEach(
        (node, why) ->
            gaps.add(
                ("Node " + node + " (" + map.nodes().get(node).address() + ") " + why)
                    + ", so some statuses may be old or missing."));
    if (hasOldMap) {
      gaps.add("The cluster may have nodes that this device does not know. Sync, and list again.");
    }
    return gaps;
  }

  @Override
  public void opened(Link link, Hash tlsPin) {}

  @Override
  public void received(Link link, Frame frame) {
    Reading reading = awaited.get(link);
    if (reading == null) {
      return;
    }
    hasOldMap |= frame.hasMapUpdate();
    if (frame.hasRefusal()) {
      fail(link, "refused: " + Wire.detail(frame.getRefusal()));
    } else if (frame.hasStatuses()) {
      List<Statuses.Entry> page = frame.getStatuses().getEntriesList();
      entries.addAll(page);
      lostUntilSeconds = Math.max(lostUntilSeconds, frame.getStatuses().getLostUntilUnixSeconds());
      reading.bytes += frame.getSerializedSize();
      if (!frame.getStatuses().getMore() || page.isEmpty()) {
        awaited.remove(link);
        link.finish();
      } else if (reading.bytes > maxBytes) {
        fail(link, "sent more than the devices can have left");
      } else {
        ask(link, page.get(page.size() - 1).getDevice());
      }
    }
  }

  @Override
  public void closed(Link link, String reason) {
    fail(link, "gave no answer: " + reason);
  }

  private void fail(Link link, String why) {
    Reading reading = awaited.remove(link);
    if (reading != null) {
      failures.put(reading.node, why);
      link.abort();
    }
  }
}
