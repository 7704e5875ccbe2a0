package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The part of a {@link Reversal} that lies in one text. */
final class TextReversal {
  /** A string's characters, and the ids that they have or will get once it is spliced. */
  private static final class Text {
    final int[] codePoints;
    final List<Long> ids = new ArrayList<>();
    final Set<Long> idSet;

    Text(Slot slot) {
      codePoints = slot.toJson().getAsString().codePoints().toArray();
      if (slot.type() == ValueType.STRING) {
        add(Ids.seed(slot.winner().node()), codePoints.length);
      } else {
        for (Span span = slot.text().sequence().start; span != null; span = span.next) {
          add(span.id, span.visibleLength());
        }
      }
      idSet = new HashSet<>(ids);
    }

    private void add(long first, int count) {
      for (int i = 0; i < count; i++) {
        ids.add(first + i);
      }
    }

    /** A character goes by its id if the other text has it too, and else by what it is. */
    List<Long> comparedWith(Text other) {
      List<Long> tokens = new ArrayList<>(ids.size());
      for (int i = 0; i < ids.size(); i++) {
        tokens.add(other.idSet.contains(ids.get(i)) ? ids.get(i) : Long.valueOf(~codePoints[i]));
      }
      return tokens;
    }
  }

  private TextReversal() {}

  static void plan(Reversal reversal, Reversal.Versions place) {
    if (Reversal.same(place.with(), place.without())) {
      return;
    }
    Text with = new Text(place.with());
    Text without = new Text(place.without());
    int[] standIns =
        place.now() == place.with()
            ? IntStream.range(0, with.ids.size()).toArray()
            : standIns(with, new Text(place.now()));
    BitSet erased = new BitSet();
    NavigableMap<Integer, StringBuilder> typed = new TreeMap<>();
    int after = 0;
    for (int i = 0, j = 0; i < with.ids.size() || j < without.ids.size(); ) {
      if (j < without.ids.size() && !with.idSet.contains(without.ids.get(j))) {
        typed
            .computeIfAbsent(after, unused -> new StringBuilder())
            .appendCodePoint(without.codePoints[j++]);
        continue;
      }
      boolean stays = without.idSet.contains(with.ids.get(i));
      if (standIns[i] >= 0) {
        erased.set(standIns[i], !stays);
        after = standIns[i] + 1;
      }
      i++;
      j += stays ? 1 : 0;
    }
    splice(reversal, place.pointer(), erased, typed);
  }

  /** From the end, so that the positions still to be visited stay valid. */
  private static void splice(
      Reversal reversal,
      String pointer,
      BitSet erased,
      NavigableMap<Integer, StringBuilder> typed) {
    for (int start = erased.nextSetBit(0); start >= 0; ) {
      typed.putIfAbsent(start, new StringBuilder());
      start = erased.nextSetBit(erased.nextClearBit(start));
    }
    int limit = Integer.MAX_VALUE;
    for (int at : typed.descendingKeySet()) {
      int length = Math.min(erased.nextClearBit(at), limit) - at;
      String text = String.valueOf(typed.get(at));
      reversal.add(edit -> edit.splice(pointer, at, length, text));
      limit = at;
    }
  }

  /** For each character, the position of itself or its copy in the present text, or -1. */
  private static int[] standIns(Text with, Text now) {
    int[] standIns = new int[with.ids.size()];
    int i = standIns.length;
    int j = now.ids.size();
    for (Alignment.Gap gap :
        Alignment.gapsFromEnd(with.comparedWith(now), now.comparedWith(with))) {
      while (i > gap.oldStart() + gap.oldLength()) {
        standIns[--i] = --j;
      }
      while (i > gap.oldStart()) {
        standIns[--i] = -1;
      }
      j = gap.newStart();
    }
    while (i > 0) {
      standIns[--i] = --j;
    }
    return standIns;
  }
}
