package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.client.Firm.form;
import static org.blindrelay.client.Firm.json;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.documents.StoredForms;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;

/** No way of issuing a report lets out what is internal, or drops what its form requires. */
class NothingInternalTest extends WithFirm {
  private static final String PHOTOS = "{'type':'array','x-widget':'photos'}";
  private static final String OPEN = "'note':{'type':'string'},'photos':" + PHOTOS;
  private static final String OFFICE =
      "'office':{'type':'object','x-internal':true,'properties':{" + OPEN + "}}";

  private Form published(String members) {
    Form form = form(members);
    firm.ship("admin").forms().publish(form);
    return form;
  }

  private Document report(String name, Form form, String members) {
    Document report = firm.ship("admin").document(name);
    report.put(json("{'$form':'" + form.id() + "'," + members + "}"));
    return report;
  }

  private static Hash sign(Document report) {
    return report.signOffs().sign(report.heads(), "").id();
  }

  private static byte[] issue(Document report) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    report.signOffs().issue(sign(report), out);
    return out.toByteArray();
  }

  private IssuedReport verify(byte[] file) {
    return IssuedReport.verify(new ByteArrayInputStream(file), firm.admin().publicFile(gap -> {}));
  }

  @Test
  void twoReportsThatDifferOnlyInWhatIsInternalGiveTheSameCopy() {
    int shownFiles = 0;
    for (int seed = 0; seed < 40; seed++) {
      Form form =
          published(
              "'properties':{'risk':{'type':'string','x-internal':true},"
                  + (randomFields(new Random(seed), 0) + "}"));
      List<Object> copies = new ArrayList<>();
      for (int twin = 0; twin < 2; twin++) {
        Document report = firm.ship("admin").document(seed + "-" + twin);
        Filler filler = new Filler(new Random(seed), new Random(1000L * twin + seed + 1));
        JsonObject value = filler.fill(form.fields(), false);
        value.addProperty(Form.KEY, form.id());
        report.put(value);
        filler.files.forEach(name -> report.attach(name, name.getBytes(UTF_8)));
        if (twin == 1) {
          report.attach("secret, of a row that is gone.jpg", new byte[] {1});
        }
        byte[] file = issue(report);
        String page = new String(file, UTF_8);
        IssuedReport copy = verify(file);
        String body = page.substring(page.indexOf("<header>"), page.indexOf("<footer>"));
        copies.add(
            List.of(copy.value(), copy.attachments(), body.replaceAll("<div class=\"seal.*", "")));

        assertThat(page + copy.value()).as("seed %d", seed).doesNotContain("secret");
        assertThat(filler.open).allMatch(body::contains);
        shownFiles += copy.attachments().size();
      }
      assertThat(copies.get(1)).as("seed %d", seed).isEqualTo(copies.get(0));
    }
    assertThat(shownFiles).isGreaterThan(20);
  }

  /** At depth 9 they are a row's. */
  private static String randomFields(Random random, int depth) {
    List<String> fields = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      String kind =
          switch (random.nextInt(depth < 2 ? 4 : 2)) {
            case 0 -> "'type':'string'";
            case 1 -> "'type':'array','x-widget':'photos'";
            case 2 -> "'type':'object','properties':{" + randomFields(random, depth + 1) + "}";
            default -> "'type':'array','items':{'properties':{" + randomFields(random, 9) + "}}";
          };
      String mark = random.nextInt(3) == 0 ? ",'title':'secret','x-internal':true" : "";
      fields.add("'f" + i + "':{" + kind + mark + "}");
    }
    return String.join(",", fields);
  }

  /** Twins share the dice for what is public, and have their own for the rest. */
  private static final class Filler {
    final List<String> files = new ArrayList<>();
    final List<String> open = new ArrayList<>();
    private final Random shared;
    private final Random own;

    Filler(Random shared, Random own) {
      this.shared = shared;
      this.own = own;
    }

    JsonObject fill(List<Field> fields, boolean inInternal) {
      JsonObject object = new JsonObject();
      for (Field field : fields) {
        boolean isInternal = inInternal || field.marks().internal();
        Random dice = isInternal ? own : shared;
        if (field.kind() == Form.Kind.SECTION) {
          JsonObject section = fill(field.fields(), isInternal);
          if (!section.isEmpty()) {
            object.add(field.key(), section);
          }
        } else if (field.kind() == Form.Kind.TABLE) {
          JsonArray rows = rows(field, isInternal, dice);
          if (!rows.isEmpty()) {
            object.add(field.key(), rows);
          }
        } else if (dice.nextInt(4) > 0) {
          String word = (isInternal ? "secret" : "open") + dice.nextInt(1_000_000) + ".jpg";
          if (!isInternal) {
            open.add(word);
          }
          if (field.kind() == Form.Kind.PHOTOS) {
            files.add(word);
            object.add(field.key(), json("{'a':['" + word + "']}").get("a"));
          } else {
            object.addProperty(field.key(), word);
          }
        }
      }
      return object;
    }

    private JsonArray rows(Field table, boolean isInternal, Random dice) {
      List<Field> hidden = table.fields().stream().filter(each -> each.marks().internal()).toList();
      JsonArray rows = new JsonArray();
      for (int i = dice.nextInt(3); i > 0; i--) {
        rows.add(fill(table.fields(), isInternal));
      }
      for (int i = hidden.isEmpty() ? 0 : own.nextInt(3); i > 0; i--) {
        rows.asList().add(own.nextInt(rows.size() + 1), fill(hidden, true));
      }
      Random ids = hidden.isEmpty() ? dice : own;
      rows.forEach(
          row -> row.getAsJsonObject().addProperty("id", "%012x".formatted(ids.nextInt())));
      return rows;
    }
  }

  @Test
  void noLayoutIssuesTheWholeOfAFormWithInternalFields() {
    Document report =
        report("r", published("'properties':{" + OPEN + "," + OFFICE + "}"), "'note':'a'");
    Hash signOff = sign(report);
    for (SignOffs.Layout layout : SignOffs.Layout.values()) {
      assertThatThrownBy(
              () -> report.signOffs().issue(signOff, layout, true, new ByteArrayOutputStream()))
          .hasMessageContaining("only the customer's copy");
    }
  }

  @Test
  void aFileThatAnInternalFieldNamesTooIsLeftOutAndNamed() {
    Form form = published("'properties':{" + OPEN + "," + OFFICE + "}");
    Document report =
        report("r", form, "'photos':['both','open'],'office':{'photos':['both','ours']}");
    List.of("both", "open", "ours", "loose").forEach(name -> report.attach(name, new byte[] {1}));

    assertThat(verify(issue(report)).attachments()).containsExactly("open");
    assertThat(report.signOffs().filesLeftOut(sign(report))).containsExactly("both", "loose");
  }

  @Test
  void whatWasInternalUnderTheReportsEarlierFormIsNotSigned() {
    Form first = published("'properties':{" + OFFICE + "}");
    Form opened = published("'properties':{" + OFFICE.replace("'x-internal':true,", "") + "}");
    Document report = report("r", first, "'office':{'photos':['log.jpg']}");
    report.attach("log.jpg", new byte[] {1});
    firm.writers("t1");
    firm.ship("t1").document("r").edit(edit -> edit.set("/office/note", "He lied"));
    report.edit(edit -> edit.set("/$form", opened.id()));
    firm.settle();
    assertThatThrownBy(() -> sign(report))
        .hasMessageContainingAll("/office/note", "/office/photos");

    report.edit(edit -> edit.remove("/$form"));
    assertThatThrownBy(() -> sign(report)).hasMessageContaining("/office/note");

    report.overwrite(json("{'$form':'" + opened.id() + "','office':{'note':'Sound'}}"));
    assertThatThrownBy(() -> sign(report)).hasMessageContaining(": /office/note;");
    report.edit(edit -> edit.remove("/office/note"));
    report.edit(edit -> edit.set("/office/note", "Sound"));
    assertThatThrownBy(() -> sign(report)).hasMessageContaining(": log.jpg;");
    report.edit(edit -> edit.detach("log.jpg"));
    assertThat(verify(issue(report)).value()).isEqualTo(report.read());
  }

  @Test
  void twoFindingsThatNameOnePhotoOfTwoAreNotSigned() {
    Form form = published("'properties':{'a':" + PHOTOS + ",'b':" + PHOTOS + "}");
    Document report = report("r", form, "'a':['IMG.jpg'],'b':['IMG.jpg']");
    firm.writers("t1");
    report.attach("IMG.jpg", new byte[] {1});
    firm.ship("t1").document("r").attach("IMG.jpg", new byte[] {2});
    firm.settle();
    report.resolve(report.conflicts().get(0).id(), 2);
    String renamed =
        report.attachments().stream().filter(name -> name.contains("~")).findAny().orElseThrow();

    assertThatThrownBy(() -> sign(report)).hasMessageContainingAll("several photos", renamed);
    report.edit(edit -> edit.set("/b/0", renamed));
    assertThat(verify(issue(report)).attachments()).hasSize(2);
  }

  @Test
  void aReportIsNotNamedAfterAnInternalColumn() {
    Form form = published("'properties':{" + OFFICE + ",'ship':{'type':'string'}}");
    CsvResult done =
        firm.ship("admin")
            .spreadsheets()
            .importDocuments(
                form,
                new ByteArrayInputStream("/office/note,ship\nS-1,Aurora\n".getBytes(UTF_8)),
                new CsvOptions("/office/note", false, null, false));
    assertThat(done.toString()).contains("its key is an internal field");
    assertThat(firm.ship("admin").documents()).isEmpty();
  }

  @Test
  void aFormThatWasPublishedWithAStrayKeyOrMarkIssuesNoWrongCopy() {
    Consumer<Form> asBefore =
        new StoredForms(
                firm.admin().core().documents(), firm.admin().core(), firm.ship("admin").id())
            ::publishChecked;
    Form requiring =
        FormParser.parse(
            json("{'$id':'f','properties':{" + OPEN + "},'allOf':[{'required':['defect']}]}")
                .toString());
    asBefore.accept(requiring);
    assertThatThrownBy(() -> issue(report("r", requiring, "'defect':'Pump dead'")))
        .hasMessageContainingAll("its copy would lack", "/defect");

    Form marking =
        FormParser.parse(
            json("{'$id':'f','properties':{'rows':{'type':'array','items':{'properties':{%s}},%s}}}"
                    .formatted(OPEN, "'properties':{'note':{'x-internal':true}}"))
                .toString());
    asBefore.accept(marking);
    assertThatThrownBy(() -> issue(report("s", marking, "'rows':[{'note':'He lied'}]")))
        .hasMessageContainingAll("misplaced", "/rows/*/note");
    assertThat(verify(issue(report("t", marking, "'rows':[]"))).signer()).isEqualTo("admin");
  }
}
