package org.blindrelay.reconcile;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.blindrelay.format.FormatException;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * A replica's frame on its way to a device. On the wire it is a {@link Frame} like any other. A
 * gateway reads only the few fields around its body, and copies the body as it is. See
 * journal/flat-data-path.md.
 *
 * @param mayWaitMillis how long a link may keep it, so that a later frame takes it along. That is
 *     not sent.
 */
public record Reply(
    long request,
    int node,
    long session,
    long mapVersion,
    boolean behind,
    ReplyBody body,
    int mayWaitMillis)
    implements Outgoing {
  private static final int TYPE_BITS = 3;
  private static final int REQUEST = Frame.REQUEST_FIELD_NUMBER << TYPE_BITS | WIRETYPE_VARINT;
  private static final int SESSION = Frame.SESSION_FIELD_NUMBER << TYPE_BITS | WIRETYPE_VARINT;
  private static final int MAP_VERSION =
      Frame.MAP_VERSION_FIELD_NUMBER << TYPE_BITS | WIRETYPE_VARINT;
  private static final int BEHIND = Frame.BEHIND_FIELD_NUMBER << TYPE_BITS | WIRETYPE_VARINT;

  public Reply(
      long request, int node, long session, long mapVersion, boolean behind, ReplyBody body) {
    this(request, node, session, mapVersion, behind, body, 0);
  }

  /** Null unless the frame is a reply for a gateway to pass on. */
  public static @Nullable Reply of(Frame frame) {
    ReplyBody body = frame.getSession() > 0 ? ReplyBody.of(frame) : null;
    return body == null
        ? null
        : new Reply(
            frame.getRequest(),
            0,
            frame.getSession(),
            frame.getMapVersion(),
            frame.getBehind(),
            body);
  }

  /**
   * Reads a frame that has a reply's fields and no other, without looking into its body. Null for
   * anything else, which is for {@link Wire#frame} to read or refuse.
   */
  public static @Nullable Reply read(byte[] frame) {
    CodedInputStream in = Wire.input(Wire.bytes(frame));
    long request = 0;
    long session = 0;
    long mapVersion = 0;
    boolean behind = false;
    ReplyBody body = null;
    try {
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        switch (tag) {
          case REQUEST -> request = in.readUInt64();
          case SESSION -> session = in.readUInt64();
          case MAP_VERSION -> mapVersion = in.readUInt64();
          case BEHIND -> behind = in.readBool();
          default -> {
            Frame.BodyCase kind = Frame.BodyCase.forNumber(WireFormat.getTagFieldNumber(tag));
            if (body != null
                || !ReplyBody.isKind(kind)
                || WireFormat.getTagWireType(tag) != WIRETYPE_LENGTH_DELIMITED) {
              return null;
            }
            body = new ReplyBody.Encoded(kind, in.readBytes());
          }
        }
      }
    } catch (IOException e) {
      return null;
    }
    return body == null || session <= 0
        ? null
        : new Reply(request, 0, session, mapVersion, behind, body);
  }

  /** As the device gets it from its gateway. */
  public Reply from(int replica) {
    return new Reply(request, replica, 0, 0, false, body);
  }

  public Reply with(ReplyBody other) {
    return new Reply(request, node, session, mapVersion, behind, other, mayWaitMillis);
  }

  public Reply mayWait(int millis) {
    return new Reply(request, node, session, mapVersion, behind, body, millis);
  }

  public boolean is(Frame.BodyCase kind) {
    return body.kind() == kind;
  }

  @Override
  public int size() {
    return size(Frame.REQUEST_FIELD_NUMBER, request)
        + size(Frame.NODE_FIELD_NUMBER, node)
        + size(Frame.SESSION_FIELD_NUMBER, session)
        + body.size()
        + size(Frame.MAP_VERSION_FIELD_NUMBER, mapVersion)
        + size(Frame.BEHIND_FIELD_NUMBER, behind ? 1 : 0);
  }

  private static int size(int field, long value) {
    return value == 0 ? 0 : CodedOutputStream.computeUInt64Size(field, value);
  }

  @Override
  public void writeTo(CodedOutputStream out) throws IOException {
    write(out, Frame.REQUEST_FIELD_NUMBER, request);
    write(out, Frame.NODE_FIELD_NUMBER, node);
    write(out, Frame.SESSION_FIELD_NUMBER, session);
    body.writeTo(out);
    write(out, Frame.MAP_VERSION_FIELD_NUMBER, mapVersion);
    write(out, Frame.BEHIND_FIELD_NUMBER, behind ? 1 : 0);
  }

  private static void write(CodedOutputStream out, int field, long value) throws IOException {
    if (value != 0) {
      out.writeUInt64(field, value);
    }
  }

  /** Throws {@link FormatException} if the body is malformed. */
  public Frame toFrame() {
    return Wire.frame(toBytes());
  }
}
