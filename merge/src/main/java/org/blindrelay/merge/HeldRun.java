package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.format.Hash;

/** One author's changes at consecutive depths, which were held when some edit was made. */
record HeldRun(String author, int first, int last) {
  static final Comparator<HeldRun> ORDER =
      Comparator.comparing(HeldRun::author)
          .thenComparingInt(HeldRun::first)
          .thenComparingInt(HeldRun::last);

  private static final Pattern WORD =
      Pattern.compile("([A-Za-z0-9+/]{12}):([0-9]{1,9}):([0-9]{1,9})");

  /** The runs that make up those of these changes that the history has. */
  static List<HeldRun> of(Collection<Hash> held, History history) {
    List<HeldRun> singles = new ArrayList<>();
    for (Hash id : held) {
      int node = history.ids.find(id, ChangeIds.ABSENT);
      if (node != ChangeIds.ABSENT) {
        int depth = history.graph.depth(node);
        singles.add(new HeldRun(authorOf(node, history), depth, depth));
      }
    }
    singles.sort(ORDER);
    List<HeldRun> runs = new ArrayList<>();
    for (HeldRun next : singles) {
      HeldRun open = runs.isEmpty() ? null : runs.get(runs.size() - 1);
      if (open != null && open.author.equals(next.author) && next.first <= open.last + 1) {
        runs.set(runs.size() - 1, new HeldRun(open.author, open.first, next.last));
      } else {
        runs.add(next);
      }
    }
    return runs;
  }

  /** Reads each {@link #word} among others. */
  static List<HeldRun> parse(Collection<String> words) {
    List<HeldRun> runs = new ArrayList<>();
    for (String word : words) {
      Matcher parts = WORD.matcher(word);
      if (parts.matches()) {
        runs.add(
            new HeldRun(
                parts.group(1),
                Integer.parseInt(parts.group(2)),
                Integer.parseInt(parts.group(3))));
      }
    }
    return runs;
  }

  static boolean anyHas(Collection<HeldRun> runs, int node, History history) {
    String author = authorOf(node, history);
    int depth = history.graph.depth(node);
    return runs.stream()
        .anyMatch(run -> run.first <= depth && depth <= run.last && run.author.equals(author));
  }

  String word() {
    return author + ":" + first + ":" + last;
  }

  private static String authorOf(int node, History history) {
    return UndoMark.tag(history.ids.author(node).toBytes());
  }
}
