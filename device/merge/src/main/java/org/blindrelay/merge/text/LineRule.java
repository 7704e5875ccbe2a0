package org.blindrelay.merge.text;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A new sentence stays on one line with the sentences that its author put it beside. */
final class LineRule {
  private final Set<String> old;
  private final Map<String, Set<Integer>> linesBySentence = new HashMap<>();
  private final int lineCount;

  LineRule(String base, String merged) {
    old = new HashSet<>(Sentences.in(base));
    String[] lines = merged.split("\n", -1);
    lineCount = lines.length;
    for (int line = 0; line < lineCount; line++) {
      for (String sentence : Sentences.in(lines[line])) {
        linesBySentence.computeIfAbsent(sentence, unused -> new HashSet<>()).add(line);
      }
    }
  }

  boolean holdsFor(String side) {
    for (String line : lineCount == 1 ? new String[0] : side.split("\n", -1)) {
      List<String> sentences = Sentences.in(line);
      for (int i = 1; i < sentences.size(); i++) {
        List<String> pair = sentences.subList(i - 1, i + 1);
        if (!old.containsAll(pair) && areParted(pair.get(0), pair.get(1))) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean areParted(String one, String other) {
    Set<Integer> first = linesBySentence.get(one);
    Set<Integer> second = linesBySentence.get(other);
    if (first == null || second == null) {
      return false;
    }
    return first.size() < second.size()
        ? first.stream().noneMatch(second::contains)
        : second.stream().noneMatch(first::contains);
  }
}
