package org.blindrelay.simulation.check;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Violation;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** Every item that any device has stored, and which of them were acked, in what order. */
public final class Ledger {
  /** An item as its author made it, with the bodies of all its parts. */
  public record Entry(Item item, ByteString body, List<ByteString> parts) {
    public List<ByteString> bodies() {
      List<ByteString> all = new ArrayList<>(parts);
      all.add(body);
      return all;
    }

    /** An attachment's header is no copy without its parts. */
    public boolean hasCopyAmong(Set<ByteString> onDisk) {
      return item instanceof AttachmentHeader
          ? onDisk.containsAll(bodies())
          : onDisk.contains(body);
    }

    public String name() {
      String kind = item.getClass().getSimpleName();
      return kind + " " + item.id().brief() + " of space " + item.space().brief();
    }
  }

  private final Map<Hash, Entry> entries = new LinkedHashMap<>();
  private final Set<ByteString> wellSigned = new HashSet<>();
  private final List<Entry> acked = new ArrayList<>();

  /** The items that any erasure lists, and the bundles that have a change which one does. */
  private final Set<Entry> listed = new LinkedHashSet<>();

  /** That an erasure lists a bundle. */
  public record Listing(Entry erasure, Entry bundle) {}

  private final Map<Hash, List<Listing>> erasedChanges = new HashMap<>();

  private final Map<Hash, Entry> ackedById = new HashMap<>();

  /** Notes that a device stored an item, which P2 allows only if its signature holds. */
  public void stored(String device, Item item, List<ByteString> parts) {
    Entry entry = new Entry(item, Wire.bytes(item.encoded()), parts);
    if (wellSigned.add(entry.body) && !isSigned(item)) {
      throw new Violation("P2: " + device + " stored " + entry.name() + ", whose signature fails");
    }
    if (!item.erasures().isEmpty() && !entries.containsKey(item.id())) {
      throw new Violation("P2: " + device + " stored " + entry.name() + ", which was never whole");
    }
    Entry first = entries.putIfAbsent(item.id(), entry);
    if (first != null) {
      if (!item.erasures().isEmpty() && hasLostALiveChange(first, item)) {
        throw new Violation("P2: " + device + " stored " + entry.name() + " without a live change");
      }
    } else if (item instanceof Statement record
        && record.isAccessRecord()
        && new AccessRecord(record).action() instanceof Action.Erase erase) {
      erase
          .items()
          .forEach(
              each -> list(new Listing(entry, requireNonNull(entries.get(each.item()))), erase));
      entries.values().forEach(this::listIfSealedAgain);
    } else if (!erasedChanges.isEmpty()) {
      listIfSealedAgain(entry);
    }
  }

  private void list(Listing listing, Action.Erase erase) {
    listed.add(listing.bundle);
    for (Change change : changesOf(listing.bundle.item)) {
      if (erase.documents().contains(change.document())) {
        erasedChanges.computeIfAbsent(change.id(), unused -> new ArrayList<>()).add(listing);
      }
    }
  }

  private void listIfSealedAgain(Entry entry) {
    if (changesOf(entry.item).stream().map(Change::id).anyMatch(erasedChanges::containsKey)) {
      listed.add(entry);
    }
  }

  private boolean hasLostALiveChange(Entry whole, Item now) {
    List<Hash> left = changesOf(now).stream().map(Change::id).toList();
    return changesOf(whole.item).stream()
        .map(Change::id)
        .anyMatch(id -> !left.contains(id) && !erasedChanges.containsKey(id));
  }

  private static List<Change> changesOf(Item item) {
    return item instanceof Bundle bundle ? bundle.changes() : List.of();
  }

  public List<Listing> listingsOf(Change change) {
    return erasedChanges.getOrDefault(change.id(), List.of());
  }

  /** If a body is what an erasure has left of an item: the parts that went, then its whole body. */
  public List<ByteString> originals(ByteString body) {
    for (Entry entry : listed) {
      boolean isHeader = !(entry.item instanceof Bundle);
      boolean standsFor =
          isHeader
              ? body.size() == 1 + 2 * Hash.BYTES
                  && body.substring(1).startsWith(Wire.bytes(entry.item.id()))
              : body.endsWith(entry.body.substring(entry.body.size() - Ed25519.SIGNATURE_SIZE))
                  && !body.equals(entry.body);
      if (standsFor) {
        return isHeader ? entry.bodies() : List.of(entry.body);
      }
    }
    return List.of();
  }

  /** Whether an erasure lists it, or one of its changes. */
  public boolean isListed(Entry entry) {
    return listed.contains(entry);
  }

  public boolean knows(Hash item) {
    return entries.containsKey(item);
  }

  public @Nullable Entry get(Hash item) {
    return entries.get(item);
  }

  /** For traces. */
  public String nameOf(ByteString body) {
    return entries.values().stream()
        .filter(entry -> entry.bodies().contains(body))
        .map(entry -> (entry.body.equals(body) ? "" : "a part of ") + entry.name())
        .findFirst()
        .orElse("a stray part");
  }

  public List<Entry> entries() {
    return List.copyOf(entries.values());
  }

  /** Notes an ack, which covers all that the item needs. Returns what was not acked before. */
  public List<Entry> acked(Hash item) {
    int before = acked.size();
    cover(item);
    return List.copyOf(acked.subList(before, acked.size()));
  }

  /** All acked items, oldest first. The list grows. */
  public List<Entry> acked() {
    return acked;
  }

  private void cover(Hash id) {
    Entry entry = requireNonNull(entries.get(id));
    if (!entry.item.isCache() && ackedById.putIfAbsent(id, entry) == null) {
      entry.item.needs().forEach(this::cover);
      acked.add(entry);
    }
  }

  /** Asks the library itself, so that a broken verifier cannot vouch for its own work. */
  private static boolean isSigned(Item item) {
    PublicKey author;
    if (item instanceof Bundle bundle) {
      author = bundle.context().author();
    } else if (item instanceof Statement statement) {
      author = statement.author();
    } else if (item instanceof AttachmentHeader header) {
      author = header.author();
    } else {
      return true;
    }
    byte[] bytes = item.encoded();
    int signature = bytes.length - Ed25519.SIGNATURE_SIZE;
    return Ed25519.verify(
        bytes, signature, author.toBytes(), 0, item.id().toBytes(), 0, Hash.BYTES);
  }
}
