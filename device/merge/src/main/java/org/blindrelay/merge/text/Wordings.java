package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;

/** The outcomes that one {@link Clash} offers. */
public final class Wordings {
  /** A way for the passage to read, and the change behind it. */
  public record Wording(String text, int node) {}

  /** An author's version, and the merge in which it was first disputed. */
  private record Side(Frontier version, Dispute dispute) {}

  private final Transcript transcript;
  private final Clash clash;
  private final History history;
  private final BitSet present;
  private final ShownSides shownSides;
  private final Map<String, Wording> found = new LinkedHashMap<>();

  /** Each side is compared with the others, and sides share their merges. */
  private final Map<Frontier, BitSet> shown = new HashMap<>();

  private Wordings(
      Clash clash, Transcript transcript, BitSet whole, ShownSides shownSides, History history) {
    this.shownSides = shownSides;
    this.transcript = transcript;
    this.clash = clash;
    this.history = history;
    this.present = whole.get(0, clash.to());
    present.clear(0, clash.from());
  }

  /**
   * What shows; each author's wording with what was typed there since, and without; the same with
   * the sentences that others added; and then the authors' additions on lines of their own, or in
   * another order. Where one side shows, the merge comes last. No two read alike.
   *
   * @param shown the characters that the text reads as
   */
  public static List<Wording> of(
      Clash clash, Transcript transcript, BitSet shown, ShownSides shownSides, History history) {
    return new Wordings(clash, transcript, shown, shownSides, history).list();
  }

  private List<Wording> list() {
    List<Side> sides = sides();
    int latest = clash.disputes.get(0).merge().latest();
    Dispute hiding =
        sides.stream()
            .map(Side::dispute)
            .filter(each -> shownSides.sideOf(each) != null)
            .findFirst()
            .orElse(null);
    String now = transcript.text(present);
    add(now, hiding == null ? latest : authorOf(now, sides, latest));
    List<Range> sentences = transcript.sentences(present);
    sides.forEach(side -> offer(shownAt(side.version), side, sentences));
    if (found.size() > 1) {
      for (Side side : sides) {
        BitSet own = shownAt(side.version);
        BitSet fuller = withOthersSentences(side, sides);
        if (!fuller.equals(own)) {
          offer(fuller, side, sentences);
        }
      }
    }
    add(brokenAt(seams(clash.disputes.get(clash.disputes.size() - 1))), latest);
    add(withLinesKept(clash.disputes.get(clash.disputes.size() - 1)), latest);
    if (hiding != null) {
      if (found.size() == 1) {
        // Typed again and then edited, a sentence passes for a new one, which each side keeps.
        sides.forEach(side -> add(transcript.text(shownAt(side.version)), side.version.latest()));
      }
      offer(shownAt(hiding.merge()), new Side(hiding.merge(), hiding), sentences);
    }
    return new ArrayList<>(found.values());
  }

  private int authorOf(String wording, List<Side> sides, int otherwise) {
    return sides.stream()
        .filter(side -> transcript.text(shownAt(side.version)).equals(wording))
        .map(side -> side.version.latest())
        .findFirst()
        .orElse(otherwise);
  }

  /** What shows, but an addition to a line is not parted from it by another's new lines. */
  private String withLinesKept(Dispute dispute) {
    BitSet added = shownAt(dispute.merge());
    added.andNot(shownIn(Frontier.common(dispute.sides())));
    if (added.stream().noneMatch(this::isBreak)) {
      return transcript.text(present);
    }
    List<BitSet> sides =
        dispute.sides().stream()
            .limit(Clash.MAX_SIDES)
            .map(this::shownAt)
            .collect(Collectors.toList());
    StringBuilder text = new StringBuilder();
    for (int at = present.nextSetBit(0); at >= 0; ) {
      String previous = added.get(at) ? transcript.before(at, 1, dispute.merge()) : "";
      Map<Integer, StringBuilder> bySide = new LinkedHashMap<>();
      for (; at >= 0 && added.get(at); at = present.nextSetBit(at + 1)) {
        int side = 0;
        while (side < sides.size() && !sides.get(side).get(at)) {
          side++;
        }
        bySide
            .computeIfAbsent(side, unused -> new StringBuilder())
            .appendCodePoint(transcript.codePointAt(at));
      }
      boolean startsLine = previous.isEmpty() || previous.equals("\n");
      bySide.values().stream()
          .map(StringBuilder::toString)
          .sorted(
              Comparator.comparing(
                  each -> startsLine ? !each.endsWith("\n") : each.startsWith("\n")))
          .forEachOrdered(text::append);
      if (at >= 0) {
        text.appendCodePoint(transcript.codePointAt(at));
        at = present.nextSetBit(at + 1);
      }
    }
    return text.toString();
  }

