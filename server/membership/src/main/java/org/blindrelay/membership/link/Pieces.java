package org.blindrelay.membership.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.blindrelay.format.Domain;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Control;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.control.Note;
import org.jspecify.annotations.Nullable;

/** Cuts notes into frames and joins them again, since a large cluster's map fills several. */
final class Pieces {
  static final int MAX_NOTE_BYTES = 32 << 20;
  private static final int PIECE_BYTES = Link.MAX_FRAME_BYTES / 2;

  private ByteString joined = ByteString.EMPTY;

  static void send(Link link, Note.Builder note) {
    ByteString bytes = note.build().toByteString();
    for (int from = 0; from < bytes.size(); from += PIECE_BYTES) {
      int to = Math.min(bytes.size(), from + PIECE_BYTES);
      Control.Builder piece = Control.newBuilder().setPiece(bytes.substring(from, to));
      link.send(Frame.newBuilder().setControl(piece.setMore(to < bytes.size())).build());
    }
  }

  /** What a caller signs. It holds for one listener's one challenge, so it cannot be replayed. */
  static Hash proofDigest(Hash tlsPin, ByteString challenge) {
    return Domain.CONTROL.begin().id(tlsPin).bytes(challenge.toByteArray()).hash();
  }

  /** Returns the note that this frame completes, if any. Throws {@link FormatException}. */
  @Nullable Note add(Frame frame, int maxBytes) {
    joined = joined.concat(frame.getControl().getPiece());
    FormatException.check(
        frame.hasControl() && joined.size() <= maxBytes, "a note is too large, or is no note");
    if (frame.getControl().getMore()) {
      return null;
    }
    try {
      return Note.parseFrom(joined);
    } catch (InvalidProtocolBufferException e) {
      throw new FormatException("a note is malformed", e);
    } finally {
      joined = ByteString.EMPTY;
    }
  }
}
