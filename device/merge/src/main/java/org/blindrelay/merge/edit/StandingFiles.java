package org.blindrelay.merge.edit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;

/**
 * The files that some changes leave attached, told without their document. A file stands unless
 * these changes prove that its author detached or replaced it, having seen it.
 */
public final class StandingFiles {
  private record Write(int number, PublicKey author, Attachments.File file) {}

  private static final BitSet NONE = new BitSet();

  private final Map<String, List<Write>> byName = new HashMap<>();
  private final Map<Hash, List<Write>> byChange = new HashMap<>();
  private final BitSet standing = new BitSet();

  /** The writes in each change and its past. Changes share these, so none is ever altered. */
  private final Map<Hash, BitSet> seenBy = new HashMap<>();

  private int writes;

  /** Takes a change after those that it follows. Add them all before asking about any. */
  public void add(Change change) {
    BitSet seen =
        change.dependencies().stream()
            .map(id -> seenBy.getOrDefault(id, NONE))
            .reduce(StandingFiles::union)
            .orElse(NONE);
    for (Operation operation : Leftover.fileEdits(change.plaintext())) {
      Attachments.File file = Attachments.File.attachedBy(operation, 0);
      List<Write> ofName = byName.computeIfAbsent(file.name(), unused -> new ArrayList<>());
      for (Write earlier : ofName) {
        if (seen.get(earlier.number)
            && earlier.author.equals(change.author())
            && earlier.file.key().equals(file.key())) {
          standing.clear(earlier.number);
        }
      }
      if (operation.kind() == Kind.ATTACH) {
        Write write = new Write(writes++, change.author(), file);
        ofName.add(write);
        byChange.computeIfAbsent(change.id(), unused -> new ArrayList<>()).add(write);
        standing.set(write.number);
        seen = (BitSet) seen.clone();
        seen.set(write.number);
      }
    }
    if (!seen.isEmpty()) {
      seenBy.put(change.id(), seen);
    }
  }

  private static BitSet union(BitSet one, BitSet other) {
    BitSet both = (BitSet) one.clone();
    both.or(other);
    return both;
  }

  /** Those of a change's files that stand. */
  public List<Attachments.File> attachedBy(Hash change) {
    List<Attachments.File> files = new ArrayList<>();
    for (Write write : byChange.getOrDefault(change, List.of())) {
      if (standing.get(write.number)) {
        files.add(write.file);
      }
    }
    return files;
  }

  /** Says what a change detaches. */
  public List<String> spellOutRemovals(byte[] plaintext) {
    List<String> lines = new ArrayList<>();
    for (Operation operation : Leftover.fileEdits(plaintext)) {
      if (operation.kind() == Kind.DETACH) {
        String name = Attachments.listed(String.valueOf(operation.path().key));
        boolean isInUse =
            byName.getOrDefault(name, List.of()).stream().anyMatch(it -> standing.get(it.number));
        lines.add(
            ("detach " + Leftover.quoted(name))
                + (isInUse ? ", but look first: another edit attached a file of that name" : ""));
      }
    }
    return lines;
  }
}
