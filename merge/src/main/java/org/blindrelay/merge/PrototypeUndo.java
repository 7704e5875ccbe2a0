package org.blindrelay.merge;

import com.google.gson.JsonElement;
import java.math.BigDecimal;
import java.util.*;
import java.util.function.*;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * One device's undo: an ordinary edit that puts back what an edit's places held, if they are all
 * still as that edit left them. A redo is the undo of an undo.
 *
 * <p>PROTOTYPE: it finds the places by comparing whole versions, and leaves out attachments, the
 * deletion mark and held changes.
 */
final class PrototypeUndo {
  /** The device. A null version is the present. */
  interface Host {
    PublicKey self();
    Document at(List<Hash> version);
    List<Hash> dependencies(Hash change);
    Past past();
    Hash commit(List<Hash> version, Consumer<Transaction> edit);
  }

  /** Nothing was written. */
  static final class Refused extends RuntimeException {
    Refused(String why) { super(why, null, false, false); }
  }

  static final String CHANGED = "it has been changed since", DISPUTED = "it has a conflict; choose there",
      SETTLED = "the edit was made in a conflict", NOTHING = "the edit changed nothing";

  private final Host host;

  /** Private to the device: for each row, character or write that an undo made, its original. */
  private final Map<String, String> originals = new HashMap<>();

  PrototypeUndo(Host host) { this.host = host; }

  /** A value in some version. Its route names rows by their originals. */
  private final class Node {
    final Location at; final List<String> route; final History history; final JsonElement json;
    final Map<String, Node> children = new LinkedHashMap<>();
    final List<String> rawLetters = new ArrayList<>(), letters = new ArrayList<>();
    String rawRow, rawPosition, rawWrite;
    Lineage lineage;

    Node(Location at, List<String> route, History history) {
      this.at = at; this.route = route; this.history = history; json = at.toJson();
      if (!route.isEmpty() && !at.slot().writes().isEmpty()) rawWrite = route + "w" + name(at.slot().winner().node());
      if (at.is(ValueType.MAP)) at.map().entries().forEach(e -> add(e.getKey(), at.child(e.getKey())));
      for (int i = 0; at.is(ValueType.LIST) && i < at.length(); i++) {
        SharedList.Item item = at.slot().list().itemAt(i);
        Node row = add(original("r" + name(item.id)), at.item(i));
        row.lineage = Lineage.of(item, history);
        row.rawRow = "r" + name(item.id);
        row.rawPosition = "p" + name(item.position);
      }
      for (int i = 0; Json.isString(json) && i < at.length(); i++) {
        long id = at.is(ValueType.STRING) ? Ids.seed(at.slot().winner().node()) + i : at.slot().text().sequence().idAt(i);
        rawLetters.add(route.hashCode() + name(id));
        letters.add(original(rawLetters.get(i)));
      }
    }

    Node add(String step, Location child) {
      List<String> longer = new ArrayList<>(route);
      longer.add(step);
      children.put(step, new Node(child, longer, history));
      return children.get(step);
    }

    String name(long id) { return history.ids.id(Ids.node(id)).brief() + ":" + Ids.code(id); }

    Node find(List<String> steps) {
      Node node = this;
      for (int i = 0; i < steps.size() && node != null; i++) node = node.children.get(steps.get(i));
      return node;
    }

    int[] codePoints() { return json.getAsString().codePoints().toArray(); }
  }

  private enum Kind { FIELD, COUNT, TEXT, ROW_ADDED, ROW_REMOVED, ROW_MOVED }

  /** A place that the edit changed. For a text, whole sentences: their range before and after. */
  private record Spot(Kind kind, List<String> route, Node before, Node after, int[] range) {
    List<String> parent() { return route.subList(0, route.size() - 1); }
    String last() { return route.get(route.size() - 1); }
  }

  private String original(String name) { return originals.getOrDefault(name, name); }

  private Node root(Document version) { return new Node(new Location(version.state().wholeValue()), List.of(), version.history); }

