package org.blindrelay.merge.undo;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.merge.crdt.IdRuns;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.text.Alignment.Gap;
import org.blindrelay.merge.text.Sentences;
import org.blindrelay.merge.undo.Excerpt.Text;
import org.jspecify.annotations.Nullable;

/**
 * Takes back splices, if the whole sentences around them are as the edit left them. So every
 * sentence of the result is one that the text has had.
 */
final class TextInverse implements Inverse {
  private final List<EditedPassage> passages;
  private final Map<Gap, String> erased = new HashMap<>();
  private final String contentBefore;
  private final IdRuns idsBefore;
  private final IdRuns idsAfter;

  private TextInverse(Text before, Text after) {
    contentBefore = before.content();
    idsBefore = before.ids();
    idsAfter = after.ids();
    List<Gap> gaps = idsBefore.gapsTo(idsAfter);
    passages = EditedPassage.around(gaps, ends(before), ends(after), idsAfter.size());
    TextCursor old = new TextCursor(before);
    for (Gap gap : gaps) {
      old.skipTo(gap.oldStart());
      erased.put(gap, old.readTo(gap.oldStart() + gap.oldLength()));
    }
  }

  static @Nullable Inverse between(Text before, Text after) {
    return before.ids().ranges().equals(after.ids().ranges())
        ? null
        : new TextInverse(before, after);
  }

  private static BitSet ends(Text text) {
    return Sentences.ends(text.content().codePoints().toArray());
  }

  @Override
  public boolean wasMadeIn(ConflictedPlaces conflicts, Path route) {
    return conflicts.covers(route)
        || passages.stream()
            .anyMatch(each -> conflicts.touches(route, idsBefore, each.oldFrom(), each.oldTo()));
  }

  @Override
  public Excerpt apply(@Nullable Excerpt now, UndoTarget target) {
    if (!(now instanceof Text text) || target.conflicts().covers(target.route())) {
      throw target.changed();
    }
    BitSet ends = ends(text);
    TextCursor present = new TextCursor(text);
    StringBuilder content = new StringBuilder();
    IdRuns ids = new IdRuns();
    List<Integer> edges = new ArrayList<>();
    for (EditedPassage passage : passages) {
      int from = locate(passage, text, ends, target);
      edges.add(from + ids.size() - present.index());
      for (Gap gap : passage.gaps) {
        int start = from + gap.newStart() - passage.from;
        String back = requireNonNull(erased.get(gap));
        int at = ids.addAll(text.ids().slice(present.index(), start)).size();
        ids.addAll(idsBefore.slice(gap.oldStart(), gap.oldStart() + gap.oldLength()));
        content.append(present.readTo(start)).append(back);
        present.skipTo(start + gap.newLength());
        target.steps().splice(target.pointer(), at, gap.newLength(), back);
      }
      edges.add(from + passage.to - passage.from + ids.size() - present.index());
    }
    ids.addAll(text.ids().slice(present.index(), text.ids().size()));
    Text result =
        new Text(text.writes(), content.append(present.readTo(text.ids().size())).toString(), ids);
    BitSet newEnds = ends(result);
    if (!edges.stream().allMatch(edge -> partsSentences(edge, result, newEnds))) {
      throw target.changed(); // It would run into a sentence that someone has written since.
    }
    if (doublesSentence(text, result)) {
      throw target.changed();
    }
    return result;
  }

  /** Whether a sentence that the undo restores is already back, elsewhere in the text. */
  private boolean doublesSentence(Text now, Text result) {
    Map<String, Integer> repeated = sentenceCounts(result.content());
    repeated.values().removeIf(count -> count == 1);
    for (String known : List.of(now.content(), contentBefore)) {
      if (!repeated.isEmpty()) {
        Map<String, Integer> had = sentenceCounts(known);
        repeated.entrySet().removeIf(each -> each.getValue() <= had.getOrDefault(each.getKey(), 0));
      }
    }
    return !repeated.isEmpty();
  }

  private static Map<String, Integer> sentenceCounts(String text) {
    Map<String, Integer> counts = new HashMap<>();
    Sentences.in(text).forEach(sentence -> counts.merge(sentence, 1, Integer::sum));
    return counts;
  }

  /** Where the passage's very characters are whole sentences now, with no conflict. */
  private int locate(EditedPassage passage, Text text, BitSet ends, UndoTarget target) {
    IdRuns left = idsAfter.slice(passage.from, passage.to);
    int from = left.size() == 0 ? 0 : text.ids().indexOf(left);
    int to = from + left.size();
    if (from < 0
        || (passage.isFirst && from > 0)
        || (passage.isLast && to < text.ids().size())
        || !partsSentences(from, text, ends)
        || !partsSentences(to, text, ends)
        || target.conflicts().touches(target.route(), text.ids(), from, to)) {
      throw target.changed();
    }
    return from;
  }

  private static boolean partsSentences(int index, Text text, BitSet ends) {
    return index == 0 || index == text.ids().size() || ends.get(index - 1);
  }

  /** Reads a text forwards, by indexes that count code points. */
  private static final class TextCursor {
    private final String content;
    private int index;
    private int offset;

    TextCursor(Text text) {
      content = text.content();
    }

    int index() {
      return index;
    }

    void skipTo(int next) {
      offset = content.offsetByCodePoints(offset, next - index);
      index = next;
    }

    String readTo(int end) {
      int start = offset;
      skipTo(end);
      return content.substring(start, offset);
    }
  }
}
