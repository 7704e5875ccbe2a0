package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.nio.file.Path;
import org.blindrelay.access.Role;
import org.blindrelay.client.Member;
import org.blindrelay.client.Space;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The calls for head office, on an administrator's device. */
class HeadOfficeTest {
  private Ship ship;
  private Caller office;

  @BeforeEach
  void sail(@TempDir Path dir) {
    ship = new Ship(dir);
    ship.serveShipmate();
    office = new Caller(dir.resolve("admin/app"));
  }

  @AfterEach
  void dock() {
    ship.close();
  }

  @Test
  void oneIndexServesEverySpaceUntilOneIsErased() {
    Caller tablet = ship.caller();
    tablet.ok("PUT", "/v1/all/indexes/words", "{'text': ['']}");
    String search = "{'where': {'index': 'words', 'matches': 'crack'}}";
    ship.ours("survey").put("{\"hull\": \"cracked\"}");
    assertThat(tablet.ok("POST", "/v1/all/query", search).get("total").getAsInt()).isOne();
    String token = tablet.get("/v1/all/changes").get("token").getAsString();

    Space borealis = ship.shipmate.createSpace("borealis");
    borealis.add("tablet-1", Role.READER);
    borealis.document("survey").put("{\"weld\": \"cracks\"}");
    ship.meet();
    assertThat(tablet.ok("POST", "/v1/all/count", "{'by': '$space'}").getAsJsonArray("groups"))
        .hasSize(2);
    assertThat(tablet.get("/v1/all/changes?token=" + token).getAsJsonArray("documents"))
        .singleElement()
        .asString()
        .contains("\"space\":\"borealis\"", "cracks", "\"name\":\"admin\"");

    borealis.withoutSync().remove("tablet-1");
    ship.meet(ship.shipmate, ship.tablet);
    ship.meet();
    ship.tablet.space("borealis").erase(true);
    assertThat(tablet.ok("POST", "/v1/all/query", search).get("total").getAsInt()).isOne();
    assertThat(tablet.get("/v1/all/changes?token=" + token).toString())
        .contains("\"restarted\":true")
        .doesNotContain("cracks");
  }

  @Test
  void aRosterIsPlannedAndAppliedAndALeaverIsRevoked() {
    String rows =
        "'rows': [{'person': 'p', 'device': 'tablet-1', 'team': 'south'},"
            + " {'team': 'south', 'space': 'borealis', 'role': 'writer'}]";
    JsonObject plan = office.ok("POST", "/v1/roster/plan", "{" + rows + "}");
    assertThat(plan.get("steps").toString()).contains("\"remove\"", "\"create_space\"");
    String confirmed = "{" + rows + ", 'confirm': " + plan.get("code");
    office.fails(
        409,
        "POST",
        "/v1/roster/apply",
        "{" + rows + ", 'confirm': 'yes', 'offline': true}",
        "Plan it again");
    office.ok("PUT", "/v1/online", "{'online': false}");
    office.fails(409, "POST", "/v1/roster/apply", confirmed + "}", "could not sync first");
    office.ok("POST", "/v1/roster/apply", confirmed + ", 'offline': true}");
    assertThat(ship.shipmate.space("aurora").members()).map(Member::name).containsExactly("admin");
    office.ok("POST", "/v1/people/p/rename", "{'name': 'q'}");
    assertThat(office.get("/v1/teams").toString()).contains("[\"q\"]", "{\"borealis\":\"writer\"}");
    assertThat(office.ok("POST", "/v1/people/q/revoke", "").toString()).contains("tablet-1");
    assertThat(office.get("/v1/people").getAsJsonArray("people")).isEmpty();
    office.fails(400, "POST", "/v1/roster/plan", "{}", "rows");
    office.fails(400, "POST", "/v1/roster/plan", "{'rows': [{'device': 'd'}]}", "needs a person");
    ship.caller().fails(409, "GET", "/v1/people", "", "not an administrator");
  }
}
