package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.junit.jupiter.api.Test;

/** An undo or a choice that names its version is the same change whatever else has arrived. */
class ResentUndoTest {
  private static final String START =
      "{\"n\":0,\"t\":\"Hull is sound. Deck is worn.\",\"l\":[{\"k\":\"a\"},{\"k\":\"b\"}]}";

  // garboard-4
  @Test
  void eachTryAfterARollbackIsTheSameChange() {
    int compared = 0;
    for (int seed = 0; seed < Integer.getInteger("resentundo.stories", 150); seed++) {
      compared += resend(seed) ? 1 : 0;
    }
    assertThat(compared).isGreaterThan(100);
  }

  /** Returns false if the first try was refused. */
  private static boolean resend(int seed) {
    Random random = new Random(seed);
    Crew crew = new Crew(seed);
    Tablet ada = crew.ada;
    Hash edit = ada.report().edit(randomEdit(random, "ada"));
    for (int i = random.nextInt(3); i > 0; i--) {
      crew.bo.report().edit(randomEdit(random, "bo" + i));
    }
    ada.pullFrom(crew.bo);
    List<Tablet> bos = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      bos.add(crew.bo.backup());
      int port = i;
      crew.bo.report().edit(other -> other.set("/port", port));
      crew.bo.core.seal();
    }
    Tablet rolledBack = ada.backup();

    ada.pullFrom(bos.get(random.nextInt(3)));
    List<Hash> seen = ada.report().heads();
    List<Conflict> conflicts = ada.report().conflicts();
    int choice = random.nextInt(2);
    Function<Document, Hash> write =
        conflicts.isEmpty() || random.nextInt(4) == 0
            ? report -> report.undoAt(seen, "id", List.of(edit))
            : report -> report.resolveAt(seen, "id", conflicts.get(0).id(), choice);
    ada.pullFrom(bos.get(random.nextInt(3)));
    Hash first;
    try {
      first = write.apply(ada.report());
    } catch (UndoRefusedException refusal) {
      return false;
    }

    rolledBack.pullFrom(bos.get(random.nextInt(3)));
    Hash second;
    try {
      second = write.apply(rolledBack.report());
    } catch (BlindrelayException lacksTheVersion) {
      assertThat(lacksTheVersion).as("seed " + seed).hasMessageContaining("or sync");
      rolledBack.pullFrom(crew.bo);
      second = write.apply(rolledBack.report());
    }
    assertThat(second).as("seed " + seed).isEqualTo(first);
    ada.pullFrom(crew.bo);
    rolledBack.pullFrom(crew.bo);
    assertThat(rolledBack.report().read()).as("seed " + seed).isEqualTo(ada.report().read());
    return true;
  }

  private static Consumer<Transaction> randomEdit(Random random, String word) {
    return switch (random.nextInt(6)) {
      case 0 -> edit -> edit.splice("/t", 8, 3, word);
      case 1 -> edit -> edit.splice("/t", 15, 5, "");
      case 2 -> edit -> edit.remove("/l/0");
      case 3 -> edit -> edit.insert("/l", 0, new JsonPrimitive(word));
      case 4 -> edit -> edit.set("/grade", word);
      default -> edit -> edit.increment("/n", 1);
    };
  }

  @Test
  void whatHasChangedSinceItsVersionStillRefusesIt() {
    Crew crew = new Crew(1);
    Document report = crew.ada.report();
    Hash edit = report.edit(one -> one.set("/n", 1));
    report.edit(one -> one.set("/grade", "good"));
    crew.bo.report().edit(one -> one.set("/grade", "poor"));
    crew.ada.pullFrom(crew.bo);
    crew.bo.pullFrom(crew.ada);
    List<Hash> seen = report.heads();
    String conflict = report.conflicts().get(0).id();
    crew.bo.report().edit(one -> one.set("/n", 2));
    crew.bo.report().resolve(conflict, 0);
    crew.ada.pullFrom(crew.bo);

    assertThatThrownBy(() -> report.undoAt(seen, "undo", List.of(edit)))
        .isInstanceOf(UndoRefusedException.class);
    assertThatThrownBy(() -> report.resolveAt(seen, "choice", conflict, 1))
        .hasMessageContaining("no conflict of this document now");
    assertThat(report.heads()).isEqualTo(crew.bo.report().heads());
  }

  @Test
  void anEarlierEditCanBeUndoneInARowThatSuchAnUndoBroughtBack() {
    Crew crew = new Crew(1);
    Document report = crew.ada.report();
    Hash rating = report.edit(one -> one.set("/l/0/k", "z"));
    Hash removal = report.edit(one -> one.remove("/l/0"));
    crew.bo.report().edit(one -> one.set("/port", "Leith"));
    crew.ada.pullFrom(crew.bo);

    assertThatThrownBy(() -> report.undoAt(List.of(rating), "early", List.of(removal)))
        .hasMessageContaining("lacks an edit");
    report.undoAt(List.of(removal), "undo", List.of(removal));
    report.undo(List.of(rating));

    assertThat(report.get("/l").orElseThrow()).hasToString("[{\"k\":\"a\"},{\"k\":\"b\"}]");
    assertThat(report.get("/port")).isPresent();
    assertThat(report.conflicts()).isEmpty();
  }

  private static final class Crew {
    final Tablet ada;
    final Tablet bo;

    Crew(int seed) {
      Office office = new Office(seed);
      ada = Tablet.join(office, "ada");
      bo = Tablet.join(office, "bo");
      ada.pullFrom(bo);
      ada.report().put(START);
      bo.pullFrom(ada);
    }
  }
}
