package org.blindrelay.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.client.Changes;
import org.blindrelay.client.CsvOptions;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Erasures;
import org.blindrelay.client.Filter;
import org.blindrelay.client.ImportOptions;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.Space;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.store.Engine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureApiTest {
  private static final String ALL = "{'pending': true}";
  private static final String ERASURE = "/v1/spaces/aurora/erasure/";
  private static final String MEMO = "/v1/spaces/aurora/documents/memo";

  @Test
  void anAdminRequestsAndTheRecoveryKeyConfirms(@TempDir Path dir) {
    try (Ship ship = new Ship(dir)) {
      Caller tablet = ship.caller();
      tablet.ok("PUT", MEMO, "{'note': 'private'}");
      ship.ours("memo").attach("scan", new byte[300_000]);
      ship.meet();
      ship.serveShipmate();
      Caller admin = new Caller(dir.resolve("admin").resolve("app"));
      String token = ship.tablet.space(Ship.SPACE).changes(null, 10).token();

      tablet.fails(409, "POST", ERASURE + "request", "{'documents': ['memo']}", "admin");
      admin.fails(400, "POST", ERASURE + "plan", "{'documents': []}", "is empty");
      admin.fails(400, "POST", ERASURE + "plan", "", "pending");
      admin.fails(400, "POST", ERASURE + "withdraw", "", "pending");
      admin.ok("POST", ERASURE + "request", "{'documents': ['memo']}");
      admin.ok("POST", ERASURE + "withdraw", ALL);
      assertThat(admin.ok("POST", ERASURE + "plan", ALL).getAsJsonArray("documents")).isEmpty();
      admin.ok("POST", ERASURE + "request", "{'documents': ['memo']}");
      JsonObject plan = admin.ok("POST", ERASURE + "plan", ALL);
      assertThat(plan.toString()).contains("\"name\":\"memo\"", "\"attachments\":1");
      ship.theirs("memo").edit(edit -> edit.set("/more", "since the plan"));
      admin.fails(409, "POST", ERASURE + "confirm", confirmation(ship, plan), "nothing was erased");
      admin.ok(
          "POST", ERASURE + "confirm", confirmation(ship, admin.ok("POST", ERASURE + "plan", ALL)));
      ship.meet();

      tablet.fails(404, "GET", MEMO, "", "erased for good");
      tablet.fails(409, "PUT", MEMO, "{}", "erased for good");
      assertThat(ship.tablet.attachmentProgress().storedBytes()).isZero();
      Changes feed = ship.tablet.space(Ship.SPACE).changes(token, 10);
      assertThat(feed.restarted()).isFalse();
      assertThat(feed.documents())
          .containsExactly(new DocumentChange("memo", false, DocumentStatus.SAVED, true));

      Space space = ship.tablet.space(Ship.SPACE);
      var sheet = new ByteArrayInputStream("ref\nmemo\na".getBytes(UTF_8));
      assertThat(
              space
                  .spreadsheets()
                  .importDocuments(null, sheet, CsvOptions.keyedBy("ref"))
                  .problems())
          .singleElement()
          .asString()
          .contains("line=2", "'memo' was erased");
      var lines =
          new ByteArrayInputStream(
              "{\"name\":\"memo\",\"value\":{}}\n{\"name\":\"b\",\"value\":{}}\n".getBytes(UTF_8));
      assertThat(space.importJsonLines(lines, ImportOptions.defaults()).refused()).isEqualTo(1);
      assertThat(space.documents()).containsExactly("a", "b");
    }
  }

  @Test
  void aMembersStoreKeepsNoNameAndNoIndexedWord(@TempDir Path dir) {
    try (Ship ship = new Ship(dir)) {
      Space space = ship.tablet.space(Ship.SPACE);
      space.declare(Index.text("words"));
      ship.theirs("cookmedical").put("{\"note\": \"has tuberculosis\"}");
      ship.theirs("survey").put("{\"note\": \"has rust\"}");
      ship.meet();
      Query both = Query.all().where(Filter.matches("words", "has"));
      assertThat(space.query(both).total()).isEqualTo(2);
      assertThat(wordsIn(ship.tablet)).hasSize(2);

      Erasures erasures = ship.shipmate.space(Ship.SPACE).erasures();
      List<String> names = List.of("cookmedical");
      erasures.confirm(
          names,
          erasures.plan(names).code(),
          ship.shipmate.organization().exportRecoveryKey(),
          null);
      ship.meet();

      assertThat(wordsIn(ship.tablet)).isEmpty();
      assertThat(ship.tablet.space(Ship.SPACE).query(both).total()).isEqualTo(1);
    }
  }

  @Test
  void aPlanRefusesWhatHasChangedOrIsDisputed(@TempDir Path dir) {
    try (Ship ship = new Ship(dir)) {
      ship.theirs("memo").put("{\"year\": 2015}");
      ship.meet();
      ship.serveShipmate();
      Caller admin = new Caller(dir.resolve("admin").resolve("app"));
      Supplier<String> judged =
          () ->
              "{'judged': [{'name': 'memo', 'heads': "
                  + admin.ok("GET", MEMO, "").get("heads")
                  + "}]}";
      String old = judged.get();
      assertThat(admin.ok("POST", ERASURE + "plan", old).getAsJsonArray("documents")).hasSize(1);
      ship.theirs("memo").put("{\"year\": 2016}");
      ship.ours("memo").overwrite("{\"year\": 2026}");
      ship.meet();
      admin.fails(409, "POST", ERASURE + "plan", old, "not at the version");
      admin.fails(409, "POST", ERASURE + "plan", judged.get(), "open conflict");
    }
  }

  @Test
  void aDeletionHidesNoDisputeFromAPlan(@TempDir Path dir) {
    try (Ship ship = new Ship(dir)) {
      Document memo = ship.theirs("memo");
      memo.put("{\"year\": 2024}");
      ship.meet();
      memo.put("{\"year\": 2019}");
      ship.ours("memo").overwrite("{\"year\": 2026}");
      ship.meet();
      var deleted = List.of(memo.delete());
      Erasures erasures = ship.shipmate.space(Ship.SPACE).erasures();
      assertThatThrownBy(() -> erasures.plan(Map.of("memo", deleted)))
          .hasMessageContaining("memo has an open conflict");
      assertThat(memo.isDeleted()).isTrue();
      assertThat(memo.heads()).isEqualTo(deleted);

      memo.restore();
      memo.resolve(memo.conflicts().get(0).id(), 0);
      memo.delete();
      assertThat(erasures.plan(Map.of("memo", memo.heads())).documents()).hasSize(1);
    }
  }

  /** The files are encrypted, so this reads every row. */
  private static Set<String> wordsIn(Device device) {
    StringBuilder rows = new StringBuilder();
    Engine engine = Internals.core(device).verifiedStore().store().engine();
    byte[] end = new byte[64];
    Arrays.fill(end, (byte) 0xff);
    for (Engine.Table table : Engine.Table.values()) {
      Internals.core(device)
          .run(
              () ->
                  engine.scan(
                      table,
                      new byte[0],
                      end,
                      (key, value) -> {
                        rows.append(new String(key, ISO_8859_1))
                            .append(new String(value, ISO_8859_1));
                        return true;
                      }));
    }
    return Stream.of("cookmedical", "tuberculosis")
        .filter(rows.toString()::contains)
        .collect(toSet());
  }

  private static String confirmation(Ship ship, JsonObject plan) {
    JsonObject body = new JsonObject();
    body.add("confirm", plan.get("code"));
    body.addProperty("pending", true);
    body.addProperty("recovery", ship.shipmate.organization().exportRecoveryKey());
    return body.toString();
  }
}
