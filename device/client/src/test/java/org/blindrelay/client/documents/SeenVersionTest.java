package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Transaction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeenVersionTest {
  private Office office = new Office(1);
  private Tablet ours = Tablet.join(office, "ours");
  private Tablet theirs = Tablet.join(office, "theirs");
  private List<Hash> seen;

  @BeforeEach
  void shareAReport() {
    seen = List.of(theirs.report().put("{\"notes\": \"hull sound\", \"bow\": \"?\", \"n\": 0}"));
    ours.pullFrom(theirs);
  }

  @Test
  void positionsCountInTheVersionThatWasSeen() {
    showMergedSentences();
    theirs.report().edit(edit -> edit.splice("/notes", 0, 0, "The "));
    ours.pullFrom(theirs);

    Hash first = ours.report().editAt(seen, edit -> edit.splice("/notes", 5, 0, "is "));
    ours.report().editAt(List.of(first), edit -> edit.splice("/notes", 8, 0, "un"));

    ours.crash();
    theirs.pullFrom(ours);
    assertThat(theirs.report().json())
        .contains("The hull is unsound")
        .isEqualTo(ours.report().json());
  }

  @Test
  void aValueThatWasNotSeenIsKeptAsAConflict() {
    theirs.report().edit(edit -> edit.set("/bow", "pitted"));
    ours.pullFrom(theirs);
    ours.report().editAt(seen, edit -> edit.set("/bow", "sound"));
    assertThat(ours.report().conflicts().get(0).values())
        .extracting(Conflict.Value::author)
        .containsExactlyInAnyOrder("ours", "theirs");
  }

  @Test
  void theBundleNamesTheOneThatHoldsTheSeenVersion() {
    Hash holder = theirs.bundles().get(0).id();
    theirs.count(1);
    ours.pullFrom(theirs);
    ours.report().editAt(seen, edit -> edit.increment("/n", 1));
    List<Bundle> bundles = ours.bundles();
    assertThat(bundles.get(bundles.size() - 1).needs()).contains(holder);
  }

  @Test
  void aRepeatedEditIsMadeOnceEvenAcrossACrash() {
    Hash made = ours.report().repeatEditAt(seen, edit -> edit.increment("/n", 1));
    ours.crash();
    assertThat(ours.report().repeatEditAt(seen, edit -> edit.increment("/n", 1))).isEqualTo(made);
    ours.report().repeatEditAt(seen, edit -> edit.increment("/n", 10));
    ours.report().editAt(seen, edit -> edit.increment("/n", 100));
    ours.report().editAt(seen, edit -> edit.increment("/n", 100));
    assertThat(ours.report().json()).contains("\"n\":211");
  }

  @Test
  void aFirstTryThatItsRepeatOvertookIsRefused() {
    ours.report().repeatEditAt(seen, SeenVersionTest::count);
    assertThatThrownBy(() -> ours.report().editAt(seen, SeenVersionTest::count))
        .hasMessageContaining("an id");
    assertThat(ours.report().json()).contains("\"n\":1,");
  }

  @Test
  void equalWritesAreToldApartByTheirIds() {
    Hash first = ours.report().editAt(seen, "first", SeenVersionTest::count);
    Hash second = ours.report().editAt(seen, "second", SeenVersionTest::count);
    ours.report().repeatEditAt(seen, SeenVersionTest::count);
    ours.crash();
    assertThat(ours.report().editAt(seen, "first", SeenVersionTest::count)).isEqualTo(first);
    assertThat(ours.report().editAt(seen, "second", SeenVersionTest::count)).isEqualTo(second);
    assertThatThrownBy(() -> ours.report().editAt(seen, "first", edit -> edit.remove("/bow")))
        .hasMessageContaining("id of its own");
    assertThat(ours.report().json()).contains("\"n\":3,", "bow");
    assertThat(ours.report().history()).last().matches(r -> r.summary().equals("increment /n"));
  }

  @Test
  void aWriteThatWasMadeIsFoundThoughItIsHeldAndTheDeviceOnlyReads() {
    Hash made = ours.report().editAt(seen, SeenVersionTest::count);
    ours.core.seal();
    office.admin.remove(office.space, "ours");
    office.admin.grant(office.space, Map.of("ours", Role.READER));
    ours.pullFrom(theirs);
    assertThat(ours.report().held()).hasSize(1);
    assertThat(ours.report().repeatEditAt(seen, SeenVersionTest::count)).isEqualTo(made);
    assertThatThrownBy(() -> ours.report().editAt(seen, "new", SeenVersionTest::count))
        .hasMessageContaining("writer");
  }

  private void holdTheirTypingAfterBuildingOnIt() {
    office.carry(theirs.core, office.admin);
    theirs.report().edit(edit -> edit.splice("/notes", 0, 0, "The "));
    ours.pullFrom(theirs);
    ours.report().edit(edit -> edit.increment("/n", 1));
    office.admin.remove(office.space, "theirs");
    ours.pullFrom(theirs);
    assertThat(ours.report().held()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andIsRefusedOnABackupFromBeforeIt(boolean isAdmitted) {
    holdTheirTypingAfterBuildingOnIt();
    Tablet restored = ours.backup();
    Hash made = ours.report().edit(edit -> edit.splice("/notes", 0, 0, "A "));
    if (isAdmitted) {
      office.carry(ours.core, office.admin);
      office.admitAll(office.admin);
    }
    restored.pullFrom(ours);
    assertThatThrownBy(
            () ->
                restored
                    .report()
                    .editAt(List.of(made), edit -> edit.splice("/notes", 2, 4, "deck")))
        .hasMessageContaining("which edits were held");
    int at = restored.report().get("/notes").orElseThrow().getAsString().indexOf("hull");
    Hash next =
        restored
            .report()
            .editAt(restored.report().heads(), edit -> edit.splice("/notes", at, 4, "deck"));
    restored.report().editAt(List.of(next), edit -> edit.splice("/notes", at + 4, 0, "s"));
    assertThat(restored.report().json()).contains("decks sound");
  }

  @Test
  void aWritesAnswerNamesTheSameTextAfterItsSpaceWasFreed() {
    holdTheirTypingAfterBuildingOnIt();
    Hash made = ours.report().edit(edit -> edit.splice("/notes", 0, 0, "A "));
    String before = ours.report().get("/notes").orElseThrow().getAsString();
    ours.core.seal();
    ours.freeRows(office.space);

    ours.report()
        .editAt(List.of(made), edit -> edit.splice("/notes", before.length() - 5, 5, "dry"));
    assertThat(ours.report().json()).contains(before.replace("sound", "dry"));
  }

  @Test
  void anUnchangedPutWritesNothingAndNamesTheWholeVersion() {
    showMergedSentences();
    theirs.report().edit(edit -> edit.splice("/notes", 0, 0, "The "));
    ours.report().edit(edit -> edit.splice("/notes", 5, 0, "is "));
    ours.pullFrom(theirs);
    List<Hash> saved = List.of(ours.report().put(ours.report().read()));
    assertThat(ours.report().history()).hasSize(3);
    ours.crash();
    assertThat(ours.report().readAt(saved))
        .isEqualTo(ours.report().read())
        .isEqualTo(Jury.replayed(ours.report()));
    ours.report().editAt(saved, edit -> edit.splice("/notes", 12, 5, "dry"));
    assertThat(ours.report().json()).contains("The hull is dry\"");
  }

  @Test
  void aRecentVersionOfALongHistoryIsRebuiltFromTheSnapshot() {
    showMergedSentences();
    theirs.count(5500);
    ours.pullFrom(theirs);
    List<Hash> recent = ours.report().heads();
    Hash holder = theirs.bundles().get(1).id();
    theirs.report().edit(edit -> edit.splice("/notes", 0, 0, "The "));
    ours.pullFrom(theirs);

    long before = ours.decrypted();
    Hash made = ours.report().editAt(recent, edit -> edit.splice("/notes", 5, 0, "is "));
    assertThat(ours.report().repeatEditAt(recent, edit -> edit.splice("/notes", 5, 0, "is ")))
        .isEqualTo(made);
    assertThat(ours.decrypted() - before).isLessThan(10);
    List<Bundle> bundles = ours.bundles();
    assertThat(bundles.get(bundles.size() - 1).needs()).contains(holder);
    theirs.pullFrom(ours);
    assertThat(theirs.report().json()).contains("The hull is sound");
  }

  @Test
  void anUnknownVersionIsRefused() {
    assertThatThrownBy(() -> ours.report().editAt(List.of(Hash.ZERO), edit -> edit.remove("/n")))
        .hasMessageContaining("has no change");
    assertThat(ours.report().heads()).isEqualTo(seen);
  }

  @Test
  void editsOfRandomVersionsConvergeThroughSnapshots() {
    showMergedSentences();
    Random random = new Random(1);
    theirs.count(1200);
    ours.pullFrom(theirs);
    for (int step = 0; step < 60; step++) {
      Tablet writer = random.nextBoolean() ? ours : theirs;
      var history = writer.report().history();
      Hash version =
          history.get(history.size() - 1 - random.nextInt(step % 2 == 0 ? 5 : 1000)).id();
      int at = random.nextInt(10);
      writer.report().editAt(List.of(version), edit -> edit.splice("/notes", at, 0, "#"));
      if (step % 7 == 0) {
        writer.pullFrom(writer == ours ? theirs : ours);
        writer.restart();
      }
    }
    ours.pullFrom(theirs);
    theirs.pullFrom(ours);
    assertThat(ours.report().json()).isEqualTo(theirs.report().json());
    assertThat(ours.report().json().chars().filter(c -> c == '#')).hasSize(60);
  }

  private static void count(Transaction edit) {
    edit.increment("/n", 1);
  }

  /** Starts again at the last format level at which two edits of one sentence both show. */
  private void showMergedSentences() {
    office = new Office(1, FormatLevel.V0_6);
    ours = Tablet.join(office, "ours");
    theirs = Tablet.join(office, "theirs");
    shareAReport();
  }
}
