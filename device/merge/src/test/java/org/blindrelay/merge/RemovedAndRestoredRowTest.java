package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.blindrelay.format.Hash;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Tries every short story in which one person removes a row and restores a copy, while another
 * works in the original. Whatever the copy holds, both their readings must show or be offered.
 */
class RemovedAndRestoredRowTest {
  private enum Move {
    WRITE_7,
    WRITE_13,
    UNDO,
    BACK_TO_7,
    BACK_TO_13,
    REMOVE
  }

  private static final String READING = "/l/0/mm";
  private static final List<Move> EDITS = List.of(Move.WRITE_7, Move.WRITE_13, Move.UNDO);
  private static final List<Move> REPAIRS = List.of(Move.UNDO, Move.BACK_TO_7, Move.BACK_TO_13);

  @ParameterizedTest
  @CsvSource({"id,false", "number,true"})
  void bothReadingsShowOrAreOffered(String rowKey, boolean isTyped) {
    List<String> failures = new ArrayList<>();
    for (List<Move> mine : removalsWithRepairs()) {
      for (List<Move> theirs : maybeThen(then(List.of(List.of()), EDITS), EDITS)) {
        Story story = new Story(rowKey, isTyped);
        if (!story.keepsBothReadings(mine, theirs)) {
          failures.add(mine + " beside " + theirs + ": " + story.remover.view());
        }
      }
    }
    assertThat(failures).isEmpty();
  }

  private static List<List<Move>> removalsWithRepairs() {
    List<List<Move>> removals = then(maybeThen(List.of(List.of()), EDITS), List.of(Move.REMOVE));
    return maybeThen(then(removals, REPAIRS), EDITS);
  }

  private static List<List<Move>> then(List<List<Move>> starts, List<Move> choices) {
    List<List<Move>> longer = new ArrayList<>();
    for (List<Move> start : starts) {
      for (Move choice : choices) {
        List<Move> moves = new ArrayList<>(start);
        moves.add(choice);
        longer.add(moves);
      }
    }
    return longer;
  }

  private static List<List<Move>> maybeThen(List<List<Move>> starts, List<Move> choices) {
    List<List<Move>> all = then(starts, choices);
    all.addAll(starts);
    return all;
  }

  /** The reading was 13. The editor has made it 7, and both have that. */
  private static final class Story {
    final Device remover;
    private final Device editor;
    private final boolean isTyped;
    private final Hash thirteen;
    private final Hash seven;

    Story(String rowKey, boolean isTyped) {
      List<Device> pair = Device.sharing(2, "{'l':[{'" + rowKey + "':1,'mm':'13'}]}");
      this.isTyped = isTyped;
      remover = pair.get(0);
      editor = pair.get(1);
      thirteen = editor.document.heads().get(0);
      seven = write(editor, "7");
      remover.pull(editor);
    }

    boolean keepsBothReadings(List<Move> mine, List<Move> theirs) {
      play(remover, mine, new ArrayDeque<>());
      play(editor, theirs, new ArrayDeque<>(List.of(seven)));
      List<String> due = new ArrayList<>();
      remover.document.get(READING).ifPresent(reading -> due.add(reading.getAsString()));
      if (!editor.document.heads().contains(seven)) {
        due.add(editor.string(READING));
      }
      remover.pull(editor);
      return due.stream().allMatch(reading -> remover.view().contains("'" + reading + "'"));
    }

    private void play(Device device, List<Move> moves, Deque<Hash> done) {
      for (Move move : moves) {
        Hash made =
            switch (move) {
              case WRITE_7 -> write(device, "7");
              case WRITE_13 -> write(device, "13");
              case BACK_TO_7 -> device.goBackTo(seven);
              case BACK_TO_13 -> device.goBackTo(thirteen);
              case REMOVE -> device.commit(null, edit -> edit.remove("/l/0"));
              case UNDO -> done.isEmpty() ? null : device.undo(done.pop());
            };
        if (made != null && move != Move.UNDO) {
          done.push(made);
        }
      }
    }

    /** Returns null if it reads so already. */
    private Hash write(Device device, String reading) {
      String old = device.string(READING);
      if (old.equals(reading)) {
        return null;
      }
      return isTyped
          ? device.commit(null, edit -> edit.splice(READING, 0, old.length(), reading))
          : device.commit(null, edit -> edit.set(READING, reading));
    }
  }
}
