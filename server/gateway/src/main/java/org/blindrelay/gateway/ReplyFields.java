package org.blindrelay.gateway;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.FormatException;
import org.blindrelay.reconcile.ReplyBody;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Objects;
import org.blindrelay.wire.Push;
import org.blindrelay.wire.Refusal;

/**
 * Reads the little that a gateway needs from a reply's body, and skips the rest. Each method throws
 * {@link FormatException} if what it meets is malformed.
 */
final class ReplyFields {
  private static final int TYPE_BITS = 3;
  private static final int LISTING =
      Answer.LISTINGS_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
  private static final int INDEX = Listing.INDEX_FIELD_NUMBER << TYPE_BITS | WIRETYPE_VARINT;
  private static final int ID = Push.ID_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
  private static final int MORE = Push.MORE_FIELD_NUMBER << TYPE_BITS | WIRETYPE_LENGTH_DELIMITED;
  private static final int BACKLOG = Push.BACKLOG_FIELD_NUMBER << TYPE_BITS | WIRETYPE_VARINT;

  /** The id of a push's first item, and whether others follow. */
  record Pushed(ByteString id, boolean hasMore, boolean isBacklog) {}

  private ReplyFields() {}

  /** Which of a read's asks an Answer answers. */
  static List<Integer> answered(ReplyBody answer) {
    List<Integer> indexes = new ArrayList<>();
    CodedInputStream in = answer.encoded().newCodedInput();
    try {
      while (skipTo(in, LISTING)) {
        int outer = in.pushLimit(in.readRawVarint32());
        int index = 0;
        while (skipTo(in, INDEX)) {
          index = in.readUInt32();
        }
        in.popLimit(outer);
        indexes.add(index);
      }
    } catch (IOException e) {
      throw malformed(e);
    }
    return indexes;
  }

  /** Which of a read's asks a Refusal names. */
  static List<Integer> refused(ReplyBody refusal) {
    try {
      return Refusal.parseFrom(refusal.encoded()).getAsksList();
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  /** Their bytes are views of the reply's. */
  static Objects objects(ReplyBody cached) {
    try {
      return Objects.parseFrom(Wire.input(cached.encoded()));
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  /** The id is a copy, so keeping it does not keep the items. */
  static Pushed pushed(ReplyBody push) {
    ByteString id = ByteString.EMPTY;
    boolean hasMore = false;
    boolean isBacklog = false;
    CodedInputStream in = push.encoded().newCodedInput();
    try {
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        hasMore |= tag == MORE;
        if (tag == ID) {
          id = in.readBytes();
        } else if (tag == BACKLOG) {
          isBacklog = in.readBool();
        } else {
          in.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw malformed(e);
    }
    return new Pushed(id, hasMore, isBacklog);
  }

  /** A push that only names its items. */
  static ReplyBody withoutItems(ReplyBody whole) {
    try {
      Push push = Push.parseFrom(Wire.input(whole.encoded()));
      Push.Builder bare = push.toBuilder().clearItem().clearMore();
      push.getMoreList().forEach(more -> bare.addMore(more.toBuilder().clearItem()));
      return new ReplyBody.Encoded(Frame.BodyCase.PUSH, bare.build().toByteString());
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  /** Returns false at the end of the message. */
  private static boolean skipTo(CodedInputStream in, int wanted) throws IOException {
    int tag = in.readTag();
    for (; tag != 0 && tag != wanted; tag = in.readTag()) {
      in.skipField(tag);
    }
    return tag != 0;
  }

  private static FormatException malformed(IOException cause) {
    return new FormatException("a reply is malformed", cause);
  }
}
