package org.blindrelay.transport;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Outgoing;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Records that leave a link in one write. Each is its body's length in three little-endian bytes,
 * its kind in one, and the body.
 */
public final class Records {
  static final int HEADER_BYTES = 4;
  static final int LENGTH_BITS = 24;

  /** The body is a {@link Frame}. */
  static final int FRAME = 1;

  /** The sender's last record. Its body is empty, or says why the receiver was refused. */
  static final int GOODBYE = 2;

  /** An idle dialler is still there. */
  static final int ALIVE = 3;

  static final int MAX_REASON_BYTES = 256;

  /** No more frames are added once there is this much. */
  private static final int FULL_BYTES = 128 << 10;

  /** The most that {@link #size} can be. */
  public static final int MAX_BYTES =
      FULL_BYTES + Link.MAX_FRAME_BYTES + MAX_REASON_BYTES + 2 * HEADER_BYTES;

  private final List<Outgoing> frames = new ArrayList<>();
  private byte @Nullable [] goodbye;
  private int size;

  Records() {}

  boolean isFull() {
    return size >= FULL_BYTES;
  }

  void add(Outgoing frame) {
    frames.add(frame);
    size += HEADER_BYTES + frame.size();
  }

  void addGoodbye(String reason) {
    goodbye = record(reason);
    size += goodbye.length;
  }

  private static byte[] record(String reason) {
    byte[] words = reason.getBytes(US_ASCII);
    ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + words.length).order(LITTLE_ENDIAN);
    return record.putInt(GOODBYE << LENGTH_BITS | words.length).put(words).array();
  }

  /** With nothing else to say, the records are one sign of life. */
  public int size() {
    return Math.max(size, HEADER_BYTES);
  }

  /** Writes {@link #size} bytes from the start of the array. */
  public void writeTo(byte[] buffer) throws IOException {
    writeTo(CodedOutputStream.newInstance(buffer));
  }

  public void writeTo(CodedOutputStream out) throws IOException {
    for (Outgoing frame : frames) {
      out.writeFixed32NoTag(FRAME << LENGTH_BITS | frame.size());
      frame.writeTo(out);
    }
    if (goodbye != null) {
      out.writeRawBytes(goodbye);
    } else if (size == 0) {
      out.writeFixed32NoTag(ALIVE << LENGTH_BITS);
    }
  }
}
