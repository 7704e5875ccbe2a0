package org.blindrelay.merge.crdt;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.graph.IntList;
import org.blindrelay.merge.snapshot.Lazy;
import org.blindrelay.merge.text.Transcript;
import org.jspecify.annotations.Nullable;

/**
 * A slot's text: code points in a {@link Sequence}.
 *
 * <p>A string that was written whole joins the text when a change first names one of its
 * characters. That <i>adopts</i> it as a seed: its characters get ids under the write that made it,
 * so devices that splice it concurrently agree on them. If the string has been overwritten by then,
 * the seed is there but hidden, which is also the state that the opposite order leads to.
 */
public final class SharedText implements Container {
  private static final int REVIEWED = 0;
  private static final int QUIET = 1;
  private static final int READS_OTHERWISE = 2;

  /** A held change named this seed. The first change in effect to build on that adopts it. */
  private record HeldSeed(int seed, int namedBy) {}

  /** Characters with consecutive ids that one change made. */
  private record Typed(long id, int length) {}

  private record Body(Sequence sequence, IntList codePoints, List<HeldSeed> heldSeeds) {}

  private Lazy<Body> body = Lazy.of(new Body(new Sequence(), new IntList(), new ArrayList<>()));

  /** The visible text, if known. Always known while the body is unread. */
  private @Nullable String content;

  private Erasures erasures = new Erasures();

  /** The last changes that erased in each version of it, and that no overwrite saw. */
  private Editors erasers = Editors.NONE;

  private PastDisputes disputes = PastDisputes.UNKNOWN;

  /** The characters by the changes that made them, once many runs have outlived an overwrite. */
  private @Nullable Chains<Typed> survivors;

  /** How a snapshot says that it reads, until it changes. So reading needs no section. */
  private @Nullable String savedReading;

  /** The change that last spliced it, if that followed all others. It then reads as stored. */
  private int soleSplice = -1;

  /** Whether it is known to have no conflict. */
  private boolean quiet;

  /** The last review, until anything that it depends on changes. It is as large as the text. */
  private @Nullable SoftReference<TextReview> lastReview;

  static SharedText read(StateReader in) {
    SharedText text = new SharedText();
    String content = in.root.string();
    text.content = content;
    text.body = in.detail(detail -> readBody(detail, in, content));
    text.erasures = Erasures.read(in);
    text.erasers = Editors.read(in.root, in);
    text.disputes = PastDisputes.read(in);
    int kind = in.root.varint(READS_OTHERWISE);
    text.quiet = kind == QUIET;
    text.savedReading = kind == READS_OTHERWISE ? in.root.string() : content;
    return text;
  }

  private static Body readBody(Decoder detail, StateReader in, String content) {
    IntList codePoints = new IntList(content.length() + content.length() / 8);
    codePoints.addCodePoints(content);
    Sequence sequence = SequenceCodec.read(detail, in.nodes, codePoints.size());
    List<HeldSeed> heldSeeds = new ArrayList<>();
    while (detail.remaining() > 0) {
      heldSeeds.add(new HeldSeed(in.node(detail), in.node(detail)));
    }
    return new Body(sequence, codePoints, heldSeeds);
  }

  @Override
  public void write(StateWriter out, List<Slot.Write> writes) {
    List<HeldSeed> heldSeeds = new ArrayList<>();
    for (HeldSeed held : body.get().heldSeeds()) {
      heldSeeds.add(new HeldSeed(out.numbering.of(held.seed()), out.numbering.of(held.namedBy())));
    }
    heldSeeds.sort(Comparator.comparingInt(HeldSeed::seed).thenComparingInt(HeldSeed::namedBy));
    out.root.string(content());
    out.detail(
        detail -> {
          SequenceCodec.write(sequence(), detail, out.numbering);
          heldSeeds.forEach(held -> detail.varint(held.seed()).varint(held.namedBy()));
        });
    NavigableMap<Long, Erasures.Piece> erased = erasures.pieces(sequence(), out.history);
    Erasures.write(erased, out);
    erasers.write(out.root, out.numbering);
    // A linear history is not reviewed, but what is written must still hold once it has forked.
    TextReview review = review(writes, out.history, () -> erased);
    boolean isQuiet =
        review == null && !(out.history.isLinear() && hasLostErasure(writes, out.history));
    disputes.write(out);
    ShownText shown = review == null ? null : review.shown();
    if (shown == null) {
      out.root.varint(isQuiet ? QUIET : REVIEWED);
    } else {
      out.root.varint(READS_OTHERWISE).string(shown.content);
    }
  }

