package org.blindrelay.client.documents.history;

import com.google.gson.JsonElement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.blindrelay.client.Difference;
import org.blindrelay.client.RevisionValues;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.TakeBackMark;
import org.blindrelay.merge.crdt.UndoMark;
import org.blindrelay.merge.edit.Document;

/** Tells what each change of a history did to the version that it was made in. */
public final class ValueHistory {
  /** A branch beyond so many is merged again from the start. */
  private static final int MAX_BRANCHES = 16;

  /** A version, and which of its changes have no effect in it. */
  private record Branch(Document merged, Set<Hash> held) {
    boolean holdsJust(Set<Hash> wanted) {
      return wanted.containsAll(held)
          && (wanted.size() == held.size()
              || wanted.stream().allMatch(id -> held.contains(id) || !merged.contains(id)));
    }
  }

  /** The version that each recent branch has reached, the latest first. */
  private final Deque<Branch> branches = new ArrayDeque<>();

  private final Supplier<List<Change>> read;
  private final boolean findsDisputes;
  private final Map<Hash, Change> changes = new LinkedHashMap<>();
  private final HeldForAuthor heldThen = new HeldForAuthor(() -> changes().values());
  private final UnnamedIncrements unnamed = new UnnamedIncrements(() -> changes().values());

  /**
   * {@code read} gives the whole history, and is called only if that may have branches or held
   * work.
   */
  public ValueHistory(Supplier<List<Change>> read, boolean findsDisputes) {
    this.read = read;
    this.findsDisputes = findsDisputes;
  }

  /**
   * Takes the changes in a causal order. It leaves out values of which it cannot tell whether the
   * author saw them.
   */
  public RevisionValues apply(HistoryReader.Entry entry) {
    Change change = entry.change();
    if (change.held()) {
      heldThen.noteHeldNow(change);
      return new RevisionValues(entry.revision(), List.of(), List.of());
    }
    List<Set<Hash>> readings = heldThen.of(entry);
    Set<String> disputed = new HashSet<>();
    List<Difference> sure = differences(change, readings.get(0), disputed);
    readings.stream().skip(1).forEach(held -> sure.retainAll(differences(change, held, disputed)));
    sure.removeIf(each -> unnamed.mayHaveShownIn(each, entry));
    Stream<String> places = sure.stream().map(Difference::pointer).filter(disputed::contains);
    return new RevisionValues(
        entry.revision(), sure, places.distinct().collect(Collectors.toList()));
  }

  /**
   * An undo beside a rival figure follows only its author's writes, but others' increments were
   * added to those too.
   */
  private Branch versionFor(Change change, Set<Hash> held) {
    Set<Hash> heads = new HashSet<>(change.dependencies());
    Set<String> tags = TakeBackMark.incrementsBeside(change);
    if (tags.isEmpty()) {
      return takeVersion(heads, held);
    }
    changes().keySet().stream().filter(id -> tags.contains(UndoMark.tag(id))).forEach(heads::add);
    History all = History.of(new ArrayList<>(changes().values()));
    Set<Hash> leftOut = all.pastOf(heads);
    leftOut.removeAll(all.pastOf(change.dependencies()));
    leftOut.removeAll(heads);
    leftOut.addAll(held);
    return takeVersion(heads, leftOut);
  }

  /** Adds the pointers of the disputed ones to {@code disputed}. */
  private List<Difference> differences(Change change, Set<Hash> held, Set<String> disputed) {
    Branch branch = versionFor(change, held);
    Document merged = branch.merged;
    while (branches.size() >= MAX_BRANCHES
        || branches.stream().mapToLong(each -> each.merged.footprint()).sum() > Footprint.LIMIT) {
      branches.removeLast();
    }
    branches.addFirst(branch);
    Map<String, Optional<JsonElement>> before = new LinkedHashMap<>();
    ChangeSummary.places(change.plaintext()).forEach(at -> before.put(at, merged.get(at)));
    Map<String, byte[]> files = merged.attachments();
    Disputes earlier = disputes(branch, before.keySet());
    merged.apply(change);
    Disputes later = disputes(branch, before.keySet());
    Differences differences = new Differences();
    before.forEach(
        (at, was) -> differences.values(at, was.orElse(null), merged.get(at).orElse(null)));
    for (Difference each : differences.list()) {
      String at = each.pointer();
      if (earlier.concern(differences.originOf(each), each.before())
          || later.concern(at, each.after())) {
        disputed.add(at);
      }
    }
    return differences.attachments(files, merged.attachments()).list();
  }

  private Disputes disputes(Branch branch, Set<String> places) {
    Past past =
        action ->
            changes().forEach((id, each) -> action.accept(each.withHeld(branch.held.contains(id))));
    return findsDisputes ? Disputes.in(branch.merged, places, past) : Disputes.NONE;
  }

  private Branch takeVersion(Set<Hash> heads, Set<Hash> held) {
    for (Branch branch : branches) {
      if (heads.equals(Set.copyOf(branch.merged.heads())) && branch.holdsJust(held)) {
        branches.remove(branch);
        return branch;
      }
    }
    for (Branch branch : branches) {
      if (branch.holdsJust(held) && advance(branch, heads, held)) {
        branches.remove(branch);
        return branch;
      }
    }
    Branch fresh = new Branch(new Document(), new HashSet<>());
    advance(fresh, heads, held);
    return fresh;
  }

  /**
   * Brings a version up to these heads. Returns false, doing nothing, if it is not in their past.
   */
  private boolean advance(Branch branch, Set<Hash> heads, Set<Hash> held) {
    Document version = branch.merged;
    Set<Hash> reached = new HashSet<>();
    Set<Hash> lacking = new LinkedHashSet<>();
    Deque<Hash> stack = new ArrayDeque<>(heads);
    while (!stack.isEmpty()) {
      Hash id = stack.element();
      boolean isKnown = version.contains(id);
      if (reached.add(id) && !isKnown) {
        change(id).dependencies().forEach(stack::push);
      } else {
        stack.pop();
        if (!isKnown) {
          lacking.add(id);
        }
      }
    }
    if (!reached.containsAll(version.heads())) {
      return false;
    }
    lacking.forEach(id -> version.apply(change(id).withHeld(held.contains(id))));
    lacking.stream().filter(held::contains).forEach(branch.held::add);
    return true;
  }

  private Map<Hash, Change> changes() {
    if (changes.isEmpty()) {
      read.get().forEach(each -> changes.put(each.id(), each));
    }
    return changes;
  }

  private Change change(Hash id) {
    Change found = changes().get(id);
    if (found == null) {
      throw new BlindrelayException("part of the history went while it was read; sync, and retry");
    }
    return found;
  }
}
