package org.blindrelay.client.forms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.blindrelay.client.Form;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule is checked as JSON Schema 2020-12 defines it, or its form is refused. */
class FormRulesTest {
  private static final String DRAFT_7 = "'$schema':'http://json-schema.org/draft-07/schema#'";
  private static final String LOOP =
      "'$schema':'https://json-schema.org/draft/2019-09/schema','allOf':[{'$recursiveRef':'#'}]";

  @Test
  void aPatternOfKeysMayHaveAnyCharacter() {
    for (String sign : List.of("#", "%", "%23", "+", " ", "/", "~", "?", "å", "##")) {
      Form form =
          FormParser.parse(schema("'patternProperties':{'^[^" + sign + "]':{'maxLength':1}}"));
      assertThat(List.of(fits(form, "x"), fits(form, "xx"))).as(sign).containsExactly(true, false);
    }
    assertThatThrownBy(() -> Form.parse(schema("'patternProperties':{'#':{}}")))
        .hasMessageContaining("x23");
  }

  @Test
  void aDateHasNoSignOrOffset() {
    Form form = Form.parse(schema(ofA("'format':'date'")));
    assertThat(
            List.of("2027-01-31", "2027-01-31-12:30", "-2027-01-31", "2027-01-31Z", "2027-02-30"))
        .filteredOn(text -> fits(form, text))
        .containsExactly("2027-01-31");
  }

  @Test
  void patternsAreThoseOfEcmaScript() {
    String[][] cases = {
      {"^[0-9]{7}$", "1234567", "1234567\n"},
      {"^\\S+$", "a", "a\u00a0b"},
      {"^[\\s-x]+$", "\u3000-x", "\u0085"},
      {"^[^\\S]$", "\ufeff", "a"},
      {"^a.$", "a🚢", "a\r"},
      {"^[\\s\\S]\\cJ[\\x08]$", "\n\n\b", "\n\nb"},
      {"^\\p{Script=Greek}\\u00e5🚢$", "αå🚢", "aå🚢"},
      {"^[(.$]\\.$", "(.", "?."}
    };
    for (String[] each : cases) {
      Form form = Form.parse(schema(pattern(each[0])));
      assertThat(List.of(fits(form, each[1]), fits(form, each[2])))
          .as(each[0])
          .containsExactly(true, false);
    }
  }

  @Test
  void randomPatternsMatchAsInAnotherEngine() {
    Random random = new Random(1);
    for (int i = 0; i < 300; i++) {
      String source = "^" + randomPattern(random, 3);
      Form form = FormParser.parse(schema(pattern(source + "$")));
      for (String text : List.of("a", "ab", "a\n", "a b", "1.a", "bba1")) {
        assertThat(fits(form, text))
            .as("%s on %s", source, text)
            .isEqualTo(Pattern.compile(source + "\\z").matcher(text).find());
      }
    }
  }

