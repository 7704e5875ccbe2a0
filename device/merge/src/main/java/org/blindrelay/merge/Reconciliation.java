package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.merge.Operation.Kind;
import org.blindrelay.merge.SharedList.Item;
import org.jspecify.annotations.Nullable;

/**
 * Settles one of the {@link Discrepancies} in a list or a text, and leaves alone what the real and
 * the {@link Intended} document agree on. The edit acts on both, so it removes whatever only one of
 * them has, and writes the chosen side's part anew.
 */
final class Reconciliation {
  private final Editor editor;
  private final History real;
  private final History other;
  private final boolean choosesIntended;

  private Reconciliation(Editor editor, Intended intended, boolean choosesIntended) {
    this.editor = editor;
    this.real = editor.history();
    this.other = intended.now.history;
    this.choosesIntended = choosesIntended;
  }

  /** Returns false, and does nothing, unless the conflict is just such a discrepancy. */
  static boolean settles(
      Editor editor,
      Conflict conflict,
      Path path,
      Conflict.Value chosen,
      Discrepancies crossed,
      Past past) {
    Location now = conflict.index() < 0 ? editor.root().find(conflict.pointer()) : null;
    if (now == null
        || conflict.values().size() != 2
        || !crossed.outcomes().containsKey(path)
        || !isPlain(now.slot())) {
      return false;
    }
    Intended intended =
        IntendedConflicts.merge(IntendedConflicts.about(List.of(path)), editor.history(), past);
    Copies here =
        intended.copies.at(
            path.withItems(id -> editor.history().renumber(id, intended.now.history)));
    Slot wanted = Translation.slotAt(intended.wanted.state(), here.path);
    if (wanted == null || !isPlain(wanted) || !haveOneKind(now.slot(), wanted)) {
      return false;
    }
    new Reconciliation(editor, intended, !Json.equal(chosen.value(), now.toJson()))
        .value(now, wanted, here);
    RestoreMark.add(new Transaction(editor), List.of());
    return true;
  }

  /** Whether no rival stands beside its value, which only an overwrite would end. */
  private static boolean isPlain(Slot slot) {
    return slot.writes().size() == 1 && !Rivals.hidesEdits(slot);
  }

  private static boolean haveOneKind(Slot one, Slot other) {
    return Correction.isString(one)
        ? Correction.isString(other)
        : one.type() == other.type()
            && (one.type() == ValueType.LIST || one.type() == ValueType.MAP);
  }

  private void value(Location now, Slot wanted, Copies here) {
    if (now.is(ValueType.MAP) && wanted.type() == ValueType.MAP) {
      for (String key : Correction.keys(now.map(), wanted.map())) {
        member(now, key, wanted.map().get(key), here.key(key));
      }
    } else if (now.is(ValueType.LIST) && wanted.type() == ValueType.LIST) {
      list(now, wanted.list().shownItems(), here);
    } else if (!Json.equal(now.toJson(), wanted.toJson())
        && !(isPlain(now.slot())
            && isPlain(wanted)
            && haveOneKind(now.slot(), wanted)
            && text(now, wanted, here))) {
      editor.set(now.path, choosesIntended ? wanted.toJson() : now.toJson());
    }
  }

  private void member(Location map, String key, @Nullable Slot wanted, Copies here) {
    Location present = map.child(key);
    Slot chosen = choosesIntended ? wanted : present == null ? null : present.slot();
    if (present != null && wanted != null) {
      value(present, wanted, here);
    } else if (chosen == null) {
      editor.remove(map, map.path.key(key));
    } else {
      editor.set(map.path.key(key), chosen.toJson());
    }
  }

  private void list(Location list, List<Item> wanted, Copies here) {
    Map<Long, Item> byId = new HashMap<>();
    wanted.forEach(item -> byId.put(item.id, item));
    SharedList items = list.slot().list();
    List<Item> present = items.shownItems();
    Map<Long, Item> standIns = new HashMap<>();
    List<Entry> rows = new ArrayList<>();
    for (Item item : present) {
      long original = here.original(real.renumber(item.id, other));
      boolean isShared = byId.containsKey(original) && standIns.putIfAbsent(original, item) == null;
      if (!choosesIntended) {
        rows.add(new Entry(item, isShared ? item : null, isShared ? byId.get(original) : null));
      }
      if (!isShared) {
        editor.remove(list, list.path.item(item.id));
      }
    }
    for (Item item : wanted) {
      Item standIn = standIns.get(item.id);
      if (choosesIntended) {
        rows.add(new Entry(item, standIn, item));
      }
      if (standIn == null) {
        editor.remove(list, list.path.item(other.renumber(item.id, real)));
      }
    }
    List<Item> inIntendedOrder = new ArrayList<>(wanted);
    inIntendedOrder.replaceAll(item -> standIns.getOrDefault(item.id, item));
    inIntendedOrder.retainAll(new HashSet<>(present));
    boolean isInOrder = inIntendedOrder.equals(items.shownItems());
    for (int i = 0; i < rows.size(); i++) {
      Entry row = rows.get(i);
      if (row.standIn == null || row.wanted == null) {
        editor.insert(list, i, row.chosen.slot.toJson());
        continue;
      }
      if (!isInOrder) {
        Place place = items.sequence().placeAt(i);
        editor.repeat(
            new Operation(Kind.MOVE, list.path, place, row.standIn.id, Value.NULL, Ids.START));
      }
      value(list.item(i), row.wanted.slot, here.item(row.wanted.id));
    }
  }

  /** An item of the chosen list, and if both lists have it, its two forms. */
  private record Entry(Item chosen, @Nullable Item standIn, @Nullable Item wanted) {}

  /** Returns false, and does nothing, if the texts have no character in common. */
  private boolean text(Location now, Slot wanted, Copies here) {
    List<Long> present = TextCorrection.characters(now.slot());
    present.replaceAll(id -> real.renumber(id, other));
    List<Long> ids = TextCorrection.characters(wanted);
    int[] standIns = StandIns.of(present, ids, here::original);
    Set<Long> shared = new HashSet<>();
    Arrays.stream(standIns)
        .filter(index -> index >= 0)
        .forEach(index -> shared.add(ids.get(index)));
    if (shared.isEmpty()) {
      return false;
    }
    int[] shown = now.toJson().getAsString().codePoints().toArray();
    int[] intended = wanted.toJson().getAsString().codePoints().toArray();
    for (Alignment.Gap gap : gapsFromEnd(standIns, ids.size())) {
      String typed =
          choosesIntended
              ? new String(intended, gap.newStart(), gap.newLength())
              : new String(shown, gap.oldStart(), gap.oldLength());
      editor.splice(now, gap.oldStart(), gap.oldLength(), typed);
    }
    for (long id : ids) {
      if (!shared.contains(id)) {
        long there = other.renumber(id, real);
        editor.repeat(
            new Operation(
                Kind.ERASE_ONE, now.path, Place.after(there), there, Value.NULL, Ids.START));
      }
    }
    Resolution.settleClashes(editor, now);
    return true;
  }

  private static List<Alignment.Gap> gapsFromEnd(int[] standIns, int length) {
    List<Alignment.Gap> gaps = new ArrayList<>();
    for (int end = standIns.length, to = length, kept = end - 1; kept >= -1; kept--) {
      if (kept < 0 || standIns[kept] >= 0) {
        int from = kept < 0 ? 0 : standIns[kept] + 1;
        if (end > kept + 1 || to > from) {
          gaps.add(new Alignment.Gap(kept + 1, end - kept - 1, from, to - from));
        }
        end = kept;
        to = from - 1;
      }
    }
    return gaps;
  }
}
