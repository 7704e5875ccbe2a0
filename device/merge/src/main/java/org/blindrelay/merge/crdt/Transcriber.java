package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.blindrelay.merge.crdt.Erasures.Piece;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.graph.IntList;
import org.blindrelay.merge.text.Run;
import org.blindrelay.merge.text.Transcript;

/** Makes a {@link Transcript} of a text's sequence and its erased characters. */
final class Transcriber {
  private final List<Run> runs = new ArrayList<>();
  private final IntList codePoints;
  private final IntList overwritten = new IntList();

  private Transcriber(int capacity) {
    codePoints = new IntList(capacity);
  }

  static Transcript read(Sequence sequence, IntList content, NavigableMap<Long, Piece> erased) {
    Transcriber out = new Transcriber(content.size());
    for (Span span = sequence.start.next; span != null; span = span.next) {
      if (span.visible) {
        int step = Ids.isKeystroke(span.id) ? 1 : span.length;
        for (int i = 0; i < span.length; i += step) {
          out.add(span.id + i, content.codePoints(span.start + i, step), Run.NO_ERASERS);
        }
        continue;
      }
      long next = span.id;
      for (Piece piece : Erasures.within(erased, span.id, span.id + span.length).values()) {
        out.noteOverwritten(next, piece.id);
        out.add(piece.id, piece.text(), piece.erasers);
        next = piece.id + piece.length;
      }
      out.noteOverwritten(next, span.id + span.length);
    }
    return new Transcript(out.runs, out.codePoints, out.overwritten);
  }

  private void add(long id, String text, int[] erasers) {
    int from = codePoints.size();
    codePoints.addCodePoints(text);
    runs.add(new Run(id, from, codePoints.size(), erasers));
  }

  private void noteOverwritten(long from, long to) {
    long last = Ids.isKeystroke(from) ? to : Math.min(from + 1, to);
    for (long id = from; id < last && !Ids.continuesSeed(id); id++) {
      overwritten.add(Ids.node(id));
    }
  }
}
