package org.blindrelay.fleet.check;

import static org.blindrelay.fleet.record.Violation.Kind.INCOMPLETE_RUN;
import static org.blindrelay.fleet.record.Violation.Kind.WRONG_READ;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.fleet.check.SpaceLedger.Member;
import org.blindrelay.fleet.record.DeviceRecord.Purpose;
import org.blindrelay.fleet.record.DeviceRecord.Read;
import org.blindrelay.fleet.record.DeviceRecord.Sync;
import org.blindrelay.fleet.record.SpaceRecord.Write;
import org.blindrelay.fleet.record.Violation;
import org.blindrelay.fleet.workload.Edit.Kind;
import org.blindrelay.fleet.workload.Fleet;
import org.jspecify.annotations.Nullable;

/**
 * Checks every read of one space against the edits that its reader held. One edit depends on
 * another if its author held the other when making it: the product's own graph is not consulted.
 */
final class ReadCheck {
  private record Authored(Member author, Write write) {
    int device() {
      return author.device().device();
    }
  }

  /** A document with a certain set of edits: the count of each author's. */
  private record Version(long document, Map<Integer, Integer> edits) {}

  private record Reading(int device, int state) {}

  private final Fleet fleet;
  private final SpaceLedger ledger;
  private final Map<Long, Preloaded> preloaded;
  private final Violations violations;
  private final Map<Long, List<Authored>> writes = new HashMap<>();
  private final Map<Version, Reading> readings = new HashMap<>();
  private final Map<Long, Reading> finalReadings = new HashMap<>();

  /**
   * A follower whose sync failed, and whose work was not all saved before the last syncs began; or
   * -1. Those may then rightly bring different changes. Equal changes must still read the same.
   */
  private final int latecomer;

  ReadCheck(
      Fleet fleet, SpaceLedger ledger, Map<Long, Preloaded> preloaded, Violations violations) {
    this.fleet = fleet;
    this.ledger = ledger;
    this.preloaded = preloaded;
    this.violations = violations;
    this.latecomer = latecomer(ledger);
    for (Member author : ledger.members()) {
      for (Write write : author.log().writes()) {
        writes
            .computeIfAbsent(write.document(), unused -> new ArrayList<>())
            .add(new Authored(author, write));
      }
    }
  }

  private static int latecomer(SpaceLedger ledger) {
    long lastSyncsBegan =
        ledger.members().stream()
            .flatMap(member -> member.device().syncs().stream())
            .filter(sync -> sync.purpose() == Purpose.FINAL)
            .mapToLong(sync -> sync.times().started())
            .min()
            .orElse(Long.MAX_VALUE);
    return ledger.members().stream()
        .filter(member -> member.device().syncs().stream().anyMatch(one -> one.failure() != null))
        .filter(member -> allAckedAt(ledger, member) > lastSyncsBegan)
        .mapToInt(member -> member.device().device())
        .findFirst()
        .orElse(-1);
  }

  private static long allAckedAt(SpaceLedger ledger, Member author) {
    return author.log().attachments().stream()
        .filter(photo -> photo.bundle() >= 0)
        .mapToLong(ledger::ackedAt)
        .reduce(author.chain().allAcked(author.chain().bundles().size()), Math::max);
  }

  void check() {
    for (Member member : ledger.members()) {
      int device = member.device().device();
      List<Read> reads =
          member.device().reads().stream().filter(read -> read.space() == ledger.space()).toList();
      reads.forEach(read -> check(device, read));
      for (Sync sync : member.device().syncs()) {
        if (sync.purpose() == Purpose.FINAL && sync.failure() == null) {
          checkFinal(device, sync.mark() + 1, reads);
        }
      }
    }
  }