  /** What readers get, given the writes of its slot. */
  String asRead(List<Slot.Write> writes, History history) {
    if (savedReading != null) {
      return savedReading;
    }
    ShownText shown = shown(writes, history);
    return shown == null ? content() : shown.content;
  }

  /** Null if it reads as it is stored. */
  @Nullable ShownText shown(List<Slot.Write> writes, History history) {
    if (savedReading == null
        ? history.ownWordings.isEmpty() || soleSplice >= 0
        : savedReading.equals(content())) {
      return null;
    }
    TextReview review = review(writes, history);
    ShownText shown = review == null ? null : review.shown();
    checkSavedReading(shown);
    return shown;
  }

  private void checkSavedReading(@Nullable ShownText shown) {
    if (savedReading != null && !savedReading.equals(shown == null ? content() : shown.content)) {
      throw new SnapshotException(new FormatException("a text contradicts its merge metadata"));
    }
  }

  /** What is in conflict, given the writes of its slot, or null if nothing is. */
  public @Nullable TextReview review(List<Slot.Write> writes, History history) {
    return review(writes, history, () -> erasures.pieces(sequence(), history));
  }

  private @Nullable TextReview review(
      List<Slot.Write> writes,
      History history,
      Supplier<NavigableMap<Long, Erasures.Piece>> erased) {
    if (quiet || isEmpty() || history.isLinear()) {
      return null;
    }
    TextReview review = lastReview == null ? null : lastReview.get();
    if (review == null) {
      review = new TextReview(transcript(erased.get()), disputes, writes, history);
      checkSavedReading(review.shown());
    }
    disputes = review.past;
    quiet = review.isQuiet() && !hasLostErasure(writes, history);
    lastReview = quiet ? null : new SoftReference<>(review);
    return quiet ? null : review;
  }

  /** Call when anything changes that a review depends on. */
  void reviewAgain(Context context) {
    boolean wasQuiet = quiet;
    PastDisputes known = disputes;
    String reading = savedReading;
    int sole = soleSplice;
    quiet = false;
    lastReview = null;
    savedReading = null;
    soleSplice = context.isTrial() || sole == context.node ? context.node : -1;
    if (context.isTrial()) {
      context.onUndo(
          () -> {
            quiet = wasQuiet;
            disputes = known;
            savedReading = reading;
            soleSplice = sole;
            lastReview = null;
          });
    }
  }

  /** Call instead when past versions will read differently: characters are gone, or have joined. */
  private void reviewFromStart(Context context) {
    reviewAgain(context);
    disputes = PastDisputes.UNKNOWN;
  }

  private Transcript transcript(NavigableMap<Long, Erasures.Piece> erased) {
    return Transcriber.read(sequence(), body.get().codePoints(), erased);
  }

  /** Reports the last changes that erased here, if the write that they were made in is gone. */
  void forEachLostErasure(List<Slot.Write> writes, History history, IntConsumer action) {
    erasers.forEach(
        eraser -> {
          if (!quiet && !history.isLinear() && isLost(eraser, writes, history)) {
            action.accept(eraser);
          }
        });
  }

  private boolean hasLostErasure(List<Slot.Write> writes, History history) {
    return erasers.anyMatch(eraser -> isLost(eraser, writes, history));
  }

  private boolean isLost(int eraser, List<Slot.Write> writes, History history) {
    if (writes.stream().anyMatch(write -> write.node() == eraser)) {
      return false;
    }
    // It may have had a write that is left, and yet have erased in a rival of that.
    return writes.stream()
            .filter(write -> write.value().type() == ValueType.TEXT)
            .noneMatch(write -> history.saw(eraser, write.node()))
        || !erasures.hasPieceBy(eraser, this::sequence, history);
  }

  public Sequence sequence() {
    return body.get().sequence();
  }

  /** As {@link TextOrigins#beganAs}. */
  boolean beganAs(Value string, List<Slot.Write> writes, History history) {
    Transcript transcript = transcript(erasures.pieces(sequence(), history));
    return TextOrigins.beganAs(string, transcript, writes, history);
  }

