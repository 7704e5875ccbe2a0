package org.blindrelay.fleet.team;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.blindrelay.fleet.host.Clock;

/**
 * The workers' posts, by topic. A topic closes once, when every worker that is still expected has
 * posted or when it is closed early, so all who read it see the same list. Thread-safe.
 */
final class Board {
  private static final int MAX_NAMES = 4;

  private static final class Topic {
    final Map<String, String> posts = new LinkedHashMap<>();
    final Map<String, List<String>> byKey = new HashMap<>();
    long firstPostAt = Clock.now();
    final CompletableFuture<String> closed = new CompletableFuture<>();
  }

  private final int workers;
  private final Consumer<String> onClose;
  private final Map<String, Topic> topics = new HashMap<>();
  private final Set<String> dropped = new HashSet<>();
  private String lastTopic = "";
  private long lastClosedAt = Clock.now();

  Board(int workers, Consumer<String> onClose) {
    this.workers = workers;
    this.onClose = onClose;
  }

  /** Takes JSON, or an empty text for nothing. Returns whether it was the topic's first post. */
  synchronized boolean post(String worker, String name, String json) {
    Topic topic = topic(name);
    boolean first = topic.posts.isEmpty();
    lastTopic = name;
    topic.firstPostAt = first ? Clock.now() : topic.firstPostAt;
    topic.posts.put(worker, json);
    closeIfComplete(name);
    return first;
  }

  /** Takes a line for each key: the key, a space, and JSON. */
  synchronized void postByKey(String worker, String name, String lines) {
    for (String line : lines.lines().toList()) {
      int end = line.indexOf(' ');
      topic(name)
          .byKey
          .computeIfAbsent(line.substring(0, end), key -> new ArrayList<>())
          .add(line.substring(end + 1));
    }
    post(worker, name, "");
  }

  /** What has been posted under the keys that the lines name, as a JSON list. */
  synchronized String postsByKey(String name, String lines) {
    Map<String, List<String>> byKey = topic(name).byKey;
    return lines
        .lines()
        .flatMap(key -> byKey.getOrDefault(key, List.of()).stream())
        .toList()
        .toString();
  }

  /** The topic's posts as a JSON list, once it has closed. */
  synchronized CompletableFuture<String> posts(String name) {
    return topic(name).closed;
  }

  synchronized void close(String name) {
    Topic topic = topic(name);
    if (!topic.closed.isDone()) {
      long now = Clock.now();

      onClose.accept(
          String.format(
              Locale.ROOT,
              "%s: %.1f s after the last step, and %.1f s after the first worker got there",
              name,
              (now - lastClosedAt) / 1e9,
              (now - topic.firstPostAt) / 1e9));
      lastClosedAt = now;
      topic.closed.complete(
          topic.posts.values().stream().filter(post -> !post.isEmpty()).toList().toString());
    }
  }

  /** Stops waiting for a worker. */
  synchronized void drop(String worker) {
    dropped.add(worker);
    Set.copyOf(topics.keySet()).forEach(this::closeIfComplete);
  }

  /** Takes back a worker's posts, so that another can take its place. */
  synchronized void forget(String worker) {
    topics.values().forEach(topic -> topic.posts.remove(worker));
  }

  /** Which of these workers the others are waiting for. */
  synchronized String status(Collection<String> joined) {
    if (lastTopic.isEmpty() || topic(lastTopic).closed.isDone()) {
      return "";
    }
    Map<String, String> posts = topic(lastTopic).posts;
    List<String> late =
        joined.stream()
            .filter(one -> !posts.containsKey(one) && !dropped.contains(one))
            .sorted()
            .toList();
    String some = String.join(", ", late.subList(0, Math.min(late.size(), MAX_NAMES)));
    return "; "
        + posts.size()
        + " at "
        + lastTopic
        + (late.isEmpty() ? "" : "; waiting for " + some)
        + (late.size() > MAX_NAMES ? " and " + (late.size() - MAX_NAMES) + " more" : "");
  }

  private void closeIfComplete(String name) {
    Map<String, String> posts = topic(name).posts;
    long excused = dropped.stream().filter(worker -> !posts.containsKey(worker)).count();
    if (posts.size() + excused >= workers) {
      close(name);
    }
  }

  private Topic topic(String name) {
    return topics.computeIfAbsent(name, unused -> new Topic());
  }
}
