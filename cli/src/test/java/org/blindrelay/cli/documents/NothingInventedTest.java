package org.blindrelay.cli.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.blindrelay.cli.port.Port;
import org.blindrelay.cli.port.WithPort;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.UndoRefusedException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Through real servers, a merge neither makes up nor hides content without a conflict. */
@Tag("slow")
class NothingInventedTest extends WithPort {
  private static final String SPACE = "borealis";

  private static Device[] crew;

  private Document ada;
  private Document bo;

  @BeforeAll
  static void start() {
    crew = new Device[] {port.writer(SPACE), port.writer(SPACE)};
  }

  @BeforeEach
  void openOneReport(TestInfo test) {
    ada = crew[0].space(SPACE).document(test.getDisplayName());
    bo = crew[1].space(SPACE).document(test.getDisplayName());
  }

  @Test
  void aNoteStaysOnItsRowWhenASaveDropsAndAddsOthers() {
    share("{'rows':[{'frame':'F0','mm':12},{'frame':'F1','mm':12},{'frame':'F2','mm':12}]}");
    ada.put(json("{'rows':[{'frame':'F1','mm':9},{'frame':'F9','mm':12},{'frame':'F2','mm':8}]}"));
    bo.edit(edit -> edit.set("/rows/1/note", "pitted"));
    assertThat(agreed())
        .startsWith(json("{'rows':[{'frame':'F1','mm':9,'note':'pitted'},{'frame':'F9','mm':12},"));
    assertThat(ada.conflicts()).isEmpty();
  }

  @Test
  void twoReadingsOfOneThicknessAreAConflictThatOffersBoth() {
    share("{'notes':'Plate thickness 12 mm.'}");
    ada.edit(edit -> edit.splice("/notes", 16, 2, "9"));
    bo.edit(edit -> edit.splice("/notes", 16, 2, "8"));
    agreed();

    Conflict conflict = only();
    assertThat(conflict.values().stream().limit(2).map(v -> v.author() + v.value().getAsString()))
        .containsExactlyInAnyOrder(
            "borealis-1Plate thickness 9 mm.", "borealis-2Plate thickness 8 mm.");
    bo.resolve(conflict.id(), 1);
    assertThat(agreed()).contains(conflict.values().get(1).value().getAsString());
    assertThat(ada.conflicts()).isEmpty();
  }

  @Test
  void anEditToARemovedFindingBringsItBackEvenFromBehindASnapshot() {
    share("{'n':0,'findings':['first',{'severity':1,'text':'dent'}]}");
    ada.edit(edit -> edit.remove("/findings/1"));
    for (int i = 0; i < 1100; i++) {
      ada.edit(edit -> edit.increment("/n", 1));
    }
    bo.edit(edit -> edit.set("/findings/1/severity", 4));
    agreed();

    Conflict conflict = only();
    assertThat(conflict.values())
        .extracting(value -> value.author() + " " + value.removed())
        .containsExactly("borealis-1 true", "borealis-2 false");
    ada.resolve(conflict.id(), 1);
    assertThatThrownBy(() -> ada.resolve(conflict.id(), 1)).hasMessageContaining("may be settled");
    assertThat(agreed())
        .isEqualTo(json("{'findings':['first',{'severity':4,'text':'dent'}],'n':1100}"));
    assertThat(withConflicts()).doesNotContain(ada.name());
  }

  @Test
  void undoingAFindingThatAnotherHasEditedIsAConflict() {
    share("{'findings':[]}");
    ada.put(json("{'findings':[{'severity':1}]}"));
    agreed();
    ada.undo();
    bo.edit(edit -> edit.set("/findings/0/severity", 4));
    assertThat(agreed()).isEqualTo(json("{'findings':[]}"));

    assertThat(Json.print(only().values().get(1).value())).isEqualTo(json("{'severity':4}"));
    bo.resolve(only().id(), 0);
    assertThat(agreed()).isEqualTo(json("{'findings':[]}"));
    assertThat(ada.conflicts()).isEmpty();
  }

  @Test
  void undoingTheRemovalIsLeftToTheConflictWhichBringsTheEditBack() {
    share("{'findings':[{'severity':1}]}");
    ada.edit(edit -> edit.remove("/findings/0"));
    bo.edit(edit -> edit.set("/findings/0/severity", 4));
    agreed();
    assertThatThrownBy(ada::undo).isInstanceOf(UndoRefusedException.class);
    ada.resolve(only().id(), 1);
    assertThat(agreed()).isEqualTo(json("{'findings':[{'severity':4}]}"));
    assertThat(bo.conflicts()).isEmpty();
  }

  private Conflict only() {
    assertThat(ada.conflicts()).hasSize(1).isEqualTo(bo.conflicts());
    assertThat(withConflicts()).contains(ada.name());
    return ada.conflicts().get(0);
  }

  private static List<String> withConflicts() {
    return crew[1].space(SPACE).query(Query.all().where(Filter.hasConflicts())).rows().stream()
        .map(QueryResult.Row::name)
        .toList();
  }

  private void share(String value) {
    ada.put(json(value));
    agreed();
  }

  private String agreed() {
    Port.meet(crew);
    assertThat(bo.json()).isEqualTo(ada.json());
    return ada.json();
  }

  private static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }
}