  /** Tests whether a character showed to a change's author. False once it is overwritten. */
  LongPredicate showedTo(Context change) {
    NavigableMap<Long, Erasures.Piece> erased = erasures.pieces(sequence(), change.history);
    return id -> {
      Span span = sequence().find(id);
      Map.Entry<Long, Erasures.Piece> piece = erased.floorEntry(id);
      return span != null
          && change.saw(Ids.node(id))
          && (span.visible
              || (piece != null
                  && id < piece.getKey() + piece.getValue().length
                  && Arrays.stream(piece.getValue().erasers).noneMatch(change::saw)));
    };
  }

  /** Whether a character was erased both in a version and by a change that this lacks. */
  public boolean isErasedInAndBeside(IntPredicate version, History history) {
    return erasures.pieces(sequence(), history).values().stream()
        .map(piece -> piece.erasers)
        .anyMatch(
            by -> Arrays.stream(by).anyMatch(version) && !Arrays.stream(by).allMatch(version));
  }

  /** Keeps a change from adopting a string only because it follows held splices of that. */
  void forgetHeldSplices(int seed, Context change) {
    body.get().heldSeeds().removeIf(held -> held.seed() == seed && change.saw(held.namedBy()));
  }

  /** Applies a text operation. One that names an element which does not exist does nothing. */
  void apply(Operation operation, Slot slot, Context context) {
    Body parts = changing(context);
    for (int i = 0; i < parts.heldSeeds().size() && !context.held; i++) {
      if (context.saw(parts.heldSeeds().get(i).namedBy())) {
        adopt(parts.heldSeeds().get(i).seed(), slot, context);
      }
    }
    if (!prepare(operation.place().element(), slot, context)
        || !parts.sequence().accepts(operation.place())) {
      return;
    }
    int before = parts.sequence().visibleLength();
    if (operation.kind() == Kind.TYPE) {
      String typed = operation.value().text();
      int start = context.held || context.isDoomed ? -1 : store(typed, context);
      int length = typed.codePointCount(0, typed.length());
      parts.sequence().insert(operation.place(), operation.id(), length, start, context);
      noteForOverwrites(operation.id(), length, context);
      noteSplice(before, context);
    } else if (operation.kind() == Kind.ADOPT) {
      context.seededText = this;
      context.seedWrite = Ids.seedNode(operation.place().element());
    } else if (prepare(operation.subject(), slot, context) && !context.held) {
      before = parts.sequence().visibleLength();
      long first = operation.place().element();
      Sequence.Hiding record =
          (id, length, start) -> erasures.hid(id, length, parts.codePoints(), start, context);
      parts.sequence().erase(first, operation.subject(), record, context);
      erasures.erased(first, operation.subject(), context);
      setErasers(erasers.with(context, eraser -> mayBeRival(eraser, context)), context);
      noteSplice(before, context);
    }
  }

  private void noteSplice(int lengthBefore, Context context) {
    if (sequence().visibleLength() != lengthBefore && context.sawEverything()) {
      soleSplice = context.node;
    }
  }

  /** Whether an eraser may have edited another version than this change, which stays on offer. */
  private boolean mayBeRival(int eraser, Context change) {
    return equals(change.seededText)
        && change.seedWrite >= 0
        && (!change.history.saw(eraser, change.seedWrite)
            || !change.history.haveOneAuthor(eraser, change.node));
  }

  @Override
  public void clear(Context context) {
    setErasers(erasers.unseenBy(context), context);
    if (isVisible()) {
      hideSeen(changing(context).sequence(), context);
      reviewFromStart(context);
    }
    if (!erasures.isEmpty()) {
      erasures.clear(context);
      reviewFromStart(context);
    }
  }

  private void setErasers(Editors changed, Context context) {
    Editors old = erasers;
    erasers = changed;
    context.onUndo(() -> erasers = old);
  }

  private void hideSeen(Sequence sequence, Context context) {
    if (survivors != null && !context.isTrial()) {
      survivors.removeSeen(context).forEach(seen -> sequence.hide(seen.id(), seen.length()));
      return;
    }
    sequence.clear(context);
    if (sequence.visibleLength() > Chains.WORTHWHILE && !context.isTrial()) {
      survivors = new Chains<>(context.history, this::forEachTyped);
    }
  }

