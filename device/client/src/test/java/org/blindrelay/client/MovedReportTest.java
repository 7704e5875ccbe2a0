package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.blindrelay.client.Firm.form;
import static org.blindrelay.client.Firm.json;

import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Random;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Changing or dropping a report's form lets out nothing, and gets it past nobody. */
@Tag("slow")
class MovedReportTest extends WithFirm {
  private static final String INTERNAL = ",'x-internal':true";

  private Form published(String members) {
    Form form = form(members);
    firm.ship("admin").forms().publish(form);
    return form;
  }

  /** A report that was filled in while each {@code %s} was the mark, and was then moved. */
  private Document moved(String fields, String members) {
    Form first = published("'properties':{" + fields.replace("%s", INTERNAL) + "}");
    Form opened = published("'properties':{" + fields.replace("%s", "") + "}");
    Document report = firm.ship("admin").document("r");
    report.put(json("{'$form':'" + first.id() + "'," + members + "}"));
    report.edit(edit -> edit.set("/$form", opened.id()));
    return report;
  }

  private static Hash sign(Document report) {
    return report.signOffs().sign(report.heads(), "").id();
  }

  private String issued(Document report) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    report.signOffs().issue(sign(report), out);
    return IssuedReport.verify(
            new ByteArrayInputStream(out.toByteArray()), firm.admin().publicFile(gap -> {}))
        .value()
        .toString();
  }

  @Test
  void noWordThatWasWrittenAsInternalGoesOutAndEmptyingItsFieldAlwaysHelps() {
    Form first = published("'properties':{'note':{'type':'string'" + INTERNAL + "}}");
    Form opened = published("'properties':{'note':{'type':'string'}}");
    firm.writers("t1");
    int refused = 0;
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      Document office = firm.ship("admin").document("r" + seed);
      Document atSea = firm.ship("t1").document("r" + seed);
      office.put(json("{'$form':'" + first.id() + "','note':'A secret.'}"));
      firm.settle();
      office.edit(edit -> edit.set("/$form", opened.id()));
      for (int step = 0; step < 6; step++) {
        act(random.nextBoolean() ? office : atSea, first, random);
      }
      firm.settle();
      while (!office.conflicts().isEmpty()) {
        office.resolve(office.conflicts().get(0).id(), random.nextInt(2));
      }
      Throwable refusal = catchThrowable(() -> sign(office));
      if (refusal != null) {
        refused++;
        assertThat(refusal).as("seed %d", seed).hasMessageContainingAll("/note", "empty");
        office.edit(edit -> edit.set("/note", ""));
        office.edit(edit -> edit.set("/note", "Sound."));
      }
      assertThat(issued(office)).as("seed %d", seed).doesNotContain("secret");
    }
    assertThat(refused).isBetween(10, 35);
  }

  private void act(Document report, Form internal, Random random) {
    JsonObject value = report.read();
    String note = value.get("note").getAsString();
    boolean isInternal = value.get(Form.KEY).getAsString().equals(internal.id());
    String more = (isInternal ? " A secret " : " Fair ") + random.nextInt(1000) + ".";
    switch (random.nextInt(5)) {
      case 0 -> firm.settle();
      case 1 -> report.edit(edit -> edit.set("/note", note + more));
      case 2 -> report.edit(edit -> edit.splice("/note", note.length(), 0, more));
      case 3 -> report.edit(edit -> edit.splice("/note", 0, note.length(), ""));
      default -> report.edit(edit -> edit.set("/note", ""));
    }
  }

  @Test
  void undoingTheEmptyingBringsTheRefusalBack() {
    Document report = moved("'note':{'type':'string'%s}", "'note':'He lied'");
    report.edit(edit -> edit.remove("/note"));
    report.undo();
    assertThatThrownBy(() -> sign(report)).hasMessageContaining("/note");
  }

  @Test
  void twoMovesThatWereMadeApartDoNotHideTheFirstForm() {
    Form first = published("'properties':{'note':{'type':'string'" + INTERNAL + "}}");
    Form opened = published("'properties':{'note':{'type':'string'}}");
    Document report = firm.ship("admin").document("r");
    report.put(json("{'$form':'" + first.id() + "','note':'He lied'}"));
    firm.writers("t1");
    report.edit(edit -> edit.set("/$form", opened.id()));
    firm.ship("t1").document("r").edit(edit -> edit.set("/$form", opened.id()));
    firm.settle();
    assertThatThrownBy(() -> sign(report)).hasMessageContaining(": /note;");
  }

  @Test
  void whatIsFirstWrittenAfterTheMoveIsSignedAtOnce() {
    Document report =
        moved(
            "'note':{'type':'string'%s},'mm':{'type':'number'%s},"
                + "'rows':{'type':'array','items':{'properties':{'a':{'type':'string'%s}}}}",
            "'note':'','rows':[{'id':'01234567-89ab','a':''}]");
    report.edit(edit -> edit.set("/note", "Sound"));
    report.edit(edit -> edit.set("/mm", 9));
    report.edit(edit -> edit.set("/rows/0/a", "Dry"));
    assertThat(issued(report)).contains("Sound", "Dry");
  }

  @Test
  void aPhotoThatIsAddedDoesNotLetTheOthersOut() {
    Document report =
        moved("'photos':{'type':'array','x-widget':'photos'%s}", "'photos':['envelope']");
    report.attach("envelope", new byte[] {1});
    report.attach("deck", new byte[] {2});
    report.edit(edit -> edit.insert("/photos", 1, json("{'a':'deck'}").get("a")));
    assertThatThrownBy(() -> sign(report)).hasMessageContaining("/photos");
  }

  @Test
  void aChoiceThatWasInternalIsSignedOnceItIsMadeAgain() {
    Document report =
        moved("'risk':{'enum':['low','high']%s},'mm':{'type':'number'%s}", "'risk':'high','mm':9");
    report.edit(edit -> edit.set("/mm", 8));
    assertThatThrownBy(() -> sign(report)).hasMessageContaining(": /risk;");

    report.edit(edit -> edit.remove("/risk"));
    report.edit(edit -> edit.set("/risk", "high"));
    assertThat(issued(report)).contains("high");
  }

  @Test
  void anIdThatMayComeFromAnInternalColumnDoesNotGoOut() {
    Document report =
        moved(
            "'crew':{'type':'array','items':{'properties':"
                + "{'staff':{'type':'string'%s},'remark':{'type':'string'}}}}",
            "'crew':[{'id':'0123456789ab','staff':'S1','remark':'Asleep'},"
                + "{'id':'01234567-89ab','remark':'Added in the app'}]");
    report.edit(edit -> edit.remove("/crew/0/staff"));
    assertThatThrownBy(() -> sign(report)).hasMessageContaining(": /crew/*/id;");

    report.edit(edit -> edit.remove("/crew/0/id"));
    assertThat(issued(report)).contains("Asleep").doesNotContain("0123456789ab");
  }

  @Test
  void droppingTheFormDropsNoneOfItsRules() {
    Form form = published("'required':['a'],'properties':{'a':{'type':'string'}}");
    Document report = firm.ship("admin").document("r");
    report.put(json("{'$form':'" + form.id() + "'}"));
    report.put(json("{'b':'x'}"));
    assertThatThrownBy(() -> sign(report)).hasMessageContainingAll("no longer names", form.id());

    report.put(json("{'$form':'" + form.id() + "','a':'x'}"));
    assertThat(issued(report)).contains("x");
  }

  @Test
  void aMoveDoesNotSpareTheSecondPerson() {
    String fields = "'properties':{'a':{'type':'string'}}";
    Form paired = published("'x-second-person':true," + fields);
    Form plain = published(fields);
    Document report = firm.ship("admin").document("r");
    report.put(json("{'$form':'" + paired.id() + "','a':'x'}"));
    report.edit(edit -> edit.set("/$form", plain.id()));
    assertThatThrownBy(() -> sign(report)).hasMessageContaining("second person");

    firm.writers("t1");
    firm.ship("t1").document("r").edit(edit -> edit.set("/a", "Sound"));
    firm.settle();
    assertThat(issued(report)).contains("Sound");
  }

  @Test
  void noKindOfSpaceFillsARequiredField() {
    Form form = form("'required':['a'],'properties':{'a':{'type':'string'}}");
    for (String blank : new String[] {"\u00a0", " \u3000", "\u200b\ufeff"}) {
      assertThat(form.check(json("{'a':'" + blank + "'}"), Set.of())).hasSize(1);
      assertThat(form.check(json("{'a':'" + blank + "x'}"), Set.of())).isEmpty();
    }
  }
}