  private static String randomPattern(Random random, int depth) {
    if (depth == 0) {
      return List.of("a", "b", ".", "\\.", "\\s", "\\S", "[^a\\s]", "[\\d.]", "\\w")
          .get(random.nextInt(9));
    }
    return List.of("%s%s", "(%s|%s)", "(?:%s)*", "(%s){1,2}", "(%s)?%s")
        .get(random.nextInt(5))
        .formatted(randomPattern(random, depth - 1), randomPattern(random, depth - 1));
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aPatternTakesBoundedStackAndTime() {
    assertThat(fits(Form.parse(schema(pattern("^(.|\\n)*$"))), "Sound.\n".repeat(9000))).isTrue();
    for (String largest : List.of("^.{0,1000}$", "^(a?b?){999}$")) {
      assertThat(fits(Form.parse(schema(pattern(largest))), "ab")).isTrue();
    }
    String words = "Aurora Borealis of the Northern Star Shipping Company Limited.";
    assertThat(fits(Form.parse(schema(pattern("^(\\w+\\s?){1,50}$"))), words)).isFalse();
    assertThat(fits(FormParser.parse(schema(pattern("^(?=A)(\\w+\\s?){1,50}$"))), words)).isFalse();
    Form keys =
        Form.parse(
            schema(
                "'additionalProperties':false,'patternProperties':{'^([A-z/%~]+ ?){1,50}$':{'const':1}}"));
    assertThat(problems(keys, "{'x':1}")).isEmpty();
    assertThat(problems(keys, "{'x':2}")).contains("/x");
    assertThat(problems(keys, "{'" + words + "':1}")).hasSize(1);
  }

  @Test
  void numbersAreComparedByValue() {
    Form form =
        FormParser.parse(
            schema(
                "'if':{'properties':{'n':{'const':1.50}}},'then':{'required':['a']},'additionalProperties':{'uniqueItems':true}"));
    assertThat(problems(form, "{'n':1.500,'list':[0.1,0.10]}"))
        .containsExactlyInAnyOrder("/a", "/list");
    assertThat(problems(form, "{'n':1.51}")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DRAFT_7,
        LOOP,
        "'requried':['a']",
        "'then':{'dependencies':{'a':['b']}}",
        "'pattern':'(?=a)'",
        "'pattern':'(a)\\\\1'",
        "'patternProperties':{'((a{999}){999}){999}':{}}"
      })
  void aRuleThatCannotBeCheckedIsRefused(String rule) {
    assertThatThrownBy(() -> Form.parse(schema(rule))).isInstanceOf(FormatException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'if':{'required':['rows']},'then':{'required':['a']}",
        "'dependentSchemas':{'rows':{'required':['a']}}",
        "'maxProperties':0",
        "'not':{'minProperties':1}"
      })
  void aTableThatIsLeftOutSetsOffNoRule(String rule) {
    Form form =
        FormParser.parse(
            ("{'$id':'f','properties':{'rows':{'type':'array','items':{'properties':{'a':{'type':'string'}}}}},"
                    + rule
                    + "}")
                .replace('\'', '"'));
    assertThat(problems(form, "{}")).isEmpty();
    assertThat(problems(form, "{'rows':[{'a':'x'}]}")).hasSize(1);

    // To be published, a rule may name only fields.
    String withField =
        form.schema().replaceFirst("\"properties\":\\{", "$0\"a\":{\"type\":\"string\"},");
    assertThat(problems(Form.parse(withField), "{}")).isEmpty();
    assertThat(problems(Form.parse(withField), "{'rows':[{'a':'x'}]}")).hasSize(1);
  }

  @Test
  void valuesAreNotTakenForKeywords() {
    assertThat(
            fits(
                Form.parse(schema(ofA("'enum':['format'],'x-labels':{'format':'Format'}"))),
                "format"))
        .isTrue();
  }

  @Test
  void aFormThatWasPublishedEarlierKeepsAllItsRules() {
    Form form =
        FormParser.parse(
            schema(
                DRAFT_7
                    + ",'version':2,'dependencies':{'a':['b']},'dependentRequired':{'a':['c']},"
                    + pattern("^(?!0)\\d$")));
    assertThat(problems(form, "{'a':'1','b':1,'c':1}")).isEmpty();
    assertThat(
            List.of(
                "{'a':'1','b':1}",
                "{'a':'1','c':1}",
                "{'a':'0','b':1,'c':1}",
                "{'a':'1\\n','b':1,'c':1}"))
        .noneMatch(report -> problems(form, report).isEmpty());
    assertThat(fits(FormParser.parse(schema(LOOP)), "x")).isFalse();
  }

  private static String schema(String rules) {
    return ("{'$id':'f','properties':{'a':{'type':'string'}}," + rules + "}").replace('\'', '"');
  }

  private static String ofA(String rules) {
    return "'allOf':[{'properties':{'a':{" + rules + "}}}]";
  }

  private static String pattern(String source) {
    return ofA("'pattern':'" + source.replace("\\", "\\\\") + "'");
  }

  private static boolean fits(Form form, String text) {
    JsonObject report = new JsonObject();
    report.addProperty("a", text);
    return form.check(report, List.of()).isEmpty();
  }

  private static List<String> problems(Form form, String report) {
    return form.check(Json.parseObject(report.replace('\'', '"')), List.of()).stream()
        .map(Form.Problem::pointer)
        .toList();
  }
}