  private void noteForOverwrites(long id, int length, Context context) {
    if (survivors != null && !context.isTrial()) {
      survivors = survivors.addUnlessDoubled(new Typed(id, length), Ids.node(id));
    }
  }

  /** Reports the visible characters, each with its change. */
  private void forEachTyped(ObjIntConsumer<Typed> action) {
    for (Span span = sequence().start; span != null; span = span.next) {
      int step = Ids.isKeystroke(span.id) ? 1 : span.length;
      for (int i = 0; i < span.visibleLength(); i += step) {
        action.accept(new Typed(span.id + i, step), Ids.node(span.id + i));
      }
    }
  }

  /** In code points. */
  int length() {
    return body.isRead()
        ? sequence().visibleLength()
        : content().codePointCount(0, content().length());
  }

  public String content() {
    if (content == null) {
      int[] visible = new int[sequence().visibleLength()];
      int length = 0;
      for (Span span = sequence().start; span != null; span = span.next) {
        if (span.visible) {
          body.get().codePoints().copy(span.start, visible, length, span.length);
          length += span.length;
        }
      }
      content = new String(visible, 0, length);
    }
    return content;
  }

  @Override
  public JsonElement toJson() {
    return new JsonPrimitive(content());
  }

  @Override
  public boolean isVisible() {
    return body.isRead() ? sequence().visibleLength() > 0 : !content().isEmpty();
  }

  @Override
  public boolean isEmpty() {
    return body.isRead() && sequence().isEmpty();
  }

  @Override
  public void forEachWriter(IntConsumer action) {
    forEachTyped((typed, node) -> action.accept(node));
  }

  @Override
  public long footprint() {
    if (!body.isRead()) {
      return Footprint.SEQUENCE
          + conflictFootprint()
          + body.unreadFootprint()
          + Footprint.of(content());
    }
    long erased = (long) body.get().codePoints().size() - length();
    long metadata =
        conflictFootprint()
            + sequence().footprint()
            + Footprint.ENTRY * (long) body.get().heldSeeds().size();
    metadata += survivors == null ? 0 : 2 * survivors.footprint();
    return Footprint.SEQUENCE + metadata + Footprint.CHARACTER * erased + Footprint.of(content());
  }

  private long conflictFootprint() {
    boolean readsOtherwise = savedReading != null && !savedReading.equals(content);
    return (readsOtherwise ? Footprint.of(requireNonNull(savedReading)) : 0)
        + erasures.footprint()
        + erasers.footprint()
        + disputes.footprint();
  }

  @Override
  public void forEachNode(IntConsumer action) {
    erasers.forEach(action);
    forEachWriter(action);
    erasures.forEachInserter(action);
  }

  private Body changing(Context context) {
    Body parts = body.get();
    content = null;
    reviewAgain(context);
    if (context.isTrial()) {
      context.onUndo(() -> content = null);
    }
    return parts;
  }

  /** Adopts the element's seed, if it has one, and returns whether the element exists. */
  private boolean prepare(long id, Slot slot, Context context) {
    int seed = Ids.seedNode(id);
    if (seed < 0) {
      return sequence().contains(id);
    }
    if (!sequence().contains(id)) {
      sequence().insertSeed(seed, context);
    }
    List<HeldSeed> heldSeeds = body.get().heldSeeds();
    if (!context.held) {
      adopt(seed, slot, context);
    } else if (heldSeeds.stream()
        .noneMatch(held -> held.seed() == seed && context.saw(held.namedBy()))) {
      heldSeeds.add(new HeldSeed(seed, context.node));
    }
    return true;
  }

  private void adopt(int seed, Slot slot, Context context) {
    String string = sequence().contains(Ids.seed(seed)) ? slot.surrender(seed, context) : null;
    if (string != null) {
      int length = string.codePointCount(0, string.length());
      sequence().show(Ids.seed(seed), length, store(string, context), context);
      noteForOverwrites(Ids.seed(seed), length, context);
      reviewFromStart(context);
    }
  }

  private int store(String text, Context context) {
    IntList codePoints = body.get().codePoints();
    int start = codePoints.size();
    codePoints.addCodePoints(text);
    if (context.isTrial()) {
      context.onUndo(() -> codePoints.truncate(start));
    }
    return start;
  }
}
