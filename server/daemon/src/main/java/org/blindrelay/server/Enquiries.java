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
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.membership.steward.Watch;
import org.blindrelay.reconcile.ClusterDiscovery;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.transport.TlsDialer;
import org.blindrelay.wire.control.Note;

/** A command's calls to the nodes, as the operator or as a node. For one thread; they block. */
public final class Enquiries implements AutoCloseable {
  private static final long CALL_MILLIS = 3000;
  private static final int SCOUT_EVERY_MILLIS = 10;

  private final ConfigStore configStore;
  private final CompletableFuture<Void> failed = new CompletableFuture<>();
  private final Loops loops = new Loops(failed::completeExceptionally);
  private final Loop loop = loops.add("operator");
  private final TlsDialer dialer = new TlsDialer(null);
  private final Caller calls;

  public Enquiries(int self, Signer signer, ConfigStore configStore) {
    this.configStore = configStore;
    this.calls = new Caller(loop, dialer, self, signer, configStore);
  }

  /**
   * Asks every node, again if that brings other nodes or keys to light. If none answers, it looks
   * for the cluster as a device does.
   */
  public Watch survey() {
    while (true) {
      ClusterMap asked = configStore.clusterConfig().map();
      Watch watch = surveyOnce();
      if (hasSameHosts(asked) && watch.replies().values().stream().allMatch(Note::hasFailure)) {
        clusterDiscovery();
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
    watch.add(new Watch(loop, calls, configStore, check));
    loop.execute(watch.get(0)::survey);
    loop.execute(check);
    return await(answered);
  }

  private boolean hasSameHosts(ClusterMap before) {
    ClusterMap after = configStore.clusterConfig().map();
    boolean same =
        before.generation() == after.generation() && before.nodes().size() == after.nodes().size();
    for (int node = 0; same && node < before.nodes().size(); node++) {
      same = before.nodes().get(node).isSameHostAs(after.nodes().get(node));
    }
    return same;
  }

  private void clusterDiscovery() {
    CompletableFuture<List<Integer>> found = new CompletableFuture<>();
    ClusterDiscovery.Seeker seeker =
        new ClusterDiscovery.Seeker() {
          @Override
          public ClusterMap map() {
            return configStore.map();
          }

          @Override
          public Random random() {
            return new SecureRandom();
          }

          @Override
          public void found(ClusterMap map, int node) {
            if (map.version() > configStore.clusterConfig().version()) {
              configStore.learn(map);
              found.complete(List.of(node));
            }
          }
        };
    ClusterDiscovery clusterDiscovery =
        new ClusterDiscovery(seeker, loop, dialer, SCOUT_EVERY_MILLIS);
    loop.execute(clusterDiscovery::start);
    long millis = CALL_MILLIS + (long) SCOUT_EVERY_MILLIS * configStore.map().nodes().size();
    Polling.until(Duration.ofMillis(millis), () -> found.isDone() || isResting(clusterDiscovery));
    loop.execute(clusterDiscovery::stop);
    found.getNow(List.of()).forEach(this::tell);
  }

  private boolean isResting(ClusterDiscovery clusterDiscovery) {
    return await(CompletableFuture.supplyAsync(clusterDiscovery::isResting, loop));
  }

  /** Leaves a node and this side with the newer of their charters, if it can be reached. */
  void tell(int node) {
    ask(List.of(node), Note.newBuilder().setSurvey(true));
  }

  public Map<Integer, Note> ask(List<Integer> nodes, Note.Builder request) {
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
