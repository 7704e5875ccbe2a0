package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Fetcher.Want;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.SetTree;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.TreePath;
import org.blindrelay.wire.Descend;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.TreeNodes;

/**
 * Compares this store's Merkle tree with a source's, a level at a time, to find what each lacks.
 *
 * <p>Both sets may grow meanwhile. The walk finds everything that is missing here from the source's
 * log up to a fixed place, and leaves what came later to the log.
 */
final class TreeWalk {
  /** Stops a source that invents an endless tree. */
  private static final int MAX_DIFFERENCES = 1 << 21;

  /** A reply is at most about 300 KB. */
  private static final int MAX_OPEN_REQUESTS = 8;

  /** Asked anew at each reply, since the store may have been reloaded in between. */
  private final Supplier<SpaceStore> stored;

  private final long lengthAtStart;
  private final Source source;
  private final Cursor upTo;
  private final BiConsumer<List<Want>, PositionSet> done;
  private final Deque<TreePath> differing = new ArrayDeque<>(List.of(TreePath.ROOT));
  private final SortedMap<Long, Want> missing = new TreeMap<>();
  private final PositionSet onlyHere = new PositionSet();
  private final PositionSet shared = new PositionSet();
  private int openRequests;

  /**
   * {@code done} gets the missing items in the source's order, which puts needs first, and the
   * positions here of those that both have.
   */
  TreeWalk(
      Supplier<SpaceStore> stored,
      Source source,
      Cursor upTo,
      BiConsumer<List<Want>, PositionSet> done) {
    this.stored = stored;
    this.lengthAtStart = stored.get().end().position();
    this.source = source;
    this.upTo = upTo;
    this.done = done;
  }

  void step() {
    if (differing.isEmpty() && openRequests == 0) {
      shared.addAll(PositionSet.upTo(lengthAtStart, onlyHere));
      done.accept(new ArrayList<>(missing.values()), shared);
      return;
    }
    check(differing.size() + missing.size() <= MAX_DIFFERENCES, "the two stores differ too much");
    while (!differing.isEmpty() && openRequests < MAX_OPEN_REQUESTS) {
      descend();
    }
  }

  private void descend() {
    List<TreePath> paths = new ArrayList<>();
    Descend.Builder request = Descend.newBuilder().setSpace(Wire.bytes(stored.get().id()));
    while (!differing.isEmpty() && paths.size() < Responder.MAX_DESCENDED_PATHS) {
      TreePath path = differing.remove();
      paths.add(path);
      request.addPaths(path.code());
    }
    openRequests++;
    source.ask(
        Frame.newBuilder().setDescend(request.setPlace(Wire.place(upTo))),
        Pull.once(reply -> compare(paths, reply.getTreeNodes().getNodesList())));
  }

  private void compare(List<TreePath> paths, List<TreeNodes.Node> nodes) {
    check(nodes.size() == paths.size(), "the reply is not the tree nodes asked for");
    SetTree tree = stored.get().tree();
    for (int i = 0; i < paths.size(); i++) {
      if (nodes.get(i).getChildren().isEmpty()) {
        compareLeaf(tree.members(paths.get(i)), nodes.get(i));
      } else {
        compareBranch(paths.get(i), tree, Wire.hashes(nodes.get(i).getChildren()));
      }
    }
    openRequests--;
    step();
  }

  private void compareBranch(TreePath path, SetTree tree, List<Hash> theirs) {
    check(theirs.size() == TreePath.FAN_OUT && !path.isDeepest(), "a tree branch is malformed");
    List<Hash> ours = tree.children(path);
    for (int digit = 0; digit < TreePath.FAN_OUT; digit++) {
      if (!ours.get(digit).equals(theirs.get(digit))) {
        differing.add(path.child(digit));
      }
    }
  }

  private void compareLeaf(List<SetTree.Member> ours, TreeNodes.Node leaf) {
    List<Hash> theirs = Wire.hashes(leaf.getIds());
    check(
        leaf.getPositionsCount() == theirs.size() && leaf.getWeightsCount() == theirs.size(),
        "a tree leaf is malformed");
    for (int i = 0; i < theirs.size(); i++) {
      long here = stored.get().heldPosition(theirs.get(i));
      if (here != 0) {
        shared.add(here);
      } else if (leaf.getPositions(i) <= upTo.position()) {
        missing.put(leaf.getPositions(i), Want.item(theirs.get(i), leaf.getWeights(i)));
      }
    }
    Set<Hash> held = new HashSet<>(theirs);
    for (SetTree.Member member : ours) {
      if (!held.contains(member.id())) {
        onlyHere.add(member.position());
      }
    }
  }
}
