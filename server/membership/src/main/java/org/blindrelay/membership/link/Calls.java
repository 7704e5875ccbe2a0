package org.blindrelay.membership.link;

import java.util.function.Consumer;
import org.blindrelay.wire.control.Note;

/** Asks other nodes. To be used on one loop, where the replies arrive too. */
public interface Calls {
  /** Replies exactly once, and never from within this call: with a failure if all else fails. */
  void call(int node, Note.Builder request, long timeoutMillis, Consumer<Note> reply);

  static Note.Builder failure(String why) {
    return Note.newBuilder().setFailure(why);
  }

  /** Whether the node itself sent this reply, be it a failure. Only then has it a version. */
  static boolean isFromNode(Note reply) {
    return reply.getVersion() > 0;
  }

  static Note.Builder done() {
    return Note.newBuilder().setDone(true);
  }
}
