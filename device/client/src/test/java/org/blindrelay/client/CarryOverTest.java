package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.client.Firm.form;
import static org.blindrelay.client.Firm.json;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CarryOverTest extends WithFirm {
  private static final String FIELDS =
      """
      'properties':{'vessel':{'type':'string','x-carry':true},'date':{'type':'string'},
       'hull':{'type':'object','x-carry':true,'properties':{'built':{'type':'number'},
         'worn':{'type':'number','x-carry':false}}},
       'findings':{'type':'array','x-carry':{'unless':'closed'},'items':{'properties':{
         'text':{'type':'string'},'closed':{'type':'boolean'},
         'photos':{'type':'array','x-widget':'photos'}}}}}""";

  private final Form form = form(FIELDS);
  private final byte[] photo = new byte[200_000];
  private JsonObject started;

  private Document last() {
    firm.ship("admin").forms().publish(form);
    Document last = firm.ship("admin").document("last");
    last.put(
        json(
            """
            {'$form':'%s','vessel':'Aurora','date':'2026','hull':{'built':1999,'worn':2},'findings':[
             {'id':'a','text':'Rust','closed':true,'photos':['rust.jpg']},
             {'id':'b','text':'Crack','photos':['crack.jpg']}]}"""
                .formatted(form.id())));
    new Random(1).nextBytes(photo);
    last.attach("rust.jpg", new byte[] {1});
    last.attach("crack.jpg", new ByteArrayInputStream(photo), new byte[] {7});
    return last;
  }

  @Test
  void itTakesWhatIsMarkedAndOpenAndOutlivesItsSourcesErasure() {
    last();
    firm.writers("t1");
    CarriedOver done =
        firm.ship("t1").startFrom("next", "last", json("{'date':'2027','hull':{'worn':0}}"));
    firm.erase("last");
    firm.settle();
    firm.salvage("t1");

    assertThat(done).isEqualTo(new CarriedOver(form.id(), 1, List.of(), List.of()));
    for (String device : List.of("t1", "admin")) {
      Document next = firm.ship(device).document("next");
      assertThat(next.read())
          .isEqualTo(
              json(
                  """
                  {'$form':'%s','$source':'last','vessel':'Aurora','date':'2027','hull':{'built':1999,'worn':0},
                   'findings':[{'id':'b','text':'Crack','photos':['crack.jpg']}]}"""
                      .formatted(form.id())));
      assertThat(next.problems()).isEmpty();
      assertThat(next.attachments()).containsExactly("crack.jpg");
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      next.attachment("crack.jpg", out);
      assertThat(out.toByteArray()).isEqualTo(photo);
      assertThat(next.preview("crack.jpg")).contains(new byte[] {7});
    }
  }

  @Test
  void whatANewVersionHasNoPlaceForIsNamed() {
    last();
    firm.ship("admin")
        .forms()
        .publish(
            form(
                FIELDS
                    .replace("'text'", "'words'")
                    .replace("'built':{", "'built':{'x-carry':false,")));
    assertThat(firm.ship("admin").startFrom("next", "last", json("{}")).leftOut())
        .containsExactly("/findings/1/text");
  }

  private CarriedOver startUnder(String oldFields, String members, String newFields) {
    Space ship = firm.ship("admin");
    Form old = form("'properties':{" + oldFields + "}");
    ship.forms().publish(old);
    String name = "from " + ship.documents().size();
    ship.document(name).put(json("{'$form':'" + old.id() + "'," + members + "}"));
    ship.forms().publish(form("'properties':{" + newFields + "}"));
    CarriedOver done = ship.startFrom("next " + name, name, json("{}"));
    started = ship.document("next " + name).read();
    return done;
  }

  @Test
  void aValueIsCarriedExactlyIfItKeepsItsMeaningAndSecrecyAndIsNamedIfNot() {
    List<List<String>> meanings =
        List.of(
            List.of("'type':'number','x-unit':'ft'", "21"),
            List.of("'type':'number','x-unit':'m'", "21"),
            List.of("'type':'string'", "'1'"),
            List.of("'enum':['1','2'],'x-labels':{'1':'Good'}", "'1'"),
            List.of("'enum':['1','2'],'x-labels':{'1':'Poor'}", "'1'"),
            List.of("'type':'boolean'", "true"));
    int carried = 0;
    for (int seed = 0; seed < 120; seed++) {
      Random random = new Random(seed * 7919L);
      int was = random.nextInt(meanings.size());
      int is = random.nextInt(3) > 0 ? was : random.nextInt(meanings.size());
      String key = random.nextInt(5) > 0 ? "a" : "b";
      boolean inRow = random.nextBoolean();
      // Whether the part, and then the field, is internal in each of the two forms.
      boolean[] hides = new boolean[4];
      for (int i = 0; i < hides.length; i++) {
        hides[i] = random.nextInt(4) == 0;
      }
      String part =
          "'p':{'x-internal':%s,%s"
              + (inRow ? "'type':'array','items':{@}}" : "'type':'object',@}")
                  .replace("@", "'properties':{'%s':{'x-internal':%s,%s}}");
      String oldMark = random.nextBoolean() ? "'x-carry':true," : "";
      String cells = "{'a':" + meanings.get(was).get(1) + "}";
      String members = "'p':" + (inRow ? "[" + cells + "]" : cells);

      CarriedOver done =
          startUnder(
              part.formatted(hides[0], oldMark, "a", hides[1], meanings.get(was).get(0)),
              members,
              part.formatted(hides[2], "'x-carry':true,", key, hides[3], meanings.get(is).get(0)));

      boolean keeps =
          was == is && key.equals("a") && (hides[0] || hides[1]) == (hides[2] || hides[3]);
      assertThat(started.get("p"))
          .as("seed %d", seed)
          .isEqualTo(keeps ? json("{" + members + "}").get("p") : null);
      assertThat(done.leftOut())
          .as("seed %d", seed)
          .isEqualTo(keeps ? List.of() : List.of(inRow ? "/p/0/a" : "/p/a"));
      carried += keeps ? 1 : 0;
    }
    assertThat(carried).isBetween(25, 95);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'unless':'closed'} | f | {'unless':'done'}   | done   | Open        |
          {'unless':'closed'} | f | true                | done   | Open        |
          {'unless':'closed'} | f | true                | closed | Open Closed |
          false               | f | {'unless':'done'}   | done   | Open Closed | /f/1/closed
          {'unless':'closed'} | f | false               | closed |             | /f/0/text
          false               | g | {'unless':'closed'} | closed |             | /f/0/text /f/1/closed /f/1/text
          """)
  void noFindingIsDroppedOrReopenedInSilence(
      String oldMark, String key, String newMark, String tick, String texts, String named) {
    String table =
        "'v':{'type':'string','x-carry':true},'%s':{'type':'array','x-finding':true,'x-carry':%s,"
            + "'items':{'properties':{'text':{'type':'string'},'%s':{'type':'boolean'}}}}";
    CarriedOver done =
        startUnder(
            table.formatted("f", oldMark, "closed"),
            "'f':[{'text':'Open'},{'text':'Closed','closed':true}]",
            table.formatted(key, newMark, tick));

    List<JsonElement> rows = started.has(key) ? started.getAsJsonArray(key).asList() : List.of();
    assertThat(rows.stream().map(row -> row.getAsJsonObject().get("text").getAsString()))
        .containsExactly(texts == null ? new String[0] : texts.split(" "));
    assertThat(String.join(" ", done.leftOut())).isEqualTo(named == null ? "" : named);
  }

  @Test
  void aRowLeavesTheIdOfAnInternalKeyBehind() {
    String table =
        "'t':{'type':'array','x-carry':true,'items':{'properties':{'a':{'type':'string'}%s}}}";
    startUnder(
        table.formatted(",'key':{'type':'string','x-internal':true}"),
        "'t':[{'id':'0123456789ab','a':'Said','key':'S-1'}]",
        table.formatted(""));
    assertThat(started.toString()).contains("Said", "\"id\"").doesNotContain("0123456789ab");
  }

  @Test
  void defaultsLieUnderWhatIsCarriedAndWhatIsGivenOnTop() {
    last();
    Space ship = firm.ship("admin");
    ship.forms()
        .publish(form(FIELDS.replace("'type':'string'", "'type':'string','default':'Unset'")));
    ship.startFrom("plain", "last", json("{'vessel':'','findings':[]}"));
    ship.startFrom(
        "given",
        "last",
        json("{'vessel':'Boreas','findings':[{'id':'c','text':'Dent'},{'id':'b','closed':true}]}"));

    assertThat(ship.document("plain").read().toString())
        .contains("Aurora", "\"date\":\"Unset\"", "Crack");
    JsonObject given = ship.document("given").read();
    assertThat(given.get("vessel").getAsString()).isEqualTo("Boreas");
    assertThat(given.get("findings"))
        .isEqualTo(
            json("{'f':[{'id':'b','text':'Crack','closed':true,'photos':['crack.jpg']},{'id':'c','text':'Dent'}]}")
                .get("f"));
  }

  @Test
  void aSheetOfStartedReportsIsImportedAgain() {
    startUnder(
        "'a':{'type':'string','x-carry':true}", "'a':'x'", "'a':{'type':'string','x-carry':true}");
    byte[] sheet = "$name,$source,a\nnext from 0,from 0,y\n".getBytes(StandardCharsets.UTF_8);
    Space ship = firm.ship("admin");
    CsvResult done =
        ship.spreadsheets()
            .importDocuments(null, new ByteArrayInputStream(sheet), CsvOptions.keyedBy("$name"));
    assertThat(done.problems()).isEmpty();
    ship.spreadsheets()
        .importDocuments(
            ship.forms().get("f"), new ByteArrayInputStream(sheet), CsvOptions.keyedBy("$name"));
    assertThat(ship.document("next from 0").read().get("a").getAsString()).isEqualTo("y");
  }

  @Test
  void aPhotoKeepsItsPreviewThroughAnExport() {
    last();
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    firm.ship("admin").exportJsonLines(lines);
    Space other = firm.admin().createSpace("boreas");
    other.importJsonLines(new ByteArrayInputStream(lines.toByteArray()), ImportOptions.defaults());
    assertThat(other.document("last").preview("crack.jpg")).contains(new byte[] {7});
    assertThat(other.document("last").preview("rust.jpg")).isEmpty();
  }

  @Test
  void aRefusalLeavesNothingBehind() {
    Document last = last();
    firm.writers("t1");
    Space ship = firm.ship("admin");
    assertThatThrownBy(() -> ship.startFrom("last", "last", json("{}")))
        .hasMessageContaining("exists already");
    assertThatThrownBy(() -> ship.startFrom("next", "none", json("{}")))
        .hasMessageContaining("no document 'none'");

    last.edit(edit -> edit.set("/hull/built", 1));
    firm.ship("t1").document("last").edit(edit -> edit.set("/hull/built", 2));
    firm.settle();
    assertThatThrownBy(() -> ship.startFrom("next", "last", json("{}")))
        .hasMessageContaining("has a conflict");
    last.resolve(last.conflicts().get(0).id(), 0);

    last.attach("crack.jpg", new byte[300_000]);
    firm.carryText("admin", "t1");
    assertThatThrownBy(() -> firm.ship("t1").startFrom("next", "last", json("{}")))
        .hasMessageContaining("not on this device");
    assertThat(firm.ship("t1").documents()).containsExactly("last");
    assertThat(ship.documents()).containsExactly("last");
  }

  @Test
  void aRemovedTabletsNewReportIsHeldAndAdmittedWholeHoweverLarge() {
    Document last = last();
    for (int i = 0; i < 6; i++) {
      JsonObject row = json("{'id':'n" + i + "','text':'" + "x".repeat(60_000) + "'}");
      last.edit(edit -> edit.insert("/findings", 0, row));
    }
    firm.writers("t1", "t2");
    firm.ship("t1").startFrom("next", "last", json("{}"));
    firm.meet("t1", "t2");
    firm.ship("admin").withoutSync().remove("t1");
    firm.meet("t2", "admin");
    Document next = firm.ship("admin").document("next");
    assertThat(next.exists()).isFalse();

    firm.ship("admin").admitAll();
    assertThat(next.read().getAsJsonArray("findings")).hasSize(7);
    assertThat(next.attachments()).containsExactly("crack.jpg");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'a':{'type':'string','x-carry':{'unless':'b'}}                           | KEY is a tick
          'a':{'type':'string','x-internal':'yes'}                                 | true or false
          'a':{'type':'string','x-finding':true}                                   | no section or table
          'a':{'type':'string','x-second-person':true}                             | x-second-person
          'a':{'type':'string','allOf':[{'x-internal':true}]}                      | belongs on a field
          'a':{'type':'array','items':{'x-internal':true,'properties':{'b':{'type':'string'}}}} | belongs on a field
          'a':{'type':'array','properties':{'b':{'x-internal':true}},'items':{'properties':{'b':{'type':'string'}}}} | #/properties/a/properties/b has "x-internal"
          'a':{'type':'object','properties':{'b':{'type':'string'}},'then':{'properties':{'c':{}}}} | #/properties/a/then names "c"
          'a':{'type':'object','properties':{'b':{'type':'string'}},'required':['a']} | #/properties/a names "a"
          'a':{'type':'array','items':{'properties':{'b':{'type':'string'}},'dependentRequired':{'b':['c']}}} | #/properties/a/items names "c"
          """)
  void aMarkOrKeyThatIsNoFieldsIsRefused(String field, String why) {
    assertThatThrownBy(() -> form("'properties':{" + field + "}")).hasMessageContaining(why);
  }
}
