package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** The part of a {@link Correction} that lies in one text. */
final class TextCorrection {
  /** Matching two versions takes over 100 bytes of the heap for each character. */
  private static final long MAX_CHARACTERS = Footprint.LIMIT / 128;

  /** Characters with consecutive ids. */
  private record Range(long first, int length) {}

  private TextCorrection() {}

  /** The ids that a string's characters have, or will get once it is spliced. */
  static List<Long> characters(Slot slot) {
    List<Range> ranges = ranges(slot);
    return ids(ranges, 0, length(ranges));
  }

  private static List<Range> ranges(Slot slot) {
    List<Range> ranges = new ArrayList<>();
    if (slot.type() == ValueType.STRING) {
      String text = slot.winner().value().text();
      ranges.add(new Range(Ids.seed(slot.winner().node()), text.codePointCount(0, text.length())));
    } else {
      for (Span span = slot.text().sequence().start; span != null; span = span.next) {
        if (span.visible) {
          ranges.add(new Range(span.id, span.length));
        }
      }
    }
    return ranges;
  }

  private static int length(List<Range> ranges) {
    return ranges.stream().mapToInt(Range::length).sum();
  }

  private static List<Long> ids(List<Range> ranges, int from, int to) {
    if (to - from > MAX_CHARACTERS) {
      throw new TooLargeException("a text whose edit is to be undone", "edit it back instead");
    }
    List<Long> ids = new ArrayList<>(to - from);
    int start = 0;
    for (Range range : ranges) {
      for (int i = Math.max(from - start, 0); i < Math.min(to - start, range.length); i++) {
        ids.add(range.first + i);
      }
      start += range.length;
    }
    return ids;
  }

  /** How many characters two texts share at their start. */
  private static int shared(List<Range> one, List<Range> other) {
    int shared = 0;
    for (int i = 0, j = 0, a = 0, b = 0; i < one.size() && j < other.size(); ) {
      if (one.get(i).first + a != other.get(j).first + b) {
        break;
      }
      int step = Math.min(one.get(i).length - a, other.get(j).length - b);
      shared += step;
      a = (a + step) % one.get(i).length;
      b = (b + step) % other.get(j).length;
      i += a == 0 ? 1 : 0;
      j += b == 0 ? 1 : 0;
    }
    return shared;
  }

  /** Backwards, with ids negated so that they still rise. */
  private static List<Range> mirrored(List<Range> ranges) {
    List<Range> mirrored = new ArrayList<>(ranges);
    mirrored.replaceAll(range -> new Range(1 - range.first - range.length, range.length));
    Collections.reverse(mirrored);
    return mirrored;
  }

  /** Whether a string is the wanted one or a copy of it. Later edits need more than equal text. */
  static boolean isCopy(Slot now, Slot wanted, Copies here) {
    if (ranges(now).equals(ranges(wanted))) {
      return true;
    }
    List<Long> ids = characters(now);
    ids.replaceAll(here::original);
    return ids.equals(characters(wanted));
  }

  /** Compares only what lies between the start and the end that the texts share. */
  static void make(Correction correction, Location now, Slot wanted, Copies here) {
    List<Range> had = ranges(now.slot());
    List<Range> ranges = ranges(wanted);
    int head = shared(had, ranges);
    int tail =
        Math.min(
            shared(mirrored(had), mirrored(ranges)), Math.min(length(had), length(ranges)) - head);
    List<Long> ids = ids(ranges, head, length(ranges) - tail);
    int[] standIns = StandIns.of(ids(had, head, length(had) - tail), ids, here::original);
    String text = ids.isEmpty() ? "" : wanted.toJson().getAsString();
    int[] codePoints = text.codePoints().skip(head).limit(ids.size()).toArray();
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
            now, head + kept + 1, end - kept - 1, new String(codePoints, from, to - from));
        correction.originals.addAll(ids.subList(from, to));
        end = kept;
      }
    }
  }
}
