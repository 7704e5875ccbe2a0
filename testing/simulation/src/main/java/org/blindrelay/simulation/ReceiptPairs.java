package org.blindrelay.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Receipt;

/**
 * The receipts that have reached one connection. An ack that counts a replaced process needs
 * several more faults to lose anything, so the rule against it is checked for itself.
 */
final class ReceiptPairs {
  private record Signed(int slot, Receipt receipt) {
    boolean pairsWith(Signed other) {
      return slot != other.slot
          && receipt.getEpoch() == other.receipt.getEpoch()
          && List.of(slot, other.slot).stream()
              .allMatch(at -> receipt.getIncarnations(at) == other.receipt.getIncarnations(at));
    }
  }

  private final Map<Hash, List<Frame>> byItem = new HashMap<>();

  Dialer watching(Dialer dialer) {
    return (address, tlsPin, listener) -> dialer.dial(address, tlsPin, new Watcher(listener));
  }

  void add(Frame frame) {
    if (frame.getReceipt().getIds().size() % Hash.BYTES == 0) {
      for (Hash item : Wire.hashes(frame.getReceipt().getIds())) {
        byItem.computeIfAbsent(item, unused -> new ArrayList<>()).add(frame);
      }
    }
  }

  /** Whether two signers of the item agree on the incarnations of both. */
  boolean hasPair(Hash item) {
    List<Signed> all =
        byItem.getOrDefault(item, List.of()).stream()
            .map(
                frame ->
                    new Signed(
                        frame.getReceipt().getPlacementList().indexOf(frame.getNode()),
                        frame.getReceipt()))
            .filter(
                signed -> signed.slot >= 0 && signed.slot < signed.receipt.getIncarnationsCount())
            .toList();
    return all.stream().anyMatch(one -> all.stream().anyMatch(one::pairsWith));
  }

  private final class Watcher implements Link.Listener {
    private final Link.Listener listener;

    Watcher(Link.Listener listener) {
      this.listener = listener;
    }

    @Override
    public void opened(Link link, Hash tlsPin) {
      listener.opened(link, tlsPin);
    }

    @Override
    public void received(Link link, Frame frame) {
      add(frame);
      listener.received(link, frame);
    }

    @Override
    public void closed(Link link, String reason) {
      listener.closed(link, reason);
    }
  }
}
