package org.blindrelay.fleet.team;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.team.Channel.Kind;
import org.blindrelay.fleet.team.Channel.Message;
import org.blindrelay.fleet.team.Member.Standing;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Where the workers of a run on many machines meet. It passes on their posts, lends them its clock
 * and gathers their records. It decides nothing, and carries none of the product's traffic.
 *
 * <p>Until all have joined, a lost worker can be started again. From then until time 0, the loss of
 * one with servers fails the run. Otherwise the others carry on, so that what they measure is kept,
 * and a worker that can resume is given time to.
 */
public final class Hub implements AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final long RESUME_NANOS = 300_000_000_000L;
  private static final long URGENT_NANOS = 2 * Member.LAG_NANOS;
  private static final String FINISHED = "finished";

  private final ServerSocket listener;
  private final Hash token;
  private final int workers;
  private final Progress progress;
  private final Board board;
  private final Tasks threads = Tasks.unbounded();
  private final Map<String, Channel> members = new HashMap<>();
  private final List<Path> records = new ArrayList<>();
  private final CompletableFuture<Boolean> failed = new CompletableFuture<>();

  public Hub(InetSocketAddress address, Hash token, int workers, Progress progress) {
    this.token = token;
    this.workers = workers;
    this.progress = progress;
    this.board = new Board(workers, progress::say);
    try {
      listener = new ServerSocket(address.getPort(), BACKLOG, address.getAddress());
    } catch (IOException e) {
      throw new BlindrelayException(
          "cannot listen on " + address + " (" + e.getMessage() + "); choose another address", e);
    }
  }

  public int port() {
    return listener.getLocalPort();
  }

  /**
   * Serves until every worker has sent its record or is lost. Returns the files of the records.
   *
   * @param absentees says who is missing, given the names of those who have joined
   */
  public List<Path> serve(Path dir, Function<List<String>, String> absentees) {
    threads.start(() -> accept(dir));
    try {
      progress.showing(
          () -> status(absentees), CompletableFuture.anyOf(board.posts(FINISHED), failed)::join);
    } catch (CompletionException e) {
      String reason = String.valueOf(e.getCause() == null ? e : e.getCause().getMessage());
      Tasks.allAtOnce(members(), member -> send(member, new Message(Kind.FAILED, "", reason)));
      throw new BlindrelayException(reason, e);
    }
    synchronized (this) {
      return List.copyOf(records);
    }
  }

  private String status(Function<List<String>, String> absentees) {
    List<String> joined;
    synchronized (this) {
      joined = List.copyOf(members.keySet());
    }
    String missing = joined.size() < workers ? absentees.apply(joined) : "";
    return joined.size()
        + " of "
        + workers
        + " workers joined"
        + (missing.isEmpty() ? "" : "; nobody has " + missing)
        + board.status(joined);
  }

  @Override
  public void close() {
    try {
      listener.close();
    } catch (IOException alreadyBroken) {
      // The descriptor is freed all the same.
    }
    members().forEach(Channel::close);
    threads.close();
  }

  private void accept(Path dir) {
    try {
      while (true) {
        Socket socket = listener.accept();
        threads.start(() -> greet(socket, dir));
      }
    } catch (IOException e) {
      fail("the hub cannot accept workers: " + e.getMessage());
    }
  }

  private void greet(Socket socket, Path dir) {
    try (Channel channel = new Channel(socket)) {
      if (!channel.isGreetedWith(token)) {
        channel.refuse("the hub has another kit; copy its kit here");
        return;
      }
      Message join = channel.receive();
      Standing standing = Standing.valueOf(join.text());
      String refusal = join(join.topic(), standing, channel);
      if (refusal == null) {
        talk(join.topic(), standing, channel, dir);
      } else {
        channel.refuse(refusal);
      }
    } catch (IOException stranger) {
      // It never joined, so nobody waits for it.
    }
  }

  private synchronized @Nullable String join(String worker, Standing standing, Channel channel) {
    Channel earlier = members.get(worker);
    if (standing == Standing.RESUMING && (earlier == null || !hasStarted())) {
      return "the hub has no run under way with " + worker + "; start a new one";
    }
    if (standing != Standing.RESUMING && (earlier != null || members.size() == workers)) {
      return "the hub already has " + (earlier == null ? "its " + workers + " workers" : worker);
    }
    members.put(worker, channel);
    if (earlier != null) {
      progress.say(worker + " is back");
      earlier.close();
    }
    return null;
  }

  private void talk(String worker, Standing standing, Channel channel, Path dir) {
    try {
      Message message = channel.receive();
      for (; message.kind() != Kind.RECORD; message = channel.receive()) {
        answer(worker, channel, message);
      }
      keep(message, dir);
      channel.send(new Message(Kind.RECORD, "", ""));
      board.post(worker, FINISHED, "");
    } catch (IOException e) {
      lose(worker, standing, channel, e);
    } catch (BlindrelayException e) {
      fail(String.valueOf(e.getMessage()));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed send shows in the channel's own thread.
  private void answer(String worker, Channel channel, Message message) throws IOException {
    String topic = message.topic();
    if (message.kind() == Kind.TIME) {
      channel.send(new Message(Kind.TIME, topic, String.valueOf(Clock.now())));
    } else if (message.kind() == Kind.COLLECT) {
      board
          .posts(topic)
          .thenAcceptAsync(
              all -> send(channel, new Message(Kind.COLLECT, topic, all)), threads::start);
    } else if (message.kind() == Kind.COLLECT_BY_KEY) {
      Runnable reply =
          () ->
              send(
                  channel,
                  new Message(Kind.COLLECT_BY_KEY, topic, board.postsByKey(topic, message.text())));
      board.posts(topic).thenRunAsync(reply, threads::start);
    } else if (message.kind() == Kind.POST_BY_KEY) {
      board.postByKey(worker, topic, message.text());
    } else if (board.post(worker, topic, message.text()) && message.kind() == Kind.URGENT_POST) {
      threads.start(
          () -> {
            Clock.sleepUntil(Clock.now() + URGENT_NANOS);
            board.close(topic);
          });
    }
  }

  private void lose(String worker, Standing standing, Channel channel, IOException cause) {
    String news = worker + " stopped before its record was in (" + cause + "); see its log";
    if (freePlaceOf(worker)) {
      progress.say(news + ", and start it again with a new directory");
    } else if (!hasStarted() && standing != Standing.DISPENSABLE) {
      fail(news);
    } else if (isCurrent(worker, channel)) {
      progress.say(news);
      boolean mayResume = standing == Standing.RESUMABLE || standing == Standing.RESUMING;
      Clock.sleepUntil(Clock.now() + (mayResume ? RESUME_NANOS : 0));
      if (isCurrent(worker, channel)) {
        board.drop(worker);
      }
    }
  }

  /** No topic closes until all have joined, so until then nothing depends on a worker. */
  private synchronized boolean freePlaceOf(String worker) {
    if (members.size() == workers) {
      return false;
    }
    members.remove(worker);
    board.forget(worker);
    return true;
  }

  private boolean hasStarted() {
    return board.posts(Team.TIME_ZERO).isDone();
  }

  private synchronized boolean isCurrent(String worker, Channel channel) {
    return channel.equals(members.get(worker));
  }

  private synchronized void keep(Message record, Path dir) {
    Path file = dir.resolve("record-" + records.size() + ".json.gz");
    records.add(Disk.attempt("write", file, () -> Files.write(file, record.body())));
  }

  private synchronized List<Channel> members() {
    return List.copyOf(members.values());
  }

  private void fail(String reason) {
    failed.completeExceptionally(new BlindrelayException(reason));
  }

  private static void send(Channel channel, Message message) {
    try {
      channel.send(message);
    } catch (IOException e) {
      channel.close();
    }
  }
}
