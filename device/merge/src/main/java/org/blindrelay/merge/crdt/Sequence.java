package org.blindrelay.merge.crdt;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/**
 * The order of a text's characters or a list's positions, by the Fugue algorithm. Elements are
 * hidden but never removed, since an edit from any time in the past may yet name one.
 */
public final class Sequence {
  /** Is given the ids from one up to, but without, another. */
  interface IdRange {
    void accept(long from, long to);
  }

  /** Is given visible elements that are about to be hidden, and where their content starts. */
  interface Hiding {
    void accept(long id, int length, int content);
  }

  /** The hidden element {@link Ids#START}. */
  public final Span start;

  private final SpanTree tree;
  private final SpanIndex byId;
  private Span recent;

  Sequence() {
    this(new ArrayList<>(), new Span[0]);
  }

  /** Takes ownership of a snapshot's spans, in document order and in the order of their ids. */
  Sequence(List<Span> spans, Span[] sorted) {
    start = new Span(Ids.START, 1, 0, 0);
    recent = start;
    spans.add(0, start);
    tree = new SpanTree(spans);
    byId = new SpanIndex(sorted);
    byId.add(start);
  }

  boolean isEmpty() {
    return start.next == null;
  }

  public int visibleLength() {
    return tree.visibleLength();
  }

  long footprint() {
    return (long) Footprint.SPAN * tree.spanCount();
  }

  public boolean contains(long id) {
    return find(id) != null;
  }

  public long idAt(int index) {
    Span span = tree.at(index);
    return span.id + index - tree.indexOf(span);
  }

  /** The number of visible elements before one that exists. */
  public int indexOf(long id) {
    Span span = requireNonNull(find(id));
    return tree.indexOf(span) + (span.visible ? (int) (id - span.id) : 0);
  }

  /** Where to insert for the new element to get this index. This choice prevents interleaving. */
  Place placeAt(int index) {
    return placeAfter(index == 0 ? Ids.START : idAt(index - 1));
  }

  /** Where to insert for the new element to come right after one that exists. */
  Place placeAfter(long left) {
    Span span = requireNonNull(find(left));
    if (left < span.lastId()) {
      return new Place(left + 1, true);
    }
    boolean hasRightChild = span.next != null && span.next.level >= span.level + span.length;
    return hasRightChild ? new Place(requireNonNull(span.next).id, true) : Place.after(left);
  }

  /** The span that holds the visible element with this index. */
  Span spanAt(int index) {
    return tree.at(index);
  }

  /** Whether the element exists and can have a child on that side. */
  boolean accepts(Place place) {
    Span span = find(place.element());
    return span != null && !(place.before() && span.id == place.element() && span.level == 0);
  }

  /**
   * Inserts elements with consecutive ids at a place that it {@link #accepts}.
   *
   * @param content where their content starts, or -1 to insert them hidden
   */
  void insert(Place place, long id, int length, int content, Context context) {
    Span parent = place.before() ? startingAt(place.element()) : endingAt(place.element());
    Span span =
        place.before()
            ? new Span(id, length, parent.level, parent.nest + 1)
            : new Span(id, length, parent.level + parent.length, 0);
    span.visible = content >= 0;
    span.start = content;
    add(Fugue.predecessor(tree, parent, span, context), span, context);
  }

  /** Adds a hidden seed: a tree of its own after the main one, in the total order of writes. */
  void insertSeed(int node, Context context) {
    Span seed = new Span(Ids.seed(node), Ids.SEED_LENGTH, 0, 0);
    add(Fugue.predecessorBetween(tree, start, null, seed, context), seed, context);
  }

  /** Shows elements with consecutive ids, whose content starts at {@code content}. */
  void show(long id, int length, int content, Context context) {
    forEach(id, length, span -> span.start = content + (int) (span.id - id));
    setVisible(id, length, true, context);
  }

  /** Shows or hides elements with consecutive ids, all of which are now the opposite. */
  void setVisible(long id, int length, boolean visible, Context context) {
    setVisible(id, length, visible);
    if (context.isTrial()) {
      context.onUndo(() -> setVisible(id, length, !visible));
    }
  }

