package org.blindrelay.client.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.blindrelay.client.Changes;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Group;
import org.blindrelay.client.Index;
import org.blindrelay.client.Listener;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.Watch;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Json;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries and listeners through the public API, on a real store. */
class QueryTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  @TempDir Path home;
  private Device device;
  private Space space;

  @BeforeEach
  void open() {
    device = Internals.createOrganization(home, KEY, "Tidewater", OPTIONS);
    space = device.createSpace("aurora");
    space.declare(Index.text("words"));
  }

  @AfterEach
  void close() {
    device.close();
  }

  private void reopen() {
    device.close();
    device = Device.open(home, KEY, OPTIONS);
    space = device.space("aurora");
  }

  private void note(String name, String text) {
    JsonObject value = new JsonObject();
    value.addProperty("text", text);
    space.document(name).put(value);
  }

  private List<String> search(String text) {
    return names(space.query(Query.all().where(Filter.matches("words", text))));
  }

  private static List<String> names(QueryResult result) {
    return result.rows().stream().map(QueryResult.Row::name).toList();
  }

  @Test
  void searchFoldsCaseAccentsAndWidthAndFindsPartsOfUnspacedText() {
    note("1", "Straße in Tromsø, CAFÉ İzmir ΟΔΟΣ Ёлка");
    note("2", "船体検査でバルブの腐食 🚢");
    note("3", "ｆｒａｍｅ１２ co\u00adoperate हिन्दी 선체검사 مُهَنْدِس");
    for (String typed :
        List.of("STRASSE", "tromso", "cafe\u0301", "izm", "οδος", "елк", "caf str")) {
      assertThat(search(typed)).as(typed).containsExactly("1");
    }
    for (String typed : List.of("検査", "体", "腐食", "食", "ﾊﾞﾙﾌﾞ", "🚢")) {
      assertThat(search(typed)).as(typed).containsExactly("2");
    }
    for (String typed : List.of("frame12", "cooperate", "हिन्", "선체", "مهندس")) {
      assertThat(search(typed)).as(typed).containsExactly("3");
    }
    note("4", "東京から京都へ");
    assertThat(search("東京 京都へ")).containsExactly("4");
    for (String typed : List.of("rasse", "東京都", "船検", "ハルフ", "हन", "cafe frame12")) {
      assertThat(search(typed)).as(typed).isEmpty();
    }
  }

  @Test
  void aFieldIsOneValueHoweverItsAccentsWereTyped() {
    space.declare(Index.field("text", "/text"));
    note("composed", "\u00c5lesund caf\u00e9");
    note("decomposed", "A\u030alesund cafe\u0301");
    note("mixed", "\u00c5lesund cafe\u0301");
    assertThat(
            names(space.query(Query.all().where(Filter.equal("text", "A\u030alesund caf\u00e9")))))
        .hasSize(3);
    assertThat(names(space.query(Query.all().where(Filter.startsWith("text", "A"))))).isEmpty();
    assertThat(space.countBy("text", Filter.all())).hasSize(1);
  }

  @Test
  void whatAUserTypesIsNeverSyntax() {
    note("1", "rust OR \"pitting\" NEAR(hull*)");
    note("2", "rust");
    assertThat(search("rust OR")).containsExactly("1");
    assertThat(search("\"pitting -near:(")).containsExactly("1");
    assertThat(search("*")).isEmpty();
    assertThat(search("'; DROP TABLE x; --")).isEmpty();
    assertThat(search(" ")).containsExactly("1", "2");
  }

  @Test
  void aStarReachesIntoEveryItemOfAList() {
    space.declare(Index.field("severity", "/findings/*/severity"));
    space
        .document("a")
        .put("{\"findings\":[{\"severity\":2},{\"severity\":2.0},{\"severity\":1e2}]}");
    space.document("b").put("{\"findings\":[]}");
    assertThat(space.countBy("severity", Filter.all()))
        .map(group -> group.value() + " " + group.count())
        .containsExactly("null 1", "2 1", "100 1");
    assertThat(space.countBy(Index.STATUS, Filter.all()))
        .containsExactly(new Group(Json.parse("\"on_device\""), 2, 0));
  }

  @Test
  void reopeningReadsNoDocumentAndAnEditOnlyItsOwn() {
    for (int i = 0; i < 300; i++) {
      note("report " + i, "hull " + i);
    }
    assertThat(search("hull 299")).hasSize(1);
    reopen();
    assertThat(search("hull 298")).hasSize(1);
    assertThat(space.documents()).hasSize(300);
    assertThat(Internals.core(device).documents().changesDecrypted()).isZero();
    note("report 7", "keel");
    reopen();
    assertThat(search("keel")).containsExactly("report 7");
    assertThat(Internals.core(device).documents().changesDecrypted()).isEqualTo(2);
  }

  @Test
  void aFurtherIndexIsBuiltWithoutReadingDocuments() {
    for (int i = 0; i < 300; i++) {
      note("report " + i, "hull " + i);
    }
    assertThat(search("hull 299")).hasSize(1);
    reopen();
    space.declare(Index.field("text", "/text"));
    assertThat(names(space.query(Query.all().where(Filter.equal("text", "hull 7")))))
        .containsExactly("report 7");
    assertThat(Internals.core(device).documents().changesDecrypted()).isZero();
  }

  @Test
  void noFileShowsAValueATermOrAnIndex() throws IOException {
    space.declare(Index.field("markerindex", "/markerfield"));
    for (int i = 0; i < 500; i++) {
      space
          .document("markername" + i)
          .put("{\"markerfield\": \"markervalue" + i + " markerword\"}");
    }
    assertThat(search("markerw")).hasSize(Query.DEFAULT_LIMIT);
    space.changes(null, 10);
    try (Stream<Path> files = Files.list(home)) {
      for (Path file : files.filter(each -> !each.endsWith("lock")).toList()) {
        assertThat(Files.readString(file, ISO_8859_1)).as("%s", file).doesNotContain("arker");
      }
    }
  }

  @Test
  void theReadableKeysAreTheSameWhateverTheValuesAndTheirOrder() {
    space.declare(Index.field("text", "/text"));
    Stream.of("a", "b", "c").forEach(name -> note(name, name));
    search("a");
    List<String> before = catalogKeys();
    Stream.of("a", "b", "c").forEach(name -> note(name, name.equals("a") ? "z" : "same"));
    assertThat(search("z")).containsExactly("a");
    assertThat(catalogKeys()).isNotEmpty().isEqualTo(before);
  }

  @Test
  void anEntryThatGrowsAndShrinksLeavesNoOldCopy() {
    space.declare(Index.field("text", "/text"));
    note("1", "a");
    search("a");
    List<String> before = catalogKeys();
    note("1", "rust ".repeat(100));
    assertThat(search("rust")).containsExactly("1");
    assertThat(space.query(Query.all()).rows().get(0).value())
        .isEqualTo(space.document("1").read());
    assertThat(catalogKeys()).hasSize(before.size() + 1);
    note("1", "b");
    assertThat(search("rust")).isEmpty();
    assertThat(catalogKeys()).isEqualTo(before);
  }

  private List<String> catalogKeys() {
    List<String> keys = new ArrayList<>();
    byte[] prefix = SpaceReader.catalogKey(space.id()).toBytes();
    Engine engine = Internals.core(device).verifiedStore().store().engine();
    engine.scan(
        Engine.Table.PRIVATE, prefix, (key, value) -> keys.add(new String(key, ISO_8859_1)));
    return keys;
  }

  @Test
  void anyRottenRowOfTheCatalogIsMadeAnew() {
    note("1", "hull");
    search("hull");
    for (String key : catalogKeys()) {
      device.close();
      try (Engine file = SqliteEngine.open(home.resolve("store.db"), false)) {
        file.write(new Batch().put(Engine.Table.PRIVATE, key.getBytes(ISO_8859_1), new byte[40]));
      }
      reopen();
      note("1", "hull " + key.hashCode());
      assertThat(search("hull " + key.hashCode())).containsExactly("1");
    }
  }

  @Test
  void badQueriesAreRefusedPlainly() {
    note("1", "a");
    note("2", "b");
    String next = space.query(Query.all().limit(1)).next();
    Map<String, Runnable> refused =
        Map.of(
            "only words", () -> space.query(Query.all().orderBy("due")),
            "no field index", () -> space.countBy("words", Filter.all()),
            "no text index", () -> space.query(Query.all().where(Filter.matches(Index.NAME, ""))),
            "in this order", () -> space.query(Query.all().orderBy(Index.STATUS).after(next)),
            "no page", () -> space.query(Query.all().after("!")),
            "no token", () -> space.changes("12", 10),
            "JSON Pointer", () -> Index.field("due", "due"),
            "half of a", () -> space.query(Query.all().where(Filter.equal(Index.NAME, "\ud83d"))),
            "1024", () -> search("x".repeat(1025)),
            "edit function", () -> space.document("1").edit(edit -> space.documents()));
    refused.forEach(
        (words, call) ->
            assertThatThrownBy(call::run)
                .isInstanceOf(BlindrelayException.class)
                .hasMessageContaining(words));
    assertThat(search("a")).containsExactly("1");
  }

  @Test
  void aWatchHearsOnlyOfChangesToItsResult() throws InterruptedException {
    BlockingQueue<List<String>> heard = new LinkedBlockingQueue<>();
    BlockingQueue<Changes> all = new LinkedBlockingQueue<>();
    Watch watch =
        space.watch(Query.all().where(Filter.matches("words", "rust")), r -> heard.add(names(r)));
    space.listen(all::add);
    assertThat(next(heard)).isEmpty();
    note("other", "keel");
    assertThat(next(all).documents())
        .containsExactly(new DocumentChange("other", true, DocumentStatus.ON_DEVICE));
    note("1", "rusty");
    assertThat(next(heard)).containsExactly("1");
    next(all);
    watch.close();
    space.document("1").delete();
    assertThat(next(all).documents()).map(DocumentChange::exists).containsExactly(false);
    assertThat(heard).isEmpty();
  }

  @Test
  void aListenerResumesAfterARestartAndGetsAgainWhatItFailedOn() throws InterruptedException {
    note("seen", "");
    String token = space.changes(null, 10).token();
    note("missed", "");
    reopen();
    BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
    AtomicBoolean fails = new AtomicBoolean(true);
    space.listen(
        token,
        new Listener<>() {
          @Override
          public void changed(Changes news) {
            if (fails.getAndSet(false)) {
              throw new IllegalStateException("busy");
            }
            heard.add(news.documents().stream().map(DocumentChange::name).toList());
          }

          @Override
          public void failed(RuntimeException cause) {
            heard.add(cause.getMessage());
          }
        });
    assertThat(next(heard)).isEqualTo("busy");
    note("new", "");
    assertThat(next(heard)).isEqualTo(List.of("missed", "new"));
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T next = queue.poll(60, TimeUnit.SECONDS);
    assertThat(next).as("the listener hangs").isNotNull();
    return next;
  }
}