  private void check(int device, Read read) {
    Preloaded base = preloaded.getOrDefault(read.document(), new Preloaded());
    long counter = base.counter;
    long photos = 0;
    Map<Integer, List<Authored>> fieldWrites = new HashMap<>();
    Map<Integer, Integer> edits = new HashMap<>();
    for (Authored held : held(device, read.mark(), read.document())) {
      Write write = held.write;
      edits.merge(held.device(), 1, Integer::sum);
      counter += write.kind() == Kind.COUNTER ? write.value() : 0;
      photos +=
          write.kind() == Kind.PHOTO && !read.unsentPhotos().contains(write.field())
              ? write.value()
              : 0;
      if (write.kind() == Kind.FIELD) {
        fieldWrites.computeIfAbsent(write.field(), unused -> new ArrayList<>()).add(held);
      }
    }
    String name = name(device, read.document());
    if (read.counter() != counter) {
      violations.add(
          WRONG_READ, name + " with a counter of " + read.counter() + " instead of " + counter);
    }
    if (read.photos() != photos) {
      violations.add(WRONG_READ, name + " with other photos than were attached");
    }
    Set<Integer> fields = new TreeSet<>(read.fields().keySet());
    fields.addAll(fieldWrites.keySet());
    fields.addAll(base.fields.keySet());
    for (int field : fields) {
      Integer value = read.fields().get(field);
      List<Authored> held = fieldWrites.getOrDefault(field, List.of());
      if (value == null || !isCurrent(value, base.fields.get(field), held)) {
        violations.add(
            WRONG_READ, name + " with field " + field + " missing, overwritten or never written");
      }
    }
    compare(
        readings,
        new Version(read.document(), edits),
        device,
        read,
        WRONG_READ,
        ", with the same changes");
  }

  private List<Authored> held(int device, int mark, long document) {
    return writes.getOrDefault(document, List.of()).stream()
        .filter(other -> ledger.holdsEdit(device, mark, other.author, other.write.edit()))
        .toList();
  }

  private boolean isCurrent(int value, Preloaded.@Nullable Field base, List<Authored> held) {
    if (base != null
        && base.value() == value
        && held.stream().allMatch(later -> base.ashore() && wasAtSea(later.device()))) {
      return true;
    }
    return held.stream()
        .filter(candidate -> candidate.write.value() == value)
        .anyMatch(candidate -> held.stream().noneMatch(later -> depends(later, candidate)));
  }

  private boolean wasAtSea(int device) {
    return device < fleet.workload().voyage().devices();
  }

  private boolean depends(Authored later, Authored earlier) {
    return later.device() == earlier.device()
        ? later.write.edit() > earlier.write.edit()
        : ledger.holdsEdit(
            later.device(), later.write.mark(), earlier.author, earlier.write.edit());
  }

  /** After the last restart a device must list every document, and read it as all others do. */
  private void checkFinal(int device, int mark, List<Read> reads) {
    Set<Long> expected = new HashSet<>();
    for (long original = 0; original < fleet.documents(ledger.space()); original++) {
      expected.add(original);
    }
    writes.keySet().stream()
        .filter(document -> !held(device, mark, document).isEmpty())
        .forEach(expected::add);
    Violation.Kind kind = latecomer < 0 ? WRONG_READ : INCOMPLETE_RUN;
    String when =
        " after the last restart"
            + (latecomer < 0 ? "" : ", but a failed sync of device " + latecomer + " left work");
    Set<Long> listed = new HashSet<>();
    for (Read read : reads) {
      if (read.mark() == mark) {
        listed.add(read.document());
        compare(finalReadings, read.document(), device, read, kind, when);
        if (!read.unsentPhotos().isEmpty()) {
          violations.add(kind, name(device, read.document()) + " with an unsent photo" + when);
        }
      }
    }
    if (!listed.equals(expected)) {
      violations.add(
          WRONG_READ,
          "device %d lists %d documents in space %d, not the %d that it holds changes of"
              .formatted(device, listed.size(), ledger.space(), expected.size()));
    }
  }

  private <K> void compare(
      Map<K, Reading> seen, K key, int device, Read read, Violation.Kind kind, String when) {
    Reading first = seen.putIfAbsent(key, new Reading(device, read.state()));
    if (first != null && first.state != read.state()) {
      violations.add(kind, name(device, read.document()) + " unlike device " + first.device + when);
    }
  }

  private String name(int device, long document) {
    return "device " + device + " read document " + document + " of space " + ledger.space();
  }
}
