package org.blindrelay.reconcile;

import static com.google.protobuf.CodedOutputStream.computeByteArraySize;
import static com.google.protobuf.CodedOutputStream.computeUInt32Size;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.ArrayList;
import org.blindrelay.format.Encoder;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;

/** A frame of {@link Objects} as the device will get it: stored arrays, with tags between them. */
public final class Bodies implements ReplyBody {
  private final ArrayList<byte[]> pieces = new ArrayList<>();
  private final FieldWriter tags = new FieldWriter();
  private int bytes;
  private Frame.BodyCase kind = Frame.BodyCase.OBJECTS;
  int partCount;
  int bodyCount;

  void addCached(Objects.Cached.Builder cached) {
    kind = Frame.BodyCase.CACHED_OBJECTS;
    add(Objects.CACHED_FIELD_NUMBER, cached.build());
  }

  void addBody(int index, byte[] encoded) {
    bodyCount++;
    int size =
        (index == 0 ? 0 : computeUInt32Size(Objects.Body.INDEX_FIELD_NUMBER, index))
            + computeByteArraySize(Objects.Body.ENCODED_FIELD_NUMBER, encoded);
    tags.delimited(Objects.BODIES_FIELD_NUMBER).varint(size);
    tags.number(Objects.Body.INDEX_FIELD_NUMBER, index);
    add(Objects.Body.ENCODED_FIELD_NUMBER, encoded);
  }

  void add(int field, byte[] value) {
    endTags(tags.delimited(field).varint(value.length));
    pieces.add(value);
    bytes += value.length;
  }

  void add(int field, MessageLite rare) {
    add(field, rare.toByteArray());
  }

  void add(int field, int number) {
    endTags(tags.number(field, number).out);
  }

  private void endTags(Encoder written) {
    pieces.add(written.toBytes());
    bytes += written.size();
    written.truncate(0);
  }

  /** For peers, whose links take only messages. */
  Frame.Builder toFrame() {
    return Wire.frame(toBytes()).toBuilder();
  }

  @Override
  public Frame.BodyCase kind() {
    return kind;
  }

  @Override
  public ByteString encoded() {
    return Wire.bytes(toBytes()).substring(size() - bytes);
  }

  @Override
  public int size() {
    return computeUInt32Size(kind.getNumber(), bytes) + bytes;
  }

  @Override
  public void writeTo(CodedOutputStream out) throws IOException {
    out.writeTag(kind.getNumber(), WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(bytes);
    for (int i = 0; i < pieces.size(); i++) {
      out.writeRawBytes(pieces.get(i));
    }
  }
}
