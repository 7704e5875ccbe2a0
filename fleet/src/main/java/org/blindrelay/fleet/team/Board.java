package org.blindrelay.fleet.team;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The workers' posts, by topic. A topic closes once, when every worker that is still expected has
 * posted or when it is closed early, so all who read it see the same list. Thread-safe.
 */
final class Board {
  private static final class Topic {
    final Map<String, String> posts = new LinkedHashMap<>();
    final CompletableFuture<String> closed = new CompletableFuture<>();
  }

  private final int workers;
  private final Consumer<String> onClose;
  private final Map<String, Topic> topics = new HashMap<>();
  private final Set<String> dropped = new HashSet<>();
  private String lastTopic = "";

  Board(int workers, Consumer<String> onClose) {
    this.workers = workers;
    this.onClose = onClose;
  }

  /** Takes JSON, or an empty text for nothing. Returns whether it was the topic's first post. */
  synchronized boolean post(String worker, String name, String json) {
    Topic topic = topic(name);
    boolean first = topic.posts.isEmpty();
    lastTopic = name;
    topic.posts.put(worker, json);
    closeIfComplete(name);
    return first;
  }

  /** The topic's posts as a JSON list, once it has closed. */
  synchronized CompletableFuture<String> posts(String name) {
    return topic(name).closed;
  }

  synchronized void close(String name) {
    Topic topic = topic(name);
    if (!topic.closed.isDone()) {
      onClose.accept(name);
      topic.closed.complete(
          topic.posts.values().stream().filter(post -> !post.isEmpty()).toList().toString());
    }
  }

  /** Stops waiting for a worker. */
  synchronized void drop(String worker) {
    dropped.add(worker);
    Set.copyOf(topics.keySet()).forEach(this::closeIfComplete);
  }

  synchronized String status() {
    return lastTopic.isEmpty() ? "" : "; " + topic(lastTopic).posts.size() + " at " + lastTopic;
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
