package org.blindrelay.reconcile;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/** Reads and writes the commonest requests without walking the table of all a frame's fields. */
public final class Requests {
  private Requests() {}

  /** Null for anything unusual, which is for the generated parser to read or refuse. */
  static @Nullable Frame read(byte[] bytes) {
    CodedInputStream in = Wire.input(Wire.bytes(bytes));
    ExtensionRegistryLite none = ExtensionRegistryLite.getEmptyRegistry();
    Frame.Builder frame = Frame.newBuilder();
    try {
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        if ((tag & 7) == 2 && frame.getBodyCase() != Frame.BodyCase.BODY_NOT_SET) {
          return null;
        }
        switch (tag) {
          case Frame.REQUEST_FIELD_NUMBER << 3 -> frame.setRequest(in.readUInt64());
          case Frame.NODE_FIELD_NUMBER << 3 -> frame.setNode(in.readUInt32());
          case Frame.SESSION_FIELD_NUMBER << 3 -> frame.setSession(in.readUInt64());
          case Frame.DEVICE_FIELD_NUMBER << 3 | 2 -> frame.setDevice(in.readBytes());
          case Frame.MAP_VERSION_FIELD_NUMBER << 3 -> frame.setMapVersion(in.readUInt64());
          case Frame.LINE_MS_FIELD_NUMBER << 3 -> frame.setLineMs(in.readUInt32());
          case Frame.PULSE_MS_FIELD_NUMBER << 3 -> frame.setPulseMs(in.readUInt32());
          case Frame.REVOCATIONS_HASH_FIELD_NUMBER << 3 | 1 ->
              frame.setRevocationsHash(in.readFixed64());
          case Frame.PUT_FIELD_NUMBER << 3 | 2 -> frame.setPut(in.readMessage(Put.parser(), none));
          case Frame.READ_FIELD_NUMBER << 3 | 2 ->
              frame.setRead(in.readMessage(Read.parser(), none));
          case Frame.LIST_FIELD_NUMBER << 3 | 2 ->
              frame.setList(in.readMessage(Ask.parser(), none));
          case Frame.RELEASE_FIELD_NUMBER << 3 | 2 ->
              frame.setRelease(in.readMessage(Release.parser(), none));
          default -> {
            return null;
          }
        }
      }
    } catch (IOException e) {
      return null;
    }
    return frame.build();
  }

  /** Null unless a gateway forwards the frame for a device. It drops unknown outer fields. */
  static @Nullable Outgoing forwarded(Frame frame) {
    MessageLite body =
        switch (frame.getBodyCase()) {
          case PUT -> frame.getPut();
          case READ -> frame.getRead();
          case LIST -> frame.getList();
          case RELEASE -> frame.getRelease();
          default -> null;
        };
    ByteString device = frame.getDevice();
    if (body == null
        || device.isEmpty()
        || frame.hasReplica()
        || frame.hasKnownRevocations()
        || frame.getPulseMs() != 0) {
      return null;
    }
    int field = frame.getBodyCase().getNumber();
    int size =
        CodedOutputStream.computeUInt64Size(Frame.REQUEST_FIELD_NUMBER, frame.getRequest())
            + CodedOutputStream.computeUInt32Size(Frame.NODE_FIELD_NUMBER, frame.getNode())
            + CodedOutputStream.computeUInt64Size(Frame.SESSION_FIELD_NUMBER, frame.getSession())
            + CodedOutputStream.computeBytesSize(Frame.DEVICE_FIELD_NUMBER, device)
            + CodedOutputStream.computeMessageSize(field, body)
            + CodedOutputStream.computeUInt64Size(
                Frame.MAP_VERSION_FIELD_NUMBER, frame.getMapVersion())
            + CodedOutputStream.computeFixed64Size(Frame.REVOCATIONS_HASH_FIELD_NUMBER, 0)
            + CodedOutputStream.computeUInt32Size(Frame.LINE_MS_FIELD_NUMBER, frame.getLineMs());
    return new Outgoing() {
      @Override
      public int size() {
        return size;
      }

      @Override
      public void writeTo(CodedOutputStream out) throws IOException {
        out.writeUInt64(Frame.REQUEST_FIELD_NUMBER, frame.getRequest());
        out.writeUInt32(Frame.NODE_FIELD_NUMBER, frame.getNode());
        out.writeUInt64(Frame.SESSION_FIELD_NUMBER, frame.getSession());
        out.writeBytes(Frame.DEVICE_FIELD_NUMBER, device);
        out.writeMessage(field, body);
        out.writeUInt64(Frame.MAP_VERSION_FIELD_NUMBER, frame.getMapVersion());
        out.writeFixed64(Frame.REVOCATIONS_HASH_FIELD_NUMBER, frame.getRevocationsHash());
        out.writeUInt32(Frame.LINE_MS_FIELD_NUMBER, frame.getLineMs());
      }
    };
  }
}
