package org.blindrelay.fleet.history;

import org.blindrelay.fleet.workload.Edit;
import org.blindrelay.fleet.workload.EditStream;

/** The lengths of the texts and lists of one space, while every edit sees all earlier ones. */
final class Lengths {
  private final int[] lengths;

  Lengths(int documents) {
    lengths = new int[2 * documents];
  }

  /** Draws a document's next edit, and counts its effect. */
  Edit draw(EditStream stream, int document) {
    Edit.Kind kind = stream.kind();
    int slot = 2 * document + (kind == Edit.Kind.LIST ? 1 : 0);
    Edit edit = stream.edit(kind, lengths[slot]);
    if (kind == Edit.Kind.TEXT || kind == Edit.Kind.LIST) {
      lengths[slot] += edit.growth();
    }
    return edit;
  }
}
