package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.client.documents.FormsTest;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadsheetsTest {
  private static final CsvOptions BY_POINT = CsvOptions.keyedBy("point");

  private Device device;
  private Space space;
  private Document survey;

  @BeforeEach
  void open(@TempDir Path dir) throws IOException {
    device =
        Internals.createOrganization(
            dir.resolve("a"), Unlock.key(new byte[32]), "Tidewater", DeviceOptions.defaults());
    space = device.createSpace("aurora");
    Form form = FormsTest.example("thickness");
    space.forms().publish(form);
    survey = space.document("survey");
    survey.edit(edit -> edit.set("/$form", form.id()));
  }

  @AfterEach
  void close() {
    device.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "point,measured,action\n007,11.5,renew\nÅ2,8,\n",
        "\uFEFFPoint,Measured (mm),Action,,\r\n\"007\", 11.5 ,Renew,,\r\n,,,,\r\nA\u030a2,8",
        "sep=;\rpoint;measured;action\r007;11,5;RENEW\r\rÅ2;8;\r",
        "Readings of 5 January\n\naction\tpoint\tmeasured\nrenew\t007\t+11.5\n\tÅ2\t8\n"
      })
  void filesAsPeopleSaveThemGiveOneResult(String file) {
    assertThat(load(file, BY_POINT).added()).isEqualTo(2);
    assertThat(survey.get("/readings").orElseThrow().toString().replaceAll("\"id\":\"\\w+\",", ""))
        .isEqualTo(
            "[{\"action\":\"renew\",\"measured\":11.5,\"point\":\"007\"},{\"measured\":8,\"point\":\"Å2\"}]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-02-03", "2027/2/3", "03.02.2027", "3 Feb 2027", "03-FEB-2027"})
  void aDateThatCanBeReadInOneWayIsTaken(String date) {
    String file = "title,date\na," + date + "\nb,03/02/2027\nc,30.02.2027";
    assertThat(documents(space.forms().get("thickness"), file, "title").refused()).isEqualTo(2);
    assertThat(space.document("a").json()).contains("\"date\":\"2027-02-03\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"21:05", "21:05:00", "9:05 pm", "9:05:00 PM"})
  void soIsATimeOfWholeMinutes(String time) {
    Form form =
        Form.parse(
            "{\"$id\":\"log\",\"properties\":{\"at\":{\"type\":\"string\",\"x-widget\":\"time\"}}}");
    space.forms().publish(form);
    String file = "name,at\na," + time + "\nb,21:05:30\nc,24:00\nd,0.88\ne,9:05";
    assertThat(documents(form, file, "name").refused()).isEqualTo(3);
    assertThat(space.document("a").json()).contains("\"at\":\"21:05\"");
    assertThat(space.document("e").json()).contains("\"at\":\"09:05\"");
  }

  @Test
  void withoutAFormNoNumberOrHeadingIsMisread() {
    String file = "IMO,hours,classed\n-,h,-\n1,3.5E+00,TRUE\n2,\"1,200\",\n3,1\u00a0200,\n4,1E5,";
    assertThat(documents(null, file, "imo").problems())
        .extracting(ImportResult.Problem::line)
        .containsExactly(2L, 4L, 5L);
    assertThat(space.document("1").json()).isEqualTo("{\"classed\":true,\"hours\":3.5,\"imo\":1}");
    assertThat(space.document("4").json()).contains("\"1E5\"");
    assertThat(documents(null, "imo,Hours\n1,4", "imo").problems().get(0).message())
        .contains("'hours', not 'Hours'");
  }

  private CsvResult documents(Form form, String file, String key) {
    return space
        .spreadsheets()
        .importDocuments(
            form, new ByteArrayInputStream(file.getBytes(UTF_8)), CsvOptions.keyedBy(key));
  }

  @Test
  void aCheckWritesNothingAndABadRowLosesNothing() {
    load("point,original,measured\na,12,11\nb,12,10\nc,12,9", BY_POINT);
    String before = survey.json();
    String file = "point,original,measured\na,,7.9\nb,13,thin\n,1,1\na,1,1\nd,1,2,3\ne,1,2";
    CsvResult check = load(file, BY_POINT.withCheckOnly(true));
    assertThat(survey.json()).isEqualTo(before);
    assertThat(check.preview())
        .extracting(Difference::pointer)
        .containsExactly("/a/measured", "/e");
    assertThat(check.problems())
        .extracting(ImportResult.Problem::line)
        .containsExactly(3L, 4L, 5L, 6L);

    CsvResult made = load(file, BY_POINT);
    assertThat(made).usingRecursiveComparison().ignoringFields("changes").isEqualTo(check);
    assertThat(check.changes()).isEmpty();
    assertThat(made.changes()).isEqualTo(survey.heads());
    assertThat(exported().replace("\"", ""))
        .contains("\na,12,7.9,", "\nb,12,10,", "\nc,12,9,", "\ne,1,2,")
        .hasLineCount(5);
    assertThat(load("point,measured\nTotal,30\nChecked by Rita", BY_POINT).refused()).isEqualTo(2);
    assertThat(load("point;measured\na;1.234", BY_POINT).problems().toString())
        .contains("thousands");
  }

  @Test
  void aFileThatCannotBeReadIsRefusedWholeWithItsCause() throws IOException {
    for (String encoding : List.of("UTF-16", "UTF-16LE", "windows-1252")) {
      InputStream in = new ByteArrayInputStream("point\nÅ".getBytes(encoding));
      assertThatThrownBy(
              () -> space.spreadsheets().importTable("survey", "/readings", in, BY_POINT))
          .hasMessageContaining("CSV UTF-8");
    }
    assertThatThrownBy(() -> load("frame\n1", BY_POINT)).hasMessageContaining("key column 'point'");
    assertThatThrownBy(() -> load("point,mesured\na,1", BY_POINT))
        .hasMessageContaining("'mesured'");
    assertThatThrownBy(() -> load("point\na\n\"b\nc", BY_POINT)).hasMessageContaining("line 3");
    assertThat(survey.get("/readings")).isEmpty();
  }

  @Test
  void exportedTextCannotRunAndComesBackAsItWas() {
    survey.put(
        "{\"readings\":[{\"point\":\"=1+1\",\"@x\":\" -2\",\"n\":-2,\"t\":\"'+a\\nb\",\"id\":\"a\"}]}");
    String before = survey.json();
    String file = exported();
    assertThat(file)
        .isEqualTo(
            "\uFEFF\"'@x\",\"id\",\"n\",\"point\",\"t\"\r\n\"' -2\",\"a\",\"-2\",\"'=1+1\",\"''+a\nb\"\r\n");
    assertThat(load(file, BY_POINT).unchanged()).isEqualTo(1);
    survey.put("{}");
    load(file, BY_POINT);
    assertThat(survey.json()).isEqualTo(before);
  }

  @Test
  void rowsBecomeDocumentsAndAQueryBySignOffBecomesRows() {
    String file = "ref,Vessel,/gauge/serial\nr1,Aurora,12\nr2,Boreas,13";
    space.spreadsheets().importDocuments(null, stream(file), CsvOptions.keyedBy("ref"));
    space.document("r2").signOffs().sign(space.document("r2").heads(), "");
    Query signed = Query.all().where(Filter.signOff(SignOff.State.SIGNED));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    space.spreadsheets().exportQuery(signed, out);

    assertThat(out.toString(UTF_8).replace("\"", ""))
        .isEqualTo("\uFEFF$name,Vessel,/gauge/serial,ref\r\nr2,Boreas,13,r2\r\n");
    assertThat(space.documents()).containsExactly("r1", "r2", "survey");
    space.declare(Index.field("ref", "/ref"));
    assertThat(space.query(signed).total()).isEqualTo(1);
    space.declare(Index.field("vessel", "/Vessel"));
    assertThat(space.query(signed).total()).isEqualTo(1);
    space
        .spreadsheets()
        .importDocuments(
            null, stream(out.toString(UTF_8).replace("13", "14")), CsvOptions.keyedBy("$name"));
    assertThat(space.document("r2").json())
        .isEqualTo("{\"Vessel\":\"Boreas\",\"gauge\":{\"serial\":14},\"ref\":\"r2\"}");
    assertThat(space.query(signed).total()).isZero();
  }

  private CsvResult load(String file, CsvOptions options) {
    return space.spreadsheets().importTable("survey", "/readings", stream(file), options);
  }

  private String exported() {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    space.spreadsheets().exportTable("survey", "/readings", out);
    return out.toString(UTF_8);
  }

  private static InputStream stream(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
