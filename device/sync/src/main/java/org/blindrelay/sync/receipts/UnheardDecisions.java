package org.blindrelay.sync.receipts;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Authorship;
import org.blindrelay.reconcile.KnownDecisions;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.ReceiptContext;
import org.blindrelay.wire.ReceiptQuorum;
import org.jspecify.annotations.Nullable;

/**
 * What the signers of a quorum's receipts knew of a space's members, and this device does not. Work
 * that such a decision may hold would pass for saved, so the receipts do not count for it yet. Any
 * quorum has a replica that knows of each saved decision.
 */
public final class UnheardDecisions {
  private final SyncHost host;
  private final Hash space;
  private final SpaceAccess access;
  private final Set<ByteString> revoked = new HashSet<>();
  private final Set<Hash> lapsedGrants = new HashSet<>();
  private final Map<Authorship, Boolean> verdicts = new HashMap<>();
  private boolean concernsUploader;
  private boolean concernsOthers;

  /**
   * @param canRead whether the device can now read the records that it lacks. It then waits for
   *     them before it counts others' work, unless the replicas have judged that themselves.
   */
  public UnheardDecisions(SyncHost host, Hash space, Collection<Receipt> quorum, boolean canRead) {
    this.host = host;
    this.space = space;
    this.access = host.verifiedStore().access(space);
    // One that has left gets its acks at once, and reads again only when it is recalled.
    if (host.following().isMember(space)) {
      quorum.forEach(receipt -> add(receipt, canRead));
    }
  }

  /**
   * A device that has left a space reads it no more. If its receipts name a later decision about
   * it, it puts a notice of that in its own inbox, and so reads once more.
   */
  public static void recallIfAny(SyncHost host, Hash space, Collection<Receipt> quorum) {
    for (Receipt receipt : quorum) {
      for (Hash record : idsIn(receipt.getRemoval())) {
        if (!host.verifiedStore().store().space(space).knows(record)
            && !host.following().isMember(space)) {
          host.outbox().publish(new Notice(host.signer().publicKey(), space, record), new Batch());
        }
      }
    }
  }

  /** Whether the device knows all that the signers had decided. */
  public static boolean areNoneIn(ReceiptQuorum quorum, SyncHost host, Hash space) {
    List<KnownDecisions> signers = KnownDecisions.of(quorum);
    SpaceAccess access = host.verifiedStore().access(space);
    return !signers.isEmpty()
        && signers.stream()
            .allMatch(each -> each.areAllIn(access) && unheardOf(each.revoked(), host).isEmpty());
  }

  private static List<ByteString> unheardOf(List<ByteString> revoked, SyncHost host) {
    List<ByteString> unheard = new ArrayList<>(revoked);
    unheard.removeIf(
        device ->
            device.size() != PublicKey.BYTES
                || host.revocations().list().isRevoked(PublicKey.fromBytes(device.toByteArray())));
    return unheard;
  }

  private void add(Receipt receipt, boolean canRead) {
    ReceiptContext context = contextOf(receipt);
    revoked.addAll(unheardOf(context.getRevokedList(), host));
    lapsedGrants.addAll(idsIn(context.getLapsedGrants()));
    if (!context.getJudgedAll()) {
      concernsUploader |= !idsIn(receipt.getRemoval()).stream().allMatch(this::isKnown);
      concernsOthers |= canRead && !idsIn(context.getRecords()).stream().allMatch(this::isKnown);
    }
  }

  private boolean isKnown(Hash record) {
    return host.verifiedStore().store().space(space).knows(record);
  }

  private static ReceiptContext contextOf(Receipt receipt) {
    try {
      return ReceiptContext.parseFrom(receipt.getContext());
    } catch (InvalidProtocolBufferException e) {
      return ReceiptContext.getDefaultInstance();
    }
  }

  private static List<Hash> idsIn(ByteString bytes) {
    return bytes.size() % Hash.BYTES == 0 ? Wire.hashes(bytes) : List.of();
  }

  /** As is usual. */
  public boolean areNone() {
    return !concernsUploader && !concernsOthers && revoked.isEmpty() && lapsedGrants.isEmpty();
  }

  public boolean mayHold(@Nullable Item item) {
    Authorship made = Authorship.of(item);
    return concernsUploader || (made != null && verdicts.computeIfAbsent(made, this::mayHold));
  }

  private boolean mayHold(Authorship made) {
    return (concernsOthers && !made.author().equals(host.signer().publicKey()))
        || (lapsedGrants.contains(made.grant()) && !made.hasLapsedIn(access))
        || revoked.contains(Wire.bytes(made.author()))
        || (!revoked.isEmpty() && restsOnLateGrant(made.grant()));
  }

  /** One that was saved before its maker's revocation stands. */
  private boolean restsOnLateGrant(Hash grant) {
    return access.has(grant)
        && access.lineOf(grant).stream()
            .filter(record -> revoked.contains(Wire.bytes(record.author())))
            .anyMatch(record -> isUnsent(host.outbox().entry(space, record.id())));
  }

  private boolean isUnsent(Outbox.@Nullable Entry entry) {
    return entry != null && entry.isToBeSent() && !host.outbox().saved().isSaved(entry);
  }
}
