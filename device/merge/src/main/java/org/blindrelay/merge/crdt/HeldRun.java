package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.graph.ChangeIds;
import org.blindrelay.merge.graph.History;

/**
 * Changes that were held when some edit was made: one, and all of its author's in its past from
 * some depth on.
 *
 * @param last that change's depth
 * @param end its {@link UndoMark#tag}. Version 0.2 wrote none, and meant any change at those
 *     depths.
 */
public record HeldRun(String author, int first, int last, String end) {
  static final Comparator<HeldRun> ORDER =
      Comparator.comparing(HeldRun::author)
          .thenComparingInt(HeldRun::first)
          .thenComparingInt(HeldRun::last)
          .thenComparing(HeldRun::end);
  private static final Pattern WORD =
      Pattern.compile("([A-Za-z0-9+/]{12}):([0-9]{1,9}):([0-9]{1,9})(?::([A-Za-z0-9+/]{12}))?");

  /** A run in the making, and the author's first changes in effect that it must not follow. */
  private static final class Open {
    final int first;
    final List<Integer> inEffect = new ArrayList<>();
    int last;

    Open(int first) {
      this.first = first;
      this.last = first;
    }
  }

  /** The runs that make up those of these changes that the history has. */
  public static List<HeldRun> of(Collection<Hash> held, History history) {
    Set<Integer> nodes = new HashSet<>();
    Map<PublicKey, List<Integer>> byAuthor = new HashMap<>();
    int depth = Integer.MAX_VALUE;
    for (Hash id : held) {
      int node = history.ids.find(id, ChangeIds.ABSENT);
      if (node != ChangeIds.ABSENT) {
        nodes.add(node);
        byAuthor.putIfAbsent(history.ids.author(node), new ArrayList<>());
        depth = Math.min(depth, history.graph.depth(node));
      }
    }
    int start = nodes.isEmpty() ? history.size() : history.graph.firstCoveredAt(depth);
    for (int node = start; node < history.size(); node++) {
      List<Integer> own = byAuthor.get(history.ids.author(node));
      if (own != null && history.graph.depth(node) >= depth) {
        own.add(node);
      }
    }
    List<HeldRun> runs = new ArrayList<>();
    byAuthor.values().forEach(own -> runs.addAll(ofOneAuthor(own, nodes, history)));
    runs.sort(ORDER);
    return runs;
  }

  private static List<HeldRun> ofOneAuthor(List<Integer> own, Set<Integer> held, History history) {
    // At one depth, those in effect come last, so that every run that starts there learns of them.
    own.sort(
        Comparator.<Integer>comparingInt(history.graph::depth)
            .thenComparing(node -> !held.contains(node))
            .thenComparing(history::compare));
    List<Open> open = new ArrayList<>();
    for (int node : own) {
      Predicate<Open> isClear = run -> run.inEffect.stream().noneMatch(n -> history.saw(node, n));
      if (held.contains(node)) {
        Optional<Open> run =
            open.stream().filter(isClear.and(each -> history.saw(node, each.last))).findFirst();
        if (run.isPresent()) {
          run.get().last = node;
        } else {
          open.add(new Open(node));
        }
      } else {
        open.stream().filter(isClear).forEach(run -> run.inEffect.add(node));
      }
    }
    List<HeldRun> runs = new ArrayList<>();
    for (Open run : open) {
      runs.add(
          new HeldRun(
              authorOf(run.last, history),
              history.graph.depth(run.first),
              history.graph.depth(run.last),
              UndoMark.tag(history.ids.id(run.last))));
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
                Integer.parseInt(parts.group(3)),
                parts.group(4) == null ? "" : parts.group(4)));
      }
    }
    return runs;
  }

  /** The changes that these runs name. */
  public static Set<Hash> ids(Collection<HeldRun> runs, History history) {
    return IntStream.range(0, history.size())
        .filter(node -> anyHas(runs, node, history))
        .mapToObj(history.ids::id)
        .collect(Collectors.toSet());
  }

  static boolean anyHas(Collection<HeldRun> runs, int node, History history) {
    if (runs.isEmpty()) {
      return false;
    }
    String author = authorOf(node, history);
    return runs.stream().anyMatch(run -> run.author.equals(author) && run.has(node, history));
  }

  private boolean has(int node, History history) {
    int depth = history.graph.depth(node);
    return first <= depth
        && depth <= last
        && (end.isEmpty() || ends(history).anyMatch(each -> history.saw(each, node)));
  }

  boolean endsInPastOf(int node, History history) {
    return last < history.graph.depth(node)
        && ends(history).anyMatch(each -> history.saw(node, each));
  }

  private IntStream ends(History history) {
    return history.at(last).filter(each -> UndoMark.tag(history.ids.id(each)).equals(end));
  }

  String word() {
    return author + ":" + first + ":" + last + (end.isEmpty() ? "" : ":" + end);
  }

  private static String authorOf(int node, History history) {
    return UndoMark.tag(history.ids.author(node).toBytes());
  }
}
