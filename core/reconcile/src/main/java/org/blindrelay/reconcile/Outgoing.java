package org.blindrelay.reconcile;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.blindrelay.wire.Frame;

/** A frame, or some of its fields, to be encoded straight into a link's buffer. */
public interface Outgoing {
  int size();

  void writeTo(CodedOutputStream out) throws IOException;

  default byte[] toBytes() {
    byte[] bytes = new byte[size()];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.checkNoSpaceLeft();
    return bytes;
  }

  static Outgoing of(Frame frame) {
    return new Outgoing() {
      @Override
      public int size() {
        return frame.getSerializedSize();
      }

      @Override
      public void writeTo(CodedOutputStream out) throws IOException {
        frame.writeTo(out);
      }
    };
  }
}
