package org.blindrelay.merge.crdt;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spans in document order, as a linked list and as a splay tree that can be searched by visible
 * index, by ordinal and by key. Edits cluster, so the span that is wanted is usually at or near the
 * root.
 */
final class SpanTree {
  private Span root;

  /** Links spans, of which there is at least one. The first always stays first. */
  SpanTree(List<Span> spans) {
    for (int i = 1; i < spans.size(); i++) {
      spans.get(i - 1).next = spans.get(i);
      spans.get(i).previous = spans.get(i - 1);
    }
    root = requireNonNull(balanced(spans, 0, spans.size()));
  }

  int visibleLength() {
    return root.weight;
  }

  /** The number of visible elements before the span. */
  int indexOf(Span span) {
    splay(span);
    return weight(span.left);
  }

  /** The span that holds the visible element with this index. */
  Span at(int index) {
    Span span = root;
    int rest = index;
    while (true) {
      int before = weight(span.left);
      if (rest < before) {
        span = requireNonNull(span.left);
      } else if (rest < before + span.visibleLength()) {
        splay(span);
        return span;
      } else {
        rest -= before + span.visibleLength();
        span = requireNonNull(span.right);
      }
    }
  }

  int spanCount() {
    return root.spans;
  }

  /** The number of spans before this one. */
  int ordinal(Span span) {
    splay(span);
    return spans(span.left);
  }

  Span withOrdinal(int ordinal) {
    Span span = root;
    for (int rest = ordinal; rest != spans(span.left); ) {
      boolean goesLeft = rest < spans(span.left);
      rest -= goesLeft ? 0 : spans(span.left) + 1;
      span = requireNonNull(goesLeft ? span.left : span.right);
    }
    splay(span);
    return span;
  }

  Span last() {
    return withOrdinal(spanCount() - 1);
  }

  /** The nearest later span whose key is below this one. */
  @Nullable Span firstAfter(Span span, long key) {
    splay(span);
    return outermostBelow(span.right, key, true);
  }

  /** The nearest earlier span whose key is below this one, or else the first span. */
  Span lastBefore(Span span, long key) {
    splay(span);
    Span found = outermostBelow(span.left, key, false);
    return found != null ? found : withOrdinal(0);
  }

  private @Nullable Span outermostBelow(@Nullable Span subtree, long key, boolean leftmost) {
    for (Span span = subtree; span != null && span.lowestKey < key; ) {
      Span outer = leftmost ? span.left : span.right;
      if (outer != null && outer.lowestKey < key) {
        span = outer;
      } else if (span.key() < key) {
        splay(span);
        return span;
      } else {
        span = leftmost ? span.right : span.left;
      }
    }
    return null;
  }

  /** Call after changing a span's length or visibility, before anything else. */
  void changed(Span span) {
    splay(span);
    weigh(span);
  }

  void insertAfter(Span before, Span span) {
    splay(before);
    span.previous = before;
    span.next = before.next;
    if (before.next != null) {
      before.next.previous = span;
    }
    before.next = span;
    setRight(span, before.right);
    before.right = null;
    setLeft(span, before);
    weigh(before);
    weigh(span);
    root = span;
  }

  void remove(Span span) {
    Span before = span.previous;
    before.next = span.next;
    if (span.next != null) {
      span.next.previous = before;
    }
    splay(span);
    requireNonNull(span.left).parent = null;
    splay(before);
    setRight(before, span.right);
    weigh(before);
  }

  private static @Nullable Span balanced(List<Span> spans, int from, int to) {
    if (from == to) {
      return null;
    }
    int middle = (from + to) >>> 1;
    Span span = spans.get(middle);
    setLeft(span, balanced(spans, from, middle));
    setRight(span, balanced(spans, middle + 1, to));
    weigh(span);
    return span;
  }

  private void splay(Span span) {
    for (Span parent = span.parent; parent != null; parent = span.parent) {
      Span grandparent = parent.parent;
      if (grandparent != null) {
        boolean inLine = (grandparent.left == parent) == (parent.left == span);
        rotateUp(inLine ? parent : span);
      }
      rotateUp(span);
    }
    root = span;
  }

  private static void rotateUp(Span span) {
    Span parent = requireNonNull(span.parent);
    Span grandparent = parent.parent;
    span.parent = grandparent;
    if (grandparent != null && grandparent.left == parent) {
      grandparent.left = span;
    } else if (grandparent != null) {
      grandparent.right = span;
    }
    if (parent.left == span) {
      setLeft(parent, span.right);
      setRight(span, parent);
    } else {
      setRight(parent, span.left);
      setLeft(span, parent);
    }
    weigh(parent);
    weigh(span);
  }

  private static void setLeft(Span parent, @Nullable Span child) {
    parent.left = child;
    if (child != null) {
      child.parent = parent;
    }
  }

  private static void setRight(Span parent, @Nullable Span child) {
    parent.right = child;
    if (child != null) {
      child.parent = parent;
    }
  }

  private static void weigh(Span span) {
    span.weight = span.visibleLength();
    span.spans = 1;
    span.lowestKey = span.key();
    include(span, span.left);
    include(span, span.right);
  }

  private static void include(Span span, @Nullable Span child) {
    if (child != null) {
      span.weight += child.weight;
      span.spans += child.spans;
      span.lowestKey = Math.min(span.lowestKey, child.lowestKey);
    }
  }

  private static int spans(@Nullable Span span) {
    return span == null ? 0 : span.spans;
  }

  private static int weight(@Nullable Span span) {
    return span == null ? 0 : span.weight;
  }
}
