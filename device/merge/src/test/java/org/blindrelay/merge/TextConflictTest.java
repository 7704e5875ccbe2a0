package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextConflictTest extends TwoTypists {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Plate thickness 12 mm. | Plate thickness 9 mm.       | Plate thickness 8 mm.
          Plate thickness 12 mm. | Plate thickness 9 mm.       | Plate thickness 9 mm.
          Plate thickness 12 mm. | Plate thickness 22 mm.      | Plate thickness 13 mm.
          Plate thickness 12 mm. | Plate thickness 2 mm.       | Plate thickness 1 mm.
          Plate thickness 12 mm. | Plate thickness 120 mm.     | Plate thickness 125 mm.
          Plate thickness 12 mm. | Plate thickness 12.5 mm.    | Plate thickness 9 mm.
          Plate 12.5 mm.         | Plate 9.5 mm.               | Plate 12.8 mm.
          Plate 12 mm.           | Plate about 9 or so mm.     | Plate very nearly 8 mm.
          Hull fine. Deck 12 mm. | Hull fine.                  | Hull fine. Deck 8 mm.
          Hull fine. No leak.    | Hull fine.                  | Hull fine. No big leak.
          Some corosion here     | Some corrosion here         | Some corrosion here
          Plate  mm.             | Plate 8 mm.                 | Plate 9 mm.
          Hull is watertight     | Hull is not watertight      | Hull is not watertight
          ''                     | safe                        | unsafe
          Kjøl på Ålesund        | Kjøl på Ålgård              | Kjøl på Ølesund
          """)
  void changesToTheSameWordsOfferEachAuthorsVersion(String base, String first, String second) {
    for (Style style : Style.values()) {
      for (int choice = 0; choice < 2; choice++) {
        diverge(base, first, second, style);
        if (base.isEmpty() && style == Style.SAVE) {
          continue; // That overwrites a blank field.
        }
        Conflict conflict = only();
        assertThat(conflict.kind()).isEqualTo(Conflict.Kind.TEXT);
        assertThat(texts(conflict).get(0)).isEqualTo(a.string("/t"));
        assertThat(texts(conflict).stream().skip(1).filter(text -> !text.contains("\n")))
            .containsOnly(first, second);
        assertThat(texts(conflict).stream().skip(1))
            .isSubsetOf(first, second, first + "\n" + second, second + "\n" + first);
        a.resolve(conflict, choice);
        merged();
        assertThat(b.string("/t")).isEqualTo(texts(conflict).get(choice));
        assertThat(b.conflicts()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Plate 12 mm.       | Sheet 12 mm.      | Plate 8 mm.        | Sheet 8 mm.
          one two six        | one six           | one two 3          | one 3
          one two three four | one four          | one two            | one
          weld is bad        | weld is fine      | weld is bad today  | weld is fine today
          船体良好           | 甲板良好          | 船体不良           | 甲板不良
          """)
  void changesToDifferentWordsOfASentenceBothShowWithAConflict(
      String base, String first, String second, String both) {
    for (Style style : Style.values()) {
      diverge(base, first, second, style);
      assertThat(a.string("/t").strip()).as("%s", style).isEqualTo(both);
      assertThat(texts(only())).as("%s", style).containsOnly(a.string("/t"), first, second);
    }
  }

  @Test
  void aVersionIsOfferedWithAndWithoutWhatWasTypedSince() {
    diverge("Plate 12 mm. Weld ok", "Plate 9 mm. Weld ok", "Plate 8 mm. Weld bad", Style.SAVE);
    a.edit(edit -> edit.splice("/t", 8, 0, " (worn)"));
    assertThat(only().values().stream().skip(1).map(v -> v.author() + v.value().getAsString()))
        .containsExactlyInAnyOrder(
            a.key + "Plate 9 (worn) mm. Weld bad", b.key + "Plate 8 (worn) mm. Weld bad",
            a.key + "Plate 9 mm. Weld bad", b.key + "Plate 8 mm. Weld bad");
  }

  @Test
  void typingOnInABlendAddsToTheTypistsOwnVersion() {
    diverge("Thickness 25 mm.", "Thickness 1 mm.", "Thickness 9 mm.", Style.KEYSTROKES);
    int after = a.string("/t").indexOf('1') + 1;
    a.edit(edit -> edit.splice("/t", after, 0, "5"));
    a.edit(edit -> edit.splice("/t", after, 1, ""));
    a.edit(edit -> edit.splice("/t", after, 0, "4"));
    merged();
    assertThat(texts(only()).stream().skip(1))
        .containsOnly("Thickness 14 mm.", "Thickness 1 mm.", "Thickness 9 mm.");
    b.resolve(only(), texts(only()).indexOf("Thickness 14 mm."));
    assertThat(merged()).isEqualTo("{'t':'Thickness 14 mm.'}");
    assertThat(a.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"14,9,0", "14,9,1", "14,9,2", "14,9,3", "15,26,1", "205,257,1", "205,257,3"})
  void noAmountOfTypingInABlendSettlesIt(String ours, String theirs, int offset) {
    diverge("is 25 mm", "is " + ours + " mm", "is " + theirs + " mm", Style.SPLICE);
    IntStream.range(0, 300).forEach(i -> a.edit(edit -> edit.splice("/t", 3 + offset, 0, "0")));
    merged();
    assertThat(texts(only())).contains("is " + theirs + " mm");
  }

  @Test
  void twoWhoTypedOnInOneSideOfAClashAreEachOffered() {
    List<Device> devices = Device.sharing(3, "{'t':'is 25 mm'}");
    a = devices.get(0);
    b = devices.get(1);
    Device c = devices.get(2);
    a.edit(edit -> edit.splice("/t", 3, 2, "9"));
    c.receive(b.edit(edit -> edit.splice("/t", 3, 2, "1")));
    a.edit(edit -> edit.splice("/t", 4, 0, "9"));
    b.edit(edit -> edit.splice("/t", 4, 0, "4"));
    c.edit(edit -> edit.splice("/t", 4, 0, "7"));
    a.pull(c);
    merged();
    assertThat(texts(only()).stream().skip(1)).containsOnly("is 99 mm", "is 14 mm", "is 17 mm");
  }

  @Test
  void typingOnInAWordThatMergedQuietlyIsNoConflict() {
    shareText("is ");
    a.edit(edit -> edit.splice("/t", 3, 0, "dent"));
    b.edit(edit -> edit.splice("/t", 3, 0, "x"));
    b.edit(edit -> edit.splice("/t", 3, 1, ""));
    merged();
    b.edit(edit -> edit.splice("/t", 7, 0, "ed"));
    assertThat(b.conflicts()).isEmpty();
  }

  @Test
  void figuresThatAreTypedKeyByKeyWhileSyncingAreOfferedAsEachTypistSawThem() {
    diverge("is 25 mm", "is 1 mm", "is 1 mm", Style.SPLICE);
    a.edit(edit -> edit.splice("/t", 5, 0, "1"));
    b.edit(edit -> edit.splice("/t", 5, 0, "0"));
    merged();
    assertThat(texts(only()).stream().skip(1))
        .containsOnly("is 1 mm", "is 111 mm", "is 110 mm", "is 11 mm");
  }

  @Test
  void stringsThatWereWrittenAtOnceAndSplicedAreEachOffered() {
    start("{}");
    a.edit(edit -> edit.set("/t", "Sound"));
    a.edit(edit -> edit.splice("/t", 5, 0, "."));
    b.edit(edit -> edit.set("/t", "Cracked"));
    b.edit(edit -> edit.splice("/t", 7, 0, "."));
    merged();
    assertThat(texts(only()).stream().skip(1)).containsOnly("Sound.", "Cracked.");
    a.resolveForGood(1);
    assertThat(a.conflicts()).isEmpty();
  }

  @Test
  void writingTheFieldSettlesItButRetypingTheWordDoesNot() {
    diverge("12 mm", "9 mm", "8 mm", Style.SPLICE);
    a.put("{'t':'7 mm'}");
    b.edit(edit -> edit.set("/t", "7 mm"));
    assertThat(texts(only())).containsOnly("7 mm", "8 mm", "9 mm");
    assertThat(b.conflicts()).isEmpty();
  }

  @Test
  void devicesThatSettleAlikeAgreeAndThoseThatDoNotConflictAgain() {
    diverge("is 12 mm", "is 9 mm", "is 8 mm", Style.SPLICE);
    b.resolve(only(), 1);
    a.resolve(only(), 1);
    merged();
    assertThat(a.conflicts()).isEmpty();

    diverge("is 12 mm", "is 9 mm", "is 8 mm", Style.SPLICE);
    b.resolve(only(), 2);
    a.resolve(only(), 1);
    merged();
    assertThat(texts(only())).contains("is 9 mm", "is 8 mm");
  }

  @Test
  void typingIntoATextThatAnotherOverwroteOffersBothWhole() {
    for (boolean typesOn : new boolean[] {false, true}) {
      start("{'t':'Plate 12 mm'}");
      a.edit(edit -> edit.set("/t", "Renewed"));
      a.edit(edit -> edit.splice("/t", 7, 0, typesOn ? "." : ""));
      b.edit(edit -> edit.splice("/t", 6, 2, "8"));
      merged();
      assertThat(texts(only())).contains(typesOn ? "Renewed." : "Renewed", "Plate 8 mm");
    }
  }

  @Test
  void editsToDifferentSentencesNeverConflictHoweverOftenTheyAreMerged() {
    Seeds.forEach(60, this::editOwnSentences);
  }

  private void editOwnSentences(Random random) {
    List<String> sentences =
        new ArrayList<>(IntStream.range(0, 8).mapToObj(i -> "W" + i + ".").toList());
    shareText(String.join(" ", sentences));
    for (int round = 0; round < 6; round++) {
      Device[] owners =
          sentences.stream().map(word -> random.nextBoolean() ? a : b).toArray(Device[]::new);
      for (int step = 0; step < 6; step++) {
        int i = random.nextInt(sentences.size());
        String[] own = owners[i].string("/t").split(" ");
        own[i] = "W" + "w".repeat(random.nextInt(2)) + random.nextInt(200) + ".";
        sentences.set(i, own[i]);
        change(owners[i], String.join(" ", own), List.of(Style.values()).get(random.nextInt(3)));
      }
      merged();
      assertThat(a.string("/t")).isEqualTo(String.join(" ", sentences));
      assertThat(a.conflicts()).isEmpty();
    }
  }

  @Test
  void aMergeWithoutAConflictHasNoWordThatNobodyWrote() {
    Seeds.forEach(
        300,
        random -> {
          shareText("10 21 32 43 54");
          for (int round = 0; round < 3 && a.conflicts().isEmpty(); round++) {
            List<String> written = new ArrayList<>();
            for (Device device : List.of(a, b)) {
              written.addAll(editWords(device, random));
            }
            String apart = a.json() + b.json();
            merged();
            if (a.conflicts().isEmpty()) {
              assertThat(a.string("/t").strip().split(" +")).as(apart).isSubsetOf(written);
            }
          }
        });
  }

  /** Replaces, removes or adds a word or two, but never the last, and returns them all. */
  private static List<String> editWords(Device device, Random random) {
    List<String> words = new ArrayList<>(List.of(device.string("/t").strip().split(" +")));
    for (int step = random.nextInt(2); step >= 0 && words.size() > 1; step--) {
      int at = random.nextInt(words.size() - 1);
      switch (random.nextInt(4)) {
        case 0 -> words.remove(at);
        case 1 -> words.add(at, "" + random.nextInt(100));
        default -> words.set(at, "" + random.nextInt(100));
      }
      change(device, String.join(" ", words), List.of(Style.values()).get(random.nextInt(3)));
    }
    return words;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void typingInAStringThatTwoWroteAlikeIsAConflictOnlyIfTheTypistLackedOne(boolean hasBoth) {
    start("{}");
    a.edit(edit -> edit.set("/port", "Oslo"));
    a.edit(edit -> edit.set("/t", "a dent"));
    b.edit(edit -> edit.set("/t", "a dent"));
    if (hasBoth) {
      merged();
    }
    a.edit(edit -> edit.splice("/t", 0, 1, "no"));
    merged();

    assertThat(a.string("/t")).isEqualTo("no dent");
    assertThat(a.conflicts()).hasSize(hasBoth ? 0 : 1);
  }

  /** Letter by letter, "w18x" can also be made from the words around it, which both erase. */
  @Test
  void aWordThatItsAuthorsChoiceKeptOutlivesAShipmatesChoice() {
    for (String typed : List.of("w18x", "w10x", "w16x")) {
      start("{'t':'w6x w7x '}");
      a.edit(edit -> edit.splice("/t", 4, 0, "w14x "));
      b.edit(edit -> edit.splice("/t", 0, 0, "w16x w10x "));
      b.edit(edit -> edit.splice("/t", 10, 8, ""));
      merged();
      a.edit(edit -> edit.splice("/t", 5, 0, typed + " "));
      a.choose(typed);
      b.choose("w7x");
      String chosen = a.string("/t");
      assertThat(chosen).contains(typed);
      merged();

      assertThat(a.view()).contains("'" + chosen + "'");
    }
  }
}
