package org.blindrelay.merge.crdt;

import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;

/**
 * A removal or overwrite that hid work which its author did not have. The conflict about that lies
 * at its own place, so whoever writes further down neither sees the work nor settles anything.
 *
 * @param missed what was held for its author
 */
public record ShadowingWrite(Step step, List<HeldRun> missed) {
  public static boolean canBe(Step step, List<HeldRun> missed) {
    return PathHistory.isClearing(step.operation()) && (!missed.isEmpty() || removesKey(step));
  }

  private static boolean removesKey(Step step) {
    return step.operation().kind() == Kind.REMOVE && step.target().key != null;
  }

  /**
   * Whether it kept an edit from a change that had it in effect.
   *
   * @param overwrites the changes that set its place
   */
  public boolean hid(Step edit, int from, List<Integer> overwrites, History history) {
    int node = step.node();
    if (history.saw(node, edit.node())) {
      return HeldRun.anyHas(missed, edit.node(), history);
    }
    // Only a list item takes concurrent edits with it. A new value moves their conflict down.
    Path target = edit.target();
    return removesKey(step)
        && !history.saw(edit.node(), node)
        && IntStream.rangeClosed(step.target().length, target.length)
            .mapToObj(target::prefix)
            .anyMatch(path -> path.key == null && history.saw(node, Ids.node(path.item)))
        && overwrites.stream().noneMatch(set -> history.saw(from, set) && !history.saw(node, set));
  }
}
