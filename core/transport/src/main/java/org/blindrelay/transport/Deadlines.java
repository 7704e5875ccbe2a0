package org.blindrelay.transport;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One link's time limits. One thread looks at every link each second, so a link sets no timer. Time
 * is counted in those looks, and a pause of this process is therefore blamed on nobody.
 */
final class Deadlines {
  private static final int FIRST_FRAME_SECONDS = 20;

  /** A dialler sends something at least this often. */
  private static final int SIGN_OF_LIFE_SECONDS = 30;

  /** How long a dead dialler may go unnoticed. */
  private static final int SILENCE_SECONDS = 80;

  /** A link that is finishing gives up if it has sent nothing for this long. */
  private static final int FINISH_STALL_SECONDS = 30;

  /** How long the other side has to read the last frames, or the reason for a refusal. */
  private static final int FINISH_LINGER_SECONDS = 30;

  private static final int REFUSAL_LINGER_SECONDS = 3;
  private static final int NEVER = Integer.MAX_VALUE;

  /** Guards itself and {@link #watching}. */
  private static final Set<Deadlines> WATCHED = new HashSet<>();

  private static boolean watching;

  private final FramedLink link;
  private final boolean accepted;
  private int now;
  private int dropAt;
  private boolean finishing;
  private long sent;
  private int sentAt;
  private long received;
  private int receivedAt;

  Deadlines(FramedLink link, boolean accepted) {
    this.link = link;
    this.accepted = accepted;
    this.dropAt = accepted ? FIRST_FRAME_SECONDS : NEVER;
  }

  void start() {
    synchronized (WATCHED) {
      WATCHED.add(this);
      if (!watching) {
        watching = true;
        LinkThreads.POOL.execute(Deadlines::watch);
      }
    }
  }

  void stop() {
    synchronized (WATCHED) {
      WATCHED.remove(this);
    }
  }

  synchronized void hasSpoken() {
    dropAt = NEVER;
  }

  synchronized void finishing() {
    finishing = true;
    sentAt = now;
  }

  synchronized void lingerAfterFinish() {
    dropAt = now + FINISH_LINGER_SECONDS;
  }

  synchronized void lingerAfterRefusal() {
    dropAt = now + REFUSAL_LINGER_SECONDS;
  }

  /** Another second has passed. */
  void tick() {
    String expired;
    boolean idle;
    synchronized (this) {
      expired = advance();
      idle = !accepted && now - sentAt >= SIGN_OF_LIFE_SECONDS;
    }
    if (!expired.isEmpty()) {
      link.drop(expired);
    } else if (idle) {
      link.showLife();
    }
  }

  /** Returns why the link's time is up, or nothing. */
  private String advance() {
    now++;
    if (link.bytesSent() != sent) {
      sent = link.bytesSent();
      sentAt = now;
    }
    if (link.bytesReceived() != received || link.isStopped()) {
      received = link.bytesReceived();
      receivedAt = now;
    }
    if (now >= dropAt) {
      return "the other side sent no frame in time";
    } else if (finishing && now - sentAt >= FINISH_STALL_SECONDS) {
      return "the other side stopped reading";
    }
    return accepted && now - receivedAt >= SILENCE_SECONDS ? "the other side has gone silent" : "";
  }

  private static void watch() {
    while (true) {
      LinkThreads.pause(1000);
      List<Deadlines> all;
      synchronized (WATCHED) {
        if (WATCHED.isEmpty()) {
          watching = false;
          return;
        }
        all = new ArrayList<>(WATCHED);
      }
      all.forEach(Deadlines::tick);
    }
  }
}