  /** Returns the change that takes this one back. */
  Hash undo(Hash change) {
    Document earlier = host.at(host.dependencies(change)), later = host.at(List.of(change)), present = host.at(null);
    Node before = root(earlier), after = root(later), now = root(present);
    List<Spot> spots = new ArrayList<>();
    compare(before, after, spots);
    if (spots.isEmpty()) throw new Refused(NOTHING);
    List<Hash> base = null;
    if (Trial.is("revert")) { // As first proposed.
      spots.removeIf(spot -> !stillShows(spot, now));
      if (spots.isEmpty()) throw new Refused(CHANGED);
      base = List.of(change);
    } else {
      boolean settled = !disputed(later).containsAll(disputed(earlier))
          || isDisputed(spots, earlier, before, spot -> new int[] {spot.range[0], spot.range[1]});
      if (settled && !Trial.is("undoChoices")) throw new Refused(SETTLED);
      if (!spots.stream().allMatch(spot -> isAsLeft(spot, now, after)) || isDisputed(spots, present, now, spot -> locate(spot, now))) {
        base = besideRivals(spots, change, present, now, after);
      }
    }
    Node target = base == null ? now : root(host.at(base));
    Map<Spot, Integer> starts = new IdentityHashMap<>();
    Map<Spot, Path> copies = new IdentityHashMap<>();
    Hash undo = host.commit(base, edit -> write(spots, before, target, edit.editor, starts, copies));
    remember(spots, host.at(List.of(undo)), starts, copies);
    return undo;
  }

  /** If the edit only wrote fields, and its writes stand beside rivals: a version without those. */
  private List<Hash> besideRivals(List<Spot> spots, Hash change, Document present, Node now, Node after) {
    boolean disputed = isDisputed(spots, present, now, spot -> locate(spot, now));
    Refused refused = new Refused(disputed ? DISPUTED : CHANGED);
    Set<Hash> version = new TreeSet<>(Set.of(change));
    for (Spot spot : spots) {
      Node field = now.find(spot.route);
      if (spot.kind != Kind.FIELD || field == null || spot.after == null || spot.before == null) throw refused;
      Slot.Write own = field.at.slot().writes().stream()
          .filter(write -> isMine(write.node(), now) && write.value().isPlain() && Json.equal(write.value().toJson(), spot.after.json))
          .findFirst().orElseThrow(() -> refused);
      if (field.at.slot().writes().size() < 2) throw refused;
      version.add(now.history.ids.id(own.node()));
    }
    Document old = host.at(List.copyOf(version));
    Node then = root(old);
    if (!spots.stream().allMatch(spot -> isAsLeft(spot, then, after)) || isDisputed(spots, old, then, null)) throw refused;
    return List.copyOf(version);
  }

  private boolean isMine(int node, Node in) { return in.history.ids.author(node).equals(host.self()); }

  private void compare(Node before, Node after, List<Spot> spots) {
    if (before == null || after == null || (!before.route.isEmpty() && isRewritten(before, after))) {
      spots.add(new Spot(Kind.FIELD, (before == null ? after : before).route, before, after, null));
    } else if (after.at.is(ValueType.MAP)) {
      Set<String> keys = new TreeSet<>(before.children.keySet());
      keys.addAll(after.children.keySet());
      keys.forEach(key -> compare(before.children.get(key), after.children.get(key), spots));
    } else if (after.at.is(ValueType.LIST)) {
      after.children.forEach((name, row) -> {
        if (!before.children.containsKey(name)) spots.add(new Spot(Kind.ROW_ADDED, row.route, null, row, null));
      });
      before.children.forEach((name, row) -> {
        Node kept = after.children.get(name);
        if (kept == null || !kept.rawPosition.equals(row.rawPosition)) {
          spots.add(new Spot(kept == null ? Kind.ROW_REMOVED : Kind.ROW_MOVED, row.route, row, kept, null));
        }
        if (kept != null) compare(row, kept, spots);
      });
    } else if (Json.isString(after.json)) {
      compareText(before, after, spots);
    } else if (!Json.equal(before.json, after.json)) {
      spots.add(new Spot(Kind.COUNT, after.route, before, after, null));
    }
  }

  private static boolean isRewritten(Node before, Node after) {
    return !Objects.equals(before.rawWrite, after.rawWrite)
        || (before.at.slot().type() != after.at.slot().type() && !(Json.isString(before.json) && Json.isString(after.json)));
  }

