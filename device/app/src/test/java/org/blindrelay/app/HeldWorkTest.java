package org.blindrelay.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.ImportOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldWorkTest {
  private static final String DOCS = "/v1/spaces/aurora/documents/";

  @Test
  void aDocumentNamesItsHeldEditsAndAnAdministratorRestoresThemInOneCall(@TempDir Path dir) {
    try (Ship ship = new Ship(dir)) {
      ship.ours("survey").put("{\"weld\": \"sound\"}");
      ship.meet();
      ship.ours("survey").put("{\"weld\": \"CRACKED\"}");
      ship.ours("new").put("{}");
      ship.shipmate.space(Ship.SPACE).withoutSync().remove("tablet-1");
      ship.shipmate.space(Ship.SPACE).add("tablet-1", Role.WRITER);
      ship.meet();

      Caller writer = ship.caller();
      JsonObject view = writer.get(DOCS + "survey");
      assertThat(view.get("value").toString()).contains("sound");
      assertThat(view.get("held").toString()).contains("\"author\":\"tablet-1\",\"changes\":1");
      writer.fails(404, "GET", DOCS + "new", "", "1 edit by tablet-1 is held");
      String seen =
          "{'bundles': ["
              + view.getAsJsonArray("held").get(0).getAsJsonObject().get("bundle")
              + "]";
      String all = seen + ", 'other_documents': true}";
      assertThat(writer.send("POST", DOCS + "survey/admit", all).body()).contains("role 'admin'");

      ship.serveShipmate();
      Caller admin = new Caller(dir.resolve("admin").resolve("app"));
      admin.fails(400, "POST", DOCS + "survey/admit", "", "bundles");
      admin.fails(409, "POST", DOCS + "survey/admit", seen + "}", "new: create");
      admin.ok("POST", DOCS + "survey/admit", all);
      ship.meet();
      view = writer.get(DOCS + "survey");
      assertThat(view.get("value").toString()).contains("CRACKED");
      assertThat(view.getAsJsonArray("held")).isEmpty();
    }
  }

  // signal-9
  @Test
  void everyListOfASpaceThatIsNotFollowedWarnsAsAQueryDoes(@TempDir Path dir) {
    try (Ship ship = new Ship(dir)) {
      ship.shipmate.space(Ship.SPACE).unfollow();
      ship.serveShipmate();
      Caller admin = new Caller(dir.resolve("admin").resolve("app"));
      var warnings = admin.ok("POST", "/v1/spaces/aurora/query", "{}").getAsJsonArray("warnings");
      assertThat(warnings).isNotEmpty();
      Map.of("deleted", "{}", "held", "{}", "count", "{'by': '$status'}")
          .forEach(
              (route, body) ->
                  assertThat(admin.ok("POST", "/v1/spaces/aurora/" + route, body).get("warnings"))
                      .isEqualTo(warnings));
    }
  }

  @Test
  void aRefusalListsTheEditsThatComeWithTheEarlierPartsOfAnImport(@TempDir Path dir) {
    try (Ship ship = new Ship(dir)) {
      ship.meet();
      for (int n = 0; n < 60; n++) {
        ship.ours("tank-" + n).put("{\"verdict\": \"sound\"}");
      }
      Random random = new Random(1);
      for (String name : List.of("a", "b", "c")) {
        JsonObject value = new JsonObject();
        for (int n = 0; n < 90; n++) {
          value.addProperty("f" + n, new BigInteger(40_000, random).toString(16));
        }
        byte[] line = ("{\"name\": \"" + name + "\", \"value\": " + value + "}").getBytes(UTF_8);
        ship.tablet
            .space(Ship.SPACE)
            .importJsonLines(new ByteArrayInputStream(line), ImportOptions.defaults());
      }
      ship.shipmate.space(Ship.SPACE).withoutSync().remove("tablet-1");
      ship.shipmate.space(Ship.SPACE).add("tablet-1", Role.WRITER);
      ship.meet();

      ship.serveShipmate();
      Caller admin = new Caller(dir.resolve("admin").resolve("app"));
      List<String> bundles =
          ship.shipmate.space(Ship.SPACE).document("c").held().stream()
              .map(each -> "'" + each.bundle() + "'")
              .toList();
      assertThat(admin.send("POST", DOCS + "c/admit", "{'bundles': " + bundles + "}").body())
          .contains("nothing was admitted", "tank-0:", "tank-59:");
    }
  }
}
