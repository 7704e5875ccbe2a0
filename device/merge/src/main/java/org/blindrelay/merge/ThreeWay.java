package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Compares two versions of some text with the base that both came from, and tells whether merging
 * them makes something up. It does if one changed a word that the other changed too, or typed into
 * what the other erased, or if what they typed runs together into one word, or is the same.
 */
final class ThreeWay {
  /** In runs. A longer word is taken for several. */
  private static final int MAX_WORD = 64;

  private static final class Cell {
    final Run run;
    final boolean inBase;
    final boolean[] inSide;

    /** Whether it is part of a word of the base. */
    boolean isWord;

    Cell(Run run, boolean inBase, boolean inFirst, boolean inSecond) {
      this.run = run;
      this.inBase = inBase;
      this.inSide = new boolean[] {inFirst, inSecond};
    }

    boolean isMerged() {
      return !inBase || (inSide[0] && inSide[1]);
    }
  }

  /** Neighbouring edits by one side, from cell to cell, widened to the words that they change. */
  private static final class Hunk {
    int first;
    int last;
    final StringBuilder typed = new StringBuilder();
    final List<Cell> erased = new ArrayList<>();
    boolean cutsWord;
    boolean extendsNumber;
  }

  private final List<Cell> cells = new ArrayList<>();

  void add(Run run, boolean inBase, boolean inFirst, boolean inSecond) {
    if (inBase || inFirst || inSecond) {
      cells.add(new Cell(run, inBase, inFirst, inSecond));
    }
  }

  boolean clashes() {
    markWords();
    List<Hunk> ours = hunks(0);
    List<Hunk> theirs = hunks(1);
    for (int i = 0, j = 0; i < ours.size() && j < theirs.size(); ) {
      Hunk a = ours.get(i);
      Hunk b = theirs.get(j);
      if (a.first <= b.last && b.first <= a.last && clash(a, b)) {
        return true;
      }
      i += a.last <= b.last ? 1 : 0;
      j += a.last <= b.last ? 0 : 1;
    }
    return sharesWord() || typesTwice();
  }

  /** Whether a word of the merged text has letters that only one typed, and only the other. */
  private boolean sharesWord() {
    List<Cell> merged = new ArrayList<>(cells);
    merged.removeIf(cell -> !cell.isMerged());
    boolean[] typed = new boolean[2];
    for (int i = 0; i < merged.size(); i++) {
      Cell cell = merged.get(i);
      if (!isInWord(merged, i)) {
        Arrays.fill(typed, false);
      } else if (cell.inSide[0] != cell.inSide[1]) {
        typed[cell.inSide[0] ? 0 : 1] = true;
      }
      if (typed[0] && typed[1]) {
        return true;
      }
    }
    return false;
  }

  /** Whether both typed the same words at one place. */
  private boolean typesTwice() {
    for (int from = 0, to = 0; from < cells.size(); from = ++to) {
      while (to < cells.size() && !cells.get(to).inBase) {
        to++;
      }
      List<Cell> gap = cells.subList(from, to);
      String ours = text(gap, cell -> !cell.inSide[1]).trim();
      if (ours.chars().anyMatch(Words::isLetterOrDigit)
          && ours.equals(text(gap, cell -> !cell.inSide[0]).trim())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isInWord(List<Cell> text, int at) {
    int before = at > 0 ? text.get(at - 1).run.last() : ' ';
    int after = at + 1 < text.size() ? text.get(at + 1).run.first() : ' ';
    return Words.isInWord(new int[] {before, text.get(at).run.first(), after}, 1);
  }

  private boolean clash(Hunk a, Hunk b) {
    if (a.erased.isEmpty() && b.erased.isEmpty() && !a.extendsNumber && !b.extendsNumber) {
      return false;
    }
    if (a.typed.length() + b.typed.length() == 0 && !a.cutsWord && !b.cutsWord) {
      return false;
    }
    List<Cell> both = cells.subList(Math.min(a.first, b.first), Math.max(a.last, b.last) + 1);
    String merged = text(both, Cell::isMerged);
    return !merged.equals(text(both, cell -> cell.inSide[0]))
        && !merged.equals(text(both, cell -> cell.inSide[1]));
  }

  private static String text(List<Cell> cells, Predicate<Cell> included) {
    StringBuilder text = new StringBuilder();
    cells.stream().filter(included).forEachOrdered(cell -> text.append(cell.run.text));
    return text.toString();
  }

  private void markWords() {
    List<Cell> base = new ArrayList<>(cells);
    base.removeIf(cell -> !cell.inBase);
    for (int i = 0; i < base.size(); i++) {
      base.get(i).isWord = isInWord(base, i);
    }
  }

  private List<Hunk> hunks(int side) {
    List<Hunk> hunks = new ArrayList<>();
    boolean isOpen = false;
    for (int i = 0; i < cells.size(); i++) {
      Cell cell = cells.get(i);
      if (cell.inBase == cell.inSide[side]) {
        isOpen &= !cell.inBase;
        continue;
      }
      if (!isOpen) {
        hunks.add(new Hunk());
        hunks.get(hunks.size() - 1).first = i;
        isOpen = true;
      }
      Hunk hunk = hunks.get(hunks.size() - 1);
      hunk.last = i;
      if (cell.inBase) {
        hunk.erased.add(cell);
      } else {
        hunk.typed.append(cell.run.text);
      }
    }
    hunks.forEach(this::widen);
    return hunks;
  }

  private void widen(Hunk hunk) {
    int before = wordAt(hunk.first, -1);
    int after = wordAt(hunk.last, 1);
    // Typing between two letters parts a word, and only erasing between two makes one.
    boolean isInsideWord =
        (hunk.erased.isEmpty() || hunk.typed.length() == 0) && before >= 0 && after >= 0;
    if (before >= 0 && (joins(hunk, cells.get(before).run.last(), true) || isInsideWord)) {
      hunk.first = wordEnd(before, -1);
      hunk.cutsWord = true;
    }
    if (after >= 0 && (joins(hunk, cells.get(after).run.first(), false) || isInsideWord)) {
      hunk.last = wordEnd(after, 1);
      hunk.cutsWord = true;
    }
  }

  /** Whether what a hunk erased or typed continues the word whose nearest character this is. */
  private static boolean joins(Hunk hunk, char neighbour, boolean atStart) {
    int[] edge = {neighbour, ' ', ' '};
    for (int i = 0; i < Math.min(2, hunk.typed.length()); i++) {
      edge[1 + i] = hunk.typed.charAt(atStart ? i : hunk.typed.length() - 1 - i);
    }
    boolean typedJoins = Words.isInWord(edge, 1);
    hunk.extendsNumber |=
        typedJoins
            && Words.isDigit(neighbour)
            && (Words.isDigit(edge[1]) || !Words.isLetterOrDigit(edge[1]));
    return typedJoins
        || (!hunk.erased.isEmpty() && hunk.erased.get(atStart ? 0 : hunk.erased.size() - 1).isWord);
  }

  /** The next cell of the base in that direction, if it is part of a word, or else -1. */
  private int wordAt(int from, int step) {
    for (int i = from + step; i >= 0 && i < cells.size(); i += step) {
      if (cells.get(i).inBase) {
        return cells.get(i).isWord ? i : -1;
      }
    }
    return -1;
  }

  private int wordEnd(int from, int step) {
    int end = from;
    for (int next = from, i = 0; next >= 0 && i < MAX_WORD; next = wordAt(next, step), i++) {
      end = next;
    }
    return end;
  }
}