  /** Cuts both at the sentence ends that they share. Where a stop came or went, the neighbours count too. */
  private void compareText(Node before, Node after, List<Spot> spots) {
    if (before.letters.equals(after.letters)) return;
    BitSet oldEnds = Sentences.ends(before.codePoints()), newEnds = Sentences.ends(after.codePoints());
    List<int[]> cuts = new ArrayList<>(List.of(new int[] {0, 0}));
    oldEnds.stream().forEach(i -> {
      int j = after.letters.indexOf(before.letters.get(i));
      if (j >= 0 && newEnds.get(j)) cuts.add(new int[] {i + 1, j + 1});
    });
    cuts.add(new int[] {before.letters.size(), after.letters.size()});
    BitSet changed = new BitSet();
    for (int k = 0; k + 1 < cuts.size(); k++) {
      int[] a = cuts.get(k), b = cuts.get(k + 1);
      if (!before.letters.subList(a[0], b[0]).equals(after.letters.subList(a[1], b[1]))) {
        boolean erasedOne = oldEnds.get(a[0], b[0]).stream().anyMatch(i -> !after.letters.contains(before.letters.get(a[0] + i)));
        changed.set(erasedOne || a[1] == b[1] ? Math.max(k - 1, 0) : k, k + 1);
      }
    }
    for (int k = changed.nextSetBit(0); k >= 0; k = changed.nextSetBit(changed.nextClearBit(k))) {
      int[] a = cuts.get(k), b = cuts.get(changed.nextClearBit(k));
      spots.add(new Spot(Kind.TEXT, after.route, before, after, new int[] {a[0], b[0], a[1], b[1], changed.nextClearBit(k) == cuts.size() - 1 ? 1 : 0}));
    }
  }

  /** Where those very characters are whole sentences now, or null. */
  private int[] locate(Spot spot, Node root) {
    Node text = root.find(spot.route);
    if (text == null || !Json.isString(text.json)) return null;
    List<String> left = spot.after.letters.subList(spot.range[2], spot.range[3]);
    int from = Collections.indexOfSubList(text.letters, left), to = from + left.size();
    BitSet ends = Sentences.ends(text.codePoints());
    boolean isWhole = from >= 0 && (from == 0 || ends.get(from - 1))
        && (to == text.letters.size() || (spot.range[4] == 0 && ends.get(to - 1)));
    return isWhole ? new int[] {from, to} : null;
  }

  private boolean isAsLeft(Spot spot, Node root, Node after) {
    Node node = root.find(spot.route), parent = root.find(spot.parent());
    if (parent == null || parent.json.getClass() != after.find(spot.parent()).json.getClass()) return false;
    if (spot.kind == Kind.ROW_REMOVED) { // Unless someone has brought it back already.
      Row row = Row.of(spot.before.json);
      return node == null && parent.children.values().stream()
          .filter(other -> after.find(other.route) == null)
          .noneMatch(other -> Row.of(other.json).likeness().equals(row.likeness())
              || (row.needsLineage() && other.lineage.tag() == spot.before.lineage.tag()));
    }
    if (node == null || spot.after == null) return node == spot.after;
    return switch (spot.kind) {
      case TEXT -> locate(spot, root) != null;
      case COUNT -> original(node.rawWrite).equals(original(spot.after.rawWrite));
      case ROW_MOVED -> original(node.rawPosition).equals(original(spot.after.rawPosition));
      default -> {
        boolean[] mine = {true};
        node.at.slot().forEachWriter(writer -> mine[0] &= isMine(writer, root));
        yield mine[0] && Json.equal(node.json, spot.after.json);
      }
    };
  }

  /** For the first proposal only. */
  private boolean stillShows(Spot spot, Node now) {
    Node node = now.find(spot.route);
    if (spot.after == null || node == null) return node == spot.after && now.find(spot.parent()) != null;
    if (spot.kind == Kind.FIELD) return node.at.slot().writes().stream().anyMatch(write -> isMine(write.node(), now));
    if (spot.kind != Kind.TEXT) return true;
    List<String> typed = new ArrayList<>(spot.after.letters.subList(spot.range[2], spot.range[3]));
    typed.removeAll(spot.before.letters);
    return typed.isEmpty() || !Collections.disjoint(typed, node.letters);
  }

  private List<Hash> disputed(Document version) {
    return ConflictFinder.find(version.state(), version.history, host.past()).stream().map(each -> each.path().digest(version.history)).toList();
  }

  /** Whether a conflict lies at, in or around one of the places. */
  private boolean isDisputed(List<Spot> spots, Document version, Node root, Function<Spot, int[]> range) {
    for (ConflictFinder.Finding finding : ConflictFinder.find(version.state(), version.history, host.past())) {
      List<String> route = new ArrayList<>();
      for (int i = 1; i <= finding.path().length; i++) {
        Path step = finding.path().prefix(i);
        route.add(step.key != null ? step.key : original("r" + root.name(step.item)));
      }
      for (Spot spot : spots) {
        int shared = Math.min(route.size(), spot.route.size());
        if (spot.kind == Kind.ROW_MOVED || !route.subList(0, shared).equals(spot.route.subList(0, shared))) continue;
        if (spot.kind != Kind.TEXT || finding.conflict().kind() != Conflict.Kind.TEXT) return true;
        Slot slot = root.find(spot.route).at.slot();
        TextReview review = slot.text().review(slot.writes(), version.history);
        int[] at = range.apply(spot);
        if (at == null || review.clashes.stream().anyMatch(clash -> review.sentences.touches(clash, at[0], at[1]))) return true;
      }
    }
    return false;
  }

