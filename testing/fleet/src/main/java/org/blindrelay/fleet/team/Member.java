package org.blindrelay.fleet.team;

import com.google.gson.Gson;
import com.google.gson.reflect.TypeToken;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.team.Channel.Kind;
import org.blindrelay.fleet.team.Channel.Message;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Disk;
import org.jspecify.annotations.Nullable;

/** A worker's place in a team that meets at a {@link Hub}. */
public final class Member implements Team {
  static final long LAG_NANOS = 250_000_000;
  private static final long HEARTBEAT_NANOS = 5_000_000_000L;
  private static final long RETRY_NANOS = 500_000_000;
  private static final int JOIN_ATTEMPTS = 240;
  private static final long NOTICE_NANOS = 6_000_000_000L;
  private static final int CLOCK_PROBES = 32;
  private static final int REMEMBERED_PROBES = 6;
  private static final long SMALL_ERROR_NANOS = 2_000_000;
  private static final long MAX_PROBE_GAP_NANOS = 100_000_000;

  /** Two clocks are taken to part by at most one nanosecond in this many. */
  private static final int NANOS_PER_DRIFT = 20_000;

  /** Whether a worker can come back after it is lost. */
  public enum Standing {
    FINAL,
    /** It cannot, but it has no servers, so the others can go on without it. */
    DISPENSABLE,
    RESUMABLE,
    RESUMING
  }

  /** What the hub's clock showed at some {@link System#nanoTime}, give or take the error. */
  private record Probe(long theirs, long nanoTime, long error) {
    long ahead() {
      return theirs - Clock.fromNanoTime(nanoTime);
    }

    long errorAt(long now) {
      return error + (now - nanoTime) / NANOS_PER_DRIFT;
    }
  }

  private final Channel channel;
  private final Gson gson = new Gson();
  private final Tasks threads = Tasks.unbounded();
  private final Map<String, CompletableFuture<Message>> answers = new ConcurrentHashMap<>();
  private final AtomicInteger probes = new AtomicInteger();
  private final Deque<Probe> heartbeats = new ConcurrentLinkedDeque<>();
  private volatile @Nullable BlindrelayException failure;
  private volatile long alignmentError;

  private Member(Channel channel) {
    this.channel = channel;
  }

  /** Joins under a name that no other worker has. Waits up to two minutes for the hub. */
  public static Member join(InetSocketAddress hub, Hash token, String name, Standing standing) {
    for (int attempt = 1; ; attempt++) {
      try {
        Member member = new Member(new Channel(new Socket(hub.getAddress(), hub.getPort())));
        member.channel.greet(token);
        member.channel.send(new Message(Kind.JOIN, name, standing.name()));
        member.threads.start(member::listen);
        member.start();
        return member;
      } catch (IOException e) {
        if (attempt == JOIN_ATTEMPTS) {
          throw new BlindrelayException(
              "cannot reach the hub at " + hub + " (" + e.getMessage() + "); start 'fleet hub'", e);
        }
        Clock.sleepUntil(Clock.now() + RETRY_NANOS);
      }
    }
  }

  /** Learns at once if the hub turns this worker away. */
  private void start() {
    try {
      probe();
    } catch (BlindrelayException e) {
      close();
      throw e;
    }
    threads.start(
        () -> {
          while (true) {
            Clock.sleepUntil(Clock.now() + HEARTBEAT_NANOS);
            heartbeats.add(probe());
            if (heartbeats.size() > REMEMBERED_PROBES) {
              heartbeats.remove();
            }
          }
        });
  }

  @Override
  public void post(String topic, Object value) {
    send(new Message(Kind.POST, topic, gson.toJson(value)));
  }

  @Override
  public void postUrgently(String topic, Object value) {
    send(new Message(Kind.URGENT_POST, topic, gson.toJson(value)));
  }

  @Override
  public <T> List<T> collect(String topic, Class<T> type) {
    return askForList(new Message(Kind.COLLECT, topic, ""), type);
  }

