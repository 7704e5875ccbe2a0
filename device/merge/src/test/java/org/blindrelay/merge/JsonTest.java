package org.blindrelay.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonElement;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{",
        "{a:1}",
        "{'a':1}",
        "[1,]",
        "[01]",
        "[+1]",
        "[.5]",
        "[NaN]",
        "[TRUE]",
        "{} {}",
        "{} // note",
        "[\"a\tb\"]",
        "[\"\\x\"]",
        "[\"\\u12\"]",
        "{\"a\":1,\"a\":1}",
        "[\"\\ud83d\"]",
        "[1e481]",
        "[1e-481]",
        "[1e99999999999]"
      })
  void anythingButStrictJsonIsRefused(String text) {
    assertThatThrownBy(() -> Json.parse(text)).isInstanceOf(FormatException.class);
  }

  @Test
  void anErrorSaysWhereTheJsonBreaks() {
    assertThatThrownBy(() -> Json.parse("{\n\"a\": nope}")).hasMessageContaining("line 2 column 6");
  }

  @Test
  void anErrorNamesTheUsualMistakes() {
    assertThatThrownBy(() -> Json.parse(" \n")).hasMessageContaining("empty");
    assertThatThrownBy(() -> Json.parse("{\"a\": 1,}")).hasMessageContaining("trailing commas");
    assertThatThrownBy(() -> Json.parseLine("["))
        .hasMessageContainingAll("cut short at column 2", "on each line");
  }

  @Test
  void nestingIsBounded() {
    String deepest = "[".repeat(Json.MAX_DEPTH) + "]".repeat(Json.MAX_DEPTH);
    assertThat(Json.print(Json.parse(deepest))).isEqualTo(deepest);
    assertThatThrownBy(() -> Json.parse("[".repeat(1_000_000))).hasMessageContaining("64 levels");
  }

  @Test
  void printingSortsKeysAndKeepsDigitsNullsAndMarkup() {
    assertThat(Json.print(Json.parse("{\"b\": null, \"a\": [1.50, -0, 1E2, \"<é>\"]}")))
        .isEqualTo("{\"a\":[1.50,-0,1E2,\"<é>\"],\"b\":null}");
  }

  @Test
  void aMutatedPatchIsAppliedOrClearlyRefused() {
    byte[] patch =
        Device.quoted(
                "[{'op':'move','from':'/l/0','path':'/l/1'},{'op':'increment','path':'/l/0','by':"
                    + "1e3},{'op':'splice','path':'/t','at':1,'delete':1,'insert':'\\u00e9'}]")
            .getBytes(UTF_8);
    Device device = Device.sharing(1, "{'l':[1,2],'t':'abc'}").get(0);
    Seeds.forEach(
        10_000,
        random -> {
          try {
            JsonElement parsed = Json.parse(new String(Seeds.mutate(patch, random), UTF_8));
            assertThat(Json.equal(Json.parse(Json.pretty(parsed)), parsed)).isTrue();
            device.document.edit(edit -> edit.patch(parsed));
          } catch (BlindrelayException refused) {
            assertThat(refused.getMessage()).isNotBlank().doesNotContain("JsonReader");
          }
          assertThat(device.json()).isEqualTo("{'l':[1,2],'t':'abc'}");
        });
  }
}
