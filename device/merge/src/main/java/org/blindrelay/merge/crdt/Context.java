package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/**
 * The change on whose behalf operations run: the history's newest, or an edit in the making, which
 * has seen everything and whose every step is undone afterwards.
 */
public final class Context {
  final History history;
  public final int node;
  final boolean held;
  private final @Nullable List<Runnable> undo;

  /** Of an edit in the making: the other changes whose writes it has overwritten. */
  final List<Integer> overwritten;

  /** What the change's {@link SeenMark} names, if it has one. */
  public @Nullable Set<String> seenTags;

  /** Whether it has had a {@link RetiredMark#SETTLED_TEXT}. */
  boolean settlesTexts;

  /** The text that the change last named a seed of, and the write that made that seed. */
  @Nullable SharedText seededText;

  int seedWrite;

  /** Whether {@code DeadValueFilter} says that what the present operation makes will be removed. */
  public boolean isDoomed;

  /** That of the list items that it inserts. */
  public Origin origin = Origin.NONE;

  /** What the change shares with its twins, if it may have any. */
  @Nullable Hash write;

  @Nullable Twins twins;

  private Context(History history, int node, boolean held, @Nullable List<Runnable> undo) {
    this.history = history;
    this.node = node;
    this.held = held;
    this.undo = undo;
    this.overwritten = undo == null ? Collections.emptyList() : new ArrayList<>();
  }

  public static Context ofNewest(History history, boolean held) {
    return new Context(history, history.size() - 1, held, null);
  }

  /** For a change whose operations are replayed apart from the state. */
  public static Context of(History history, int node, boolean held) {
    return new Context(history, node, held, null);
  }

  static Context trial(History history) {
    return new Context(history, history.size(), false, new ArrayList<>());
  }

  /** Notes the change among those that came before it. Call it before any operation. */
  public void meet(Twins earlier, @Nullable Hash itsWrite) {
    twins = earlier;
    write = itsWrite;
    if (itsWrite != null && !held) {
      earlier.add(itsWrite, node);
    }
  }

  boolean knowsTwins() {
    return twins != null && twins.hasPairs();
  }

  /** As {@link Twins#of}. */
  List<Integer> twinsOf(int change) {
    return twins == null ? List.of() : twins.of(change);
  }

  /** Whether that node is this change or lies in its past. */
  boolean saw(int other) {
    return history.saw(node, other);
  }

  /** Whether a write in this change's past was hidden from its author. */
  boolean missed(int writer) {
    if (seenTags == null || writer == node) {
      return false;
    }
    return seenTags.contains(SeenMark.ASSUMED)
        ? HeldRun.anyHas(HeldRun.parse(seenTags), writer, history)
        : !seenTags.contains(UndoMark.tag(history.ids.id(writer)));
  }

  boolean sawEverything() {
    return isTrial() || (node == history.size() - 1 && history.hasOneHead());
  }

  /** Whether this change is that one, or comes after it in the total order. */
  boolean isAfter(int other) {
    return saw(other) || history.compare(node, other) > 0;
  }

  boolean isTrial() {
    return undo != null;
  }

  void onUndo(Runnable step) {
    if (undo != null) {
      undo.add(step);
    }
  }

  int savepoint() {
    return undo == null ? 0 : undo.size();
  }

  void rollBackTo(int savepoint) {
    while (undo != null && undo.size() > savepoint) {
      undo.remove(undo.size() - 1).run();
    }
  }
}
