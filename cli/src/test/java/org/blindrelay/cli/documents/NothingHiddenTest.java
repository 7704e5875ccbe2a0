package org.blindrelay.cli.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.List;
import org.blindrelay.cli.port.Port;
import org.blindrelay.cli.port.WithPort;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.Space;
import org.blindrelay.merge.UndoRefusedException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Through real servers: files and documents that share a name, and undos that meet. */
@Tag("slow")
class NothingHiddenTest extends WithPort {
  private static final String SPACE = "corvus";
  private static final String PHOTO = "IMG_0001.jpg";

  private static Device[] crew;

  private Document ada;
  private Document bo;

  @BeforeAll
  static void start() {
    crew = new Device[] {port.writer(SPACE), port.writer(SPACE)};
  }

  private void share(String name, String value) {
    ada = crew[0].space(SPACE).document(name);
    bo = crew[1].space(SPACE).document(name);
    ada.put(value);
    Port.meet(crew);
  }

  private static String read(Document document, String attachment) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    document.attachment(attachment, out);
    return out.toString(UTF_8);
  }

  private static List<String> files(Document document) {
    return document.attachments().stream().map(name -> read(document, name)).toList();
  }

  @Test
  void twoFilesOfOneNameAreAConflictAndBothCanBeRead() {
    Device[] pair = {port.writer("photos"), port.writer("photos")};
    Space space = pair[1].space("photos");
    space.document("sound").put("{}");
    ada = pair[0].space("photos").document("photos");
    bo = space.document("photos");
    ada.put("{}");
    Port.meet(pair);
    ada.attach(PHOTO, pair[0].name().getBytes(UTF_8));
    bo.attach(PHOTO, pair[1].name().getBytes(UTF_8));
    Port.meet(pair);

    assertThat(ada.conflicts()).hasSize(1).isEqualTo(bo.conflicts());
    Query disputed = Query.all().where(Filter.hasConflicts());
    assertThat(space.query(disputed).total()).isOne();
    assertThat(space.query(disputed).rows())
        .extracting(QueryResult.Row::name)
        .containsExactly("photos");
    Conflict conflict = ada.conflicts().get(0);
    for (Conflict.Value file : conflict.values().subList(0, 2)) {
      assertThat(read(bo, file.value().getAsString())).isEqualTo(file.author());
    }

    ada.resolve(conflict.id(), 1);
    Port.meet(pair);
    assertThat(files(bo)).containsExactly(conflict.values().get(1).author());
    assertThat(bo.attachments()).containsExactly(PHOTO);

    assertThatThrownBy(ada::undo).isInstanceOf(UndoRefusedException.class);
    ada.attach(PHOTO, "port side".getBytes(UTF_8));
    bo.attach(PHOTO, "starboard".getBytes(UTF_8));
    Port.meet(pair);
    List<String> both = files(ada);
    bo.resolve(bo.conflicts().get(0).id(), 2);
    Port.meet(pair);
    assertThat(files(ada)).hasSize(2).isEqualTo(both);
    assertThat(ada.conflicts()).isEmpty();
    assertThat(space.query(disputed).total()).isZero();
  }

  @Test
  void aNameIsOneHoweverItsAccentsAreComposed() {
    ada = crew[0].space(SPACE).document("\u00c5lesund");
    bo = crew[1].space(SPACE).document("A\u030alesund");
    ada.put("{\"a\": 1}");
    bo.put("{\"b\": 2}");
    bo.attach("A\u030a.jpg", "old".getBytes(UTF_8));
    Port.meet(crew);
    ada.attach("\u00c5.jpg", "new".getBytes(UTF_8));
    Port.meet(crew);

    assertThat(bo.json()).isEqualTo("{\"a\":1,\"b\":2}");
    assertThat(files(bo)).containsExactly("new");
    assertThat(read(bo, "A\u030a.jpg")).isEqualTo("new");
    assertThat(crew[0].space(SPACE).documents())
        .containsOnlyOnce(ada.name())
        .doesNotContain(bo.name());
    assertThat(
            crew[0]
                .space(SPACE)
                .query(Query.all().where(Filter.equal(Index.NAME, bo.name())))
                .total())
        .isOne();

    Device newcomer = port.writer(SPACE);
    newcomer.space(SPACE).freeStorage();
    newcomer.fetch(SPACE, bo.name(), Port.SYNC);
    assertThat(newcomer.space(SPACE).document(bo.name()).json()).isEqualTo(bo.json());
  }

  @Test
  void aWriteAfterAnIncrementRacedAStringSettledThatForGood() {
    share("hours", "{\"hours\": 5}");
    ada.edit(edit -> edit.increment("/hours", 1));
    bo.edit(edit -> edit.set("/hours", "see log"));
    Port.meet(crew);
    ada.edit(edit -> edit.set("/hours", 7));
    assertThatThrownBy(ada::undo).isInstanceOf(UndoRefusedException.class);
    Port.meet(crew);
    assertThat(bo.json()).isEqualTo("{\"hours\":7}");
    assertThat(bo.conflicts()).isEmpty();
  }

  @Test
  void twoUndosThatCrossBringBackTheFirstValue() {
    share("thickness", "{\"mm\": 12}");
    ada.edit(edit -> edit.set("/mm", 11));
    bo.edit(edit -> edit.set("/mm", 10));
    Port.meet(crew);
    ada.undo();
    bo.undo();
    Port.meet(crew);
    for (Document report : List.of(ada, bo)) {
      assertThat(report.json()).isEqualTo("{\"mm\":12}");
      assertThat(report.conflicts()).isEmpty();
    }
  }
}
