package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.Forms;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.merge.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a long survey needs of its form. */
class SurveyFormsTest {
  private final Office office = new Office(1);

  // keel-4
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'properties':{'p':{'minItems':1}} | /p needs at least 1
      'properties':{'c':{'minItems':1}} | /c needs at least 1
      'anyOf':[{'properties':{'s':{'required':['x']}}},{'properties':{'p':{'minItems':1}}}] | breaks a rule
      """)
  void aRuleFromOutsideReachesBlankPhotosChoicesAndAlternatives(String then, String problem) {
    Form form =
        form(
            ("'if':{'required':['a']},'then':{" + then + "},'properties':{'a':{'type':'string'},")
                + "'p':{'type':'array','x-widget':'photos','x-conditional':true},"
                + "'c':{'type':'array','items':{'enum':['one']},'maxItems':1},"
                + "'s':{'type':'object','x-conditional':true,'properties':{'x':{'type':'string'}}}}");

    for (String blanks : List.of("", ",'p':[],'c':[],'s':{}")) {
      assertThat(problems(form, "{'a':''" + blanks + "}")).isEmpty();
      assertThat(problems(form, "{'a':'yes'" + blanks + "}"))
          .singleElement()
          .asString()
          .contains(problem);
    }
    JsonObject filled = json("{'a':'yes','p':['one.jpg'],'c':['one']}");
    assertThat(form.check(filled, List.of("one.jpg"))).isEmpty();
  }

  @Test
  void aSectionOrAFindingIsAskedForOnlyWhereItApplies() throws IOException {
    Form survey = FormsTest.example("tanker-survey");
    assertThat(problems(survey, "{'ship_type':'chemical'}"))
        .hasSize(2 + 15 * 36)
        .noneMatch(line -> line.contains("gas") || line.contains("finding"));

    assertThat(problems(survey, "{'ship_type':'gas','hull':{'q2':{'answer':'no'}}}"))
        .contains(
            "/gas_plant/q36/answer is required",
            "/hull/q2/finding/text is required",
            "/hull/q2/finding/severity is required")
        .noneMatch(line -> line.startsWith("/inert_gas"));
    assertThat(problems(survey, "{'ship_type':'gas','inert_gas':{'q1':{'answer':'maybe'}}}"))
        .as("what is filled in would be signed, so it must fit")
        .contains(
            "/inert_gas/q1/answer must be one of [\"yes\",\"no\",\"na\",\"not_seen\"]",
            "/inert_gas/q2/answer is required");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'if':{'required':['a']},'then':{'properties':{'s':{'required':['x']}}} | /s/x is required
      'if':{'required':['a']},'then':{'properties':{'t':{'minItems':1}}}     | /t needs at least 1
      'dependentRequired':{'a':['s']}                                        | /s is required
      """)
  void aRuleFromOutsideAsksForAConditionalPartToo(String rule, String problem) {
    String part = "'x-conditional':true,'properties':{'x':{'type':'string'}}";
    Form form =
        form(
            (rule + ",'properties':{'a':{'type':'string'},'s':{'type':'object'," + part + "},")
                + ("'t':{'type':'array','x-conditional':true,'items':{" + part + "}}}"));
    assertThat(problems(form, "{'s':{},'t':[]}")).isEmpty();
    assertThat(problems(form, "{'a':'yes','s':{},'t':[]}")).containsExactly(problem);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type':'object','x-conditional':true,'required':['x'],'properties':{'x':{'type':'string'}}",
        "'type':'object','properties':{'x':{'type':'string'}}",
        "'type':'array','x-widget':'photos'",
        "'type':'array','items':{'enum':['x']}"
      })
  void aBlankPartSatisfiesItsBan(String part) {
    Form form =
        form(
            "'if':{'required':['a']},'then':{'properties':{'s':false}},"
                + ("'properties':{'a':{'type':'string'},'s':{" + part + "}}"));
    assertThat(problems(form, "{'a':'yes'}")).isEmpty();
    assertThat(
            problems(form, "{'a':'yes','s':" + (part.contains("array") ? "['x']}" : "{'x':'y'}}")))
        .contains("/s is not part of the form");

    String fields = "'properties':{'a':{'type':'string'},'s':{" + part + "}}";
    Form asking = form("'if':{'properties':{'s':false}},'then':{'required':['a']}," + fields);
    assertThat(problems(asking, "{}")).containsExactly("/a is required");
  }

  @ParameterizedTest
  @ValueSource(strings = {"properties", "if", "items"})
  void aSectionMayBeCalledAsAKeywordIs(String key) {
    Form form =
        form(
            ("'properties':{'" + key + "':{'type':'object','not':{'required':['b']},'properties':{")
                + "'a':{'type':'number','minimum':2},'b':{'type':'string'},'f':{'type':'object',"
                + "'x-conditional':true,'required':['x'],'properties':{'x':{'type':'string'}}}}}}");
    assertThat(problems(form, "{'" + key + "':{'a':2}}")).isEmpty();
    assertThat(problems(form, "{'" + key + "':{'a':1}}"))
        .containsExactly("/" + key + "/a must be at least 2");
  }

  @Test
  void theExampleSurveyHasNoOpenFindingUnderAYes() throws IOException {
    Form survey = FormsTest.example("tanker-survey");
    String report =
        "{'hull':{'q2':{'answer':'%s','finding':{'text':'Rust','severity':'minor'%s}}}}";
    assertThat(problems(survey, report.formatted("yes", "")))
        .contains("/hull/q2/finding/closed is required");
    assertThat(problems(survey, report.formatted("yes", ",'closed':false")))
        .contains("/hull/q2/finding/closed must be ticked");
    for (String sound :
        List.of(
            report.formatted("yes", ",'closed':true"),
            report.formatted("no", ""),
            "{'hull':{'q2':{'answer':'yes'}}}")) {
      assertThat(problems(survey, sound)).noneMatch(line -> line.startsWith("/hull/q2/"));
    }
  }

  @Test
  void noFieldsProblemIsCutOff() {
    assertThat(problems(questions(1500, ""), "{}")).hasSize(1500);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'at':'09:30','on':['a','b','a'] |
      'at':'24:00','on':['a']         | /at must be a time, such as 09:30
      'at':930,'on':['a']             | /at must be text
      'on':[]                         | /on is required
      'on':['a','z']                  | /on has an entry that is none of its choices
      'on':['a','b','c']              | /on may have at most 2
      """)
  void timesAndSeveralChoicesAreChecked(String members, String problem) {
    Form form =
        form(
            "'required':['on'],'properties':{'at':{'type':'string','x-widget':'time'},'on':"
                + "{'type':'array','uniqueItems':true,'maxItems':2,'items':{'enum':['a','b','c']}}}");
    assertThat(problems(form, "{" + members + "}"))
        .isEqualTo(problem == null ? List.of() : List.of(problem));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'$ref':'https://example.org/q'}        | {}                     | #/properties/a may have references only
      {'$ref':'#'}                            | {}                     | #/properties/a may have references only
      {'$ref':'#/$defs/other'}                | {}                     | #/properties/a refers to #/$defs/other
      {'$ref':'#/$defs/d'}                    | {'$ref':'#/$defs/d'}   | #/$defs/d is part of a cycle
      {'type':'string'}                       | {'not':{'$ref':'#/$defs/d'}} | #/$defs/d/not is part of a cycle
      {'$ref':'#/$defs/d','maximum':2}        | {'type':'number','maximum':1} | cannot have "maximum" beside
      {'$ref':'#/$defs/d','then':false}       | {'type':'number'}      | cannot have "then" beside
      {'$ref':'#/$defs/d','x-conditional':true} | {'type':'object','properties':{'b':{'type':'string','default':'x'}}} | no "default"
      {'type':'string','format':'time'}       | {}                     | "x-widget": "time"
      """)
  void anUnsoundFormIsRefusedWithThePlace(String field, String definition, String words) {
    assertThatThrownBy(
            () -> form("'$defs':{'d':" + definition + "},'properties':{'a':" + field + "}"))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining(words);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'allOf':[{'$ref':'@'},{'$ref':'@'}]}", "{'$ref':'@'}"})
  void soIsOneThatRunsAway(String step) {
    String definitions =
        IntStream.range(0, step.contains("allOf") ? 20 : 5000)
            .mapToObj(n -> "'d" + (n + 1) + "':" + step.replace("@", "#/$defs/d" + n))
            .collect(joining(","));
    assertThatThrownBy(
            () ->
                form("'$defs':{'d0':{}," + definitions + "},'properties':{'a':{'type':'string'}}"))
        .hasMessageContaining("the form at #/$defs/d");
  }

  @Test
  void andOneThatATabletCouldNotReadOrCheck() {
    String examples = "'examples':[" + "1,".repeat(80_000) + "1]";
    assertThatThrownBy(() -> form("'properties':{'a':{'type':'number'," + examples + "}}"))
        .hasMessageContaining("80,000 JSON values");
    assertThatThrownBy(() -> questions(5000, "")).hasMessageContaining("for a tablet");
  }

  /** A form with no references is judged as written, by the rules of earlier releases. */
  @Test
  void referencesChangeNoVerdict() {
    Random random = new Random(7);
    List<String> rules =
        List.of(
            "'type':'number','minimum':2",
            "'type':'string','pattern':'^a'",
            "'enum':['a','b']",
            "'type':'number','not':{'const':3}",
            "'type':'string','anyOf':[{'minLength':2},{'const':'b'}]");
    List<String> values = List.of("1", "3", "'a'", "'b'", "'ab'", "''", "null");
    int problems = 0;
    for (int round = 0; round < 60; round++) {
      String leaf = "{" + pick(random, rules) + "}";
      String section =
          "{'type':'object',%s,'properties':{'x':@leaf,'y':@leaf}}"
              .formatted(
                  pick(
                      random,
                      List.of(
                          "'required':['x']",
                          "'if':{'required':['x']},'then':{'required':['y']}",
                          "'dependentSchemas':{'x':{'required':['y']}}",
                          "'unevaluatedProperties':false",
                          "'additionalProperties':@leaf")));
      String top = "'properties':{'s':@section,'t':@section,'u':@leaf}";
      Form plain = form(top.replace("@section", section).replace("@leaf", leaf));
      Form referring =
          form(
              ("'$defs':{'leaf':" + leaf + ",'section':" + section + "}," + top)
                  .replaceAll("@(\\w+)", "{'\\$ref':'#/\\$defs/$1'}"));
      String report =
          "{'s':{'x':%s,'z':%s},'t':{'y':%s},'u':%s}"
              .formatted(IntStream.range(0, 4).mapToObj(n -> pick(random, values)).toArray());

      assertThat(referring.fields()).isEqualTo(plain.fields());
      assertThat(problems(referring, report))
          .as(referring.schema() + report)
          .containsExactlyInAnyOrderElementsOf(problems(plain, report));
      problems += problems(plain, report).size();
    }
    assertThat(problems).isGreaterThan(60);
  }

  @Test
  void aFormOfFourMegabytesShowsOnlyOnceItIsAllThere() {
    Core ben = office.member("ben", Role.WRITER);
    Form large = questions(600, "🚢".repeat(20) + "g".repeat(6600));
    assertThat(large.schema().getBytes(UTF_8).length).isGreaterThan(4_000_000);
    formsOf(office.admin).publish(large);

    List<Item> items = new ArrayList<>(Office.items(office.admin, office.space));
    Office.deliver(office.admin, items.subList(0, items.size() - 1), ben);
    assertThat(formsOf(ben).versions()).isEmpty();
    office.carry(office.admin, ben);
    assertThat(formsOf(ben).list()).containsExactly(large);

    Form small = questions(1, "");
    List.of(small, large).forEach(formsOf(office.admin)::publish);
    assertThat(formsOf(office.admin).list()).containsExactly(small, large);
    assertThatThrownBy(() -> questions(600, "g".repeat(7100))).hasMessageContaining("4 MiB");
  }

  @Test
  void aRemovedAdminsPiecesAreHeldAndCanBePublishedAgain() {
    Core rita = office.member("rita", Role.ADMIN);
    Form large = questions(100, "g".repeat(6000));
    formsOf(rita).publish(large);
    office.admin.remove(office.space, "rita");
    office.carry(rita, office.admin);
    assertThat(formsOf(office.admin).versions()).isEmpty();

    formsOf(office.admin).publish(large);

    assertThat(formsOf(office.admin).list()).containsExactly(large);
  }

  @Test
  void besideTheReleaseBeforeSuchAFormIsNotPublished() {
    Office earlier = new Office(2, FormatLevel.OLDEST);
    Forms forms = new StoredForms(earlier.admin.documents(), earlier.admin, earlier.space);
    assertThatThrownBy(() -> forms.publish(questions(1, ""))).hasMessageContaining("org level 0.6");
    assertThat(forms.versions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theIssuedFileLeavesSkippedSectionsOutAndVerifies(boolean hasInternal) throws IOException {
    String schema = FormsTest.example("tanker-survey").schema();
    Form survey = Form.parse(hasInternal ? schema : schema.replace(",\"x-internal\":true", ""));
    formsOf(office.admin).publish(survey);
    JsonObject value =
        json(
            "{'vessel':'A','ship_type':'chemical','date':'2027-01-05','boarded':'09:30',"
                + "'operations':['loading','repairs','loading'],'gas_plant':{'q1':{'comment':''}}}");
    value.addProperty(Form.KEY, survey.id());
    for (Form.Field section : survey.fields()) {
      if (section.kind() == Form.Kind.SECTION && !section.conditional()) {
        JsonObject answers = new JsonObject();
        section.fields().forEach(each -> answers.add(each.key(), json("{'answer':'yes'}")));
        value.add(section.key(), answers);
      }
    }
    Core ben = office.member("ben", Role.WRITER);
    office.report(ben).put(value.toString());
    office.carry(ben, office.admin);
    Document report = office.report(office.admin);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Hash signOff = report.signOffs().sign(report.heads(), "").id();
    assertThatThrownBy(() -> report.signOffs().issue(signOff, SignOffs.Layout.SECOND, false, out))
        .hasMessageContaining(hasInternal ? "only the customer's copy" : "no earlier release");
    report.signOffs().issue(signOff, out);
    assertShowsTheSurvey(out, "blindrelay-report-5");

    // No whole file is issued of a form with internal fields.
    if (!hasInternal) {
      out.reset();
      report.signOffs().issue(signOff, SignOffs.Layout.WHOLE, out);
      assertShowsTheSurvey(out, "blindrelay-report-4");
    }
  }

  private void assertShowsTheSurvey(ByteArrayOutputStream issued, String version) {
    assertThat(issued.toString(UTF_8))
        .contains(version, "09:30", ">Loading, Repairs<", "17. Emergency readiness")
        .doesNotContain("Gas cargo plant", "Inert gas", "What is wrong");
    assertThat(
            IssuedReport.verify(
                    new ByteArrayInputStream(issued.toByteArray()),
                    IssuedReportTest.publicFile(office))
                .signer())
        .isEqualTo("admin");
  }

  private static Form questions(int count, String guidance) {
    return form(
        IntStream.range(0, count)
            .mapToObj(n -> "'q" + n + "':{'$ref':'#/$defs/q','description':'" + guidance + "'}")
            .collect(
                joining(
                    ",",
                    "'$defs':{'q':{'type':'object','required':['a'],'properties':{'a':{'type':'string'}}}},'properties':{",
                    "}")));
  }

  private static Form form(String members) {
    return Form.parse(("{'$id':'f'," + members + "}").replace('\'', '"'));
  }

  private static JsonObject json(String text) {
    return Json.parseObject(text.replace('\'', '"'));
  }

  private static String pick(Random random, List<String> among) {
    return among.get(random.nextInt(among.size()));
  }

  private static List<String> problems(Form form, String report) {
    return form.check(json(report), List.of()).stream()
        .map(each -> each.pointer() + " " + each.message())
        .toList();
  }

  private Forms formsOf(Core device) {
    return new StoredForms(device.documents(), device, office.space);
  }
}
