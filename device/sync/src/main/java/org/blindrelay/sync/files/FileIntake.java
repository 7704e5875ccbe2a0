package org.blindrelay.sync.files;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Verified;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.UploadTokens;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.download.DownloadRoom;
import org.blindrelay.sync.receipts.ReceiptExchange;
import org.blindrelay.sync.receipts.Receipts;
import org.blindrelay.sync.revocation.RevocationStore;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * Takes a shipmate's work from a file, by the rules of a sync between devices: each item is
 * verified and enters the outbox, and of a space that this device does not know it takes only
 * access records until they show that it belongs. Call it without the lock.
 */
public final class FileIntake {
  private static final int PUTS_PER_TURN = 16;

  private final SyncHost host;
  private final DownloadRoom room;
  private final String name;
  private final Supplier<Frames> file;
  private final Set<Hash> granted = new HashSet<>();
  private final Set<Hash> withParts = new HashSet<>();
  private final Set<Hash> senderRemovedFrom = new HashSet<>();

  /** The spaces whose work waits for a second reading. */
  private final Set<Hash> recordsFirst = new HashSet<>();

  /** For each space, the number of the last frame that has an access record. */
  private final Map<Hash, Integer> recordsEnd = new HashMap<>();

  /**
   * The spaces that the file, or its set, has from their founding on, and of which nothing was left
   * out.
   */
  private final Set<Hash> whole = new HashSet<>();

  private final Set<String> problems = new LinkedHashSet<>();
  private final Revocations.Builder listed = Revocations.newBuilder();
  private UploadTokens.@Nullable Sender sender;
  private int number;

  /** Whether its writer had every notice of moving, so that it speaks of the same cluster. */
  private boolean hasSameCluster;

  private long changes;
  private long attachments;

  public FileIntake(SyncHost host, String name, Supplier<Frames> file) {
    this.host = host;
    this.room = new DownloadRoom(host);
    this.name = name;
    this.file = file;
  }

  /** Throws {@link FormatException}, having taken nothing, unless one enrolled device signed it. */
  public FileOutcome read() {
    survey();
    host.transact(() -> recordsFirst.addAll(whereSenderMayBeOut()));
    takeAll();
    if (!recordsFirst.isEmpty()) {
      recordsFirst.clear();
      takeAll();
    }
    host.transact(
        () -> {
          withParts.forEach(
              space -> host.following().coverage().settle(host.verifiedStore(), space));
          whole.removeIf(space -> !host.following().wantsDocuments(space));
          whole.forEach(host.following()::readFromShipmate);
          return true;
        });
    return new FileOutcome(changes, attachments, List.copyOf(problems));
  }

  /** The file's records may show that it is suspended there, though they follow its work. */
  private Set<Hash> whereSenderMayBeOut() {
    Set<Hash> spaces = new HashSet<>(senderRemovedFrom);
    for (Hash space : recordsEnd.keySet()) {
      if (host.following().isMember(space)
          && !host.verifiedStore().access(space).isMember(requireNonNull(sender).device())) {
        spaces.add(space);
      }
    }
    return spaces;
  }

  private void takeAll() {
    number = 0;
    try (Frames reader = file.get()) {
      List<Put> some = new ArrayList<>();
      for (Frame frame = reader.next(); frame != null; frame = reader.next()) {
        if (frame.hasHello()) {
          takePass(frame);
        } else if (frame.hasPut() && some.add(frame.getPut()) && some.size() == PUTS_PER_TURN) {
          take(some);
        }
      }
      take(some);
    }
  }

  private void takePass(Frame pass) {
    Credential writer = RevocationWire.credential(pass.getHello());
    boolean shutOut =
        host.transact(
            () -> {
              RevocationStore revocations = host.revocations();
              revocations.takeReinstatements(listed.build());
              if (revocations.list().shutOutBy(writer) == null) {
                revocations.takeFromShipmate(listed.mergeFrom(pass.getKnownRevocations()).build());
              }
              RevocationList own = revocations.list();
              hasSameCluster =
                  own.relocations().latest() == null
                      || own.relocations().entries().stream().allMatch(this::isListed);
              return own.shutOutBy(writer) != null;
            });
    if (shutOut) {
      throw new BlindrelayException(
          "The device that wrote " + name + " is shut out by a revocation. No work was taken.");
    }
  }

  private boolean isListed(RevocationEntry entry) {
    return listed.getEntriesList().contains(Wire.bytes(entry.encoded()));
  }

