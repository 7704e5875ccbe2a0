package org.blindrelay.merge.crdt;

import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.text.Clash;
import org.blindrelay.merge.text.Dispute;
import org.blindrelay.merge.text.SentenceRule;
import org.blindrelay.merge.text.ShownSides;
import org.blindrelay.merge.text.Transcript;
import org.blindrelay.merge.text.WordDiff;
import org.blindrelay.merge.text.Wordings;
import org.blindrelay.merge.text.Wordings.Wording;
import org.jspecify.annotations.Nullable;

/** A {@link Clash} as the user meets it: whole texts to choose from, and the edit that chooses. */
public final class TextConflict {
  /** So that a choice always fits in one change. */
  private static final int MAX_MARKED_SENTENCES = 1024;

  /** What shows comes first. */
  public final List<Wording> wordings;

  private final Clash clash;
  private final Transcript transcript;
  private final List<Slot.Write> writes;
  private final int start;
  private @Nullable Conflict described;

  TextConflict(
      Clash clash,
      Transcript transcript,
      List<Slot.Write> writes,
      BitSet present,
      ShownSides sides,
      History history) {
    this.writes = writes;
    this.clash = clash;
    this.transcript = transcript;
    this.start = clash.among(present).from();
    this.wordings = Wordings.of(clash, transcript, present, sides, history);
  }

  /** The id of a character that is in no other conflict. */
  public long anchor() {
    return transcript.idAt(clash.disputes.get(0).from());
  }

  /** Given how the whole text reads now. Only the pointer can differ from one call to the next. */
  public Conflict at(String pointer, String whole, Supplier<String> id, History history) {
    if (described == null) {
      PathHistory.checkSize((long) Character.BYTES * whole.length() * wordings.size());
      Outcomes outcomes = new Outcomes(history);
      List<Conflict.Value> values = new ArrayList<>();
      Map<String, Integer> shown = SentenceRule.count(whole);
      for (Wording each : wordings) {
        String text = textWith(each, whole);
        boolean isOwn = isOwn(each, text, shown, history);
        values.add(outcomes.value(new JsonPrimitive(text), each.node()).mergedIf(!isOwn));
      }
      described = new Conflict(id.get(), Conflict.Kind.TEXT, pointer, -1, values);
    }
    return new Conflict(
        described.id(), Conflict.Kind.TEXT, pointer, -1, new ArrayList<>(described.values()));
  }

  /**
   * Whether its author left the passage so, in this very text, and had each sentence that it adds
   * to those that show. Someone may have retyped one beside the passage, which would then be there
   * twice.
   */
  private boolean isOwn(Wording wording, String text, Map<String, Integer> shown, History history) {
    Frontier version = Frontier.of(wording.node(), history);
    String passage = transcript.text(transcript.shown(clash.from(), clash.to(), version));
    if (!passage.trim().equals(wording.text().trim())
        || writes.stream().noneMatch(write -> version.test(write.node()))) {
      return false;
    }
    Map<String, Integer> own = SentenceRule.count(transcript.text(transcript.runs, version));
    Map<String, Integer> offered = SentenceRule.count(text);
    return offered.size() <= Math.max(shown.size(), own.size())
        && offered.entrySet().stream()
            .allMatch(
                each ->
                    each.getValue() <= shown.getOrDefault(each.getKey(), 0)
                        || each.getValue() <= own.getOrDefault(each.getKey(), 0));
  }

  /** The whole text, given how it reads now, with the passage in this wording. */
  String textWith(Wording wording, String whole) {
    int from = whole.offsetByCodePoints(0, start);
    int to = from + wordings.get(0).text().length();
    return whole.substring(0, from) + wording.text() + whole.substring(to);
  }

  public void choose(Wording wording, Editor editor, Location text) {
    BitSet marked = inEachSentence();
    clash.disputes.forEach(dispute -> marked.set(dispute.from()));
    marked.stream().forEachOrdered(index -> editor.touch(text, transcript.idAt(index)));
    String shown = wordings.get(0).text();
    if (!shown.equals(wording.text())) {
      int[] old = shown.codePoints().toArray();
      WordDiff.fromEnd(shown, wording.text()).forEach(splice -> write(splice, old, editor, text));
    }
  }

  /**
   * A disputed character in each sentence that shows. The next merge judges those one by one, and
   * must find the choice in all of them.
   */
  private BitSet inEachSentence() {
    BitSet disputed = new BitSet();
    for (Dispute dispute : clash.disputes) {
      disputed.or(transcript.shown(dispute.from(), dispute.to(), dispute.merge()));
    }
    BitSet shown = transcript.shown(clash.from(), clash.to(), change -> true);
    disputed.and(shown);
    BitSet marked = new BitSet();
    transcript.sentences(shown).stream()
        .limit(MAX_MARKED_SENTENCES)
        .forEach(
            sentence -> {
              // A mark goes after its character, so one on the stop would be in the next sentence.
              int last = disputed.previousSetBit(sentence.to() - 2);
              if (last >= sentence.from()) {
                marked.set(last);
              }
            });
    return marked;
  }

  /** Making 89 into 9 only erases the 8, so that two devices which choose alike agree. */
  private void write(WordDiff.Splice splice, int[] old, Editor editor, Location text) {
    int[] wanted = splice.text().codePoints().toArray();
    int shorter = Math.min(wanted.length, splice.to() - splice.from());
    int head = 0;
    while (head < shorter && old[splice.from() + head] == wanted[head]) {
      head++;
    }
    int tail = 0;
    while (head + tail < shorter
        && old[splice.to() - 1 - tail] == wanted[wanted.length - 1 - tail]) {
      tail++;
    }
    int from = splice.from() + head;
    String typed = new String(wanted, head, wanted.length - head - tail);
    editor.splice(text, start + from, splice.to() - tail - from, typed);
  }
}
