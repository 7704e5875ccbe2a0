package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.wire.AskNotices;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Notices;

/** After a restore, fills a replica's inboxes from every node's {@link GrantSurvey}. */
final class LostNotices {
  private static final int IDS_PER_NOTICE = 3;
  private static final int ASK_AGAIN_MILLIS = 500;

  /** So many requests to one node may be open, so that one that is slow to reply is still heard. */
  private static final int MAX_OPEN = 32;

  private final Replica replica;
  private final Set<Integer> asked = new HashSet<>();
  private final Set<Integer> heard = new HashSet<>();

  LostNotices(Replica replica) {
    this.replica = replica;
  }

  /** Starts to ask every node, and returns those that it has yet to hear in full. */
  List<Integer> askAll() {
    ClusterMap map = replica.shard.seats.map();
    List<Integer> left = new ArrayList<>();
    for (int node = 0; node < map.nodes().size(); node++) {
      if (!map.isGone(node) && !heard.contains(node)) {
        left.add(node);
        if (asked.add(node)) {
          new Inquiry(node).ask();
        }
      }
    }
    return left;
  }

  private final class Inquiry {
    private final int node;
    private final Calls.Group calls;
    private int taken;
    private int open;
    private long survey;

    Inquiry(int node) {
      this.node = node;
      this.calls = replica.shard.calls.group(frame -> replica.sendToPeer(node, frame));
    }

    void ask() {
      if (heard.contains(node) || replica.shard.seats.map().isGone(node)) {
        calls.forget();
        return;
      }
      if (++open > MAX_OPEN) {
        open = 1;
        calls.forget();
      }
      int from = taken;
      AskNotices request =
          AskNotices.newBuilder()
              .setGeneration(replica.quorums().generation())
              .setFrom(from)
              .build();
      if (node == replica.shard.host.config().self()) {
        replica
            .shard
            .host
            .grants()
            .answer(replica.partition, request, reply -> take(from, reply.getNotices()));
      } else {
        calls.ask(
            Frame.newBuilder().setAskNotices(request),
            reply -> {
              if (reply.hasNotices()) {
                replica.after(0, () -> take(from, reply.getNotices()));
              }
            });
      }
      replica.after(ASK_AGAIN_MILLIS, this::ask);
    }

    private void take(int from, Notices page) {
      if (from != taken || heard.contains(node)) {
        return;
      } else if (from > 0 && page.getSurvey() != survey) {
        taken = 0;
        return;
      }
      survey = page.getSurvey();
      VerifiedStore verifiedStore = replica.verifiedStore;
      List<Hash> ids = Wire.hashes(page.getIds());
      for (int i = 0; i + IDS_PER_NOTICE <= ids.size(); i += IDS_PER_NOTICE) {
        Notice notice =
            new Notice(PublicKey.fromBytes(ids.get(i).toBytes()), ids.get(i + 1), ids.get(i + 2));
        verifiedStore.admit(verifiedStore.verifier().verify(notice), new Batch());
        taken++;
      }
      if (!page.getMore()) {
        heard.add(node);
      }
    }
  }
}