  private void survey() {
    Verifier verifier = new Verifier();
    try (Frames reader = file.get()) {
      for (Frame frame = reader.next(); frame != null; frame = reader.next()) {
        if (sender == null) {
          sender = UploadTokens.sender(frame, host.verifiedStore().organization(), verifier);
        } else if (frame.hasRevocations()) {
          listed.addAllEntries(frame.getRevocations().getEntriesList());
        } else {
          check(UploadTokens.covers(frame, sender, verifier), "its writer did not sign all of it");
          number++;
          noteRecords(frame.getPut());
        }
      }
    }
    RevocationList none = new RevocationList(host.verifiedStore().organization());
    check(
        none.with(RevocationWire.entries(listed.build(), none))
            .hash()
            .equals(requireNonNull(sender).list()),
        "its revocations are not those that its writer signed");
  }

  private void noteRecords(Put put) {
    Hash space = Wire.hash(put.getSpace());
    for (ByteString encoded : put.getItemsList()) {
      if (Item.parseStored(space, encoded.toByteArray()) instanceof Statement record
          && record.isAccessRecord()) {
        recordsEnd.put(space, number);
        if (record.id().equals(space) && !put.getFromCluster() && !put.getPartial()) {
          whole.add(space);
        }
        if (SpaceAccess.grantees(record).contains(host.signer().publicKey())) {
          granted.add(space);
        }
        if (new AccessRecord(record).action() instanceof Action.Remove remove
            && remove.device().equals(requireNonNull(sender).device())) {
          senderRemovedFrom.add(space);
        }
      }
    }
  }

  private void take(List<Put> puts) {
    host.transact(
        () -> {
          puts.forEach(this::take);
          host.afterDownload();
          host.removals().bearWitness();
          host.verifiedStore().store().tidy();
          return true;
        });
    puts.clear();
  }

  private void take(Put put) {
    number++;
    Hash space = Wire.hash(put.getSpace());
    boolean hasRecords =
        number <= recordsEnd.getOrDefault(space, 0)
            && (granted.contains(space) || host.following().isMember(space));
    if (!hasRecords && !host.following().wantsDocuments(space)) {
      return;
    }
    room.take(put.getSerializedSize());
    SpaceStore stored = host.verifiedStore().store().space(space);
    for (ByteString encoded : put.getPartsList()) {
      Part part = Part.decode(encoded.toByteArray());
      withParts.add(space);
      if (!stored.holdsPart(part.id())) {
        stored.addPart(part);
      }
    }
    for (ByteString encoded : put.getItemsList()) {
      try {
        Item item = Item.parseStored(space, encoded.toByteArray());
        if (item instanceof Statement || !recordsFirst.contains(space)) {
          take(item, put.getFromCluster() && hasSameCluster);
        }
      } catch (FormatException e) {
        whole.remove(space);
        problems.add("some work in " + host.describe(space) + " was left out: " + e.getMessage());
      }
    }
    if (recordsFirst.contains(space)) {
      return;
    }
    ReceiptExchange.take(host, space, put.getReceiptsList());
    List<Hash> heads =
        UploadTokens.heads(put, requireNonNull(sender), host.verifiedStore().verifier());
    if (!heads.isEmpty() && heads.stream().allMatch(stored::holds)) {
      whole.add(space);
    }
  }

  private void take(Item item, boolean fromCluster) {
    VerifiedStore verifiedStore = host.verifiedStore();
    boolean wanted =
        item instanceof Statement record
            ? record.isAccessRecord()
            : item.isContent() && host.following().wantsDocuments(item.space());
    if (wanted && !verifiedStore.store().space(item.space()).holds(item.id())) {
      check(
          item instanceof Statement
              || !host.following().isSuspended(requireNonNull(sender).device(), item.space()),
          "the device that wrote the file was removed, and no administrator has let it back in");
      Verified verified = verifiedStore.verifier().verify(item);
      check(
          verifiedStore.missingNeeds(item).isEmpty(),
          "it builds on work that this device lacks; ask for a file with the whole space");
      check(
          item instanceof Statement || verifiedStore.missingParts(item).isEmpty(),
          "the file lacks its attachment");
      host.following().coverage().arriving(item, verifiedStore);
      host.outbox().relay(verified);
      host.removals().carriedIn(item);
      if (fromCluster && item instanceof Statement) {
        Receipts.putHearsay(verifiedStore.store().engine(), item.id());
      }
      changes += item.changeCount();
    }
    verifiedStore.eraser().cameAgain(item);
    if (wanted && item instanceof AttachmentHeader header) {
      AttachmentIndex.Row row = host.outbox().attachments().find(header);
      if (row != null) {
        host.outbox().cache().settle(row, false, this::carry);
      }
    }
  }

  private void carry(AttachmentHeader header) {
    host.outbox().carry(header);
    attachments += header.attachmentCount();
  }
}
