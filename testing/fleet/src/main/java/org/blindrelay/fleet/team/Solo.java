package org.blindrelay.fleet.team;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A team of one, who must post on a topic before collecting it. */
public final class Solo implements Team {
  private final Map<String, Object> posts = new ConcurrentHashMap<>();

  @Override
  public void post(String topic, Object value) {
    posts.put(topic, value);
  }

  @Override
  public void postUrgently(String topic, Object value) {
    post(topic, value);
  }

  @Override
  public <T> List<T> collect(String topic, Class<T> type) {
    return List.of(type.cast(requireNonNull(posts.get(topic))));
  }

  @Override
  public void postByKey(String topic, Map<Integer, ?> values) {
    values.forEach((key, value) -> post(topic + key, value));
  }

  @Override
  public <T> List<T> collect(String topic, List<Integer> keys, Class<T> type) {
    return keys.stream()
        .flatMap(key -> Stream.ofNullable(posts.get(topic + key)))
        .map(type::cast)
        .toList();
  }

  @Override
  public long noticeNanos() {
    return 0;
  }

  @Override
  public void meet(String topic) {}

  @Override
  public long lagNanos() {
    return 0;
  }

  @Override
  public void alignClock() {}

  @Override
  public long clockDoubtNanos() {
    return 0;
  }

  @Override
  public void close() {}
}
