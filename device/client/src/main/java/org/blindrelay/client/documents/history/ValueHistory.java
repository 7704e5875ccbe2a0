package org.blindrelay.client.documents.history;

import com.google.gson.JsonElement;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.client.Difference;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.edit.Document;

/** Tells what each change of a history did to the version that it was made in. */
public final class ValueHistory {
  /** A branch beyond so many is merged again from the start. */
  private static final int MAX_BRANCHES = 16;

  /** The version that each recent branch has reached, the latest first. */
  private final Deque<Document> branches = new ArrayDeque<>(List.of(new Document()));

  private final Supplier<List<Change>> read;
  private final Map<Hash, Change> changes = new HashMap<>();

  /** {@code read} gives the whole history, and is called only if that has branches. */
  public ValueHistory(Supplier<List<Change>> read) {
    this.read = read;
  }

  /** Takes the changes in a causal order. */
  public List<Difference> apply(Change change) {
    Document merged = takeVersion(Set.copyOf(change.dependencies()));
    while (branches.size() >= MAX_BRANCHES
        || branches.stream().mapToLong(Document::footprint).sum() > Footprint.LIMIT) {
      branches.removeLast();
    }
    branches.addFirst(merged);
    Map<String, Optional<JsonElement>> before = new LinkedHashMap<>();
    ChangeSummary.places(change.plaintext()).forEach(at -> before.put(at, merged.get(at)));
    Map<String, byte[]> files = merged.attachments();
    merged.apply(change);
    Differences differences = new Differences();
    before.forEach(
        (at, was) -> differences.values(at, was.orElse(null), merged.get(at).orElse(null)));
    return differences.attachments(files, merged.attachments()).list();
  }

  private Document takeVersion(Set<Hash> heads) {
    for (Document branch : branches) {
      if (heads.equals(Set.copyOf(branch.heads()))) {
        branches.remove(branch);
        return branch;
      }
    }
    for (Document branch : branches) {
      if (advance(branch, heads)) {
        branches.remove(branch);
        return branch;
      }
    }
    Document fresh = new Document();
    advance(fresh, heads);
    return fresh;
  }

  /**
   * Brings a version up to these heads. Returns false, doing nothing, if it is not in their past.
   */
  private boolean advance(Document version, Set<Hash> heads) {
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
    lacking.forEach(id -> version.apply(change(id)));
    return true;
  }

  private Change change(Hash id) {
    if (changes.isEmpty()) {
      read.get().forEach(each -> changes.put(each.id(), each));
    }
    Change found = changes.get(id);
    if (found == null) {
      throw new BlindrelayException("part of the history went while it was read; sync, and retry");
    }
    return found;
  }
}
