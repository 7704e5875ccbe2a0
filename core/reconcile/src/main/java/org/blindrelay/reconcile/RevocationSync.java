package org.blindrelay.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Revocations;

/**
 * Brings the revocation list of a device or a node level with that of one node. It sends what it
 * knows to be new, then asks for what it lacks, then sends what the other lacks, then asks how that
 * was judged. It stops as soon as the lists are the same.
 */
public final class RevocationSync {
  /** The side that asks. */
  public interface Holder {
    RevocationList list();

    /** Takes unchecked entries that the node holds. */
    void take(List<RevocationEntry> entries);
  }

  private final Holder holder;
  private final Source node;
  private final Consumer<Frame> done;
  private final List<RevocationEntry> toSend = new ArrayList<>();
  private boolean pulled;
  private boolean sentRest;
  private boolean busy;

  /** {@code done} gets the last reply, which has the node's marks, or is a refusal. */
  public RevocationSync(Holder holder, Source node, Consumer<Frame> done) {
    this.holder = holder;
    this.node = node;
    this.done = done;
  }

  /** Starts by sending entries, or by asking if there are none. */
  public void start(List<RevocationEntry> news) {
    busy = true;
    toSend.addAll(news);
    ask(RevocationWire.marks(holder.list()));
  }

  /** Starts so that, if the lists are the same, nothing comes back and {@code done} is not run. */
  public void startQuietly() {
    ask(RevocationWire.marks(holder.list()).setQuiet(true));
  }

  /** Whether a reply is sure to come. */
  public boolean isBusy() {
    return busy;
  }

  private void ask(Revocations.Builder request) {
    pulled |= toSend.isEmpty();
    toSend.subList(0, RevocationWire.addPage(toSend, request)).clear();
    node.ask(Frame.newBuilder().setRevocations(request), this::replied);
  }

  private void replied(Frame frame) {
    Revocations reply = frame.getRevocations();
    holder.take(RevocationWire.entries(reply, holder.list()));
    RevocationList list = holder.list();
    busy = frame.hasRevocations() && !(toSend.isEmpty() && RevocationWire.isSame(list, reply));
    if (busy && toSend.isEmpty() && pulled && reply.getResume() == 0) {
      if (!sentRest) {
        sentRest = true;
        toSend.addAll(RevocationWire.newsFor(reply, list));
        pulled = false;
      }
      busy = !toSend.isEmpty();
    }
    if (busy) {
      ask(RevocationWire.marks(list).setResume(reply.getResume()));
    } else {
      done.accept(frame);
    }
  }
}
