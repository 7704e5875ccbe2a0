package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Handover;
import org.jspecify.annotations.Nullable;

/**
 * Brings erasures to a {@link Leftover}, which may be kept for any time. It goes round its spaces,
 * and names the erasures that it has. A replica replies with others.
 */
final class LeftoverErasures {
  private static final int SPACES_PER_QUESTION = 64;
  private static final int ENOUGH_BYTES = 256 * 1024;

  private final VerifiedStore copy;
  private @Nullable Hash lastAsked;

  LeftoverErasures(VerifiedStore copy) {
    this.copy = copy;
  }

  /** It names no space if the round has just ended. */
  Handover nextQuestion() {
    Handover.Builder question = Handover.newBuilder();
    int bytes = 0;
    while (question.getErasuresCount() < SPACES_PER_QUESTION && bytes < ENOUGH_BYTES) {
      Hash space = copy.store().spaceAfter(lastAsked);
      lastAsked = space;
      if (space == null) {
        break;
      }
      Handover.Erasures.Builder one = Handover.Erasures.newBuilder().setSpace(Wire.bytes(space));
      copy.access(space).erasures().records().forEach(id -> one.addHeld(id.longAt(0)));
      bytes += one.getHeldCount() * Long.BYTES;
      question.addErasures(one);
    }
    return question.build();
  }

  /** What does not fit is left for the next round. */
  static Handover answer(VerifiedStore replica, Handover question) {
    Handover.Builder answer = Handover.newBuilder();
    int bytes = 0;
    for (Handover.Erasures asked : question.getErasuresList()) {
      Hash space = Wire.hash(asked.getSpace());
      Set<Long> held = new HashSet<>(asked.getHeldList());
      for (Hash id : replica.access(space).erasures().records()) {
        Item erasure =
            bytes < ENOUGH_BYTES && !held.contains(id.longAt(0))
                ? replica.item(space, replica.store().space(space).position(id))
                : null;
        if (erasure != null) {
          ByteString record = Wire.bytes(erasure.encoded());
          bytes += record.size();
          answer.addErasures(
              Handover.Erasures.newBuilder().setSpace(asked.getSpace()).setRecord(record));
        }
      }
    }
    return answer.build();
  }

  void take(Handover answer) {
    for (Handover.Erasures one : answer.getErasuresList()) {
      KeptErasures.admit(copy, Wire.hash(one.getSpace()), one.getRecord().toByteArray());
    }
  }
}
