package org.blindrelay.fleet.team;

import java.util.List;
import java.util.Map;

/**
 * The workers of one run, as one of them sees the others. Every worker posts once on each topic.
 * Thread-safe.
 */
public interface Team extends AutoCloseable {
  /** The topic on which the workers agree when the timed phase starts. */
  String TIME_ZERO = "time 0";

  void post(String topic, Object value);

  /** Posts on a topic that closes soon after its first post, whoever is still missing. */
  void postUrgently(String topic, Object value);

  /** Waits until every worker has posted on the topic, and returns what they posted. */
  <T> List<T> collect(String topic, Class<T> type);

  /** Posts something for each of several keys, for those who need only a few of them. */
  void postByKey(String topic, Map<Integer, ?> values);

  /** Waits until every worker has posted by key on the topic, and returns what has these keys. */
  <T> List<T> collect(String topic, List<Integer> keys, Class<T> type);

  /** Waits until every worker has come this far. */
  void meet(String topic);

  /** Time that news needs to reach all workers. */
  long lagNanos();

  /** How long before time 0 it is agreed. The servers idle meanwhile. */
  long noticeNanos();

  /** Sets this worker's clock to the team's. Call it before noting any time that counts. */
  void alignClock();

  /** How far this worker's clock may have been from the team's since it was aligned. */
  long clockDoubtNanos();

  @Override
  void close();
}
