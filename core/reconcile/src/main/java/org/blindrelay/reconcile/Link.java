package org.blindrelay.reconcile;

import org.blindrelay.format.Build;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.wire.Frame;

/** One connection. All methods are thread-safe, and none blocks. */
public interface Link {
  int MAX_FRAME_BYTES = 1024 * 1024;

  /** A link closes itself rather than queue more than this for a reader that does not keep up. */
  int MAX_QUEUED_BYTES = 64 * 1024 * 1024;

  /** One whole TLS record. Gathering more for one write would save little. */
  int FULL_WRITE_BYTES = 16 << 10;

  /** Ends the reason for a close, if the other side showed its certificate but no frame of ours. */
  String OTHER_PROTOCOL =
      "one side has blindrelay "
          + Build.VERSION
          + " and the other another protocol; upgrade the older to the same version";

  /** In the reason for a close, if the other side's certificate was not the pinned one. */
  String OTHER_CERTIFICATE = "its certificate is not the one in the cluster map";

  /** Hears about one link, one call at a time, on any thread. It must not block for long. */
  interface Listener {
    /**
     * The link can carry frames.
     *
     * @param tlsPin the hash of the certificate of the side that was dialled
     */
    void opened(Link link, Hash tlsPin);

    void received(Link link, Frame frame);

    /** A link that was dialled may hand over a reply without having parsed its body. */
    default void received(Link link, Reply reply) {
      received(link, reply.toFrame());
    }

    /** The last call, also when the link never opened. */
    void closed(Link link, String reason);
  }

  /** Queues a frame, even before the link has opened. After it has closed, drops the frame. */
  void send(Frame frame);

  /**
   * The same, but it may stay queued for {@link Reply#mayWaitMillis}, until a frame follows that
   * may not or {@link #FULL_WRITE_BYTES} have gathered. A malformed body ends the link, on this
   * side or the other.
   */
  default void send(Reply reply) {
    Frame frame;
    try {
      frame = reply.toFrame();
    } catch (FormatException e) {
      abort();
      return;
    }
    send(frame);
  }

  /**
   * The same, but ahead of the frames that {@link #send} has queued and that have yet to reach the
   * socket.
   */
  default void sendAhead(Reply reply) {
    send(reply);
  }

  /**
   * Has a node's link read and written at once from now on, outside the node's rounds. Only its
   * listener may call this, while it takes a frame.
   */
  default void hurry() {}

  /** Closes the link once the queued frames have left. */
  void finish();

  /** Closes the link now. */
  void abort();

  /** About how much has been sent, and has yet to be written to the socket. */
  default long queuedBytes() {
    return 0;
  }

  /** The memory that a frame takes which has begun to arrive. */
  default long arrivingBytes() {
    return 0;
  }

  /**
   * Has a node's link read nothing more once {@link #bytesReceived} has reached a limit, until that
   * is raised. {@code reached} runs, on any thread, whenever it stops with more to read.
   */
  default void readUpTo(long limit, Runnable reached) {}

  /**
   * On a node's link, the time since it sent its part of the handshake. The other side's first
   * frame is about that old, however long it then waited to be read.
   */
  default long millisSinceHandshake() {
    return 0;
  }

  /** Bytes written to the socket so far, or to the stream where the socket is out of reach. */
  long bytesSent();

  /** Bytes read so far. It rises during a long frame, so a slow link differs from a dead one. */
  long bytesReceived();
}
