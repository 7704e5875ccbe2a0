package org.blindrelay.node;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.NoteReply;
import org.jspecify.annotations.Nullable;

/**
 * The outgoing links for notes that replies wait for. They carry nothing else, and belong to no
 * loop, so a note queues behind neither bulk nor work. Notes may be lost. Thread-safe.
 */
final class NoteLinks {
  private static final int MIN_DIAL_GAP_MILLIS = 100;
  private static final int REDIAL_AFTER_MILLIS = 3000;
  private static final long ANSWERED = Long.MAX_VALUE;

  private final NodeConfig config;
  private final Dialer dialer;
  private final LongSupplier millis;
  private final Maps maps;
  private final BiConsumer<Integer, NoteReply> replied;
  private final Map<Integer, Line> lines = new TreeMap<>();

  /** {@code replied} is called on any thread. */
  NoteLinks(
      NodeConfig config,
      NodeEnvironment environment,
      Maps maps,
      BiConsumer<Integer, NoteReply> replied) {
    this.config = config;
    this.dialer = environment.dialer();
    this.millis = environment.gateway()::nowMillis;
    this.maps = maps;
    this.replied = replied;
  }

  synchronized void send(int node, Frame note) {
    ClusterMap map = maps.current();
    long now = millis.getAsLong();
    Line line = lines.get(node);
    if (line == null || line.isSpent(map, now)) {
      hangUp(node);
      if (map.isGone(node)) {
        return;
      }
      line = new Line(node, map.nodes().get(node), now);
      lines.put(node, line);
    }
    line.send(note, now);
  }

  /** Hangs up on nodes that have gone, or have a new address or new keys. */
  synchronized void adopt(ClusterMap map) {
    lines.values().stream().filter(line -> !line.leadsTo(map)).forEach(Line::hangUp);
  }

  synchronized long heardAt(int node) {
    Line line = lines.get(node);
    return line == null ? Long.MIN_VALUE : line.heardAt;
  }

  private void hangUp(int node) {
    Line line = lines.remove(node);
    if (line != null) {
      line.hangUp();
    }
  }

  private final class Line implements Link.Listener {
    private final int node;
    private final ClusterMap.Node entry;
    private final long dialledAt;
    private @Nullable Link link;
    private volatile boolean ended;
    private volatile long waitsSince = ANSWERED;
    private volatile long heardAt = Long.MIN_VALUE;

    Line(int node, ClusterMap.Node entry, long now) {
      this.node = node;
      this.entry = entry;
      this.dialledAt = now;
    }

    boolean leadsTo(ClusterMap map) {
      return !map.isGone(node) && map.nodes().get(node).isSameHostAs(entry);
    }

    boolean isSpent(ClusterMap map, long now) {
      return ended
          ? now - dialledAt >= MIN_DIAL_GAP_MILLIS
          : !leadsTo(map) || waitsSince < now - REDIAL_AFTER_MILLIS;
    }

    void send(Frame note, long now) {
      if (link == null) {
        link = dialer.dial(entry.address(), entry.tlsPin(), this);
        link.send(Hellos.ofNode(config.self(), config.signer(), entry.tlsPin()));
      }
      if (waitsSince == ANSWERED) {
        waitsSince = now;
      }
      link.send(note);
    }

    void hangUp() {
      ended = true;
      if (link != null) {
        link.abort();
      }
    }

    @Override
    public void opened(Link opened, Hash tlsPin) {}

    @Override
    public void received(Link from, Frame frame) {
      if (frame.hasNoteReply() && !ended) {
        from.hurry();
        heardAt = millis.getAsLong();
        waitsSince = ANSWERED;
        replied.accept(node, frame.getNoteReply());
      }
    }

    @Override
    public void closed(Link closed, String reason) {
      ended = true;
    }
  }
}
