package org.blindrelay.simulation.check;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;

/** P4: what a device must have on its disk at the moment its sync completes. */
public final class Freshness {
  private Freshness() {}

  /**
   * Those of the items that are in the device's inbox, or in a space that one of them grants to it.
   * A space is left out only if the device's disk has held a removal from there, which none of
   * those grants follows.
   */
  public static List<Ledger.Entry> due(
      Ledger ledger, List<Ledger.Entry> items, PublicKey device, Set<ByteString> everOnDisk) {
    Set<Hash> spaces = new HashSet<>(Set.of(Notice.inboxOf(device)));
    List<Item> removals =
        ledger.entries().stream()
            .filter(entry -> everOnDisk.contains(entry.body()) && removes(entry, device))
            .map(Ledger.Entry::item)
            .toList();
    for (Ledger.Entry entry : items) {
      if (entry.item() instanceof Statement record
          && SpaceAccess.grantees(record).contains(device)
          && removals.stream()
              .filter(removal -> removal.space().equals(record.space()))
              .allMatch(removal -> withPast(ledger, record.needs()).contains(removal.id()))) {
        spaces.add(record.space());
      }
    }
    List<Ledger.Entry> due = new ArrayList<>(items);
    due.removeIf(entry -> !spaces.contains(entry.item().space()));
    return due;
  }

  /** The bundles that the device's removals keep, with their past. */
  public static Set<Hash> keptByRemovals(Ledger ledger, PublicKey device) {
    List<Hash> heads = new ArrayList<>();
    for (Ledger.Entry entry : ledger.entries()) {
      if (removes(entry, device)
          && new AccessRecord((Statement) entry.item()).action() instanceof Action.Remove remove) {
        heads.addAll(remove.kept());
      }
    }
    return withPast(ledger, heads);
  }

  private static Set<Hash> withPast(Ledger ledger, List<Hash> heads) {
    Set<Hash> past = new HashSet<>();
    Deque<Hash> rest = new ArrayDeque<>(heads);
    while (!rest.isEmpty()) {
      Ledger.Entry entry = ledger.get(rest.remove());
      if (entry != null && past.add(entry.item().id())) {
        rest.addAll(entry.item().needs());
      }
    }
    return past;
  }

  /** The items that are not on the disk. An attachment counts only with all its parts. */
  public static List<Ledger.Entry> missing(List<Ledger.Entry> due, Set<ByteString> onDisk) {
    List<Ledger.Entry> missing = new ArrayList<>(due);
    missing.removeIf(
        entry ->
            entry.item().isContent()
                ? onDisk.containsAll(entry.bodies())
                : onDisk.contains(entry.body()));
    return missing;
  }

  /**
   * Leaves out the bundles that are not on the disk, and those that wait for one of them, as after
   * a sync that broke off at a damaged item. {@code due} must list needs first.
   */
  public static List<Ledger.Entry> withoutUnfetched(
      List<Ledger.Entry> due, Set<ByteString> onDisk) {
    Set<Hash> leftOut = new HashSet<>();
    List<Ledger.Entry> kept = new ArrayList<>();
    for (Ledger.Entry entry : due) {
      if (entry.item().isContent()
          && (!onDisk.containsAll(entry.bodies())
              || entry.item().needs().stream().anyMatch(leftOut::contains))) {
        leftOut.add(entry.item().id());
      } else {
        kept.add(entry);
      }
    }
    return kept;
  }

  /**
   * The changes on the disk that P2 forbids it to show, since it lacks some of their past. A
   * bundle's needs do not tell: those of a device that is joining leave out saved sources.
   */
  public static Set<Hash> waitingChanges(Ledger ledger, Set<ByteString> onDisk) {
    Map<Hash, Change> waiting = new LinkedHashMap<>();
    for (Ledger.Entry entry : ledger.entries()) {
      if (entry.item() instanceof Bundle bundle && entry.hasCopyAmong(onDisk)) {
        bundle.changes().forEach(change -> waiting.put(change.id(), change));
      }
    }
    Set<Hash> ready = new HashSet<>();
    for (boolean again = true; again; ) {
      for (Change change : waiting.values()) {
        if (ready.containsAll(change.dependencies())) {
          ready.add(change.id());
        }
      }
      again = waiting.keySet().removeAll(ready);
    }
    return waiting.keySet();
  }

  private static boolean removes(Ledger.Entry entry, PublicKey device) {
    return entry.item() instanceof Statement record
        && record.isAccessRecord()
        && new AccessRecord(record).action() instanceof Action.Remove remove
        && remove.device().equals(device);
  }
}
