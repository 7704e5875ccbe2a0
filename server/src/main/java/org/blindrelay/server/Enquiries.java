package org.blindrelay.server;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.link.Caller;
import org.blindrelay.membership.link.Knowledge;
import org.blindrelay.membership.steward.Watch;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Scout;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.control.Note;

/** A command's calls to the nodes, as the operator or as a node. For one thread; they block. */
final class Enquiries implements AutoCloseable {
  private static final long CALL_MILLIS = 3000;
  private static final int SCOUT_EVERY_MILLIS = 10;

  private final Knowledge knowledge;
  private final CompletableFuture<Void> failed = new CompletableFuture<>();
  private final Loops loops = new Loops(failed::completeExceptionally);
  private final Loop loop = loops.add("operator");
  private final TlsDialer dialer = new TlsDialer(null);
  private final Caller calls;

  Enquiries(int self, Signer signer, Knowledge knowledge) {
    this.knowledge = knowledge;
    this.calls = new Caller(loop, dialer, self, signer, knowledge);
  }

  /**
   * Asks every node, again if that brings other nodes or keys to light. If none answers, it looks
   * for the cluster as a device does.
   */
  Watch survey() {
    while (true) {
      ClusterMap asked = knowledge.charter().map();
      Watch watch = surveyOnce();
      if (hasSameHosts(asked) && watch.replies().values().stream().allMatch(Note::hasFailure)) {
        scout();
      }
      if (hasSameHosts(asked)) {
        return watch;
      }
    }
  }

  private Watch surveyOnce() {
    CompletableFuture<Watch> answered = new CompletableFuture<>();
    List<Watch> watch = new ArrayList<>();
    Runnable check =
        () -> {
          if (watch.get(0).isIdle()) {
            answered.complete(watch.get(0));
          }
        };
    watch.add(new Watch(loop, calls, knowledge, check));
    loop.execute(watch.get(0)::survey);
    loop.execute(check);
    return await(answered);
  }

  private boolean hasSameHosts(ClusterMap before) {
    ClusterMap after = knowledge.charter().map();
    boolean same =
        before.generation() == after.generation() && before.nodes().size() == after.nodes().size();
    for (int node = 0; same && node < before.nodes().size(); node++) {
      same = before.nodes().get(node).isSameHostAs(after.nodes().get(node));
    }
    return same;
  }

  private void scout() {
    CompletableFuture<List<Integer>> found = new CompletableFuture<>();
    Scout.Seeker seeker =
        new Scout.Seeker() {
          @Override
          public ClusterMap map() {
            return knowledge.map();
          }

          @Override
          public Random random() {
            return new SecureRandom();
          }

          @Override
          public void found(ClusterMap map, int node) {
            if (map.version() > knowledge.charter().version()) {
              knowledge.learn(map);
              found.complete(List.of(node));
            }
          }
        };
    Scout scout = new Scout(seeker, loop, dialer, SCOUT_EVERY_MILLIS);
    loop.execute(scout::start);
    long millis = CALL_MILLIS + (long) SCOUT_EVERY_MILLIS * knowledge.map().nodes().size();
    Polling.until(Duration.ofMillis(millis), () -> found.isDone() || isResting(scout));
    loop.execute(scout::stop);
    found.getNow(List.of()).forEach(this::tell);
  }

  private boolean isResting(Scout scout) {
    return await(CompletableFuture.supplyAsync(scout::isResting, loop));
  }

  /** Leaves a node and this side with the newer of their charters, if it can be reached. */
  void tell(int node) {
    ask(List.of(node), Note.newBuilder().setSurvey(true));
  }

  Map<Integer, Note> ask(List<Integer> nodes, Note.Builder request) {
    Map<Integer, Note> replies = new TreeMap<>();
    CompletableFuture<Map<Integer, Note>> answered = new CompletableFuture<>();
    for (int node : nodes) {
      Consumer<Note> collect =
          reply -> {
            replies.put(node, reply);
            if (replies.size() == nodes.size()) {
              answered.complete(replies);
            }
          };
      loop.execute(() -> calls.call(node, request, CALL_MILLIS, collect));
    }
    return await(answered);
  }

  private <T> T await(CompletableFuture<T> future) {
    Polling.result(CompletableFuture.anyOf(future, failed));
    return future.join();
  }

  @Override
  public void close() {
    loops.stop();
    calls.close();
  }
}
