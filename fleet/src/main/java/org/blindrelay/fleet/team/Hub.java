package org.blindrelay.fleet.team;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.host.Tasks;
import org.blindrelay.fleet.team.Channel.Kind;
import org.blindrelay.fleet.team.Channel.Message;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Disk;

/**
 * Where the workers of a run on many machines meet. It passes on their posts, lends them its clock
 * and gathers their records. It decides nothing, and carries none of the product's traffic. If one
 * worker is lost, the run fails for all.
 */
public final class Hub implements AutoCloseable {
  private static final int BACKLOG = 4096;

  /** One topic's posts, and their list once all are in. */
  private static final class Topic {
    final List<String> posts = new ArrayList<>();
    final CompletableFuture<Message> complete = new CompletableFuture<>();
  }

  private final ServerSocket listener;
  private final Hash token;
  private final int workers;
  private final Progress progress;
  private final Tasks threads = Tasks.unbounded();
  private final Map<String, Topic> topics = new ConcurrentHashMap<>();
  private final List<Channel> members = new ArrayList<>();
  private final List<Path> records = new ArrayList<>();
  private final CompletableFuture<List<Path>> outcome = new CompletableFuture<>();
  private volatile String lastTopic = "shares";
  private int thanked;

  public Hub(InetSocketAddress address, Hash token, int workers, Progress progress) {
    this.token = token;
    this.workers = workers;
    this.progress = progress;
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

  /** Serves until every worker has sent its record. Returns their files, in the directory. */
  public List<Path> serve(Path dir) {
    threads.start(() -> accept(dir));
    try {
      progress.showing(this::status, outcome::join);
      return outcome.join();
    } catch (CompletionException e) {
      String reason = String.valueOf(e.getCause() == null ? e : e.getCause().getMessage());
      Tasks.allAtOnce(members(), member -> send(member, new Message(Kind.FAILED, "", reason)));
      throw new BlindrelayException(reason, e);
    }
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
        threads.start(() -> talk(socket, dir));
      }
    } catch (IOException e) {
      fail("the hub cannot accept workers: " + e.getMessage());
    }
  }

  private void talk(Socket socket, Path dir) {
    boolean joined = false;
    try (Channel channel = new Channel(socket)) {
      if (!channel.isGreetedWith(token)) {
        channel.send(new Message(Kind.FAILED, "", "the hub has another kit; copy its kit here"));
      } else if (!join(channel)) {
        channel.send(
            new Message(Kind.FAILED, "", "the hub already has its " + workers + " workers"));
      } else {
        joined = true;
        keep(answerUntilRecord(channel), dir);
        channel.send(new Message(Kind.RECORD, "", ""));
        finishIfComplete();
      }
    } catch (IOException | BlindrelayException e) {
      if (joined) {
        String host = socket.getInetAddress().getHostAddress();
        fail("a worker on " + host + " stopped before its record was in (" + e + "); see its log");
      }
    }
  }

  private ByteBuffer answerUntilRecord(Channel channel) throws IOException {
    while (true) {
      Message message = channel.receive();
      switch (message.kind()) {
        case POST -> post(message.topic(), message.text());
        case COLLECT -> answerOnceComplete(channel, message.topic());
        case TIME -> channel.send(new Message(Kind.TIME, message.topic(), "" + Clock.now()));
        case RECORD, FAILED -> {
          return message.body();
        }
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed send shows in the channel's own thread.
  private void answerOnceComplete(Channel channel, String name) {
    topic(name).complete.thenAcceptAsync(all -> send(channel, all), threads::start);
  }

  private void post(String name, String json) {
    Topic topic = topic(name);
    lastTopic = name;
    synchronized (topic) {
      topic.posts.add(json);
      if (topic.posts.size() == workers) {
        progress.say(name);
        List<String> values = topic.posts.stream().filter(post -> !post.isEmpty()).toList();
        topic.complete.complete(new Message(Kind.COLLECT, name, values.toString()));
      }
    }
  }

  private synchronized boolean join(Channel channel) {
    return members.size() < workers && members.add(channel);
  }

  private synchronized void keep(ByteBuffer record, Path dir) {
    Path file = dir.resolve("record-" + records.size() + ".json.gz");
    Disk.attempt(
        "write",
        file,
        () -> {
          try (FileChannel out = FileChannel.open(file, CREATE_NEW, WRITE)) {
            while (record.hasRemaining()) {
              out.write(record);
            }
            return true;
          }
        });
    records.add(file);
  }

  private synchronized void finishIfComplete() {
    if (++thanked == workers) {
      outcome.complete(List.copyOf(records));
    }
  }

  private synchronized List<Channel> members() {
    return List.copyOf(members);
  }

  private String status() {
    String name = lastTopic;
    Topic topic = topic(name);
    int joined = members().size();
    synchronized (topic) {
      return "%d of %d workers joined; %d at \"%s\""
          .formatted(joined, workers, topic.posts.size(), name);
    }
  }

  private Topic topic(String name) {
    return topics.computeIfAbsent(name, unused -> new Topic());
  }

  private void fail(String reason) {
    outcome.completeExceptionally(new BlindrelayException(reason));
  }

  private static void send(Channel channel, Message message) {
    try {
      channel.send(message);
    } catch (IOException e) {
      channel.close();
    }
  }
}
