package org.blindrelay.reconcile;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Frame.BodyCase;
import org.blindrelay.wire.FrameOrBuilder;
import org.jspecify.annotations.Nullable;

/** The one field of a {@link Reply} that its gateway leaves alone. */
public interface ReplyBody extends Outgoing {
  BodyCase kind();

  /** The message, without the field's tag and length. */
  ByteString encoded();

  /** Null unless replicas send devices this kind of frame. */
  static @Nullable ReplyBody of(FrameOrBuilder frame) {
    BodyCase kind = frame.getBodyCase();
    MessageLite message = message(kind, frame);
    return message == null ? null : new Built(kind, message);
  }

  static boolean isKind(@Nullable BodyCase kind) {
    return kind != null && message(kind, Frame.getDefaultInstance()) != null;
  }

  private static @Nullable MessageLite message(BodyCase kind, FrameOrBuilder frame) {
    return switch (kind) {
      case ANSWER -> frame.getAnswer();
      case STORED -> frame.getStored();
      case RECEIPT -> frame.getReceipt();
      case OBJECTS -> frame.getObjects();
      case CACHED_OBJECTS -> frame.getCachedObjects();
      case LISTING -> frame.getListing();
      case TREE_NODES -> frame.getTreeNodes();
      case REFUSAL -> frame.getRefusal();
      case PUSH -> frame.getPush();
      case CUTOFF -> frame.getCutoff();
      default -> null;
    };
  }

  /** As a replica made it. */
  record Built(BodyCase kind, MessageLite message) implements ReplyBody {
    @Override
    public ByteString encoded() {
      return message.toByteString();
    }

    @Override
    public int size() {
      return CodedOutputStream.computeMessageSize(kind.getNumber(), message);
    }

    @Override
    public void writeTo(CodedOutputStream out) throws IOException {
      out.writeMessage(kind.getNumber(), message);
    }
  }

  /** As it came from another node, and so perhaps malformed; or encoded once for many devices. */
  record Encoded(BodyCase kind, ByteString encoded) implements ReplyBody {
    @Override
    public int size() {
      return CodedOutputStream.computeBytesSize(kind.getNumber(), encoded);
    }

    @Override
    public void writeTo(CodedOutputStream out) throws IOException {
      out.writeBytes(kind.getNumber(), encoded);
    }
  }
}
