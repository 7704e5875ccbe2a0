package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * The document as it is, beside the document as it would be had the undone edits never been made.
 *
 * <p>The second is the merge with those edits held and the reversals left out. An edit of something
 * that a reversal copied acts there on the original. Both number their changes and elements alike.
 */
final class Intended {
  final Document now;
  final Document wanted;
  final Copies copies = new Copies(Path.ROOT);

  /** How many changes came with the start. */
  final int covered;

  private final Translation translation;
  private final BuiltOn builtOn = new BuiltOn();
  private final List<BuiltOn.Write> spared;
  private final BitSet cancelled = new BitSet();

  /** For each reversal, the edits that it undoes or redoes. */
  private final Map<Integer, Set<Integer>> edits = new HashMap<>();

  /** For each of those edits, its reversals. */
  private final Map<Integer, List<Integer>> switches = new HashMap<>();

  /** Merges the history, with these changes undone as well. */
  static Intended of(UndoHistory history, Set<Hash> undone) {
    Set<Hash> cancelled = history.cancelledWith(undone);
    Intended intended = new Intended(history, cancelled, List.of());
    List<BuiltOn.Write> needed = intended.builtOn.neededIn(intended.wanted.state());
    if (!needed.isEmpty()) {
      intended = null; // A tablet has no room for both.
      intended = new Intended(history, cancelled, needed);
    }
    return intended;
  }

  private Intended(UndoHistory history, Set<Hash> held, List<BuiltOn.Write> spared) {
    this.spared = spared;
    now = history.start.get();
    wanted = history.start.get();
    covered = now.changeCount();
    translation = new Translation(now, wanted);
    for (Change change : history.changes) {
      Change bare = Change.of(change.id(), change.author(), change.dependencies(), new byte[0]);
      int node = now.changeCount();
      now.apply(bare);
      wanted.apply(bare);
      cancelled.set(node, held.contains(change.id()));
      apply(change, history.marked(change.id()));
    }
  }

  /** Whether a change is a reversal, or is undone. */
  boolean isCancelled(int node) {
    return cancelled.get(node);
  }

  private void apply(Change change, UndoHistory.@Nullable Marked marked) {
    History graph = now.history;
    Context real = Context.ofNewest(graph, change.held());
    PrimitiveIterator.OfLong originals = marked == null ? null : marked.mark().originals(graph);
    if (marked != null) {
      noteSwitch(real.node, marked.targets());
    }
    for (Operation operation : OperationReader.readNewest(change.plaintext(), graph)) {
      if (originals != null) {
        noteCopies(operation, originals);
      } else {
        edit(operation, change.held());
      }
      now.apply(operation, real);
    }
  }

  private void edit(Operation operation, boolean isHeld) {
    Context context = Context.ofNewest(wanted.history, isHeld);
    Kind kind = operation.kind();
    boolean isInValue = kind.hasPath() && kind != Kind.ATTACH && kind != Kind.DETACH;
    Copies here = copies.at(operation.path());
    int node = context.node;
    if (isCancelled(node)) {
      boolean isSpared = isInValue && spared.stream().anyMatch(w -> w.covers(node, here.path));
      context = Context.ofNewest(wanted.history, isHeld || !isSpared);
      builtOn.undone(operation, here, node);
    } else if (isInValue && !isHeld) {
      Context author = context;
      builtOn.standing(operation, copies, edit -> showed(edit, author));
    }
    if (!removesItem(operation) || noteRemoval(operation, context)) {
      translation.apply(operation, here, context);
    }
  }

  /** Whether the author of a change had this edit, and not undone. */
  private boolean showed(int edit, Context author) {
    return author.saw(edit)
        && switches.getOrDefault(edit, List.of()).stream().filter(author::saw).count() % 2 == 0;
  }

  private void noteSwitch(int reversal, List<Hash> targets) {
    Set<Integer> switched = new HashSet<>();
    for (Hash target : targets) {
      int node = now.history.ids.find(target, 0);
      switched.addAll(edits.getOrDefault(node, Set.of(node)));
    }
    edits.put(reversal, switched);
    switched.forEach(edit -> switches.computeIfAbsent(edit, e -> new ArrayList<>()).add(reversal));
  }

  /** A reversal's operation changes nothing in the wanted document. */
  private void noteCopies(Operation operation, PrimitiveIterator.OfLong originals) {
    Context reversal = Context.ofNewest(wanted.history, true);
    Copies here = copies.at(operation.path());
    Kind kind = operation.kind();
    if (kind == Kind.INSERT && originals.hasNext()) {
      here.add(operation.id(), originals.nextLong(), reversal);
    }
    if (kind.editsList() && originals.hasNext()) {
      here.addPosition(operation.id(), originals.nextLong());
    }
    if (operation.value().type() == ValueType.STRING) {
      Copies text = kind == Kind.INSERT ? here.item(operation.id()) : here;
      long id = kind == Kind.TYPE ? operation.id() : Ids.seed(reversal.node);
      List<Long> made = new ArrayList<>();
      for (long left = operation.value().text().codePoints().count(); left > 0; left--) {
        if (originals.hasNext()) {
          made.add(id);
          text.add(id++, originals.nextLong(), reversal);
        }
      }
      translation.adopt(kind == Kind.TYPE ? made : List.of(), text, reversal);
    } else if (kind == Kind.ERASE || kind == Kind.ERASE_ONE) {
      translation.erased(operation, here, reversal);
    } else if (removesItem(operation)) {
      Copies list = listOf(operation);
      long original = list.original(operation.path().item);
      noteRemoval(operation, reversal);
      if (edits.getOrDefault(reversal.node, Set.of()).contains(Ids.node(original))) {
        list.withdrawn.add(original);
      }
    }
  }

  private static boolean removesItem(Operation operation) {
    return operation.kind() == Kind.REMOVE && operation.path().key == null;
  }

  /** Returns whether it removed the item, and not just one of two copies. */
  private boolean noteRemoval(Operation removal, Context context) {
    Path list = removal.path().prefix(removal.path().length - 1);
    Sequence items = Translation.sequence(now, list, Kind.INSERT);
    return copies.at(list).remove(removal.path().item, items, context);
  }

  private Copies listOf(Operation removal) {
    return copies.at(removal.path().prefix(removal.path().length - 1));
  }
}