  private void offer(BitSet wording, Side side, List<Range> sentences) {
    LaterTyping later =
        new LaterTyping(shownAt(side.dispute.merge()), present, sentences, transcript, history);
    int node = side.version.latest();
    Frontier read = shownSides.sideOf(side.dispute);
    if (read == null) {
      later.carriedOverTo(wording, node).forEach(text -> add(setApart(text, side), node));
    } else {
      add(setApart(later.withNewSentences(wording, shownAt(read)), side), node);
    }
  }

  /**
   * A point before a figure or a small letter ends no sentence when conflicts are sought, but its
   * author may have meant it to. So a side is also offered with each stretch between such points
   * that it lacks, and that another side has just so.
   */
  private BitSet withOthersSentences(Side side, List<Side> sides) {
    BitSet own = shownAt(side.version);
    BitSet merged = shownAt(side.dispute.merge());
    BitSet fuller = shownAt(side.version);
    List<BitSet> all = new ArrayList<>();
    sides.forEach(each -> all.add(shownAt(each.version)));
    int from = clash.from();
    for (int at = merged.nextSetBit(0), next; at >= 0; at = next) {
      next = merged.nextSetBit(at + 1);
      if (next < 0 || (Sentences.isStop(transcript.codePointAt(at)) && isBlank(next))) {
        Range stretch = new Range(from, next < 0 ? clash.to() : next + 1);
        String words = wordsIn(stretch, merged);
        if (wordsIn(stretch, own).isEmpty()
            && !words.isEmpty()
            && !wordsIn(stretch, present).isEmpty()
            && all.stream().anyMatch(other -> wordsIn(stretch, other).equals(words))) {
          IntStream.range(stretch.from(), stretch.to()).filter(merged::get).forEach(fuller::set);
        }
        from = at + 1;
      }
    }
    return fuller;
  }

  private String wordsIn(Range stretch, BitSet version) {
    return transcript.text(version, stretch).trim();
  }

  private boolean isBlank(int index) {
    return Sentences.isBlank(transcript.codePointAt(index));
  }

  /** A side that lacks the sentence before the passage may lack the space after that too. */
  private String setApart(String wording, Side side) {
    if (wording.isEmpty() || clash.from() == 0) {
      return wording;
    }
    int stop = clash.from() - 1;
    return transcript.runAt(stop).showsIn(side.version)
        ? wording
        : LaterTyping.spaced(wording, transcript.text(stop, stop + 1));
  }

  /** Of too many, the first and the last are kept: the pure ones, and the complete ones. */
  private List<Side> sides() {
    Map<Frontier, Side> byVersion = new LinkedHashMap<>();
    for (Dispute dispute : clash.disputes) {
      dispute.sides().forEach(side -> byVersion.put(side, new Side(side, dispute)));
    }
    List<Side> sides = new ArrayList<>(byVersion.values());
    if (sides.size() > Clash.MAX_SIDES) {
      sides.subList(Clash.MAX_SIDES / 2, sides.size() - Clash.MAX_SIDES / 2).clear();
    }
    List<Side> all = List.copyOf(sides);
    sides.removeIf(side -> isIntermediate(side, all));
    return sides;
  }

