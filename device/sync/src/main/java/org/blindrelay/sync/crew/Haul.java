package org.blindrelay.sync.crew;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Source;
import org.blindrelay.store.ReadMark;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentIndex.Row;
import org.blindrelay.sync.shipmates.PeerIntake;
import org.blindrelay.sync.upload.AttachmentBacklog;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.jspecify.annotations.Nullable;

/**
 * What one sync takes from one shipmate in one space, for as long as that has more: its log, and
 * then the attachments that it has named. All of it enters the outbox, as in any meeting.
 */
final class Haul {
  /** The ids of what it has brought, but for this device's own items. */
  final Set<Hash> brought = new HashSet<>();

  private final CrewSync sync;
  private final SyncHost host;
  private final Shipmate shipmate;
  private final Hash space;
  private final Calls.Group listings;
  private final Calls.Group parts;
  private final Set<Hash> named = new HashSet<>();
  private final Set<Hash> fetching = new HashSet<>();

  /** Null if it takes from a rider. */
  private final @Nullable Supply supply;

  private long attachmentAllowance = Long.MAX_VALUE;
  private Listing.@Nullable Builder shortcut;
  private long wantedEnd;
  private long pulledTo;
  private boolean triesAll;
  private boolean isPulling;
  private boolean isFetching;
  private boolean hasNewRecords;
  private boolean hasEnded;

  Haul(CrewSync sync, Shipmate shipmate, Hash space, boolean isFromRider) {
    this.supply = isFromRider ? null : sync.supplyFrom(shipmate);
    this.sync = sync;
    this.host = sync.host;
    this.shipmate = shipmate;
    this.space = space;
    this.listings = shipmate.calls.group(shipmate::send);
    this.parts = shipmate.calls.group(shipmate::send);
  }

  /** The shipmate's log has this length, and it has parts of these attachments. */
  void want(long end, List<Hash> attachments) {
    wantedEnd = Math.max(wantedEnd, end);
    if (named.size() < Ride.MAX_IDS) {
      named.addAll(attachments);
    }
  }

  /**
   * Has the next pull take just these items, unless they need others. That spares comparing trees.
   */
  void tryOnly(Listing.Builder items) {
    shortcut = items;
  }

  /** Has the next fetch ask for every attachment that the device wants. */
  void tryAllAttachments() {
    triesAll = true;
  }

  /** Text would wait behind more than these few on the ship's network. */
  void takeFewAttachments() {
    attachmentAllowance = AttachmentBacklog.BATCH_BYTES;
  }

  void takeAllAttachments() {
    attachmentAllowance = Long.MAX_VALUE;
    triesAll = true;
  }

  private boolean allows(Row attachment) {
    boolean fits = attachment.bytes() <= attachmentAllowance;
    if (fits && attachmentAllowance != Long.MAX_VALUE) {
      attachmentAllowance -= attachment.bytes();
    }
    return fits;
  }

  boolean isPulling() {
    return isPulling && !hasEnded;
  }

  boolean awaitsReplies() {
    return (isPulling || isFetching) && !hasEnded;
  }

  boolean hasText() {
    return !isPulling && pulledTo >= wantedEnd;
  }

  boolean hasAll() {
    return hasText() && !isFetching && named.isEmpty() && !triesAll;
  }

  boolean expects(Hash attachment) {
    return !hasEnded && (named.contains(attachment) || fetching.contains(attachment));
  }

  /** Whether it was stopped, or the shipmate could not supply its log. */
  boolean hasEnded() {
    return hasEnded;
  }

  void end() {
    hasEnded = true;
    listings.forget();
    parts.forget();
    sync.attachmentsUnderWay.removeAll(fetching);
    fetching.clear();
    if (supply != null) {
      supply.tidy();
    }
  }

  void advance(boolean mayPull) {
    if (hasEnded || isPulling) {
      return;
    } else if (pulledTo < wantedEnd) {
      if (mayPull) {
        isPulling = true;
        pull(Topic.ACCESS, wantedEnd);
      }
    } else if (!isFetching && (triesAll || !named.isEmpty())) {
      fetch();
    }
  }

