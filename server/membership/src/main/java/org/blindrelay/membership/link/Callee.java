package org.blindrelay.membership.link;

import com.google.protobuf.ByteString;
import java.util.Random;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.control.Note;
import org.blindrelay.wire.control.Proof;
import org.jspecify.annotations.Nullable;

/**
 * One incoming control link. It serves nothing until the caller has signed a fresh challenge with
 * the operator's key or a present node's, and no longer than that key stays in the map.
 */
public final class Callee implements Link.Listener {
  /** Why a node answers no call. Anybody may be told these. */
  public static final String FOLDER_FAILS = "cannot keep the cluster's map in its folder";

  public static final String HIT_A_BUG = "has hit a bug in keeping the cluster's map";

  private static final int CHALLENGE_BYTES = 32;
  private static final int MAX_UNPROVEN_BYTES = 256;
  private static final long PROOF_LIMIT_MILLIS = 10_000;

  /** What serves proven callers. */
  public interface Service {
    /** The caller is a node's number, or {@link Caller#OPERATOR}. */
    void serve(int caller, Note request, Consumer<Note.Builder> reply);

    /** Someone unknown claims to have a newer charter, which might name them. */
    void mayBeBehind();

    /** A restored node does not: the operator's folder may have the map of a lost cluster. */
    default boolean learnsFromOperator() {
      return true;
    }
  }

  private final Loop loop;
  private final ConfigStore configStore;
  private final Hash tlsPin;
  private final ByteString challenge;
  private final Service service;
  private final Pieces pieces = new Pieces();
  private Loop.@Nullable Timer deadline;
  private @Nullable PublicKey proven;
  private int caller;
  private boolean turnedAway;

  public Callee(Loop loop, ConfigStore configStore, Hash tlsPin, Random random, Service service) {
    this.loop = loop;
    this.configStore = configStore;
    this.tlsPin = tlsPin;
    this.service = service;
    byte[] bytes = new byte[CHALLENGE_BYTES];
    random.nextBytes(bytes);
    this.challenge = Wire.bytes(bytes);
  }

  /** Fails all of a caller's calls with one of those reasons. Any thread may call. */
  public static void giveUp(Link link, String why) {
    Pieces.send(link, Calls.failure(why));
    link.finish();
  }

  @Override
  public void opened(Link link, Hash pin) {
    deadline = loop.after(PROOF_LIMIT_MILLIS, link::abort);
  }

  @Override
  public void received(Link link, Frame frame) {
    if (turnedAway) {
      return;
    }
    Note note;
    try {
      note = pieces.add(frame, proven == null ? MAX_UNPROVEN_BYTES : Pieces.MAX_NOTE_BYTES);
    } catch (FormatException e) {
      turnAway(link, Long.MAX_VALUE, String.valueOf(e.getMessage()));
      return;
    }
    if (note == null) {
      return;
    }
    if (proven != null) {
      serve(link, note, proven);
    } else if (note.hasKnock()) {
      Pieces.send(
          link, configStore.stamp(Note.newBuilder().setChallenge(challenge), Long.MAX_VALUE));
    } else {
      check(link, note);
    }
  }

  private void check(Link link, Note note) {
    Proof proof = note.getProof();
    caller = proof.hasNode() ? proof.getNode() : Caller.OPERATOR;
    PublicKey key = keyOf(caller);
    Hash digest = Pieces.proofDigest(tlsPin, challenge);
    if (key != null && key.signed(digest, proof.getSignature().toByteArray())) {
      proven = key;
      cancelDeadline();
    } else if (caller == Caller.OPERATOR) {
      turnAway(link, Long.MAX_VALUE, "that is not this cluster's operator key");
    } else {
      if (note.getVersion() > configStore.clusterConfig().version()) {
        service.mayBeBehind();
      }
      // The map is public. With it, a node that was away learns that it has left, or has new keys.
      turnAway(
          link, configStore.sharedWith(note), "the caller's key is not that of a node in the map");
    }
  }

  private void serve(Link link, Note note, PublicKey key) {
    if (!key.equals(keyOf(caller))) {
      turnAway(link, configStore.sharedWith(note), "the caller's key is no longer in the map");
      return;
    }
    if (caller != Caller.OPERATOR || service.learnsFromOperator()) {
      configStore.learnFrom(note);
    }
    service.serve(
        caller,
        note,
        reply ->
            Pieces.send(
                link,
                configStore.stamp(reply.setCall(note.getCall()), configStore.sharedWith(note))));
  }

  private @Nullable PublicKey keyOf(int who) {
    ClusterMap map = configStore.map();
    if (who == Caller.OPERATOR) {
      return map.cluster();
    }
    boolean present = who >= 0 && who < map.nodes().size() && !map.isGone(who);
    return present ? map.nodes().get(who).key() : null;
  }

  private void turnAway(Link link, long theirVersion, String why) {
    turnedAway = true;
    Pieces.send(link, configStore.stamp(Note.newBuilder().setRefusal(why), theirVersion));
    link.finish();
  }

  private void cancelDeadline() {
    if (deadline != null) {
      deadline.cancel();
    }
  }

  @Override
  public void closed(Link link, String reason) {
    cancelDeadline();
  }
}
