package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the list items whose insertion was undone while others edited them. Such an undo stays a
 * removal, so that a conflict offers the whole item, and no list shows those edits alone.
 */
final class Withdrawals {
  /** An original item, and the undo that removed it or its copy. */
  record Withdrawal(Path item, int undo) {
    /** Whether an operation on that place is part of the item's insertion. */
    boolean inserts(int change, Path target) {
      return change == Ids.node(item.item) && target.shared(item) == item.length;
    }
  }

  private final Set<Withdrawal> all = new HashSet<>();

  /** The items that a twin in effect has inserted too, so that no undo takes them away. */
  private final Set<Path> upheld = new HashSet<>();

  void uphold(Path item) {
    upheld.add(item);
  }

  void add(Withdrawal withdrawal) {
    all.add(withdrawal);
  }

  /**
   * Those whose items show in this document only by edits that the undo did not see.
   *
   * @param switches the undos and redos of each edit
   */
  Set<Withdrawal> crossedIn(Intended intended, Map<Integer, List<Integer>> switches) {
    Set<Withdrawal> crossed = new HashSet<>();
    for (Withdrawal each : all) {
      int insertion = Ids.node(each.item.item);
      List<Integer> reversals = switches.getOrDefault(insertion, List.of());
      boolean stands =
          intended.isCancelled(insertion)
              && !upheld.contains(each.item)
              && reversals.size() % 2 == 1
              && reversals.get(reversals.size() - 1) == each.undo;
      Slot slot = stands ? Translation.slotAt(intended.wanted.state(), each.item) : null;
      if (slot != null && slot.isVisible()) {
        List<Integer> writers = new ArrayList<>();
        slot.forEachWriter(writers::add);
        // Another's choice of the same item has written all of it.
        if (writers.stream().noneMatch(writer -> intended.wanted.history.saw(each.undo, writer))
            && slot.writes().stream().noneMatch(write -> intended.twins.isChoice(write.node()))) {
          crossed.add(each);
        }
      }
    }
    return crossed;
  }
}
