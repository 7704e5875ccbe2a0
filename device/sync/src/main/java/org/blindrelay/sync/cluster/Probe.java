package org.blindrelay.sync.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Briefs;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.download.SignedRead;
import org.blindrelay.sync.download.UsualReplicas;
import org.blindrelay.sync.link.Connector;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Read;

/**
 * Asks whether stopped partitions serve again, with a read that lists nothing. Its answers are not
 * checked, since they decide only when to try a sync.
 */
final class Probe {
  private record Question(Ask ask, Quorums quorums, Set<Integer> answered) {}

  private final Calls.Group calls;

  /** {@code heard} gets each node that answers, and {@code back} runs if they make a quorum. */
  Probe(
      SyncHost host,
      Connector connector,
      Collection<Hash> spaces,
      IntConsumer heard,
      Runnable back) {
    calls = connector.calls.group(connector::send);
    Map<Integer, Hash> onePerPartition = new TreeMap<>();
    spaces.forEach(space -> onePerPartition.putIfAbsent(host.map().partitionNumber(space), space));
    List<Question> questions = new ArrayList<>();
    onePerPartition.forEach(
        (partition, space) -> {
          Quorums quorums = new Quorums(host.map(), partition);
          Ask.Builder ask = new UsualReplicas(host, quorums, connector.gateway()).ask(space);
          Briefs.add(ask, space, 0, 0);
          questions.add(new Question(ask.build(), quorums, new HashSet<>()));
        });
    for (List<Question> batch : SignedRead.batches(questions, Question::ask)) {
      Read.Builder read = Read.newBuilder();
      batch.forEach(one -> read.addAsks(one.ask));
      calls.ask(Frame.newBuilder().setRead(read), reply -> replied(batch, reply, heard, back));
    }
  }

  private static void replied(List<Question> batch, Frame reply, IntConsumer heard, Runnable back) {
    heard.accept(reply.getNode());
    for (Listing listing : reply.getAnswer().getListingsList()) {
      if (listing.getIndex() >= 0 && listing.getIndex() < batch.size()) {
        Question one = batch.get(listing.getIndex());
        one.answered.add(reply.getNode());
        if (one.quorums.canForm(slot -> one.answered.contains(one.quorums.members().get(slot)))) {
          back.run();
          return;
        }
      }
    }
  }

  void forget() {
    calls.forget();
  }
}
