package org.blindrelay.merge.crdt;

import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a new child of the Fugue tree goes in document order, in logarithmic time however
 * many siblings it has.
 *
 * <p>The tree is implicit in the spans' keys (see {@link Span}). An element's children on one side,
 * with their descendants, lie between two elements whose keys are lower than the children's. In
 * that range the children are exactly the spans with the lowest key, and they are in the total
 * order of their changes.
 */
final class Fugue {
  private Fugue() {}

  /**
   * Returns the span after which the child belongs.
   *
   * @param parent for a left child, a span that starts with the parent; else one that ends with it
   */
  static Span predecessor(SpanTree tree, Span parent, Span child, Context context) {
    boolean isLeft = child.nest > 0;
    Span neighbour = isLeft ? parent.previous : parent.next;
    if (isLeft && neighbour != null && neighbour.level + neighbour.length == child.level) {
      return neighbour;
    }
    if (!isLeft && (neighbour == null || neighbour.level < child.level)) {
      return parent;
    }
    Span low = isLeft ? tree.lastBefore(parent, child.key()) : parent;
    Span high = isLeft ? parent : tree.firstAfter(parent, child.key());
    return predecessorBetween(tree, low, high, child, context);
  }

  /** As {@link #predecessor}, given the spans that bound the child's siblings. */
  static Span predecessorBetween(
      SpanTree tree, Span low, @Nullable Span high, Span child, Context context) {
    Span sibling = lastEarlierSibling(tree, low, high, child, context);
    // The sibling's right descendants are all of a deeper level, and come before the child.
    Span next = tree.firstAfter(sibling, Span.key(child.level + 1, 0));
    return next == null ? tree.last() : next.previous;
  }

  /** Bisects the spans between two bounds. Returns {@code low} if no sibling is earlier. */
  private static Span lastEarlierSibling(
      SpanTree tree, Span low, @Nullable Span high, Span child, Context context) {
    Span found = low;
    int from = tree.ordinal(low) + 1;
    int to = high == null ? tree.spanCount() : tree.ordinal(high);
    while (from < to) {
      int middle = (from + to) >>> 1;
      Span sibling = tree.firstAfter(tree.withOrdinal(middle - 1), child.key() + 1);
      if (sibling != null
          && tree.ordinal(sibling) < to
          && context.history.compare(Ids.node(sibling.id), Ids.node(child.id)) <= 0) {
        found = sibling;
        from = tree.ordinal(sibling) + 1;
      } else {
        to = middle;
      }
    }
    return found;
  }
}
