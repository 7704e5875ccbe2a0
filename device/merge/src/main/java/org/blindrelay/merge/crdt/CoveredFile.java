package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.graph.History;

/** An admitted file that is gone because its name was detached while it was held. */
public record CoveredFile(Attachments.File file, int remover) {
  /**
   * Finds those that no one who could see them has replaced or removed.
   *
   * @param writes each change's last operation on one attachment's name
   */
  static List<CoveredFile> among(
      Map<Integer, Operation> writes, BlindEdits blind, History history) {
    List<CoveredFile> covered = new ArrayList<>();
    writes.forEach(
        (attached, write) -> {
          if (write.kind() != Kind.ATTACH || !blind.wasHeld(attached, history)) {
            return;
          }
          List<Integer> later = new ArrayList<>(writes.keySet());
          later.removeIf(edit -> edit.equals(attached) || !history.saw(edit, attached));
          if (!later.isEmpty()
              && later.stream().allMatch(e -> blind.missed(e, attached, history))) {
            Attachments.File file = Attachments.File.attachedBy(write, attached);
            covered.add(new CoveredFile(file, history.latest(later)));
          }
        });
    return covered;
  }
}
