package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.io.ByteArrayInputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.app.http.Call;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LocalApiTest {
  private static final String SPACE = "/v1/spaces/aurora";
  private static final String DOCS = SPACE + "/documents/";

  private static Ship ship;
  private final Caller api = ship.caller();

  @BeforeAll
  static void sail(@TempDir Path dir) {
    ship = new Ship(dir);
  }

  @AfterAll
  static void dock() {
    ship.close();
  }

  @Test
  void aValueThatTheCallerHasIsNotSentAgain() {
    String log = "/v1/spaces/aurora/documents/log";
    String change = api.ok("PUT", log, "{'n': 1}").get("change").getAsString();
    assertThat(api.ok("GET", log + "?have=" + change, "").get("value").isJsonNull()).isTrue();
    api.ok("PUT", log + "?seen=" + change, "{'n': 2}");
    assertThat(api.ok("GET", log + "?have=" + change, "").get("value")).hasToString("{\"n\":2}");
  }

  // davit-3
  @Test
  void ofSeveralCallersThatCreateOneNameAtOnceOnlyOneDoes() {
    ExecutorService callers = Executors.newFixedThreadPool(4);
    for (int round = 0; round < 25; round++) {
      String path = DOCS + "raced-" + round;
      List<CompletableFuture<Integer>> statuses =
          IntStream.range(0, 4)
              .mapToObj(
                  n ->
                      CompletableFuture.supplyAsync(
                          () -> api.send("PUT", path, "{'by': " + n + "}").statusCode(), callers))
              .toList();
      assertThat(statuses)
          .map(CompletableFuture::join)
          .containsExactlyInAnyOrder(200, 409, 409, 409);
    }
    callers.shutdown();
  }

  // plumb-1
  @Test
  void aWriteThatDependsOnAVersionMustNameIt() {
    String path = DOCS + "blind";
    String first = "{'verdict': 'fit', 'berth': 1, 'tanks': [{'mm': 12}], 'by': {'7': 'x'}}";
    String read = api.ok("PUT", path, first).get("change").getAsString();
    api.ok("PUT", path, first);
    ship.meet();
    ship.theirs("blind").edit(edit -> edit.set("/verdict", "unsafe"));
    ship.theirs("blind").edit(edit -> edit.insert("/tanks", 0, new JsonPrimitive("fore")));
    ship.meet();

    String second = first.replace("'berth': 1", "'berth': 7");
    api.fails(409, "PUT", path, second, "?seen=");
    for (String step :
        List.of(
            "{'op': 'replace', 'path': '/tanks/0', 'value': 9}",
            "{'op': 'copy', 'from': '/tanks/1/mm', 'path': '/berth'}",
            "{'op': 'move', 'from': '/tanks', 'path': '/t'}, {'op': 'remove', 'path': '/t/0'}",
            "{'op': 'move', 'from': '/tanks', 'path': '/by'}, {'op': 'remove', 'path': '/by/0'}",
            "{'op': 'splice', 'path': '/verdict', 'at': 1, 'delete': 1}",
            "{'op': 'replace', 'path': '', 'value': {}}")) {
      api.fails(409, "POST", path + "/edits", "{'patch': [" + step + "]}", "which version");
    }
    api.ok("PUT", path + "?seen=" + read, second);
    String byName =
        "{'op': 'add', 'path': '/tanks/-', 'value': 1}, {'op': 'remove', 'path': '/by/7'}";
    api.ok("POST", path + "/edits", "{'patch': [" + byName + "]}");
    assertThat(ship.ours("blind").json().replace('"', '\''))
        .isEqualTo("{'berth':7,'by':{},'tanks':['fore',{'mm':12},1],'verdict':'unsafe'}");

    String removal = "{'seen': 'latest', 'patch': [{'op': 'remove', 'path': '/tanks/0'}]}";
    api.ok("POST", path + "/edits", removal);
    assertThat(ship.ours("blind").json()).doesNotContain("fore");
    api.ok("PUT", path + "?seen=latest", "{}");
    assertThat(ship.ours("blind").json()).isEqualTo("{}");
  }

  // plumb-2
  @Test
  void aDisputedValueIsRefusedAsCsvAndMarkedOnceDeleted() {
    ship.ours("gauges").put("{\"rows\":[{\"note\":\"Plate 12 mm.\"}],\"dry\":[{\"n\":1}]}");
    ship.meet();
    ship.ours("gauges").edit(edit -> edit.splice("/rows/0/note", 6, 2, "9"));
    ship.theirs("gauges").edit(edit -> edit.splice("/rows/0/note", 6, 2, "8"));
    ship.meet();

    api.fails(409, "GET", DOCS + "gauges/csv?table=/rows", "", "has a conflict");
    api.fails(409, "POST", SPACE + "/query/csv", "{}", "has a conflict");
    assertThat(api.send("GET", DOCS + "gauges/csv?table=/dry", "").statusCode()).isEqualTo(200);
    ship.ours("gauges").delete();
    assertThat(api.ok("POST", SPACE + "/deleted", "{}").getAsJsonArray("rows"))
        .map(JsonElement::toString)
        .filteredOn(row -> row.contains("gauges"))
        .singleElement()
        .asString()
        .contains("\"has_conflicts\":true");
  }

  @Test
  void theStatusHasTheFormatLevel() {
    assertThat(api.get("/v1/status").get("format_level").getAsString()).isEqualTo("0.7");
  }

  @Test
  void aDocumentKeepsAnyNameAndEveryDigit() {
    String path = DOCS + "a%2Fb%20+%C3%A5%3F";
    api.ok("PUT", path, "{'n': 12345678901234567890.10, 'gone': null}");
    api.ok("POST", path + "/edits", "{'patch': [{'op': 'add', 'path': '/s', 'value': '<é>'}]}");
    String json = "{\"gone\":null,\"n\":12345678901234567890.10,\"s\":\"<é>\"}";
    assertThat(ship.ours("a/b +å?").json()).isEqualTo(json);
    assertThat(api.send("GET", path, "").body()).contains(json, "\"status\":\"on_device\"");
  }

  @Test
  void anEditOfTheVersionSeenMergesAndIsMadeOnceWhenRepeated() {
    api.ok("PUT", DOCS + "race", "{'notes': 'hull sound', 'bow': '?'}");
    JsonElement seen = api.get(DOCS + "race").get("heads");
    ship.meet();
    ship.theirs("race").edit(edit -> edit.splice("/notes", 0, 0, "The "));
    ship.theirs("race").edit(edit -> edit.set("/bow", "pitted"));
    ship.meet();

    String edit =
        """
        {'seen': %s, 'repeat': true, 'patch': [
          {'op': 'splice', 'path': '/notes', 'at': 5, 'insert': 'is '},
          {'op': 'replace', 'path': '/bow', 'value': 'sound'}]}"""
            .formatted(seen);
    assertThat(api.ok("POST", DOCS + "race/edits", edit))
        .isEqualTo(api.ok("POST", DOCS + "race/edits", edit));
    JsonObject view = api.get(DOCS + "race");
    assertThat(view.get("value").toString()).containsAnyOf("\"hull is sound", "The hull sound");
    assertThat(view.get("conflicts").toString())
        .contains("\"The hull is sound\"", "/bow", "admin", "tablet-1");

    String id = column(view, "conflicts", "id").get(0);
    api.ok("POST", DOCS + "race/resolve", "{'conflict': '" + id + "', 'choice': 1}");
    JsonObject settled = api.get(DOCS + "race");
    assertThat(column(settled, "conflicts", "pointer")).containsExactly("/notes");
    assertThat(settled.get("value")).isNotEqualTo(view.get("value"));
  }

  @Test
  void twoFilesOfOneNameAreReadByTheNamesInTheirConflict() {
    String path = DOCS + "twins";
    api.ok("PUT", path, "{}");
    ship.meet();
    api.ok("PUT", path + "/attachments/bow.jpg", "1");
    ship.theirs("twins").attach("bow.jpg", new byte[] {'2'});
    ship.meet();
    JsonObject view = api.get(path);
    List<String> files = new ArrayList<>();
    for (JsonElement name : view.getAsJsonArray("attachments")) {
      files.add(api.send("GET", path + "/attachments/" + name.getAsString(), "").body());
    }
    assertThat(files).containsExactlyInAnyOrder("1", "2");
    assertThat(column(view, "conflicts", "kind")).containsExactly("attachment");
    String id = column(view, "conflicts", "id").get(0);
    api.ok("POST", path + "/resolve", "{'conflict': '" + id + "', 'choice': 1}");
    assertThat(api.send("GET", path + "/attachments/bow.jpg", "").body()).isEqualTo(files.get(1));
  }

  @Test
  void historyIsPagedLatestFirstAndLeadsToPastVersions() {
    for (int n = 1; n <= 3; n++) {
      api.ok("PUT", DOCS + "past?seen=latest", "{'n': " + n + "}");
    }
    JsonObject page = api.get(DOCS + "past/history?skip=2&limit=1");
    assertThat(page.get("total").getAsInt()).isEqualTo(3);
    String first = column(page, "revisions", "id").get(0);
    assertThat(api.get(DOCS + "past/history/" + first).toString())
        .isEqualTo("{\"value\":{\"n\":1}}");
  }

  @Test
  void goingBackRestoresTheValueAndTheAttachmentsOnceAndLeavesWhatWasNotSeen() {
    String path = DOCS + "back";
    JsonElement first = api.ok("PUT", path, "{'n': 1}").get("change");
    JsonElement wanted = api.ok("PUT", path + "/attachments/bow", "old").get("change");
    api.ok("PUT", path + "/attachments/bow", "new");
    api.ok("PUT", path + "/attachments/keel", "new");
    api.ok("PUT", path + "?seen=latest", "{'n': 2}");
    JsonElement seen = api.get(path + "/history?limit=1").get("heads");
    api.ok("PUT", path + "?seen=latest", "{'n': 2, 'unseen': true}");

    String back = "{'back_to': [%s], 'seen': %s, 'repeat': true}".formatted(wanted, seen);
    assertThat(api.ok("POST", path + "/edits", back))
        .isEqualTo(api.ok("POST", path + "/edits", back));
    assertThat(ship.ours("back").json()).isEqualTo("{\"n\":1,\"unseen\":true}");
    assertThat(ship.ours("back").attachments()).containsExactly("bow");
    assertThat(api.send("GET", path + "/attachments/bow", "").body()).isEqualTo("old");

    String at = "{'at': [[], [%s], %s, [%s]]}".formatted(first, seen, wanted);
    assertThat(api.send("POST", path + "/versions", at).body().replace('"', '\'').lines())
        .containsExactly(
            "{'value':{},'attachments':[],'deleted':false}",
            "{'value':{'n':1},'attachments':[],'deleted':false}",
            "{'value':{'n':2},'attachments':['bow','keel'],'deleted':false}",
            "{'value':{'n':1},'attachments':['bow'],'deleted':false}");
    api.fails(409, "POST", path + "/versions", "{'at': [['" + "0".repeat(64) + "']]}", "no change");
    api.fails(409, "POST", path + "/edits", "{'back_to': []}", "no version");
  }

  @Test
  void aDeletedDocumentSaysSoAndCanBeRestored() {
    api.ok("PUT", DOCS + "bin", "{'n': 1}");
    api.ok("DELETE", DOCS + "bin", "");
    api.fails(410, "GET", DOCS + "bin", "", "restore");
    api.ok("POST", DOCS + "bin/restore", "");
    assertThat(ship.ours("bin").json()).isEqualTo("{\"n\":1}");
  }

  @Test
  void aRefusedUndoAndAnUnconfirmedGoingBackSayWhy() {
    Document ours = ship.ours("plate");
    ours.put("{\"notes\": \"Plate 12 mm.\"}");
    ship.meet();
    ours.edit(edit -> edit.splice("/notes", 6, 2, "8"));
    ship.theirs("plate").edit(edit -> edit.splice("/notes", 6, 2, "9"));
    ship.meet();
    String mixed = ours.json();
    assertThat(api.send("POST", DOCS + "plate/undo", "").body())
        .contains("\"undo_refused\"", "has a conflict");
    String back = "{'back_to': " + api.get(DOCS + "plate").get("heads");
    ours.resolve(ours.conflicts().get(0).id(), 1);
    assertThat(api.send("POST", DOCS + "plate/edits", back + "}").body())
        .contains("\"unconfirmed\"");
    assertThat(ours.json()).isNotEqualTo(mixed);
    api.ok("POST", DOCS + "plate/edits", back + ", 'confirmed': true}");
    assertThat(ours.json()).isEqualTo(mixed);
  }

  @Test
  void undoTakesBackTheLatestEditOrNamedOnes() {
    api.ok("PUT", DOCS + "oops", "{'a': 1}");
    JsonElement second = api.ok("PUT", DOCS + "oops?seen=latest", "{'a': 2}").get("change");
    api.ok("PUT", DOCS + "oops?seen=latest", "{'a': 2, 'b': 3}");
    api.ok("POST", DOCS + "oops/undo", "");
    assertThat(ship.ours("oops").json()).isEqualTo("{\"a\":2}");
    api.ok("POST", DOCS + "oops/redo", "");
    api.ok("POST", DOCS + "oops/undo", "{'changes': [" + second + "]}");
    assertThat(ship.ours("oops").json()).isEqualTo("{\"a\":1,\"b\":3}");
  }

  @Test
  void attachmentsComeBackByteForByte() {
    api.ok("PUT", DOCS + "album", "{}");
    String path = DOCS + "album/attachments/bow.jpg";
    for (int size : List.of(0, 3_000_000)) {
      byte[] photo = new byte[size];
      new Random(size).nextBytes(photo);
      api.send("PUT", path, BodyPublishers.ofByteArray(photo), BodyHandlers.discarding());
      assertThat(api.send("GET", path, BodyPublishers.noBody(), BodyHandlers.ofByteArray()).body())
          .isEqualTo(photo);
    }
    api.ok("DELETE", path, "");
    api.fails(404, "GET", path, "", "no attachment");
  }

  @Test
  void queriesFilterSortPageAndCount() {
    for (int n = 1; n <= 5; n++) {
      api.ok(
          "PUT",
          DOCS + "tank-" + n,
          "{'depth': %d, 'wet': %b, 'say': 'corroded'}".formatted(n, n > 3));
    }
    api.ok("PUT", SPACE + "/indexes/depth", "{'field': '/depth'}");
    api.ok("PUT", SPACE + "/indexes/wet", "{'field': '/wet'}");
    assertThat(api.ok("PUT", SPACE + "/indexes/words", "{'text': ['']}").toString())
        .contains("wet");
    String query =
        """
        {'where': {'and': [{'index': 'words', 'matches': 'corro'}, {'index': 'depth', 'greater': 1}],
                   'not': {'index': 'depth', 'equal': 4}, 'status': 'on_device'},
         'order_by': 'depth', 'descending': true, 'limit': 2, 'select': ['depth'], 'after': %s}""";
    JsonObject first = api.ok("POST", SPACE + "/query", query.formatted("null"));
    assertThat(column(first, "rows", "name")).containsExactly("tank-5", "tank-3");
    assertThat(first.toString()).doesNotContain("corroded");
    String next = first.get("next").toString();
    JsonObject second = api.ok("POST", SPACE + "/query", query.formatted(next));
    assertThat(column(second, "rows", "name")).containsExactly("tank-2");

    String count = "{'by': 'wet', 'where': {'index': 'wet', 'has': true}}";
    assertThat(column(api.ok("POST", SPACE + "/count", count), "groups", "count"))
        .containsExactlyInAnyOrder("3", "2");
    assertThat(api.ok("DELETE", SPACE + "/indexes/wet", "").toString()).doesNotContain("wet");
    assertThat(ship.ours("tank-5").json()).contains("corroded");
  }

  @Test
  void eventsTellOfAShipmatesEditsAndOfNewSpacesAndTheFeedResumesFromThem() {
    try (Stream<String> stream =
        api.send("GET", "/v1/events", BodyPublishers.noBody(), BodyHandlers.ofLines()).body()) {
      Iterator<String> lines = stream.iterator();
      assertThat(next(lines, "tablet-1")).contains("\"phase\":\"offline\"", "\"role\":\"writer\"");
      ship.theirs("news").put("{\"n\": 1}");
      ship.meet();
      String token = next(lines, "\"news\"").replaceAll(".*\"token\":\"([^\"]*)\".*", "$1");

      ship.ours("later").put("{\"n\": 1}");
      assertThat(column(api.get(SPACE + "/changes?token=" + token), "documents", "name"))
          .containsExactly("later");

      ship.shipmate.createSpace("borealis").add("tablet-1", Role.READER);
      ship.shipmate.space("borealis").document("earlier").put("{}");
      ship.meet();
      ship.ours("later").put("{\"n\": 2}"); // Saves waiting for the heartbeat.
      next(lines, "borealis");
      assertThat(next(lines, "\"earlier\"")).contains("borealis"); // signal-5
      ship.shipmate.space("borealis").document("first").put("{}");
      ship.meet();
      assertThat(next(lines, "\"first\"")).contains("borealis");
    }
    api.fails(
        409, "PUT", "/v1/spaces/borealis/documents/first?seen=latest", "{'n': 1}", "'reader'");
  }

  // signal-7
  @Test
  void eventsFollowASpaceThatGivesUpItsName(@TempDir Path dir) {
    try (Ship other = new Ship(dir);
        Device deputy = other.enrol("deputy")) {
      other.shipmate.organization().promote("deputy");
      other.meet(deputy, other.shipmate);
      deputy.createSpace("deneb").add("tablet-1", Role.WRITER);
      other.meet(other.tablet, deputy);
      other.tablet.space("deneb").document("first").put("{}");
      other.shipmate.organization().revoke("deputy", false);
      try (Stream<String> stream =
          other
              .caller()
              .send("GET", "/v1/events", BodyPublishers.noBody(), BodyHandlers.ofLines())
              .body()) {
        Iterator<String> lines = stream.iterator();
        next(lines, "tablet-1");
        other.shipmate.createSpace("deneb").add("tablet-1", Role.WRITER);
        other.shipmate.space("deneb").document("second").put("{}");
        other.meet();
        Set<String> awaited =
            new HashSet<>(
                Set.of(
                    ".*\"deneb~.*\"first\".*",
                    ".*\"deneb\",.*\"restarted\":true.*",
                    ".*\"deneb\",.*\"second\".*"));
        for (int heartbeats = 0; !awaited.isEmpty() && heartbeats < 12; ) {
          String line = lines.next();
          awaited.removeIf(line::matches);
          heartbeats += line.equals(":") ? 1 : 0;
        }
        assertThat(awaited).isEmpty();
      }
    }
  }

  @Test
  void badRequestsSayWhatIsWrongAndChangeNothing() {
    String doc = DOCS + "safe";
    api.ok("PUT", doc, "{'n': 1}");
    api.fails(400, "PUT", doc, "{'n': ", "malformed");
    api.fails(400, "PUT", doc, "[]", "object");
    api.fails(400, "PUT", doc, "[".repeat(100_000), "deep");
    api.fails(400, "PUT", DOCS + "%FF", "{}", "UTF-8");
    api.fails(400, "POST", doc + "/edits", "{'patch': [], 'sen': []}", "\"sen\" is unknown");
    api.fails(400, "POST", doc + "/edits", "{'patch': [], 'seen': ['ab']}", "64 hex");
    api.fails(400, "POST", doc + "/edits", "{'patch': [], 'repeat': true}", "needs \"seen\"");
    api.fails(400, "GET", doc + "/history?limit=0", "", "from 1 to");
    api.fails(400, "POST", SPACE + "/query", "{'where': {'equal': 1}}", "\"index\" is missing");
    api.fails(400, "POST", SPACE + "/query", "{'where': {'status': 'lost'}}", "on_device");
    api.fails(400, "PUT", "/v1/online", "{'online': 'yes'}", "true or false");
    api.fails(404, "GET", DOCS + "absent", "", "no document");
    api.fails(404, "GET", "/v1/spaces/absent/indexes", "", "no space");
    api.fails(404, "DELETE", doc + "/", "", "no such path");
    api.fails(405, "POST", doc, "", "GET, PUT, DELETE");
    api.fails(409, "POST", SPACE + "/query", "{'order_by': 'absent'}", "absent");
    api.fails(409, "POST", "/v1/sync", "", "offline");
    api.fails(
        409,
        "PUT",
        doc + "?seen=latest",
        "{'n': '" + "x".repeat(300_000) + "'}",
        "nothing was written");
    String half = "{'patch': [{'op': 'remove', 'path': '/n'}, {'op': 'remove', 'path': '/n'}]}";
    api.fails(409, "POST", doc + "/edits", half, "operation 2");

    byte[] endless = new byte[Call.MAX_JSON_BYTES + 1];
    BodyPublisher unmeasured =
        BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(endless));
    assertThat(api.send("PUT", doc, unmeasured, BodyHandlers.ofString()).statusCode())
        .isEqualTo(413);
    assertThat(ship.ours("safe").history()).hasSize(1);
  }

  private static String next(Iterator<String> lines, String text) {
    return Stream.generate(lines::next)
        .filter(line -> line.contains(text))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> column(JsonObject answer, String list, String key) {
    return answer.getAsJsonArray(list).asList().stream()
        .map(row -> row.getAsJsonObject().get(key).getAsString())
        .toList();
  }

  @Test
  void noKeyOfABodyIsIgnored() {
    String path = DOCS + "strict";
    api.ok("PUT", path, "{'notes': 'Coating sound', 'n': 1}");
    for (String step :
        List.of(
            "{'op': 'splice', 'path': '/notes', 'at': 8, 'delete': 5, 'value': 'cracked'}",
            "{'op': 'increment', 'path': '/n', 'by': 1, 'value': 5}")) {
      api.fails(
          409,
          "POST",
          path + "/edits",
          "{'seen': 'latest', 'patch': [" + step + "]}",
          "is unknown");
    }
    for (String end : List.of("/restore", "/redo", "/admit", "/attachments/a/fetch")) {
      api.fails(400, "POST", path + end, "{'only': 1}", "is unknown");
    }
    for (String end : List.of("", "/attachments/a")) {
      api.fails(400, "DELETE", path + end, "{'seen': []}", "is unknown");
    }
    assertThat(ship.ours("strict").history()).hasSize(1);
  }
}
