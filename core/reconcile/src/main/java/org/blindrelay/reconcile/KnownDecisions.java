package org.blindrelay.reconcile;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.ReceiptContext;
import org.blindrelay.wire.ReceiptQuorum;
import org.jspecify.annotations.Nullable;

/**
 * The decisions about a space's members that a replica knew, as a receipt's context gives them.
 *
 * @param records its newest records that need an admin
 * @param revoked the revoked devices that those records still let write
 * @param generation that of its map
 */
public record KnownDecisions(List<Hash> records, List<ByteString> revoked, long generation) {
  /** Room for about 120 records and devices. A replica that would need more gives no context. */
  public static final int MAX_BYTES = 4096;

  /** What each signer knew. Nothing, unless every receipt is well formed and has a context. */
  public static List<KnownDecisions> of(ReceiptQuorum quorum) {
    List<KnownDecisions> all = new ArrayList<>();
    try {
      for (ReceiptQuorum.Signed signed : quorum.getSignedList()) {
        ReceiptContext context = ReceiptContext.parseFrom(signed.getReceipt().getContext());
        List<Hash> records = Wire.hashes(context.getRecords());
        if (records.isEmpty() || signed.getReceipt().getIds().size() % Hash.BYTES != 0) {
          return List.of();
        }
        all.add(new KnownDecisions(records, context.getRevokedList(), context.getGeneration()));
      }
    } catch (InvalidProtocolBufferException | FormatException e) {
      return List.of();
    }
    return all;
  }

  /** That of its signer's map, or 0 if it does not say. */
  public static long generationOf(Receipt receipt) {
    try {
      return ReceiptContext.parseFrom(receipt.getContext()).getGeneration();
    } catch (InvalidProtocolBufferException e) {
      return 0;
    }
  }

  /** The latest of the signers' clocks, unless one of them gave no time that can be. */
  public static Optional<Instant> timeOf(ReceiptQuorum quorum) {
    long latest = 0;
    try {
      for (ReceiptQuorum.Signed signed : quorum.getSignedList()) {
        long seconds = ReceiptContext.parseFrom(signed.getReceipt().getContext()).getUnixSeconds();
        if (seconds <= 0 || seconds > Instant.MAX.getEpochSecond()) {
          return Optional.empty();
        }
        latest = Math.max(latest, seconds);
      }
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
    return latest == 0 ? Optional.empty() : Optional.of(Instant.ofEpochSecond(latest));
  }

  /** The context of a replica that has just these records and this list, or nothing. */
  public static ByteString encode(SpaceAccess access, RevocationList list, long generation) {
    List<Hash> records = access.heads();
    ReceiptContext.Builder context = ReceiptContext.newBuilder().setRecords(Wire.bytes(records));
    if (!list.entries().isEmpty()) {
      access.rights().everGranted().stream()
          .filter(device -> list.isRevoked(device) && access.mayWriteAfter(records, device))
          .sorted()
          .forEach(device -> context.addRevoked(Wire.bytes(device)));
    }
    ByteString encoded = context.setGeneration(generation).build().toByteString();
    return !records.isEmpty() && encoded.size() <= MAX_BYTES ? encoded : ByteString.EMPTY;
  }

  /** Whether all the records that the signer had are here, so that it is clear what it knew. */
  public boolean areAllIn(SpaceAccess access) {
    return records.stream().allMatch(access::has);
  }

  /**
   * Whether the signer surely did not know of a decision about a device.
   *
   * @param record the removal or the lower grant; null for a revocation
   */
  boolean exclude(SpaceAccess access, PublicKey device, @Nullable Hash record) {
    if (!areAllIn(access)) {
      return false;
    }
    return record == null
        ? !revoked.contains(Wire.bytes(device)) && access.mayWriteAfter(records, device)
        : records.stream().noneMatch(known -> access.follows(known, record));
  }
}
