package org.blindrelay.node;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Ping;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * This node's outgoing links, dialled when first needed, and whether each peer still answers.
 * Frames may be lost: whoever sent one is told of trouble, or has a timeout, and asks again.
 */
final class Peers {
  private static final int CHECK_MILLIS = 100;

  /** Counted in checks rather than time, so that a pause of this node blames no peer. */
  private static final int SUSPECT_AFTER_CHECKS = 4;

  /**
   * For a peer not heard from lately, since a handshake or a cold route can take seconds. Taking
   * that for death would send devices from gateway to gateway, each with its own first links to
   * make.
   */
  private static final int SUSPECT_STRANGER_AFTER_CHECKS = 25;

  /** A peer that has spoken this lately is not pinged for those who merely go on waiting. */
  private static final int FRESH_MILLIS = 500;

  private static final int STRANGER_AFTER_MILLIS = 15_000;
  private static final int UNREACHABLE_AFTER_MILLIS = 5000;
  private static final int REDIAL_AFTER_CHECKS = 30;
  private static final int MIN_DIAL_GAP_MILLIS = 100;

  /** Nothing more is queued for a peer that is this far behind, so that its link stays open. */
  private static final int MAX_BEHIND_BYTES = Link.MAX_QUEUED_BYTES * 3 / 4;

  private static final int TIME_EVERY_MILLIS = 1000;
  private static final int TIMED_AT_ONCE = 4;
  private static final int MIN_WITNESSES = 2;
  private static final int WORD_HOLDS_MILLIS = 2500;

  private static final Frame PING = Frame.newBuilder().setPing(Ping.getDefaultInstance()).build();

  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final Maps maps;
  private final Loop loop;
  private final BiConsumer<Integer, Frame> received;
  private final BiConsumer<Integer, Reply> replied;
  private final IntConsumer lost;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private @Nullable BiConsumer<Integer, Long> timed;
  private long timedPings;
  private long mayAskAt = Long.MIN_VALUE;

  /** Since when each suspect has been one. */
  private final Map<Integer, Long> suspectSince = new ConcurrentHashMap<>();

  Peers(
      NodeConfig config,
      NodeEnvironment environment,
      Maps maps,
      BiConsumer<Integer, Frame> received,
      BiConsumer<Integer, Reply> replied,
      IntConsumer lost) {
    this.config = config;
    this.environment = environment;
    this.maps = maps;
    this.loop = environment.gateway();
    this.received = received;
    this.replied = replied;
    this.lost = lost;
  }

  /** Sends a frame if it can, and returns whether the peer seems to be there. */
  boolean send(int node, Frame frame) {
    return !maps.current().isGone(node) && peers.computeIfAbsent(node, Peer::new).send(frame);
  }

  /** Whether a peer has stopped answering. */
  boolean isSuspect(int node) {
    Peer peer = peers.get(node);
    return (peer != null && peer.suspect) || maps.current().isGone(node);
  }

  /** Someone still waits for this peer, so find out if it has gone silent. */
  void watch(int node) {
    Peer peer = peers.get(node);
    if (peer != null && loop.nowMillis() >= peer.heardAt + FRESH_MILLIS) {
      peer.watch();
    }
  }

  long heardAt(int node) {
    Peer peer = peers.get(node);
    return peer == null ? Long.MIN_VALUE : peer.heardAt;
  }

  /** Asks for a sign of life, unless it still waits for the last. The number may be any. */
  void ping(int node) {
    if (node >= 0 && node < maps.current().nodes().size() && !maps.current().isGone(node)) {
      peers.computeIfAbsent(node, Peer::new).ping();
    }
  }

  /** From now on, takes turns at timing the round trips of its open links to other zones. */
  void keepTiming(BiConsumer<Integer, Long> listener) {
    if (timed == null) {
      timed = listener;
      loop.after(TIME_EVERY_MILLIS, this::timeSome);
    }
  }

  private void timeSome() {
    askSome(Peer::isInOtherZone);
    loop.after(TIME_EVERY_MILLIS, this::timeSome);
  }

  /** Those whose turn is longest ago. */
  private void askSome(Predicate<Peer> which) {
    peers.values().stream()
        .filter(peer -> peer.link != null && !peer.suspect && which.test(peer))
        .sorted(Comparator.comparingLong(peer -> peer.timedPing))
        .limit(TIMED_AT_ONCE)
        .forEach(Peer::time);
  }

  /**
   * Whether another gateway would not reach a suspect either, since this one is among the majority,
   * and all who were lately asked agree. One suspect stops no partition, and is not asked about.
   */
  boolean othersAgreeOn(int node) {
    ClusterMap map = maps.current();
    long size = IntStream.range(0, map.nodes().size()).filter(one -> !map.isGone(one)).count();
    if (suspectSince.size() < 2 || 2L * suspectSince.size() >= size) {
      return false;
    }
    long now = loop.nowMillis();
    if (now >= mayAskAt) {
      mayAskAt = now + TIME_EVERY_MILLIS;
      askSome(peer -> true);
    }
    List<Peer> witnesses =
        peers.values().stream().filter(peer -> !peer.suspect && now < peer.wordHoldsUntil).toList();
    return witnesses.size() >= MIN_WITNESSES
        && witnesses.stream().allMatch(peer -> peer.cannotReach.contains(node));
  }

  /** Any thread may call. */
  List<Integer> suspects() {
    return suspectSince.keySet().stream().sorted().toList();
  }

  /** Whether this node has tried some peers, and can reach none of them. */
  boolean areAllLost() {
    return !peers.isEmpty() && peers.values().stream().allMatch(peer -> peer.suspect);
  }

