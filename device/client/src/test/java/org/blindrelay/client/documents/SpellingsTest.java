package org.blindrelay.client.documents;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.ErasurePlan;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.changes.Address;
import org.junit.jupiter.api.Test;

/** Documents that an older version stored under their names as typed. */
class SpellingsTest {
  private static final String COMPOSED = "\u00c5lesund";
  private static final String DECOMPOSED = "A\u030alesund";

  private final Office office = new Office(1);
  private final Tablet old = Tablet.join(office, "old");
  private final Tablet me = Tablet.join(office, "me");

  private Document mine(String name) {
    return me.core.documents().document(me.core, office.space, name);
  }

  private void writeAsTyped(String name, String key) {
    old.core.run(
        () -> {
          Address address = new Address(office.space, old.core.keyring().topic(office.space, name));
          Committer.Request request =
              new Committer.Request(
                  address,
                  edit -> {
                    edit.name(name);
                    edit.set("/" + key, 1);
                  },
                  List.of(),
                  true,
                  null);
          old.core.documents().committer.commit(request);
        });
    me.pullFrom(old);
  }

  @Test
  void bothVersionsGoOnEditingADecomposedOne() {
    Document openedEarly = mine(COMPOSED);
    assertThat(openedEarly.exists()).isFalse();
    writeAsTyped(DECOMPOSED, "a");
    openedEarly.edit(edit -> edit.set("/b", 1));
    old.pullFrom(me);
    writeAsTyped(DECOMPOSED, "c");
    for (String name : List.of(COMPOSED, DECOMPOSED)) {
      assertThat(mine(name).json()).isEqualTo("{\"a\":1,\"b\":1,\"c\":1}");
      assertThat(mine(name).heads()).hasSize(1);
      assertThat(mine(name).warnings()).isEmpty();
    }
  }

  @Test
  void twoThatLookAlikeStayReadableAndTellOfEachOther() {
    mine(DECOMPOSED).put("{\"new\": 1}");
    writeAsTyped(DECOMPOSED, "old");
    assertThat(mine(COMPOSED).json()).isEqualTo("{\"new\":1}");
    assertThat(mine(DECOMPOSED).json()).isEqualTo("{\"old\":1}");
    assertThat(mine(COMPOSED).warnings()).singleElement().asString().contains("accents decomposed");
    assertThat(mine(DECOMPOSED).warnings()).singleElement().asString().contains("accents composed");
    mine(DECOMPOSED).delete();
    assertThat(mine(COMPOSED).warnings()).isEmpty();
  }

  @Test
  void anErasureTakesOnlyTheOneThatTheNameOpens() {
    mine(COMPOSED).put("{\"new\": 1}");
    writeAsTyped(DECOMPOSED, "old");
    for (String name : List.of(COMPOSED, DECOMPOSED)) {
      ErasurePlan plan = me.core.with(parts -> parts.erasures(office.space).plan(List.of(name)));
      assertThat(plan.documents())
          .extracting(ErasurePlan.Entry::id)
          .containsExactly(me.core.documents().topicOf(me.core, office.space, name).toString());
    }
  }
}
