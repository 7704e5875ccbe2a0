package org.blindrelay.transport;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Outgoing;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * One end of a link: its queue, its limits and its way of ending. A subclass moves the bytes.
 *
 * <p>The listener hears one call at a time. The last is {@code closed}, which never comes from
 * inside a call to this link. The side that was dialled has the last word: it answers a goodbye
 * with its own, behind its queued frames. If it speaks first it keeps the socket for a while, since
 * closing one with unread bytes could destroy what it has just sent.
 */
public abstract class FramedLink implements Link {
  static final String ENDED = "the other side closed the link";
  private static final String FULL = "there are too many connections";

  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong received = new AtomicLong();
  private final @Nullable Acceptor acceptor;
  private final RecordReader reader;
  final Deadlines deadlines;

  /** Held during calls to the listener. */
  private final Object calls = new Object();

  private @Nullable Listener listener;
  private boolean spoken;
  private volatile boolean closed;

  /** This side dialled, and the other has said nothing since the handshake. */
  private volatile boolean unanswered;

  /** Guards the fields below. Nothing outside this class is called while it is held. */
  private final Queue<Outgoing> queue = new ArrayDeque<>();

  /** These leave before any in {@link #queue}. */
  private final Queue<Outgoing> ahead = new ArrayDeque<>(1);

  private long queuedBytes;
  private volatile long readLimit = Long.MAX_VALUE;
  private Runnable onReadLimit = () -> {};
  private volatile boolean stopped;
  private boolean writing;
  private boolean owesSignOfLife;
  private @Nullable String goodbye;
  private boolean saidGoodbye;
  private boolean heardGoodbye;

  /** The dialling end. */
  protected FramedLink(Listener listener) {
    this(listener, null);
  }

  /** The listening end, which gets its listener when it opens. */
  protected FramedLink(Acceptor acceptor) {
    this(null, acceptor);
  }

  private FramedLink(@Nullable Listener listener, @Nullable Acceptor acceptor) {
    this.listener = listener;
    this.acceptor = acceptor;
    this.reader =
        new RecordReader(
            acceptor != null, () -> readLimit != Long.MAX_VALUE, this::deliver, this::hearGoodbye);
    this.deadlines = new Deadlines(this, acceptor != null);
  }

  /** Sees to it that {@link #next} is called, once the link is open, until it returns null. */
  protected abstract void startWriting();

  /** Sees to it that {@link #write} is called in that time, unless writing starts before. */
  protected void writeWithin(int millis) {
    write();
  }

  /** Runs a task outside the current call. */
  protected abstract void later(Runnable task);

  /** Closes the socket, without blocking. May be called more than once, from any thread. */
  protected abstract void closeSocket();

  /** Whether replies go to the listener with their bodies unparsed. */
  protected boolean relaysReplies() {
    return false;
  }

  /** Called after the listener has taken a frame, or else a reply, of about this much memory. */
  protected void delivered(@Nullable Frame frame, int weight) {}

  /** Called, on any thread, once more may be read after {@link #mayRead} has returned zero. */
  protected void resumeReading() {}

  /** Starts the link's clocks, and returns whether there is room for it. Call this first. */
  protected final boolean begin() {
    deadlines.start();
    if (acceptor != null && !acceptor.admit(this)) {
      drop(FULL);
    }
    return !closed;
  }

  /** The listening end has answered the handshake's first message. */
  protected final void answeredHandshake() {
    if (acceptor != null) {
      acceptor.hasAnswered(this);
    }
  }

  /** The handshake is over. */
  protected final void open(Hash tlsPin) {
    unanswered = acceptor == null;
    synchronized (calls) {
      if (!closed) {
        try {
          listener = acceptor == null ? listener : acceptor.newListener();
          if (listener != null) {
            listener.opened(this, tlsPin);
          }
        } catch (RuntimeException e) {
          drop("the link's listener failed: " + e);
        }
      }
    }
  }

  /** Takes the next bytes that the other side sent. Once closed, the link ignores them. */
  protected final void take(ByteBuffer plain) {
    if (unanswered && plain.hasRemaining()) {
      unanswered = false;
    }
    try {
      if (!closed) {
        reader.read(plain);
      }
    } catch (FormatException e) {
      refuse(String.valueOf(e.getMessage()));
    }
  }

  /** What to write next, given that all earlier records have been written. */
  protected final @Nullable Records next() {
    boolean over;
    synchronized (queue) {
      if (!saidGoodbye && (hasFrames() || goodbye != null || owesSignOfLife)) {
        return dequeue();
      }
      writing = false;
      if (!saidGoodbye || acceptor == null) {
        return null;
      }
      over = heardGoodbye;
    }
    if (over) {
      drop(ENDED);
    } else if (close("this side finished the link")) {
      deadlines.lingerAfterFinish();
    }
    return null;
  }

  @Override
  public final long queuedBytes() {
    synchronized (queue) {
      return queuedBytes;
    }
  }

  @Override
  public final long arrivingBytes() {
    return reader.arrivingBytes();
  }

  @Override
  public final void readUpTo(long limit, Runnable reached) {
    synchronized (queue) {
      readLimit = closed ? Long.MAX_VALUE : limit;
      onReadLimit = reached;
      if (!stopped || readLimit <= received.get()) {
        return;
      }
      stopped = false;
    }
    resumeReading();
  }

  /** How much may be read now that there is something. After zero, await {@link #resumeReading}. */
  protected final long mayRead() {
    Runnable reached;
    synchronized (queue) {
      if (readLimit > received.get()) {
        return readLimit - received.get();
      }
      stopped = true;
      reached = onReadLimit;
    }
    reached.run();
    return 0;
  }

