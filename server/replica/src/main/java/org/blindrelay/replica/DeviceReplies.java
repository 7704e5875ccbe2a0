package org.blindrelay.replica;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.blindrelay.format.Hash;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ReplyBody;
import org.blindrelay.wire.Frame;

/** Counts and times the replies to one request of a device, and passes them on. */
final class DeviceReplies implements Consumer<Frame.Builder> {
  private final NodeEvents events;
  private final Loop loop;
  private final ObjIntConsumer<ReplyBody> reply;
  private final long arrivedAt;
  private final boolean leased;

  /** {@code reply} also gets how many milliseconds each may wait on a link. */
  DeviceReplies(NodeEvents events, Loop loop, Frame request, ObjIntConsumer<ReplyBody> reply) {
    this.events = events;
    this.loop = loop;
    this.reply = reply;
    this.arrivedAt = loop.nowMillis();
    this.leased = request.getRead().getLeaseMs() > 0;
  }

  @Override
  public void accept(Frame.Builder frame) {
    if (frame.hasReceipt()) {
      events.took(Measure.RECEIPT, loop.nowMillis() - arrivedAt);
      events.measured(Measure.RECEIPTED_ITEMS, frame.getReceipt().getIds().size() / Hash.BYTES);
    } else if (frame.hasAnswer()) {
      events.took(Measure.ANSWER, loop.nowMillis() - arrivedAt);
      events.measured(Measure.LEASES, leased ? 1 : 0);
    } else if (frame.hasRefusal()) {
      events.measured(Measure.REFUSALS, 1);
    }
    reply.accept(requireNonNull(ReplyBody.of(frame)), 0);
  }

  void push(ReplyBody encoded) {
    push(encoded, 0);
  }

  void push(ReplyBody encoded, int mayWaitMillis) {
    reply.accept(encoded, mayWaitMillis);
  }
}
