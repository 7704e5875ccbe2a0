package org.blindrelay.membership.link;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.format.Build;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Proof;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls as a node or as the operator, over links that it opens when needed and closes when
 * idle. The certificate pinned in the map proves who answers. Charters ride along, both ways.
 */
public final class Caller implements Calls {
  /** Stands in for a node's number. */
  public static final int OPERATOR = -1;

  /** How a failure ends if nothing came back at all, not even a refusal. */
  public static final String SILENT = " does not answer";

  private static final long IDLE_MILLIS = 200_000;

  private record Pending(Consumer<Note> reply, Loop.Timer deadline) {}

  private final Loop loop;
  private final Dialer dialer;
  private final int self;
  private final Signer signer;
  private final ConfigStore configStore;
  private final Map<Integer, Line> lines = new HashMap<>();
  private long lastCall;

  public Caller(Loop loop, Dialer dialer, int self, Signer signer, ConfigStore configStore) {
    this.loop = loop;
    this.dialer = dialer;
    this.self = self;
    this.signer = signer;
    this.configStore = configStore;
  }

  @Override
  public void call(int node, Note.Builder request, long timeoutMillis, Consumer<Note> reply) {
    if (node >= configStore.map().nodes().size()) {
      loop.execute(() -> reply.accept(Calls.failure("the restored cluster lacks it").build()));
      return;
    }
    ClusterMap.Node entry = configStore.map().nodes().get(node);
    Line line = lines.get(node);
    if (line == null || !line.entry.isSameHostAs(entry)) {
      if (line != null) {
        line.link.abort();
      }
      line = new Line(node, entry);
      lines.put(node, line);
    }
    line.call(request, timeoutMillis, reply);
  }

  public void close() {
    List.copyOf(lines.values()).forEach(line -> line.link.abort());
  }

  private final class Line implements Link.Listener {
    private final int node;
    private final ClusterMap.Node entry;
    private final Link link;
    private final Pieces pieces = new Pieces();
    private final Map<Long, Pending> pending = new LinkedHashMap<>();
    private final List<Note.Builder> unsent = new ArrayList<>();
    private Loop.@Nullable Timer idle;
    private boolean proven;

    /** The version of the other side's charter, as far as is known. */
    private long theirs;

    Line(int node, ClusterMap.Node entry) {
      this.node = node;
      this.entry = entry;
      link = dialer.dial(entry.address(), entry.tlsPin(), new LoopListener(loop, this));
      Pieces.send(link, Note.newBuilder().setKnock(true));
    }

    void call(Note.Builder request, long timeoutMillis, Consumer<Note> reply) {
      long call = ++lastCall;
      long received = link.bytesReceived();
      pending.put(call, new Pending(reply, loop.after(timeoutMillis, () -> late(call, received))));
      if (idle != null) {
        idle.cancel();
      }
      idle = loop.after(IDLE_MILLIS, link::abort);
      if (proven) {
        send(request.clone().setCall(call));
      } else {
        unsent.add(request.clone().setCall(call));
      }
    }

    private void send(Note.Builder note) {
      Pieces.send(link, configStore.stamp(note, theirs));
      theirs = Math.max(theirs, note.getVersion());
    }

    private void late(long call, long receivedBefore) {
      String why = "node " + node + SILENT;
      if (link.bytesReceived() == receivedBefore) {
        end(Calls.failure(why).build());
      } else {
        answer(call, Calls.failure(why).build());
      }
    }

    private void answer(long call, Note reply) {
      Pending asked = pending.remove(call);
      if (asked != null) {
        asked.deadline.cancel();
        asked.reply.accept(reply);
      }
    }

    private void end(Note reply) {
      lines.remove(node, this);
      link.abort();
      if (idle != null) {
        idle.cancel();
      }
      List.copyOf(pending.keySet()).forEach(call -> answer(call, reply));
    }

    @Override
    public void opened(Link opened, Hash tlsPin) {}

    @Override
    public void received(Link from, Frame frame) {
      Note note;
      try {
        note = pieces.add(frame, Pieces.MAX_NOTE_BYTES);
      } catch (FormatException e) {
        end(Calls.failure("node " + node + " sent nonsense: " + e.getMessage()).build());
        return;
      }
      if (note == null) {
        return;
      }
      theirs = configStore.sharedWith(note);
      configStore.learnFrom(note);
      if (note.hasChallenge() && !proven) {
        prove(note);
      } else if (note.getCall() == 0) {
        end(note);
      } else {
        answer(note.getCall(), note);
      }
    }

    private void prove(Note challenge) {
      Hash digest = Pieces.proofDigest(entry.tlsPin(), challenge.getChallenge());
      Proof.Builder proof = Proof.newBuilder().setSignature(Wire.bytes(signer.sign(digest)));
      proof.setRelease(Build.VERSION);
      if (self != OPERATOR) {
        proof.setNode(self);
      }
      Pieces.send(link, configStore.stamp(Note.newBuilder().setProof(proof), Long.MAX_VALUE));
      proven = true;
      unsent.forEach(this::send);
      unsent.clear();
    }

    @Override
    public void closed(Link from, String reason) {
      end(Calls.failure("node " + node + " cannot be reached (" + reason + ")").build());
    }
  }
}