  private void write(List<Spot> spots, Node before, Node root, Editor editor, Map<Spot, Integer> starts, Map<Spot, Path> copies) {
    Map<List<String>, Integer> shifts = new HashMap<>();
    Map<List<String>, Long> restored = new HashMap<>();
    for (Spot spot : spots) {
      Node node = root.find(spot.route), parent = root.find(spot.parent());
      switch (spot.kind) {
        case FIELD, ROW_ADDED -> {
          Path path = node != null ? node.at.path : parent.at.path.key(spot.last());
          if (spot.before == null) editor.remove(parent.at, path);
          else editor.set(path, spot.before.json);
        }
        case COUNT -> {
          BigDecimal back = new BigDecimal(spot.before.json.getAsString()).subtract(new BigDecimal(spot.after.json.getAsString()));
          editor.emit(Operation.Kind.INCREMENT, node.at.path, Value.number(back.toString()));
        }
        case ROW_REMOVED, ROW_MOVED -> { // After the nearest row that came before it.
          SharedList list = parent.at.slot().list();
          int index = 0;
          for (Node row : before.find(spot.parent()).children.values()) {
            if (row == spot.before) break;
            Long id = root.find(row.route) != null ? (Long) root.find(row.route).at.path.item : restored.get(row.route);
            index = id == null ? index : list.indexOf(id) + 1;
          }
          if (spot.kind == Kind.ROW_MOVED) {
            int from = list.indexOf(node.at.path.item);
            editor.move(parent.at, from, from < index ? index - 1 : index);
          } else {
            editor.insert(parent.at, index, spot.before.json);
            Path copy = parent.at.item(index).path;
            restored.put(spot.route, copy.item);
            copies.put(spot, copy);
            if (Row.of(spot.before.json).needsLineage()) spot.before.lineage.mark(editor, copy);
          }
        }
        case TEXT -> {
          int start = locate(spot, root)[0] + shifts.getOrDefault(spot.route, 0);
          List<String> old = spot.before.letters.subList(spot.range[0], spot.range[1]);
          List<String> left = spot.after.letters.subList(spot.range[2], spot.range[3]);
          for (Alignment.Gap gap : Alignment.gapsFromEnd(left, old)) {
            String back = new String(spot.before.codePoints(), spot.range[0] + gap.newStart(), gap.newLength());
            editor.splice(node.at, start + gap.oldStart(), gap.oldLength(), back);
          }
          starts.put(spot, start);
          shifts.merge(spot.route, old.size() - left.size(), Integer::sum);
        }
      }
    }
  }

  private void remember(List<Spot> spots, Document result, Map<Spot, Integer> starts, Map<Spot, Path> copies) {
    Node names = root(result);
    int undo = result.history.heads().values().iterator().next().node();
    copies.forEach((spot, copy) -> originals.put("r" + names.name(Ids.of(undo, Ids.code(copy.item))), spot.last()));
    Node root = root(result);
    for (Spot spot : spots) {
      Node copy = root.find(spot.route);
      if (spot.kind == Kind.TEXT) {
        for (int i = spot.range[0]; i < spot.range[1]; i++) {
          originals.put(copy.rawLetters.get(starts.get(spot) + i - spot.range[0]), spot.before.letters.get(i));
        }
      } else if (spot.kind == Kind.ROW_MOVED) {
        originals.put(copy.rawPosition, original(spot.before.rawPosition));
      } else if (spot.before != null) {
        pair(spot.before, copy);
      }
    }
  }

  private void pair(Node old, Node named) {
    Node copy = new Node(named.at, old.route, named.history);
    if (copy.rawWrite != null && old.rawWrite != null) originals.put(copy.rawWrite, original(old.rawWrite));
    if (named.rawRow != null) {
      originals.put(named.rawRow, original(old.rawRow));
      originals.put(named.rawPosition, original(old.rawPosition));
    }
    for (int i = 0; i < old.letters.size(); i++) originals.put(copy.rawLetters.get(i), old.letters.get(i));
    Iterator<Node> children = copy.children.values().iterator();
    old.children.values().forEach(child -> pair(child, children.next()));
  }
}
