package org.blindrelay.sync.files;

import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.UploadTokens;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.receipts.ReceiptExchange;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.upload.PutPlan;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.ReceiptQuorum;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * Writes a device's work as the Puts that would upload it, each with a waybill: notices first, and
 * in each space the access records first. Ahead of those go the revocation list, and the removals
 * that the cluster has, in case its host hides them from the reader. The receipts that it keeps for
 * a space's items follow those. Attachments come last, but for those that a courier has saved. Call
 * it without the lock, which it takes in short turns.
 */
public final class FileOutput {
  private static final int ITEMS_PER_TURN = 64;

  /** A courier sends only whole frames, so with one more chunk it must cross a link that breaks. */
  private static final int FRAME_BYTES = 16 * 1024;

  private static final int MAX_HEADS = 16_384;

  /** What cuts the output into files. */
  public interface Splitter {
    /** Is told how many bytes had best go in one file, and says whether they can. */
    boolean keepTogether(long bytes);
  }

  private final SyncHost host;
  private final Consumer<Frame> out;
  private final @Nullable Splitter splitter;
  private final List<Entry> attachments = new ArrayList<>();
  private final Set<String> problems = new LinkedHashSet<>();
  private Hash listHash = Hash.ZERO;
  private long changes;
  private long attachmentCount;

  public FileOutput(SyncHost host, Consumer<Frame> out) {
    this(host, out, null);
  }

  /** For output that is split. */
  public FileOutput(SyncHost host, Consumer<Frame> out, @Nullable Splitter splitter) {
    this.splitter = splitter;
    this.host = host;
    this.out = out;
  }

  /** Writes what no complete sync has covered, and all of some spaces. */
  public FileOutcome write(List<Hash> whole) {
    host.seal();
    RevocationList list = host.transact(() -> host.revocations().list());
    listHash = list.hash();
    out.accept(UploadTokens.pass(host.credential(), host.signer(), list));
    RevocationWire.pagesFor(Revocations.getDefaultInstance(), list)
        .forEach(page -> out.accept(page.build()));
    host.transact(this::savedRemovals)
        .forEach(
            (space, ids) -> {
              keepInOneFile(space, ids);
              writeSpace(space, ids, true);
            });
    host.transact(() -> select(whole))
        .forEach(
            (space, ids) -> {
              if (splitter == null) {
                writeSpace(space, ids, false);
              } else {
                writeSplit(space, ids, whole.contains(space));
              }
              writeReceipts(space, ids);
            });
    for (Entry entry : host.transact(() -> host.outbox().inOrderOfUpload(attachments))) {
      if (splitter != null) {
        splitter.keepTogether(entry.attachmentBytes());
      }
      writeSpace(entry.space(), List.of(entry.id()), false);
    }
    return new FileOutcome(changes, attachmentCount, List.copyOf(problems));
  }

  /** A new member takes a space's records only from a file that also has its grant. */
  private void writeSplit(Hash space, List<Hash> ids, boolean isWhole) {
    Set<Hash> all =
        host.transact(
            () ->
                stored(space).positions(Topic.ACCESS, 0, Integer.MAX_VALUE).stream()
                    .map(position -> stored(space).entry(position).id())
                    .collect(toSet()));
    int records = (int) ids.stream().filter(all::contains).count();
    if (!keepInOneFile(space, ids.subList(0, records)) && isWhole) {
      problems.add(
          "the grants and keys of "
              + host.describe(space)
              + " do not fit in one file, as a new member needs them to; allow larger files");
    }
    writeSpace(space, ids.subList(0, records), false);
    writeSpace(space, ids.subList(records, ids.size()), false);
    if (isWhole && !host.transact(() -> host.following().coverage().isBehind(space))) {
      writeHeads(space, ids);
    }
  }

  private boolean keepInOneFile(Hash space, List<Hash> records) {
    return splitter == null || splitter.keepTogether(host.transact(() -> bytesOf(space, records)));
  }

  private long bytesOf(Hash space, List<Hash> ids) {
    long bytes = 0;
    for (Hash id : ids) {
      Item item = item(space, id);
      if (item != null) {
        bytes += item.encoded().length;
        for (Hash part : host.verifiedStore().reachableParts(item)) {
          byte[] body = stored(space).part(part);
          bytes += body == null ? 0 : body.length;
        }
      }
    }
    return bytes;
  }

  /**
   * Names the items that need all the rest, so that a reader can tell that it has missed no file.
   */
  private void writeHeads(Hash space, List<Hash> ids) {
    Set<Hash> heads = new LinkedHashSet<>(ids);
    for (List<Hash> some : Chunks.of(ids, ITEMS_PER_TURN)) {
      host.transact(
              () ->
                  some.stream()
                      .map(id -> item(space, id))
                      .filter(Objects::nonNull)
                      .collect(toList()))
          .forEach(
              item -> (item.isCache() ? List.of(item.id()) : item.needs()).forEach(heads::remove));
    }
    if (heads.size() <= MAX_HEADS) {
      out.accept(UploadTokens.endOfSpace(space, heads, host.signer(), listHash));
    }
  }

  private @Nullable Item item(Hash space, Hash id) {
    long position = stored(space).position(id);
    return position == 0 ? null : host.verifiedStore().item(space, position);
  }

