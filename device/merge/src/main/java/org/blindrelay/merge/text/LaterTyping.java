package org.blindrelay.merge.text;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.text.WordDiff.Splice;
import org.jspecify.annotations.Nullable;

/**
 * Carries what was typed in a {@link Clash} after a merge over to an author's wording, so that
 * choosing that need not drop it. A wording is given as indexes in the {@link Transcript}.
 */
final class LaterTyping {
  /** In a longer passage only whole sentences are carried over, since comparing words is slow. */
  private static final int MAX_COMPARED = 1 << 14;

  /** One of {@link Words#split}, and the index of its first character. */
  private record Word(int index, String text) {
    int length() {
      return text.codePointCount(0, text.length());
    }
  }

  private final Transcript transcript;
  private final History history;
  private final BitSet merged;
  private final BitSet present;
  private final List<Range> sentencesNow;

  LaterTyping(
      BitSet merged,
      BitSet present,
      List<Range> sentencesNow,
      Transcript transcript,
      History history) {
    this.sentencesNow = sentencesNow;
    this.transcript = transcript;
    this.history = history;
    this.merged = merged;
    this.present = present;
  }

  /**
   * The wording of a change's author with the later edits of all words that it did not change, if
   * they fit, and then with only the later sentences.
   */
  List<String> carriedOverTo(BitSet wording, int node) {
    String edited = merged.equals(present) ? transcript.text(wording) : withAllEdits(wording, node);
    String exact = withNewSentences(wording, new BitSet());
    return edited == null ? List.of(exact) : List.of(edited, exact);
  }

  private @Nullable String withAllEdits(BitSet wording, int node) {
    if (Math.max(merged.cardinality(), present.cardinality()) > MAX_COMPARED) {
      return null;
    }
    BitSet continued = continuedWords(wording, node);
    String base = transcript.text(union(merged, continued));
    String own = transcript.text(union(wording, continued));
    String now = transcript.text(present);
    List<Splice> owned = splices(union(merged, continued), union(wording, continued));
    List<Splice> splices = splices(union(merged, continued), present);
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
            .allMatch(
                sentence ->
                    sentences.containsAll(Sentences.in(transcript.text(present, sentence))));
    return keepsNewSentences && written.containsAll(Words.split(result)) ? result : null;
  }

  /** By the very characters of the words, since another sentence may have words that read alike. */
  private List<Splice> splices(BitSet base, BitSet result) {
    Map<Word, Integer> offsets = new HashMap<>();
    int length = 0;
    for (Word word : words(base)) {
      offsets.put(word, length);
      length += word.length();
    }
    List<Splice> splices = new ArrayList<>();
    List<Word> now = words(result);
    Word end = new Word(transcript.size(), "");
    offsets.put(end, length);
    now.add(end);
    StringBuilder typed = new StringBuilder();
    int done = 0;
    for (int i = 0; i < now.size(); i++) {
      Word word = now.get(i);
      int at = offsets.getOrDefault(word, -1);
      boolean followsEdit = at > done || typed.length() > 0;
      // A rewritten phrase is one splice, though it kept the spaces between its words.
      if (at < 0
          || (followsEdit
              && word.text.equals(" ")
              && offsets.getOrDefault(now.get(i + 1), -1) != at + 1)) {
        typed.append(word.text);
        continue;
      }
      if (followsEdit) {
        splices.add(new Splice(done, at, typed.toString()));
      }
      typed.setLength(0);
      done = at + word.length();
    }
    return splices;
  }

  private List<Word> words(BitSet shown) {
    List<Word> words = new ArrayList<>();
    int[] indexes = shown.stream().toArray();
    int at = 0;
    for (String text : Words.split(transcript.text(shown))) {
      Word word = new Word(indexes[at], text);
      words.add(word);
      at += word.length();
    }
    return words;
  }

  /**
   * The wording exactly, and the whole sentences that were typed around it or into it.
   *
   * @param shown the side that the merge read as, whose sentences may have been typed again
   */
  String withNewSentences(BitSet wording, BitSet shown) {
    Deque<Range> waiting = newSentences(union(merged, wording));
    if (!waiting.isEmpty()) {
      Set<String> had = new HashSet<>(Sentences.in(transcript.text(wording)));
      had.addAll(Sentences.in(transcript.text(shown)));
      waiting.removeIf(sentence -> had.contains(transcript.text(present, sentence).trim()));
    }
    StringBuilder text = new StringBuilder();
    boolean followsNew = false;
    for (Range own : transcript.sentences(wording)) {
      int start = own.from();
      while (start >= 0 && start < own.to() && isBlank(start)) {
        start = wording.nextSetBit(start + 1);
      }
      start = start < 0 ? own.to() : Math.min(start, own.to());
      for (; !waiting.isEmpty() && goesBefore(waiting.getFirst(), start); followsNew = true) {
        appendNew(waiting.removeFirst(), text);
      }
      String sentence = transcript.text(wording, own);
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
    for (Range sentence : sentencesNow) {
      if (isNew(sentence, old)) {
        found.add(sentence);
      }
    }
    return found;
  }

  private boolean isNew(Range sentence, BitSet old) {
    boolean hasLetter = false;
    for (int i = sentence.from(); i >= 0 && i < sentence.to(); i = present.nextSetBit(i + 1)) {
      if (!isBlank(i) && !isStop(i)) {
        if (old.get(i)) {
          return false;
        }
        hasLetter = true;
      }
    }
    return hasLetter || (!old.get(sentence.to() - 1) && isBlank(sentence.to() - 1));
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
    text.append(spaced(transcript.text(present, sentence), text));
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