  /**
   * Hides what the change saw between two elements that exist, both included. A seed may appear
   * between them at any time, so a range covers either its first element's seed, or no seed.
   */
  void erase(long first, long last, Hiding hiding, Context context) {
    Span firstSpan = startingAt(first);
    Span lastSpan = endingAt(last);
    int from = tree.indexOf(firstSpan);
    int to = tree.indexOf(lastSpan) + lastSpan.visibleLength();
    hideSeen(from, to, Ids.seedNode(first), hiding, context);
  }

  /** Visits the hidden elements between two that exist, both included. */
  void forEachHidden(long first, long last, IdRange action) {
    Span firstSpan = requireNonNull(find(first));
    Span lastSpan = requireNonNull(find(last));
    Span span = firstSpan;
    for (int left = tree.ordinal(lastSpan) - tree.ordinal(firstSpan);
        left >= 0 && span != null;
        left--) {
      long from = span.holds(first) ? first : span.id;
      long to = span.holds(last) ? last + 1 : span.id + span.length;
      if (!span.visible && from < to) {
        action.accept(from, to);
      }
      span = span.next;
    }
  }

  /** Hides elements with consecutive ids, whether or not they show. It cannot be undone. */
  void hide(long id, int length) {
    setVisible(id, length, false);
  }

  /** Hides everything that the change saw. */
  void clear(Context context) {
    hideSeen(0, visibleLength(), null, (id, length, content) -> {}, context);
  }

  private void hideSeen(
      int from, int to, @Nullable Integer onlySeed, Hiding hiding, Context context) {
    int index = from;
    for (int left = to - from; left > 0; ) {
      Span span = tree.at(index);
      int length = span.length;
      int seen = onlySeed == null || onlySeed == Ids.seedNode(span.id) ? seen(span, context) : 0;
      if (seen > 0) {
        recent = span;
        hiding.accept(span.id, seen, span.start);
        setVisible(span.id, seen, false, context);
      }
      index += length - seen;
      left -= length;
    }
  }

  /** Each element of a span follows the one before, so those that a change saw come first. */
  private static int seen(Span span, Context context) {
    if (context.saw(Ids.node(span.lastId()))) {
      return span.length;
    }
    int low = 0;
    int high = Ids.isKeystroke(span.id) ? span.length - 1 : 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (context.saw(Ids.node(span.id + middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void add(Span before, Span span, Context context) {
    if (before.isContinuedBy(span)
        && (!span.visible || span.start == before.start + before.length)) {
      before.length += span.length;
      tree.changed(before);
    } else {
      link(before, span);
    }
    if (context.isTrial()) {
      long id = span.id;
      int length = span.length;
      context.onUndo(() -> forEach(id, length, this::unlink));
    }
  }

  private void link(Span before, Span span) {
    tree.insertAfter(before, span);
    byId.add(span);
    recent = span;
  }

  private void unlink(Span span) {
    tree.remove(span);
    byId.remove(span);
    recent = start;
  }

  private void setVisible(long id, int length, boolean visible) {
    forEach(
        id,
        length,
        span -> {
          span.visible = visible;
          tree.changed(span);
        });
  }

  /** Visits the elements with these ids, split from their neighbours. */
  private void forEach(long id, int length, Consumer<Span> action) {
    long end = id + length;
    for (long next = id; next < end; ) {
      Span span = startingAt(next);
      split(span, end - next);
      next += span.length;
      action.accept(span);
    }
  }

  private Span startingAt(long id) {
    Span span = requireNonNull(find(id));
    if (span.id == id) {
      return span;
    }
    split(span, id - span.id);
    return requireNonNull(span.next);
  }

  private Span endingAt(long id) {
    Span span = requireNonNull(find(id));
    split(span, id - span.id + 1);
    return span;
  }

  /** Cuts a span after its first {@code keep} elements, if it has more. */
  private void split(Span span, long keep) {
    if (keep < span.length) {
      Span rest = span.part((int) keep, span.length - (int) keep, span.id + keep);
      span.length = (int) keep;
      link(span, rest);
    }
  }

  public @Nullable Span find(long id) {
    if (!recent.holds(id) && recent.previous.holds(id)) {
      recent = recent.previous;
    } else if (!recent.holds(id)) {
      Span span = byId.find(id);
      if (span == null) {
        return null;
      }
      recent = span;
    }
    return recent;
  }
}