  /** The peers that have not answered for seconds. Any thread may call. */
  List<Integer> unreachable() {
    List<Integer> nodes = new ArrayList<>();
    suspectSince.forEach(
        (node, since) -> {
          if (loop.nowMillis() - since > UNREACHABLE_AFTER_MILLIS) {
            nodes.add(node);
          }
        });
    return nodes;
  }

  /** Hangs up on peers that have gone, or have a new address or new keys. */
  void adopt(ClusterMap map) {
    for (Peer peer : new ArrayList<>(peers.values())) {
      if (map.isGone(peer.node) || !map.nodes().get(peer.node).isSameHostAs(peer.entry)) {
        peers.remove(peer.node);
        suspectSince.remove(peer.node);
        peer.hangUp();
        lost.accept(peer.node);
      }
    }
  }

  private final class Peer implements Link.Listener {
    private final int node;
    private final ClusterMap.Node entry;
    private @Nullable Link link;
    private long mayDialAt = Long.MIN_VALUE;
    private boolean suspect;
    private boolean watching;
    private int silentChecks;
    private int patienceChecks;
    private long heardAt = Long.MIN_VALUE;
    private long pingedAt = Long.MIN_VALUE;
    private long bytesAtWatch;
    private long timedPing;
    private long timedAt;
    private List<Integer> cannotReach = List.of();
    private long wordHoldsUntil = Long.MIN_VALUE;

    /** The version of a map in which the peer did not find this node's key, or zero. */
    private long turnedAwayBy;

    Peer(int node) {
      this.node = node;
      this.entry = maps.current().nodes().get(node);
    }

    void hangUp() {
      if (link != null) {
        link.abort();
        link = null;
      }
    }

    boolean send(Frame frame) {
      if (link == null && loop.nowMillis() >= mayDialAt) {
        mayDialAt = loop.nowMillis() + MIN_DIAL_GAP_MILLIS;
        link =
            environment
                .dialer()
                .dial(entry.address(), entry.tlsPin(), new LoopListener(loop, this));
        if (turnedAwayBy != 0 && turnedAwayBy < maps.current().version()) {
          link.send(maps.update(turnedAwayBy).build());
          turnedAwayBy = 0;
        }
        link.send(Hellos.ofNode(config.self(), config.signer(), entry.tlsPin()));
        link.send(PING);
        silentChecks = 0;
        bytesAtWatch = 0;
      }
      if (link == null || link.queuedBytes() > MAX_BEHIND_BYTES) {
        return false;
      }
      link.send(frame);
      if (!frame.hasRelease() && !frame.hasBucketOffer()) { // Nothing answers those.
        watch();
      }
      return !suspect;
    }

    void ping() {
      if (link == null || heardAt >= pingedAt) {
        pingedAt = loop.nowMillis();
        send(PING);
      }
    }

    boolean isInOtherZone() {
      return !entry.zone().equals(maps.current().nodes().get(config.self()).zone());
    }

    void time() {
      timedPing = ++timedPings;
      timedAt = loop.nowMillis();
      requireNonNull(link).send(PING.toBuilder().setRequest(timedPing).build());
    }

    void watch() {
      if (!watching && link != null) {
        watching = true;
        patienceChecks =
            loop.nowMillis() < heardAt + STRANGER_AFTER_MILLIS
                ? SUSPECT_AFTER_CHECKS
                : SUSPECT_STRANGER_AFTER_CHECKS;
        silentChecks = 0;
        bytesAtWatch = link.bytesReceived();
        loop.after(CHECK_MILLIS, this::check);
      }
    }

    private void check() {
      if (link == null || link.bytesReceived() != bytesAtWatch) {
        watching = false;
        return;
      }
      link.send(PING);
      if (++silentChecks == patienceChecks) {
        lose("it does not answer");
      } else if (silentChecks == REDIAL_AFTER_CHECKS) {
        hangUp();
      }
      loop.after(CHECK_MILLIS, this::check);
    }

    private void lose(String reason) {
      if (!suspect) {
        environment.events().log("node " + node + " is unreachable: " + reason);
      }
      suspect = true;
      suspectSince.putIfAbsent(node, loop.nowMillis());
      lost.accept(node);
    }

    @Override
    public void opened(Link opened, Hash tlsPin) {}

    @Override
    public void received(Link from, Frame frame) {
      heardAt = loop.nowMillis();
      if (frame.getRefusal().getReason() == Refusal.Reason.UNAUTHENTICATED) {
        turnedAwayBy = frame.getMapVersion();
      } else {
        noteAnswer(from);
      }
      if (!frame.hasPulse() || frame.hasKnownRevocations()) {
        received.accept(node, frame);
      } else if (frame.getRequest() == timedPing && timedPing != 0) {
        cannotReach = frame.getPulse().getUnreachableList();
        wordHoldsUntil = heardAt + WORD_HOLDS_MILLIS;
        if (timed != null && isInOtherZone()) {
          timed.accept(node, heardAt - timedAt);
        }
      }
    }

    @Override
    public void received(Link from, Reply reply) {
      heardAt = loop.nowMillis();
      noteAnswer(from);
      replied.accept(node, reply);
    }

    private void noteAnswer(Link from) {
      if (suspect && from.equals(link)) {
        suspect = false;
        suspectSince.remove(node);
        environment.events().log("node " + node + " is reachable");
      }
    }

    @Override
    public void closed(Link closed, String reason) {
      if (closed.equals(link)) {
        link = null;
        lose(reason);
      }
    }
  }
}
