package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.blindrelay.format.Hash;

/**
 * Records what users did to each cell, and judges a device's view against the last of those acts.
 */
final class CellLedger {
  /** A cell that is wrong. */
  static final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    Violation(String kind, String cell) {
      super(kind + ": " + cell, null, false, false);
    }
  }

  enum Kind {
    EDIT,
    UNDO,
    /** A choice, or going back: the user picked a version that they were shown. */
    PICK
  }

  /** One change, with the cells that it wrote, and what they showed before. */
  static final class Act {
    final Hash change;
    final Kind kind;
    final Map<String, List<String>> wrote = new TreeMap<>();
    final Map<String, List<String>> was = new TreeMap<>();
    final Set<String> doubledRows = new TreeSet<>();
    boolean isChoice;

    /** What its author saw just after it. */
    Cells left;

    private final Set<Hash> past = new TreeSet<>();

    /** The sentences that its author then saw with no conflict. */
    private final Map<String, List<String>> calm = new TreeMap<>();

    /** The sentences that it left run into a neighbour, with no outcome that parts them. */
    private final Set<String> ranOn = new TreeSet<>();

    private Act(Hash change, Kind kind) {
      this.change = change;
      this.kind = kind;
    }

    void write(String cell, List<String> before, List<String> after) {
      was.put(cell, before);
      wrote.put(cell, after);
    }

    /** Whether its author had two copies of the cell's row, and added no value. */
    private boolean thinnedCopies(String cell) {
      return doubledRows.stream().anyMatch(row -> cell.startsWith(row + "/"))
          && was.get(cell).containsAll(wrote.get(cell));
    }

    private boolean introduced(String cell, String value) {
      return wrote.get(cell).contains(value) && !was.get(cell).contains(value);
    }

    private boolean removed(String cell, String value) {
      return was.get(cell).contains(value) && !wrote.get(cell).contains(value);
    }

    private boolean sawRunOn(String cell, String value) {
      return left != null && left.runsOn(cell, value);
    }

    private boolean saw(Act other) {
      return past.contains(other.change);
    }
  }

  final List<Act> acts = new ArrayList<>();

  Act add(Device author, Hash change, Kind kind) {
    Act act = new Act(change, kind);
    author.upTo(List.of(change)).forEach(earlier -> act.past.add(earlier.id()));
    acts.add(act);
    return act;
  }

  List<Act> knownTo(Device device) {
    return acts.stream().filter(act -> device.log.containsKey(act.change)).toList();
  }

  /** Whether a value is someone's work, rather than what a merge made of it. */
  boolean wasWritten(String cell, String value) {
    return acts.stream()
        .anyMatch(
            act ->
                act.kind != Kind.UNDO && act.wrote.getOrDefault(cell, List.of()).contains(value));
  }

  /**
   * Whether a user who had every write of a cell has changed it, or gone back over it. Only that is
   * owed.
   */
  boolean wasReplaced(Device device, String cell) {
    List<Act> last =
        last(knownTo(device).stream().filter(act -> act.wrote.containsKey(cell)).toList());
    return last.size() == 1 && last.get(0).kind != Kind.UNDO && !last.get(0).isChoice;
  }

  /**
   * Whether each act that wrote a value, even an undo, was followed by an edit that took it out.
   */
  boolean wasRemovedKnowingly(Device device, String cell, String value) {
    List<Act> writes = knownTo(device).stream().filter(act -> act.wrote.containsKey(cell)).toList();
    return writes.stream()
        .filter(write -> write.wrote.get(cell).contains(value))
        .allMatch(
            write ->
                writes.stream()
                    .filter(later -> later.kind == Kind.EDIT && later.saw(write))
                    .anyMatch(later -> later.removed(cell, value)));
  }

  /** Checks what an act left on its author's device, and remembers that if it passes. */
  void checkAfter(Act act, Device author, CellView view) {
    act.left = view.shown;
    for (String cell : view.shown.names()) {
      if (!view.shown.get(cell).stream().allMatch(value -> view.offers(cell, value, false))) {
        act.ranOn.add(cell);
      }
    }
    check(author, view);
    for (String cell : view.shown.names()) {
      if (cell.contains("/note/") && !view.isDisputed(cell)) {
        act.calm.put(cell, view.shown.get(cell));
      }
    }
  }

  void check(Device device, CellView view) {
    List<Act> known = knownTo(device);
    Set<String> cells = new TreeSet<>(view.shown.names());
    known.forEach(act -> cells.addAll(act.wrote.keySet()));
    for (String cell : cells) {
      List<Act> writes = known.stream().filter(act -> act.wrote.containsKey(cell)).toList();
      if (view.shown.get(cell).isEmpty() && wasRemovedFromEachCopy(cell, last(writes))) {
        continue;
      }
      if (!view.isDisputed(cell)) {
        List<String> shown = view.shown.get(cell);
        require(shown.size() <= copiesAllowed(cell, known, view), "doubled", cell);
        checkUndisputed(cell, shown, writes);
      }
      for (Act write : last(writes)) {
        List<Act> rivals = last(writes).stream().filter(rival -> rival != write).toList();
        BiPredicate<Act, List<String>> isKept =
            (act, values) -> isKept(cell, values, act, rivals, device, view);
        // An author who had the write, and edited on in a view that passed, is owed that view.
        require(
            isKept.test(write, owed(cell, write, writes))
                || known.stream()
                    .filter(later -> later != write && later.saw(write))
                    .filter(later -> later.calm.containsKey(cell))
                    .anyMatch(later -> isKept.test(later, later.calm.get(cell))),
            "lost",
            cell);
      }
    }
  }

  private boolean isKept(
      String cell, List<String> values, Act act, List<Act> rivals, Device device, CellView view) {
    List<String> lacking = new ArrayList<>(values);
    boolean wasRunOn = knownTo(device).stream().anyMatch(each -> each.ranOn.contains(cell));
    lacking.removeIf(value -> view.offers(cell, value, wasRunOn || act.sawRunOn(cell, value)));
    // Where a rival started may have been a merge, which no act wrote.
    for (Act rival : rivals) {
      if (!lacking.isEmpty() && !act.saw(rival)) {
        List<Hash> shared = act.past.stream().filter(rival.past::contains).toList();
        lacking.removeAll(view.of(Device.replay(device.upTo(shared))).get(cell));
      }
    }
    return lacking.isEmpty();
  }

  static void require(boolean holds, String kind, String cell) {
    if (!holds) {
      throw new Violation(kind, cell);
    }
  }

  private static void checkUndisputed(String cell, List<String> shown, List<Act> writes) {
    List<List<String>> last = last(writes).stream().map(act -> act.wrote.get(cell)).toList();
    for (String value : shown) {
      boolean wasWritten =
          writes.stream()
              .anyMatch(act -> act.kind != Kind.UNDO && act.wrote.get(cell).contains(value));
      require(wasWritten, "garbled", cell);
      require(last.stream().anyMatch(values -> values.contains(value)), "stale", cell);
    }
    require(!shown.isEmpty() || last.contains(List.of()) || Cells.isFragment(cell), "lost", cell);
  }

  /** This excuses only what was inside a row. The row itself must stay. */
  private static boolean wasRemovedFromEachCopy(String cell, List<Act> last) {
    return last.size() > 1
        && last.stream().allMatch(act -> act.thinnedCopies(cell))
        && last.stream()
                .mapToInt(act -> act.was.get(cell).size() - act.wrote.get(cell).size())
                .sum()
            >= last.stream().mapToInt(act -> act.was.get(cell).size()).min().orElseThrow();
  }

  /** As many as a user has picked, or one in each copy of its row, which is judged by itself. */
  private static int copiesAllowed(String cell, List<Act> known, CellView view) {
    String row = Cells.rowOf(cell);
    int rows = row.equals(cell) ? 1 : Math.max(1, view.shown.get(row).size());
    return known.stream()
        .filter(act -> act.kind == Kind.PICK)
        .mapToInt(act -> act.wrote.getOrDefault(cell, List.of()).size())
        .reduce(rows, Math::max);
  }

  /** The values of one of a cell's last writes that must show or be offered. */
  private static List<String> owed(String cell, Act write, List<Act> writes) {
    List<Act> last = last(writes);
    List<String> owed = new ArrayList<>(write.wrote.get(cell));
    boolean onlyConfirms = owed.equals(write.was.get(cell));
    if (onlyConfirms) {
      return List.of();
    }
    // An act in one copy of a row is not the author of what a merge had made in the other.
    owed.removeIf(value -> writes.stream().noneMatch(act -> act.introduced(cell, value)));
    // What only returns to where a rival started need not show.
    for (Act rival : last) {
      if (rival != write) {
        List<Act> shared = writes.stream().filter(act -> write.saw(act) && rival.saw(act)).toList();
        last(shared).forEach(base -> owed.removeAll(base.wrote.get(cell)));
      }
    }
    return owed;
  }

  private static List<Act> last(List<Act> writes) {
    return writes.stream()
        .filter(write -> writes.stream().noneMatch(other -> other != write && other.saw(write)))
        .toList();
  }
}