  /** Whether its author typed up to it and on, unless it was the last before others' keys came. */
  private boolean isIntermediate(Side side, List<Side> all) {
    List<Side> before = new ArrayList<>(all);
    before.removeIf(earlier -> !continues(side, earlier));
    if (before.isEmpty()) {
      return false;
    }
    BitSet mixed = new BitSet();
    before.forEach(earlier -> mixed.or(gained(side, earlier, false)));
    return all.stream().anyMatch(next -> continues(next, side) && supersedes(next, side, mixed));
  }

  /** Others' keys may have come only into sentences that were mixed, and that it typed on in. */
  private boolean supersedes(Side next, Side side, BitSet mixed) {
    BitSet own = gained(next, side, true);
    BitSet others = gained(next, side, false);
    return transcript.sentences(shownAt(next.version)).stream()
        .filter(sentence -> sentence.hasAny(others))
        .allMatch(sentence -> sentence.hasAny(mixed) && sentence.hasAny(own));
  }

  /** The characters that only the later side shows: its author's own, or else the others'. */
  private BitSet gained(Side later, Side earlier, boolean areOwn) {
    BitSet gained = shownAt(later.version);
    gained.andNot(shownAt(earlier.version));
    int node = later.version.latest();
    for (int i = gained.nextSetBit(0); i >= 0; i = gained.nextSetBit(i + 1)) {
      gained.set(i, history.haveOneAuthor(node, transcript.runAt(i).inserter()) == areOwn);
    }
    return gained;
  }

  /** Whether one author only typed on from one side to the other, as between two live syncs. */
  private boolean continues(Side later, Side earlier) {
    int node = later.version.latest();
    if (later.version.equals(earlier.version)
        || !earlier.version.isSeenBy(node)
        || !history.haveOneAuthor(node, earlier.version.latest())) {
      return false;
    }
    BitSet erased = shownAt(earlier.version);
    erased.andNot(shownAt(later.version));
    return erased.isEmpty();
  }

  /** Where one author's addition runs into another's, if all only added at the start or the end. */
  private BitSet seams(Dispute dispute) {
    BitSet merged = shownAt(dispute.merge());
    BitSet seams = new BitSet();
    int previous = merged.nextSetBit(0);
    for (int at = previous; at >= 0; previous = at, at = merged.nextSetBit(at + 1)) {
      int left = transcript.runAt(previous).inserter();
      int right = transcript.runAt(at).inserter();
      if (left != right && !history.saw(left, right) && !history.saw(right, left)) {
        int before = present.previousSetBit(at - 1);
        seams.set(at, present.get(at) && before >= 0 && !isBreak(before) && !isBreak(at));
      }
    }
    if (seams.isEmpty()) {
      return seams;
    }
    BitSet base = shownIn(Frontier.common(dispute.sides()));
    BitSet atEdges = new BitSet();
    if (base.stream().allMatch(merged::get)) {
      seams.stream().filter(at -> isAtEdge(at, base)).forEach(atEdges::set);
    }
    return atEdges;
  }

  private boolean isAtEdge(int index, BitSet base) {
    int next = base.nextSetBit(index);
    return next < 0 || isBreak(next) || base.previousSetBit(index) < 0;
  }

  private boolean isBreak(int index) {
    return transcript.codePointAt(index) == '\n';
  }

  private BitSet shownAt(Frontier version) {
    return (BitSet) shown.computeIfAbsent(version, this::shownIn).clone();
  }

  private BitSet shownIn(IntPredicate version) {
    return transcript.shown(clash.from(), clash.to(), version);
  }

  private String brokenAt(BitSet seams) {
    StringBuilder text = new StringBuilder();
    for (int i = present.nextSetBit(0); i >= 0; i = present.nextSetBit(i + 1)) {
      text.append(seams.get(i) ? "\n" : "").appendCodePoint(transcript.codePointAt(i));
    }
    return text.toString();
  }

  private void add(String text, int node) {
    found.putIfAbsent(text, new Wording(text, node));
  }
}