  private Map<Hash, List<Hash>> savedRemovals() {
    Map<Hash, List<Hash>> records = new LinkedHashMap<>();
    for (Hash space : host.following().spacesToPassOn()) {
      List<Hash> ids = host.verifiedStore().access(space).removalsWithPast();
      if (!ids.isEmpty()) {
        BitSet unsaved = host.outbox().saved().unsavedPositions(space);
        ids.removeIf(id -> unsaved.get(Math.toIntExact(stored(space).position(id))));
        records.put(space, ids);
      }
    }
    return records;
  }

  /** Each space's items, in the order to write them. */
  private Map<Hash, List<Hash>> select(List<Hash> whole) {
    List<Entry> entries = host.outbox().saved().uncovered();
    // No sync covers these, so they would be in every file from now on.
    Set<Hash> followed = host.following().spaces();
    followed.removeIf(space -> !host.following().coverage().isFollowed(space));
    entries.removeIf(
        entry ->
            entry.state() == Outbox.State.ACKED
                && entry.isContent()
                && !followed.contains(entry.space()));
    entries.removeIf(host.outbox()::wasDelivered);
    entries.sort(Comparator.comparing(Entry::kind));
    Map<Hash, Set<Long>> positions = new LinkedHashMap<>();
    for (Entry entry : entries) {
      long position = stored(entry.space()).position(entry.id());
      if (position != 0) {
        positions.computeIfAbsent(entry.space(), unused -> new TreeSet<>()).add(position);
      }
    }
    for (Hash space : whole) {
      String behind = host.following().coverage().whyBehind(space);
      if (behind != null) {
        problems.add("space " + host.describe(space) + " " + behind);
      }
      Set<Long> all = positions.computeIfAbsent(space, unused -> new TreeSet<>());
      for (long position = stored(space).end().position(); position > 0; position--) {
        all.add(position);
      }
    }
    Map<Hash, List<Hash>> items = new LinkedHashMap<>();
    positions.forEach(
        (space, wanted) -> {
          Set<Long> ordered =
              new LinkedHashSet<>(stored(space).positions(Topic.ACCESS, 0, Integer.MAX_VALUE));
          ordered.retainAll(wanted);
          ordered.addAll(wanted);
          List<Hash> ids = new ArrayList<>();
          for (long position : ordered) {
            LogEntry entry = stored(space).entry(position);
            if (entry.isAttachment()
                && host.verifiedStore().item(space, position) instanceof AttachmentHeader header) {
              putOff(header);
            } else {
              ids.add(entry.id());
            }
          }
          items.put(space, ids);
        });
    return items;
  }

  private void putOff(AttachmentHeader header) {
    AttachmentIndex.Row row = host.outbox().attachments().find(header);
    if (row == null || row.state() == AttachmentIndex.State.HELD) {
      attachments.add(Entry.of(header, Outbox.State.UNSENT));
    } else if (row.state() != AttachmentIndex.State.UNUSED) {
      lacksAttachments(header.space());
    }
  }

  private void lacksAttachments(Hash space) {
    problems.add("some attachments of " + host.describe(space) + " are not on this device");
  }

  private void writeSpace(Hash space, List<Hash> ids, boolean fromCluster) {
    Set<Hash> plannedParts = new HashSet<>();
    boolean partial =
        splitter != null || host.transact(() -> host.following().coverage().isBehind(space));
    for (List<Hash> some : Chunks.of(ids, ITEMS_PER_TURN)) {
      PutPlan plan = host.transact(() -> plan(space, some, plannedParts));
      while (!plan.isEmpty()) {
        Put.Builder put = Put.newBuilder().setSpace(Wire.bytes(space)).setFromCluster(fromCluster);
        put.setPartial(partial).setWithContext(true);
        host.transact(() -> plan.next(put, new ArrayList<>(), true));
        out.accept(UploadTokens.sign(put, host.signer(), listHash));
      }
      if (plan.hasSkipped()) {
        problems.add(
            "some work in " + host.describe(space) + " could not be read, and is left out");
      }
    }
  }

  private void writeReceipts(Hash space, List<Hash> ids) {
    for (List<ReceiptQuorum> some :
        host.transact(() -> ReceiptExchange.toPassOn(host, space, ids))) {
      Put.Builder put = Put.newBuilder().setSpace(Wire.bytes(space)).setFromCluster(true);
      out.accept(UploadTokens.sign(put.addAllReceipts(some), host.signer(), listHash));
    }
  }

  private PutPlan plan(Hash space, List<Hash> ids, Set<Hash> plannedParts) {
    VerifiedStore verifiedStore = host.verifiedStore();
    PutPlan plan = new PutPlan(host, space, FRAME_BYTES);
    for (Hash id : ids) {
      Item item = item(space, id);
      if (item == null) {
        problems.add("item " + id + " of " + host.describe(space) + " is damaged on this device");
      } else if (!item.isCache()) {
        if (item.isContent() && !verifiedStore.missingParts(item).isEmpty()) {
          lacksAttachments(space);
        }
        List<Hash> parts = verifiedStore.reachableParts(item);
        parts.removeIf(part -> !stored(space).holdsPart(part) || !plannedParts.add(part));
        for (Hash erasure : item.erasures()) {
          long at = plannedParts.add(erasure) ? stored(space).position(erasure) : 0;
          Item record = at == 0 ? null : verifiedStore.item(space, at);
          if (record != null) {
            plan.add(record, new ArrayList<>());
          }
        }
        plan.add(item, parts);
        changes += item.changeCount();
        attachmentCount += item.attachmentCount();
      }
    }
    plan.release();
    return plan;
  }

  private SpaceStore stored(Hash space) {
    return host.verifiedStore().store().space(space);
  }
}
