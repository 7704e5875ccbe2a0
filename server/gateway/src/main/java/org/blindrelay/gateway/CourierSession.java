package org.blindrelay.gateway;

import static org.blindrelay.format.FormatException.check;

import java.util.List;
import java.util.function.Supplier;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.UploadTokens;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Revocations;

/**
 * A courier's connection. Only revocations and Puts that the device signed get through, and no Put
 * before this node has the revocations that it was signed with.
 */
final class CourierSession implements Link.Listener {
  private final UploadTokens.Sender sender;
  private final Link.Listener session;
  private final Verifier verifier;
  private final Supplier<RevocationList> known;

  /** The hash of all the entries that it has shown, and the last page of them. */
  private Hash shown = Hash.ZERO;

  private List<RevocationEntry> page = List.of();
  private boolean hasList;
  private boolean turnedAway;

  CourierSession(
      UploadTokens.Sender sender,
      Link.Listener session,
      Verifier verifier,
      Supplier<RevocationList> known) {
    this.known = known;
    this.sender = sender;
    this.session = session;
    this.verifier = verifier;
  }

  @Override
  public void opened(Link link, Hash tlsPin) {
    session.opened(link, tlsPin);
  }

  @Override
  public void received(Link link, Frame frame) {
    if (turnedAway) {
      return;
    }
    try {
      if (frame.getRevocations().getEntriesCount() > 0) {
        notePage(frame.getRevocations());
      } else {
        check(
            UploadTokens.covers(frame, sender, verifier),
            "a courier may only upload what the device signed");
        hasList =
            hasList
                || known.get().startsWith(sender.list())
                || (shown.equals(sender.list()) && tookPage());
        check(hasList, "the file's revocations did not come ahead of its work; deliver it again");
      }
    } catch (FormatException e) {
      turnedAway = true;
      link.send(
          Wire.refusal(Refusal.Reason.UNAUTHENTICATED, String.valueOf(e.getMessage())).build());
      link.finish();
      return;
    }
    session.received(link, frame);
  }

  /** A courier awaits the reply to each page, so one that is not in the list by now was refused. */
  private boolean tookPage() {
    return page.stream().allMatch(known.get()::has);
  }

  private void notePage(Revocations next) {
    check(tookPage(), "a revocation in the file was refused");
    page = RevocationWire.entries(next, known.get());
    page.forEach(entry -> shown = RevocationList.extend(shown, entry));
  }

  @Override
  public void closed(Link link, String reason) {
    session.closed(link, reason);
  }
}
