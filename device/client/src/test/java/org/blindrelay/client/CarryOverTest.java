package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.client.Firm.form;
import static org.blindrelay.client.Firm.json;

import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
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
          """)
  void aMarkThatWouldDoNothingIsRefused(String field, String why) {
    assertThatThrownBy(() -> form("'properties':{" + field + "}")).hasMessageContaining(why);
  }
}
