package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.Forms;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.TextMark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

public class FormsTest {
  private final Office office = new Office(1);
  private final Core ben = office.member("ben", Role.WRITER);

  public static Form example(String name) throws IOException {
    Path root = Path.of(System.getProperty("blindrelay.root"));
    return Form.parse(Files.readString(root.resolve("example/forms/" + name + ".json")));
  }

  @Test
  void aReportKeepsTheVersionThatItNamesAndIsSignedOnlyOnceItFits() throws IOException {
    Form first = example("thickness");
    Form second = Form.parse(first.schema().replace("\"maximum\":100", "\"maximum\":10"));
    List.of(first, first, second).forEach(formsOf(office.admin)::publish);
    office.carry(office.admin, ben);
    assertThat(formsOf(ben).list()).containsExactly(first, second);
    assertThat(formsOf(ben).get("thickness")).isEqualTo(second);

    Document report = office.report(office.admin);
    String filled =
        "{'$form':'%s','vessel':'A','date':'2027-01-05','gauge':{'serial':'7'},'readings':[{'point':'a','measured':11.5}]}"
            .replace('\'', '"');
    report.put(filled.formatted(second.id()));
    assertThatThrownBy(() -> report.signOffs().sign(report.heads(), ""))
        .hasMessageContaining("/readings/0/measured must be at most 10");
    report.put(filled.formatted("thickness"));
    assertThatThrownBy(() -> report.signOffs().sign(report.heads(), ""))
        .hasMessageContaining("no form");
    report.put(filled.formatted(first.id()));
    assertThat(report.signOffs().sign(report.heads(), "").signer()).isEqualTo("admin");
  }

  @Test
  void aWriterCannotPublishEvenWithAProgramOfItsOwn() {
    assertThatThrownBy(() -> formsOf(ben).publish(Form.builtIn())).hasMessageContaining("admin");
    ben.run(
        () ->
            ben.documents()
                .committer
                .commitAs(
                    Role.WRITER,
                    new Address(office.space, ben.keyring().topic(office.space, "\0forms")),
                    edit -> TextMark.FORM.add(edit, Form.builtIn().schema())));
    office.carry(ben, office.admin);

    assertThat(formsOf(office.admin).list()).isEmpty();
  }

  @Test
  void problemsNameTheirPlaceAndRule() throws IOException {
    assertThat(
            problems(
                "thickness",
                "{'vessel':' ','date':'2027-02-30','readings':[{'id':1,'point':'a','measured':'banana'},{'id':1,'measured':-1,'action':'x'}]}"))
        .containsExactlyInAnyOrder(
            "/vessel is required",
            "/date must be a date, such as 2027-01-31",
            "/gauge/serial is required",
            "/readings/0/measured must be a number",
            "/readings/1 is there twice; remove one",
            "/readings/1/point is required",
            "/readings/1/measured must be at least 0",
            "/readings/1/action must be one of [\"none\",\"monitor\",\"renew\"]");
    assertThat(
            problems(
                "safety-checklist",
                "{'vessel':'A','date':'2027-01-05','briefed':false,'persons':1.5,'lifeboats':{'result':'defect','due':'2027-02-01','photos':[]},'fire':{'result':'good','photos':['gone.jpg']}}"))
        .containsExactlyInAnyOrder(
            "/briefed must be ticked",
            "/persons must be a whole number",
            "/lifeboats/defect is required",
            "/lifeboats/photos is required",
            "/fire/photos names a photo that is not attached",
            "/doors/result is required");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'type':'number','minimum':'low'}            | not JSON Schema
      {'type':'number','x-units':'mm'}             | unknown hint
      {'type':'string','pattern':'('}              | not JSON Schema
      {'type':'string','format':'email'}           | only "format"
      {'type':'string','$ref':'other.json'}        | references
      {'title':'Freeboard'}                        | /a needs an "enum" or one "type"
      {'type':'array'}                             | /a/* needs "properties"
      {'type':'object','properties':{'mm':{'type':'number'}},'required':['m']} | no such field
      """)
  void anUnsoundFormIsRefused(String field, String words) {
    String schema = ("{'$id':'f','properties':{'a':" + field + "}}").replace('\'', '"');
    assertThatThrownBy(() -> Form.parse(schema))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining(words);
  }

  private static List<String> problems(String form, String report) throws IOException {
    return example(form).check(Json.parseObject(report.replace('\'', '"')), List.of()).stream()
        .map(each -> each.pointer() + " " + each.message())
        .toList();
  }

  private Forms formsOf(Core device) {
    return new StoredForms(device.documents(), device, office.space);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'a':'x'}", "{'a':'x','rows':[],'part':{'name':' '}}"})
  void anEmptyTableOrSectionCountsAsLeftOut(String report) {
    Function<String, List<Form.Problem>> under =
        rule -> {
          String part = "{'type':'object','properties':{'name':{'type':'string'}}}";
          String schema =
              "{'$id':'f',%s,'properties':{'a':{'type':'string'},'b':{'type':'string'},'part':%s,'rows':{'type':'array','items':%s}}}"
                  .formatted(rule, part, part);
          return Form.parse(schema.replace('\'', '"'))
              .check(Json.parseObject(report.replace('\'', '"')), List.of());
        };
    assertThat(under.apply("'required':['rows','part']"))
        .map(Form.Problem::pointer)
        .containsExactly("/rows", "/part");
    assertThat(under.apply("'if':{'required':['a']},'then':{'required':['rows']}")).hasSize(1);
    assertThat(under.apply("'dependentRequired':{'a':['part']}")).hasSize(1);
    assertThat(under.apply("'if':{'required':['rows']},'then':{'required':['b']}")).isEmpty();
  }
}
