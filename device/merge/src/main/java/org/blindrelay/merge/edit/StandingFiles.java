package org.blindrelay.merge.edit;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;

/** The files that one author's run of changes leaves attached, told without their document. */
public final class StandingFiles {
  private final Map<String, byte[]> byName = new HashMap<>();

  /** Takes the next change. Add them all before asking about any. */
  public void add(byte[] plaintext) {
    for (Operation operation : Leftover.edits(plaintext)) {
      if (operation.kind() == Kind.ATTACH) {
        byName.put(Leftover.fileName(operation), operation.value().toBytes());
      } else if (operation.kind() == Kind.DETACH) {
        byName.remove(Leftover.fileName(operation));
      }
    }
  }

  /** Whether the file that a change brought is attached in the end. */
  public boolean includeFileOf(byte[] plaintext) {
    return ChangeSummary.attached(plaintext).filter(this::include).isPresent();
  }

  /** Whether a change only detaches names that have a file again in the end. */
  public boolean supersede(byte[] plaintext) {
    List<Operation> edits = Leftover.edits(plaintext);
    return !edits.isEmpty()
        && edits.stream()
            .allMatch(
                each -> each.kind() == Kind.DETACH && byName.containsKey(Leftover.fileName(each)));
  }

  private boolean include(byte[] reference) {
    return byName.values().stream().anyMatch(each -> Arrays.equals(each, reference));
  }
}
