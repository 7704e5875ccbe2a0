package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.nio.file.Path;
import org.blindrelay.client.Changes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureApiTest {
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
      admin.ok("POST", ERASURE + "request", "{'documents': ['memo']}");
      admin.ok("POST", ERASURE + "withdraw", "");
      assertThat(admin.ok("POST", ERASURE + "plan", "").getAsJsonArray("documents")).isEmpty();
      admin.ok("POST", ERASURE + "request", "{'documents': ['memo']}");
      JsonObject plan = admin.ok("POST", ERASURE + "plan", "");
      assertThat(plan.toString()).contains("\"name\":\"memo\"", "\"attachments\":1");
      ship.theirs("memo").edit(edit -> edit.set("/more", "since the plan"));
      admin.fails(409, "POST", ERASURE + "confirm", confirmation(ship, plan), "nothing was erased");
      admin.ok(
          "POST", ERASURE + "confirm", confirmation(ship, admin.ok("POST", ERASURE + "plan", "")));
      ship.meet();

      tablet.fails(404, "GET", MEMO, "", "erased for good");
      tablet.fails(409, "PUT", MEMO, "{}", "erased for good");
      assertThat(ship.tablet.attachmentProgress().storedBytes()).isZero();
      Changes feed = ship.tablet.space(Ship.SPACE).changes(token, 10);
      assertThat(feed.restarted()).isTrue();
      assertThat(feed.documents()).isEmpty();
    }
  }

  private static String confirmation(Ship ship, JsonObject plan) {
    JsonObject body = new JsonObject();
    body.add("confirm", plan.get("code"));
    body.addProperty("recovery", ship.shipmate.organization().exportRecoveryKey());
    return body.toString();
  }
}