  /** Whether the other side's silence is this side's doing. */
  final boolean isStopped() {
    return stopped;
  }

  private boolean hasFrames() {
    return !queue.isEmpty() || !ahead.isEmpty();
  }

  private Records dequeue() {
    Records records = new Records();
    owesSignOfLife = false;
    while (!records.isFull() && hasFrames()) {
      Outgoing frame = (ahead.isEmpty() ? queue : ahead).remove();
      queuedBytes -= weight(frame.size());
      records.add(frame);
    }
    if (!hasFrames() && goodbye != null) {
      records.addGoodbye(goodbye);
      saidGoodbye = true;
    }
    return records;
  }

  @Override
  public final void send(Frame frame) {
    enqueue(Outgoing.of(frame), queue, 0);
  }

  @Override
  public final void send(Reply reply) {
    enqueue(reply, queue, reply.mayWaitMillis());
  }

  @Override
  public final void sendAhead(Reply reply) {
    enqueue(reply, ahead, reply.mayWaitMillis());
  }

  private void enqueue(Outgoing frame, Queue<Outgoing> line, int mayWaitMillis) {
    int size = frame.size();
    if (size > MAX_FRAME_BYTES) {
      drop("a frame to send is over the limit of 1 MiB");
      return;
    }
    boolean overflows;
    boolean waits;
    synchronized (queue) {
      if (closed || goodbye != null) {
        return;
      }
      line.add(frame);
      queuedBytes += weight(size);
      overflows = queuedBytes > MAX_QUEUED_BYTES;
      waits = mayWaitMillis > 0 && !writing && queuedBytes < FULL_WRITE_BYTES;
    }
    if (overflows) {
      drop("the other side has fallen 64 MiB behind");
    } else if (waits) {
      writeWithin(mayWaitMillis);
    } else {
      write();
    }
  }

  @Override
  public final void finish() {
    synchronized (queue) {
      if (closed || goodbye != null) {
        return;
      }
      goodbye = "";
    }
    deadlines.finishing();
    write();
  }

  @Override
  public final void abort() {
    drop("this side closed the link");
  }

  final void showLife() {
    synchronized (queue) {
      owesSignOfLife = true;
    }
    write();
  }

  /** Ends the link because its socket has failed or, given null, has reached its end. */
  protected final void fail(@Nullable Exception failure) {
    drop(
        reasonOf(failure)
            + (unanswered ? " before any answer. If that goes on, " + OTHER_PROTOCOL : ""));
  }

  /** The words of the deepest cause that has any. */
  static String reasonOf(@Nullable Exception failure) {
    String reason = ENDED;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      reason = cause.getMessage() == null ? reason : cause.getMessage();
    }
    return reason;
  }

  /** Whether the listener will hear of no more frames. */
  protected final boolean hasEnded() {
    return closed;
  }

  /** Ends the link and frees its socket, now. */
  protected final void drop(String reason) {
    close(reason);
    deadlines.stop();
    if (acceptor != null) {
      acceptor.leave(this);
    }
    closeSocket();
  }

  protected final void countSent(int bytes) {
    sent.addAndGet(bytes);
  }

  protected final void countReceived(int bytes) {
    received.addAndGet(bytes);
  }

  @Override
  public final long bytesSent() {
    return sent.get();
  }

  @Override
  public final long bytesReceived() {
    return received.get();
  }

  /** About how much memory a frame holds, so that empty ones count too. */
  private static int weight(int frameBytes) {
    return frameBytes + 128;
  }

  /** Has all that is queued written. */
  protected final void write() {
    synchronized (queue) {
      if (writing) {
        return;
      }
      writing = true;
    }
    startWriting();
  }

  private void deliver(byte[] encoded) {
    Reply reply = acceptor == null && relaysReplies() ? Reply.read(encoded) : null;
    Frame frame = reply == null ? Wire.frame(encoded) : null;
    synchronized (calls) {
      if (closed || listener == null) {
        return;
      }
      if (!spoken && acceptor != null && frame != null) {
        spoken = true;
        deadlines.hasSpoken();
        if (!acceptor.hasSpoken(this, frame)) {
          refuse(FULL);
          return;
        }
      }
      try {
        if (frame != null) {
          listener.received(this, frame);
        } else if (reply != null) {
          listener.received(this, reply);
        }
      } catch (RuntimeException e) {
        drop("the link's listener failed: " + e);
      }
    }
    delivered(frame, weight(encoded.length));
  }

  private void hearGoodbye(String reason) {
    synchronized (queue) {
      heardGoodbye = true;
    }
    if (acceptor != null && reason.isEmpty()) {
      finish();
    } else {
      drop(reason.isEmpty() ? ENDED : reason);
    }
  }

  private void refuse(String reason) {
    if (acceptor == null) {
      drop(reason);
    } else if (close(reason)) {
      synchronized (queue) {
        goodbye = reason;
      }
      deadlines.lingerAfterRefusal();
      write();
    }
  }

  /** Tells the listener, and returns false if that has been done before. */
  private boolean close(String reason) {
    synchronized (queue) {
      if (closed) {
        return false;
      }
      closed = true;
      queue.clear();
      ahead.clear();
      queuedBytes = 0;
    }
    readUpTo(Long.MAX_VALUE, () -> {});
    later(
        () -> {
          synchronized (calls) {
            if (listener != null) {
              listener.closed(this, reason);
              listener = null; // TLS's finalizer keeps this link, and would keep a whole device.
            }
          }
        });
    return true;
  }
}
