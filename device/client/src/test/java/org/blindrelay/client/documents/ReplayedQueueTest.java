package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.junit.jupiter.api.Test;

/**
 * A program is restored with its tablet, and sends its queue again. Each write has an id, and
 * follows the answer to the one before.
 */
class ReplayedQueueTest {
  private static final int STORIES = 100;

  private interface Write extends BiFunction<Document, List<Hash>, Hash> {}

  // leadline-2, leadline-3
  @Test
  void aRandomQueueIsMadeOnce() {
    for (int seed = 0; seed < STORIES; seed++) {
      replay(seed, "second", false);
    }
  }

  // signal-10, sextant-3
  @Test
  void soItIsAfterARollbackThatLeavesNoTrace() {
    for (int seed = 0; seed < STORIES; seed++) {
      replay(seed, "first", false);
    }
  }

  // cathead-1
  @Test
  void evenIfItsFirstWriteHasToStartAKey() {
    for (int seed = 0; seed < STORIES; seed++) {
      replay(seed, "first", true);
    }
  }

  private static void replay(int seed, String restoredAs, boolean isKeyDue) {
    Random random = new Random(seed);
    Office office = new Office(seed);
    Tablet ada = Tablet.join(office, "ada");
    ada.core.setFolder(new Encoder().string("first").hash(), true);
    List<Hash> start = List.of(ada.report().put("{\"n\":0,\"t\":\"Sound.\",\"l\":[0,1,2,3,4,5]}"));
    if (isKeyDue) {
      office.enrol(office.admin, "stranger");
      Office.revoke(office.admin, "stranger");
      Office.inform(office.admin, ada.core);
    }
    int length = 2 + random.nextInt(5);
    int backedUp = random.nextInt(length);
    int saved = backedUp + random.nextInt(length - backedUp + 1);

    List<Write> queue = new ArrayList<>();
    List<Hash> answers = new ArrayList<>();
    List<Tablet> backups = new ArrayList<>(List.of(ada.backup()));
    while (queue.size() < length) {
      int i = queue.size();
      Write write = randomWrite(random, i);
      try {
        answers.add(write.apply(ada.report(), i == 0 ? start : List.of(answers.get(i - 1))));
      } catch (UndoRefusedException ofAnEmptyEdit) {
        continue;
      }
      queue.add(write);
      ada.core.seal();
      backups.add(ada.backup());
    }

    Tablet restored = backups.get(backedUp);
    restored.core.setFolder(new Encoder().string(restoredAs).hash(), false);
    Runnable sync =
        () -> {
          restored.pullFrom(backups.get(saved));
          restored.core.readEveryReplica(office.space);
        };
    List<Hash> seen = start;
    List<Hash> again = new ArrayList<>();
    for (Write write : queue) {
      try {
        again.add(write.apply(restored.report(), seen));
      } catch (BlindrelayException refusal) {
        assertThat(refusal).as("seed " + seed).hasMessageContaining("sync, and send it again");
        sync.run();
        again.add(write.apply(restored.report(), seen));
      }
      seen = List.of(again.get(again.size() - 1));
    }
    sync.run();

    assertThat(restored.report().read()).as("seed " + seed).isEqualTo(ada.report().read());
    assertThat(restored.report().conflicts()).as("seed " + seed).isEmpty();
    assertThat(again.subList(0, saved)).as("seed " + seed).isEqualTo(answers.subList(0, saved));
  }

  private static Write randomWrite(Random random, int index) {
    String id = "write" + index;
    if (index > 0 && random.nextInt(3) == 0) {
      return (report, last) -> report.undo(last, id);
    }
    Consumer<Transaction> steps =
        switch (random.nextInt(8)) {
          case 0 -> edit -> edit.splice("/t", 0, 0, "Crack. ");
          case 1 -> edit -> edit.insert("/l", 0, new JsonPrimitive(id));
          case 2 -> edit -> edit.remove("/l/0");
          case 3 -> edit -> edit.set("/grade", index);
          case 4 -> edit -> {};
          default -> edit -> edit.increment("/n", 1 << index);
        };
    return (report, seen) -> report.editAt(seen, id, steps);
  }
}
