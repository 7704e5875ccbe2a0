package org.blindrelay.merge;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.merge.WordDiff.Splice;

/**
 * Carries what was typed in a {@link Clash} after a merge over to an author's wording, so that
 * choosing that need not drop it. A wording is given as indexes in the {@link Transcript}.
 */
final class LaterTyping {
  private final Transcript transcript;
  private final History history;
  private final BitSet merged;
  private final BitSet present;

  LaterTyping(BitSet merged, BitSet present, Transcript transcript, History history) {
    this.transcript = transcript;
    this.history = history;
    this.merged = merged;
    this.present = present;
  }

  /** The wording of a change's author, with the later edits of all words that it did not change. */
  String withAllEdits(BitSet wording, int node) {
    if (merged.equals(present)) {
      return transcript.text(wording);
    }
    BitSet continued = continuedWords(wording, node);
    String base = transcript.text(union(merged, continued));
    String own = transcript.text(union(wording, continued));
    String now = transcript.text(present);
    List<Splice> owned = WordDiff.fromEnd(base, own);
    List<Splice> splices = new ArrayList<>(WordDiff.fromEnd(base, now));
    splices.removeIf(
        later -> owned.stream().anyMatch(s -> s.from() < later.to() && later.from() < s.to()));
    splices.addAll(0, owned);
    String result = apply(splices, base);
    Set<String> written = new HashSet<>(Words.split(own));
    written.addAll(Words.split(now));
    Set<String> sentences = new HashSet<>(Sentences.in(result));
    boolean keepsNewSentences =
        newSentences(union(merged, wording)).stream()
            .filter(sentence -> isStop(sentence.to() - 1))
            .allMatch(sentence -> sentences.containsAll(Sentences.in(text(present, sentence))));
    return keepsNewSentences && written.containsAll(Words.split(result))
        ? result
        : withNewSentences(wording);
  }

  /** The wording exactly, and the whole sentences that were typed around it or into it. */
  String withNewSentences(BitSet wording) {
    Deque<Range> waiting = newSentences(union(merged, wording));
    Set<String> had = new HashSet<>(Sentences.in(transcript.text(wording)));
    waiting.removeIf(sentence -> had.contains(text(present, sentence).trim()));
    StringBuilder text = new StringBuilder();
    boolean followsNew = false;
    for (Range own : transcript.sentences(wording)) {
      int start =
          IntStream.range(own.from(), own.to())
              .filter(i -> wording.get(i) && !isBlank(i))
              .findFirst()
              .orElse(own.to());
      for (; !waiting.isEmpty() && goesBefore(waiting.getFirst(), start); followsNew = true) {
        appendNew(waiting.removeFirst(), text);
      }
      String sentence = text(wording, own);
      text.append(followsNew ? spaced(sentence, text) : sentence);
      followsNew = false;
    }
    waiting.forEach(sentence -> appendNew(sentence, text));
    int first = present.nextSetBit(0);
    boolean followsNewSpace =
        first >= 0 && !merged.get(first) && isBlank(first) && text.length() > 0;
    return followsNewSpace ? spaced(text.toString(), ".") : text.toString();
  }

  /** An unfinished sentence goes last, or it would run into the next. */
  private boolean goesBefore(Range sentence, int index) {
    return sentence.from() < index && isStop(sentence.to() - 1);
  }

  /** The letters and digits with which the author has since gone on in words of their own. */
  private BitSet continuedWords(BitSet wording, int node) {
    BitSet continued = new BitSet();
    boolean isInOwnWord = false;
    for (int i = present.nextSetBit(0); i >= 0; i = present.nextSetBit(i + 1)) {
      int typist = transcript.runAt(i).inserter();
      boolean fits =
          merged.get(i)
              ? (typist == node && wording.get(i))
              : (isInOwnWord && history.haveOneAuthor(typist, node));
      isInOwnWord = fits && Words.isLetterOrDigit(transcript.codePointAt(i));
      continued.set(i, isInOwnWord);
    }
    return continued;
  }

  private static String apply(List<Splice> splices, String base) {
    splices.sort(Comparator.comparingInt(Splice::from).thenComparingInt(Splice::to));
    int[] old = base.codePoints().toArray();
    StringBuilder text = new StringBuilder();
    int done = 0;
    for (Splice splice : splices) {
      text.append(new String(old, done, splice.from() - done)).append(splice.text());
      done = splice.to();
    }
    return text.append(new String(old, done, old.length - done)).toString();
  }

  /** The sentences that show and have no old letter, and the new empty lines. */
  private Deque<Range> newSentences(BitSet old) {
    Deque<Range> found = new ArrayDeque<>();
    for (Range sentence : transcript.sentences(present)) {
      int[] letters =
          IntStream.range(sentence.from(), sentence.to())
              .filter(i -> present.get(i) && !isBlank(i) && !isStop(i))
              .toArray();
      if (letters.length == 0
          ? !old.get(sentence.to() - 1) && isBlank(sentence.to() - 1)
          : IntStream.of(letters).noneMatch(old::get)) {
        found.add(sentence);
      }
    }
    return found;
  }

  /** With the stop before it, if the text so far lacks one. */
  private void appendNew(Range sentence, StringBuilder text) {
    int stop = present.previousSetBit(sentence.from() - 1);
    int last = text.length() - 1;
    while (last >= 0 && text.charAt(last) == ' ') {
      last--;
    }
    if (stop >= 0 && last >= 0 && !Sentences.isStop(text.charAt(last))) {
      text.appendCodePoint(transcript.codePointAt(stop));
    }
    text.append(spaced(text(present, sentence), text));
  }

  /** A sentence with the space that it needs after a text. */
  static String spaced(String sentence, CharSequence text) {
    char last = text.length() == 0 ? ' ' : text.charAt(text.length() - 1);
    boolean isApart =
        Sentences.isBlank(last)
            || Sentences.isCertainStop(last)
            || Sentences.isBlank(sentence.charAt(0));
    return isApart ? sentence : " " + sentence;
  }

  private String text(BitSet shown, Range range) {
    StringBuilder text = new StringBuilder();
    IntStream.range(range.from(), range.to())
        .filter(shown::get)
        .forEachOrdered(i -> text.appendCodePoint(transcript.codePointAt(i)));
    return text.toString();
  }

  private static BitSet union(BitSet some, BitSet more) {
    BitSet both = (BitSet) some.clone();
    both.or(more);
    return both;
  }

  private boolean isStop(int index) {
    return Sentences.isStop(transcript.codePointAt(index));
  }

  private boolean isBlank(int index) {
    return Sentences.isBlank(transcript.codePointAt(index));
  }
}
