package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.TakeBackMark;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.edit.Resolution;
import org.blindrelay.merge.undo.Undo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An undo repeats work that is held later (ledger-7). Those of 0.4.0 have no mark. */
class RestoredHeldWorkTest extends TwoDevices {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "12 | /v=9 | /v=11",
        "12 | /v=9 | /v",
        "12 | /v | /v=11",
        "12 | /v+1 | /v=11",
        "12 | /v=9 | /v=11 /v=10",
        "{'mm':1} | /v/mm=9 | /v",
        "[{'mm':1}] | /v/0/mm=9 | /v/0",
        "[{'mm':1}] | /v/0/mm=9 | /v/0/mm=11 /v/0",
        "[{'mm':1}] | /v/0/mm=9 | /v/0/mm=11;/v/0",
        "'Fit.' | /v>Not | /v<3",
        "'Fit.' | /v>Not | /v<1 /v<2"
      })
  void theOfferHasNeitherTheHeldWorkNorAnySlip(String saved, String work, String slips) {
    for (boolean isMarked : List.of(true, false)) {
      start("{'v':" + saved + "}");
      Hash held = make(b, work);
      merged();
      for (String run : slips.split(";", -1)) {
        List<Hash> made = List.of(run.split(" ", -1)).stream().map(each -> make(a, each)).toList();
        for (int i = made.size() - 1; i >= 0; i--) {
          undo(made.get(i), isMarked);
        }
      }
      hold(held);
      assertThat(Device.offers(a.conflicts()))
          .as("marked: " + isMarked)
          .contains(Device.quoted("/v " + saved));
      assertThat(a.view()).doesNotContain("11");
      a.choose(saved);
      assertThat(a.view()).isEqualTo("{'v':" + saved + "} []");
    }
  }

  @Test
  void aFileThatAnUnmarkedUndoBroughtBackIsDisputed() {
    start("{}");
    attach(a, 1);
    merged();
    Hash held = attach(b, 2);
    merged();
    undo(attach(a, 3), false);
    hold(held);
    for (int left = 2; left > 0; left--) {
      a.commit(null, new Resolution(a.conflicts().get(0).id(), 1, a.log.values()::forEach));
    }
    assertThat(a.conflicts()).isEmpty();
    assertThat(a.document.attachments().get("bow.jpg")).containsExactly(1);
  }

  // shackle-1
  @Test
  void anUnmarkedUndoIsDisputedOnlyWhileItIsNotRedone() {
    for (int taps = 1; taps <= 4; taps++) {
      start("{'v':12}");
      Hash held = make(b, "/v=9");
      merged();
      for (int i = 0; i <= taps; i++) {
        make(a, i % 2 == 0 ? "/v=11" : "/v=9");
      }
      hold(held);
      assertThat(a.conflicts().isEmpty()).as("taps: " + taps).isEqualTo(taps % 2 == 0);
    }
  }

  @Test
  void whoeverKnowsThatWorkIsHeldMayWriteItsValue() {
    start("{'v':12}");
    Hash held = make(b, "/v=9");
    merged();
    make(a, "/v=11");
    hold(held);
    assertThat(a.conflicts()).isEmpty();
    make(a, "/v=9");
    a.takeSnapshot();
    assertThat(a.conflicts()).isEmpty();
  }

  @Test
  void anUnmarkedUndoThatArrivesLateIsDisputedUnlessItWasSignedBesideTheHold() {
    start("{'v':12}");
    Hash held = make(a, "/v=9");
    merged();
    make(b, "/v=11");
    merged();
    hold(held);
    assertThat(a.conflicts()).isEmpty();
    make(b, "/v=9");
    a.pull(b);
    assertThat(Device.offers(a.conflicts())).containsOnly("/v 9", "/v 12");
    a.commit(null, edit -> TextMark.SIGN_OFF.add(edit, "seal"));
    assertThat(a.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "[{'mm':1},{'mm':2}] | /v/0/mm=9 | /v/0 | /v/1/mm=3 | [{'mm':1},{'mm':3}]",
        "[{'mm':1},{'mm':2}] | /v/0/mm=9 | /v/0 | /v/1 | [{'mm':1}]",
        "'Fit. Rust at 4.' | /v>Not | /v<3 | /v$5 | 'Fit. Rust at 45.'"
      })
  void anUnmarkedUndoIsDisputedThoughAShipmateEditedBesideIt(
      String saved, String work, String slip, String beside, String rightful) {
    start("{'v':" + saved + "}");
    Hash held = make(b, work);
    merged();
    Hash made = make(a, slip);
    make(b, beside);
    merged();
    undo(made, false);
    hold(held);
    a.choose(rightful);
    assertThat(a.view()).isEqualTo("{'v':" + rightful + "} []");
  }

  @Test
  void anUnmarkedUndoIsDisputedJustWhenAMarkedOneIs() {
    Seeds.forEach(
        60,
        random -> {
          long seed = random.nextLong();
          assertThat(isDisputed(new Random(seed), false))
              .isEqualTo(isDisputed(new Random(seed), true));
        });
  }

  /** One row is removed, and that is undone and redone, while a shipmate edits the first. */
  private boolean isDisputed(Random random, boolean isMarked) {
    start("{'v':[{'mm':1},{'mm':2},{'mm':3}]}");
    Hash held = make(b, "/v/1/mm=9");
    merged();
    Hash last = make(a, "/v/" + (1 + random.nextInt(2)));
    for (int taps = random.nextInt(3); taps > 0; taps--) {
      if (random.nextBoolean()) {
        make(b, "/v/0/mm=" + (20 + taps));
        merged();
      }
      last = undo(last, isMarked);
    }
    hold(held);
    return !a.conflicts().isEmpty();
  }

  /** A pointer alone removes. After it, = sets, + adds, and the others type or erase. */
  private static Hash make(Device device, String step) {
    String[] parts = step.split("(?<=[=+<>$])|(?=[=+<>$])", -1);
    return device.commit(
        null,
        edit -> {
          switch (parts.length == 1 ? "" : parts[1]) {
            case "=" -> edit.set(parts[0], Integer.parseInt(parts[2]));
            case "+" -> edit.increment(parts[0], Integer.parseInt(parts[2]));
            case ">" -> edit.splice(parts[0], 0, 0, parts[2]);
            case "$" ->
                edit.splice(
                    parts[0],
                    edit.get(parts[0]).orElseThrow().getAsString().length() - 1,
                    0,
                    parts[2]);
            case "<" -> edit.splice(parts[0], 0, Integer.parseInt(parts[2]), "");
            default -> edit.remove(parts[0]);
          }
        });
  }

  private static Hash attach(Device device, int content) {
    return device.commit(
        null, edit -> Attachments.attach(edit, "bow.jpg", new byte[] {(byte) content}));
  }

  private Hash undo(Hash change, boolean isMarked) {
    Undo undo = Undo.of(a.historyFor(List.of(change)), List.of(change));
    Hash made =
        a.commit(
            null,
            undo.andThen(
                edit ->
                    Editor.of(edit)
                        .operations()
                        .removeIf(each -> !isMarked && TakeBackMark.is(each))));
    a.links.put(made, undo.links(a.document));
    return made;
  }

  private void hold(Hash change) {
    a.log.put(change, Device.held(a.log.get(change)));
    a.document = Device.replay(a.log.values());
  }
}