  /** Only access records are taken until they show that both devices still belong in the space. */
  private void pull(@Nullable Topic topic, long end) {
    Consumer<Pull> next =
        pull -> {
          listings.forget();
          long reached = pull.reached().cursor().position();
          if (pull.outcome() != Pull.Outcome.COMPLETE
              || !shipmate.shares(space)
              || (topic == null && reached < end)) {
            end();
          } else if (topic != null) {
            pullDocuments(end);
            return;
          }
          pulled(reached);
        };
    Pull.Target target = new Pull.Target(space, shipmate.id(), topic);
    new Pull(new Taking(topic != null), target, whileItRuns(listings), next).start();
  }

  private void pullDocuments(long end) {
    Listing.Builder items = shortcut;
    shortcut = null;
    if (items == null) {
      pull(null, end);
      return;
    }
    Consumer<Pull> next =
        pull -> {
          listings.forget();
          if (pull.outcome() == Pull.Outcome.COMPLETE) {
            pulled(end);
          } else {
            pull(null, end);
          }
        };
    // A topic's listing that ends where it began moves no cursor.
    ReadMark nowhere = ReadMark.start();
    new Pull(
            new Taking(false),
            new Pull.Target(space, shipmate.id(), Topic.ACCESS),
            whileItRuns(listings),
            next)
        .start(nowhere, items.setEnd(Pull.place(nowhere)).build());
  }

  private void pulled(long position) {
    pulledTo = position;
    isPulling = false;
    sync.hauled(space);
  }

  private void fetch() {
    isFetching = true;
    boolean all = triesAll;
    Set<Hash> ids = new HashSet<>(named);
    triesAll = false;
    named.clear();
    new Taking(false)
        .fetchAttachments(
            row ->
                row.space().equals(space)
                    && (all || ids.contains(row.id()))
                    && allows(row)
                    && sync.attachmentsUnderWay.add(row.id())
                    && fetching.add(row.id()),
            sync.findings.confirmed(),
            whileItRuns(parts),
            () -> {
              parts.forget();
              sync.attachmentsUnderWay.removeAll(fetching);
              fetching.clear();
              isFetching = false;
              sync.hauled(space);
            });
  }

  /** The link's next sync may be given a late reply before this one's requests are forgotten. */
  private Source whileItRuns(Calls.Group requests) {
    return (request, replies) -> {
      Consumer<Frame> guarded =
          reply -> {
            if (!sync.hasLeft()) {
              long before = sync.findings.tally.progress;
              replies.accept(reply);
              answerWitnesses();
              sync.progressFromRiders += supply == null ? sync.findings.tally.progress - before : 0;
            }
          };
      if (supply != null && request.hasGet()) {
        supply.order(this, request.getGet(), guarded);
      } else {
        requests.ask(request, guarded);
      }
    };
  }

  /** In the same transaction, or a shipmate's word would hold work that is known to be saved. */
  private void answerWitnesses() {
    if (hasNewRecords) {
      hasNewRecords = false;
      host.removals().answerWitnesses();
    }
  }

  private final class Taking extends PeerIntake {
    Taking(boolean onlyRecords) {
      super(Haul.this.host, sync.findings.tally, onlyRecords);
    }

    @Override
    public int getBytes() {
      return supply == null ? super.getBytes() : Supply.GET_BYTES;
    }

    @Override
    public int streamBytes() {
      return supply == null ? super.streamBytes() : supply.maxOpenGets() * Supply.GET_BYTES;
    }

    @Override
    protected void taken(Item item) {
      hasNewRecords |= item instanceof Statement record && record.isAccessRecord();
      if (item.space().equals(space) && isAnothers(item)) {
        brought.add(item.id());
      }
    }
  }

  boolean isAnothers(Item item) {
    PublicKey self = host.signer().publicKey();
    return (item instanceof Bundle bundle && !bundle.context().author().equals(self))
        || (item instanceof AttachmentHeader header && !header.author().equals(self))
        || (item instanceof Statement record && !record.author().equals(self));
  }
}
