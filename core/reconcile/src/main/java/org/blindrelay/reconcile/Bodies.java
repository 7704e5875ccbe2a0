package org.blindrelay.reconcile;

import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;

/** A frame of {@link Objects} whose sound bodies are written without a message for each. */
public final class Bodies implements ReplyBody {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Body(int index, byte[] encoded, int size) {}

  private final ArrayList<Body> sound = new ArrayList<>();
  private int soundSize;

  /** All other fields. */
  Objects rest = Objects.getDefaultInstance();

  void add(int index, byte[] encoded) {
    int size =
        CodedOutputStream.computeUInt32Size(Objects.Body.INDEX_FIELD_NUMBER, index)
            + CodedOutputStream.computeByteArraySize(Objects.Body.ENCODED_FIELD_NUMBER, encoded);
    sound.add(new Body(index, encoded, size));
    soundSize += delimited(Objects.BODIES_FIELD_NUMBER, size);
  }

  /** Turns the bodies so far into messages. */
  Objects.Builder moveTo(Objects.Builder frame) {
    for (Body body : sound) {
      frame.addBodies(
          Objects.Body.newBuilder().setIndex(body.index).setEncoded(Wire.bytes(body.encoded)));
    }
    sound.clear();
    soundSize = 0;
    return frame;
  }

  public Objects toMessage() {
    rest = moveTo(rest.toBuilder()).build();
    return rest;
  }

  private static int delimited(int field, int size) {
    return computeTagSize(field) + computeUInt32SizeNoTag(size) + size;
  }

  @Override
  public Frame.BodyCase kind() {
    return Frame.BodyCase.OBJECTS;
  }

  @Override
  public ByteString encoded() {
    return toMessage().toByteString();
  }

  @Override
  public int size() {
    return delimited(Frame.OBJECTS_FIELD_NUMBER, rest.getSerializedSize() + soundSize);
  }

  @Override
  public void writeTo(CodedOutputStream out) throws IOException {
    out.writeTag(Frame.OBJECTS_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(rest.getSerializedSize() + soundSize);
    rest.writeTo(out);
    for (Body body : sound) {
      out.writeTag(Objects.BODIES_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt32NoTag(body.size);
      out.writeUInt32(Objects.Body.INDEX_FIELD_NUMBER, body.index);
      out.writeByteArray(Objects.Body.ENCODED_FIELD_NUMBER, body.encoded);
    }
  }
}