  @Override
  public void postByKey(String topic, Map<Integer, ?> values) {
    StringBuilder lines = new StringBuilder();
    values.forEach((key, value) -> lines.append(key + " " + gson.toJson(value) + "\n"));
    send(new Message(Kind.POST_BY_KEY, topic, lines.toString()));
  }

  @Override
  public <T> List<T> collect(String topic, List<Integer> keys, Class<T> type) {
    String lines = keys.stream().map(key -> key + "\n").collect(Collectors.joining());
    return askForList(new Message(Kind.COLLECT_BY_KEY, topic, lines), type);
  }

  private <T> List<T> askForList(Message question, Class<T> type) {
    String json = ask(question).text();
    return gson.fromJson(json, TypeToken.getParameterized(List.class, type).getType());
  }

  @Override
  public long noticeNanos() {
    return NOTICE_NANOS;
  }

  @Override
  public void meet(String topic) {
    send(new Message(Kind.POST, topic, ""));
    ask(new Message(Kind.COLLECT, topic, ""));
  }

  @Override
  public long lagNanos() {
    return LAG_NANOS;
  }

  @Override
  public void alignClock() {
    Probe best = bestProbe();
    Clock.shift(best.ahead());
    alignmentError = best.errorAt(System.nanoTime());
  }

  /** Clocks drift steadily, so the difference is greatest at one end or the other. */
  @Override
  public long clockDoubtNanos() {
    Probe now = bestProbe();
    return Math.max(alignmentError, Math.abs(now.ahead()) + now.errorAt(System.nanoTime()));
  }

  /** Hands the hub a copy of this worker's record, which ends its part in the run. */
  public void deliver(Path record) {
    byte[] bytes = Disk.attempt("read", record, () -> Files.readAllBytes(record));
    ask(new Message(Kind.RECORD, "", bytes));
  }

  @Override
  public void close() {
    channel.close();
    threads.close();
  }

  /** All workers come here at once and crowd the hub, so a recent heartbeat often did better. */
  private Probe bestProbe() {
    List<Probe> taken = new ArrayList<>(heartbeats);
    for (int i = 1; ; i++) {
      taken.add(probe());
      long now = System.nanoTime();
      Probe best = Collections.min(taken, Comparator.comparingLong(one -> one.errorAt(now)));
      if (i == CLOCK_PROBES || best.errorAt(now) < SMALL_ERROR_NANOS) {
        return best;
      }
      Clock.sleepUntil(Clock.now() + ThreadLocalRandom.current().nextLong(MAX_PROBE_GAP_NANOS));
    }
  }

  private Probe probe() {
    Message question = new Message(Kind.TIME, "time " + probes.incrementAndGet(), "");
    long sent = System.nanoTime();
    long theirs = Long.parseLong(ask(question).text());
    long error = (System.nanoTime() - sent) / 2;
    return new Probe(theirs, sent + error, error);
  }

  private Message ask(Message question) {
    CompletableFuture<Message> answer = new CompletableFuture<>();
    answers.put(question.topic(), answer);
    send(question);
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw failed(e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    } finally {
      answers.remove(question.topic());
    }
  }

  private void send(Message message) {
    if (failure != null) {
      throw failed("");
    }
    try {
      channel.send(message);
    } catch (IOException e) {
      throw failed("the hub is gone (" + e + "); see its log");
    }
  }

  private void listen() {
    String reason;
    try {
      Message message = channel.receive();
      for (; message.kind() != Kind.FAILED; message = channel.receive()) {
        answers.getOrDefault(message.topic(), new CompletableFuture<>()).complete(message);
      }
      reason = message.text();
    } catch (IOException e) {
      reason = "the hub is gone (" + e + "); see its log";
    }
    BlindrelayException cause = failed(reason);
    answers.values().forEach(answer -> answer.completeExceptionally(cause));
  }

  /** Keeps the first reason, which is the true one. */
  private synchronized BlindrelayException failed(String reason) {
    if (failure == null) {
      failure = new BlindrelayException(reason);
    }
    return failure;
  }
}
