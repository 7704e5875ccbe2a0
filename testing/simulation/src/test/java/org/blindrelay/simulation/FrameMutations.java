package org.blindrelay.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Encoder;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.wire.Frame;

/** Changes one field of a frame, at any depth. The lite runtime has no reflection, so on bytes. */
final class FrameMutations {
  private static final int VARINT = 0;
  private static final int DELIMITED = 2;
  private static final List<Long> EDGES =
      List.of(
          0L,
          1L,
          2L,
          3L,
          -1L,
          -2L,
          65_536L,
          0x7fffffffL,
          0x80000000L,
          1L << 40,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  /** The content is a varint's bytes, or what follows a length. */
  private record Field(int tag, ByteString content) {}

  private FrameMutations() {}

  static Frame of(Frame frame, Scheduler dice) {
    try {
      return Frame.parseFrom(mutate(frame.toByteString(), dice));
    } catch (InvalidProtocolBufferException e) {
      return frame; // The transport would have closed the link.
    }
  }

  private static ByteString mutate(ByteString message, Scheduler dice) {
    List<Field> fields = fields(message);
    if (fields.isEmpty()) {
      int at = dice.between(0, message.size());
      ByteString noise = Wire.bytes(dice.bytes(dice.pick(List.of(0, 1, 16, 32))));
      int resume = dice.chance(0.3) ? message.size() : Math.min(message.size(), at + noise.size());
      return message
          .substring(0, at)
          .concat(dice.chance(0.3) ? edge(dice) : noise)
          .concat(message.substring(resume));
    }
    int at = dice.chance(0.5) ? fields.size() - 1 : dice.between(0, fields.size() - 1);
    Field field = fields.get(at);
    int type = field.tag & 7;
    switch (dice.between(0, 11)) {
      case 0 -> fields.remove(at);
      case 1 -> fields.add(field);
      case 2 -> fields.add(new Field(dice.between(1, 8) << 3 | VARINT, edge(dice)));
      case 3 ->
          fields.set(
              at, new Field(dice.between(1, dice.pick(List.of(8, 26))) << 3 | type, field.content));
      default ->
          fields.set(
              at, new Field(field.tag, type == VARINT ? edge(dice) : mutate(field.content, dice)));
    }
    Encoder out = new Encoder();
    for (Field each : fields) {
      out.varint(each.tag);
      if ((each.tag & 7) == DELIMITED) {
        out.varint(each.content.size());
      }
      out.raw(each.content.toByteArray());
    }
    return Wire.bytes(out.toBytes());
  }

  /** Returns none unless the bytes are a message. */
  private static List<Field> fields(ByteString message) {
    List<Field> fields = new ArrayList<>();
    CodedInputStream in = message.newCodedInput();
    try {
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        int start = in.getTotalBytesRead();
        if ((tag & 7) == DELIMITED) {
          fields.add(new Field(tag, in.readBytes()));
        } else if ((tag & 7) < DELIMITED && in.skipField(tag)) {
          fields.add(new Field(tag, message.substring(start, in.getTotalBytesRead())));
        } else {
          return new ArrayList<>();
        }
      }
      return fields;
    } catch (IOException e) {
      return new ArrayList<>();
    }
  }

  private static ByteString edge(Scheduler dice) {
    return Wire.bytes(new Encoder().varint(dice.pick(EDGES)).toBytes());
  }
}
