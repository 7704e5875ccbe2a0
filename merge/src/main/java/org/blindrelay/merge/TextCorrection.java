package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The part of a {@link Correction} that lies in one text. */
final class TextCorrection {
  /** Matching two versions takes over 100 bytes of the heap for each character. */
  private static final long MAX_CHARACTERS = Footprint.LIMIT / 128;

  private TextCorrection() {}

  /** The ids that a string's characters have, or will get once it is spliced. */
  static List<Long> characters(Slot slot) {
    List<Long> ids = new ArrayList<>();
    if (slot.type() == ValueType.STRING) {
      add(ids, Ids.seed(slot.winner().node()), slot.winner().value().text().codePoints().count());
    } else {
      for (Span span = slot.text().sequence().start; span != null; span = span.next) {
        add(ids, span.id, span.visibleLength());
      }
    }
    return ids;
  }

  private static void add(List<Long> ids, long first, long count) {
    if (ids.size() + count > MAX_CHARACTERS) {
      throw new TooLargeException("a text whose edit is to be undone", "edit it back instead");
    }
    for (int i = 0; i < count; i++) {
      ids.add(first + i);
    }
  }

  /** Whether a string is the wanted one or a copy of it. Later edits need more than equal text. */
  static boolean isCopy(Slot now, Slot wanted, Copies here) {
    List<Long> ids = characters(now);
    ids.replaceAll(here::original);
    return ids.equals(characters(wanted));
  }

  static void make(Correction correction, Location now, Slot wanted, Copies here) {
    List<Long> ids = characters(wanted);
    int[] codePoints = wanted.toJson().getAsString().codePoints().toArray();
    int[] standIns = StandIns.of(characters(now.slot()), ids, here::original);
    BitSet present = new BitSet();
    for (int index : standIns) {
      present.set(Math.max(index, 0), index >= 0 || present.get(0));
    }
    present.set(ids.size());
    // From the end, so that the positions still to be visited stay valid.
    for (int end = standIns.length, kept = end - 1; kept >= -1; kept--) {
      if (kept < 0 || standIns[kept] >= 0) {
        int from = kept < 0 ? 0 : standIns[kept] + 1;
        int to = present.nextSetBit(from);
        correction.editor.splice(
            now, kept + 1, end - kept - 1, new String(codePoints, from, to - from));
        correction.originals.addAll(ids.subList(from, to));
        end = kept;
      }
    }
  }
}
