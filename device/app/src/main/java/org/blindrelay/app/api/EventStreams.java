package org.blindrelay.app.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.HttpError.Code;
import org.blindrelay.app.http.Replies;
import org.blindrelay.client.Changes;
import org.blindrelay.client.Device;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.Listener;
import org.blindrelay.client.Space;
import org.blindrelay.client.Watch;
import org.blindrelay.format.Hash;

/**
 * Server-sent events: the device's status, and which documents have changed.
 *
 * <p>A space is listened to before a status first lists it, so whoever reads after that status
 * misses nothing. The device never waits for a reader: a stream that falls behind is ended.
 */
final class EventStreams {
  static final int MAX_STREAMS = 32;
  private static final int MAX_QUEUED_EVENTS = 256;
  private static final int HEARTBEAT_SECONDS = 5;
  private static final Map<String, String> HEADERS = Map.of("Content-Type", "text/event-stream");

  private record Changed(
      String space, List<DocumentChange> documents, String token, boolean restarted) {}

  private final Device device;
  private final Semaphore places = new Semaphore(MAX_STREAMS);
  private final Set<Stream> streams = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  EventStreams(Device device) {
    this.device = device;
  }

  /** Writes events until the reader leaves. */
  void stream(Call call, Supplier<SyncRoutes.Status> status) throws IOException {
    if (!places.tryAcquire()) {
      throw new HttpError(Code.BUSY, MAX_STREAMS + " event streams are open; close one");
    }
    Stream stream = new Stream();
    streams.add(stream);
    try {
      stream.run(call.stream(HEADERS), status);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      streams.remove(stream);
      places.release();
      stream.watches.values().forEach(Watch::close);
    }
  }

  void statusChanged() {
    streams.forEach(stream -> stream.news.release());
  }

  void close() {
    closed = true;
    statusChanged();
  }

  private final class Stream {
    final Semaphore news = new Semaphore(0);
    final Map<Hash, Watch> watches = new HashMap<>();
    private final Map<Hash, Follower> followers = new HashMap<>();
    private final Set<String> usedNames = new HashSet<>();
    private final BlockingQueue<Page> queue = new ArrayBlockingQueue<>(MAX_QUEUED_EVENTS);
    private volatile boolean broken;

    void run(OutputStream out, Supplier<SyncRoutes.Status> status)
        throws IOException, InterruptedException {
      SyncRoutes.Status told = null;
      while (!closed && !broken) {
        List<Page> pages = new ArrayList<>();
        queue.drainTo(pages); // First, so that no name below is older than they are.
        SyncRoutes.Status now = status.get();
        for (Space space : device.spaces()) {
          follow(space, told != null);
        }
        if (!now.equals(told)) {
          write(out, "status", now);
          told = now;
        }
        for (Page page : pages) {
          if (page.from.equals(followers.get(page.from.space.id()))) {
            write(out, "changes", page.event);
          }
        }
        out.flush();
        if (!news.tryAcquire(HEARTBEAT_SECONDS, TimeUnit.SECONDS)) {
          out.write(":\n\n".getBytes(UTF_8)); // Only a write finds out that the reader has left.
        }
        news.drainPermits();
      }
    }

    /** After the first event, all the documents of a space that is new or renamed are news. */
    private void follow(Space space, boolean isNews) {
      Follower earlier = followers.get(space.id());
      if (earlier != null && earlier.name.equals(space.name())) {
        return;
      }
      Follower follower = new Follower(space);
      followers.put(space.id(), follower);
      String token = null;
      if (!usedNames.add(follower.name)) {
        Changes first = space.changes(null, 1);
        token = first.token();
        follower.changed(
            new Changes(first.documents(), token, first.more(), true, first.warnings()));
      }
      Watch replaced =
          watches.put(space.id(), isNews ? space.listen(token, follower) : space.listen(follower));
      if (replaced != null) {
        replaced.close();
      }
    }

    private record Page(Follower from, Changed event) {}

    /** Listens to a space under one name. */
    private final class Follower implements Listener<Changes> {
      final Space space;
      final String name;

      Follower(Space space) {
        this.space = space;
        this.name = space.name();
      }

      @Override
      public void changed(Changes page) {
        Changed event = new Changed(name, page.documents(), page.token(), page.restarted());
        if (broken || !queue.offer(new Page(this, event))) {
          broken = true;
        }
        news.release();
      }

      @Override
      public void failed(RuntimeException e) {
        broken = true;
        news.release();
      }
    }

    private static void write(OutputStream out, String event, Object data) throws IOException {
      out.write(("event: " + event + "\ndata: " + Replies.json(data) + "\n\n").getBytes(UTF_8));
    }
  }
}
