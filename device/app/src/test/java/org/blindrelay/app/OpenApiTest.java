package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import dev.harrel.jsonschema.ValidatorFactory;
import dev.harrel.jsonschema.providers.GsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.access.Role;
import org.blindrelay.app.api.LocalApi;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.yaml.snakeyaml.Yaml;

/** Holds docs/guides/local-api.yaml to the routes, to the keys that they take, and to answers. */
class OpenApiTest {
  private static final Path ROOT = Path.of(System.getProperty("blindrelay.root"));
  private static final Pattern KEYS = Pattern.compile("is unknown here; use \\[(.*)]");
  private static final String DOCUMENT = "/spaces/{space}/documents/{document}";

  /** By method and path. */
  private final Map<String, JsonObject> operations = new TreeMap<>();

  private JsonObject description;
  private Ship ship;
  private String signOff;
  private String head;
  private String form;

  @BeforeEach
  void sail(@TempDir Path dir) throws IOException {
    Object parsed = new Yaml().load(Files.readString(ROOT.resolve("docs/guides/local-api.yaml")));
    description = new Gson().toJsonTree(parsed).getAsJsonObject();
    for (String path : description.getAsJsonObject("paths").keySet()) {
      Map<String, JsonElement> item =
          description.getAsJsonObject("paths").getAsJsonObject(path).asMap();
      for (String method : List.of("GET", "PUT", "POST", "DELETE")) {
        if (item.get(method.toLowerCase(Locale.ROOT)) instanceof JsonObject operation) {
          operations.put(method + " " + path, operation);
        }
      }
    }
    ship = new Ship(dir);
    Form thickness = Form.parse(Files.readString(ROOT.resolve("example/forms/thickness.json")));
    ship.shipmate.space(Ship.SPACE).forms().publish(thickness);
    form = thickness.id();
    Document survey = ship.theirs("survey");
    survey.put("{\"hull\": \"sound\", \"rows\": []}");
    survey.attach("photo", new byte[] {1});
    signOff = survey.signOffs().sign(survey.heads(), "").id().toString();
    head = survey.heads().get(0).toString();
  }

  @AfterEach
  void dock() {
    ship.close();
  }

  @Test
  void itHasEveryRouteAndNoOther() {
    try (LocalApi api = new LocalApi(ship.shipmate, false, List.of(), on -> {}, on -> {})) {
      assertThat(api.routes().list().stream().map(route -> route.replace(" /v1/", " /")))
          .containsExactlyInAnyOrderElementsOf(operations.keySet());
    }
  }

  /** A route answers an unknown key with those that it knows. */
  @Test
  void itHasTheKeysThatEachTakes() {
    Caller api = serve();
    operations.forEach(
        (name, operation) -> {
          Set<String> query = new TreeSet<>();
          if (operation.has("parameters")) {
            operation
                .getAsJsonArray("parameters")
                .forEach(each -> query.add(each.getAsJsonObject().get("name").getAsString()));
            assertThat(keysIn(send(api, name, "?x=1", name.startsWith("GET") ? "" : "{}")))
                .as(name)
                .isEqualTo(query);
          }
          JsonObject body = schemaOf(operation.get("requestBody"));
          if (!operation.has("requestBody") || (body != null && body.has("properties"))) {
            assertThat(keysIn(send(api, name, "", "{'x': 1}")))
                .as(name)
                .isEqualTo(body == null ? Set.of() : body.getAsJsonObject("properties").keySet());
          }
        });
  }

  @Test
  void answersHaveOnlyWhatItDescribes() {
    Caller api = serve();
    Map<String, String> calls = new TreeMap<>();
    operations.keySet().stream()
        .filter(name -> name.startsWith("GET") && answerOf(name) != null)
        .filter(name -> !name.equals("GET /devices")) // It needs a cluster.
        .forEach(name -> calls.put(name, ""));
    String roster = "{'rows': [{'person': 'inspector', 'device': 'tablet-1'}]}";
    calls.put("POST /roster/plan", roster);
    calls.put("POST /all/query", "");
    calls.put("POST /spaces/{space}/count", "{'by': '$status'}");
    calls.put("POST /spaces/{space}/erasure/plan", "{'documents': ['survey']}");
    calls.put("POST " + DOCUMENT + "/edits", "{'patch': []}");
    calls.put("PUT /all/indexes/{index}", "{'field': '/hull'}");
    calls.put("PUT /spaces/{space}/members/{device}", "{'role': 'reader'}");
    calls.forEach(
        (name, body) -> {
          HttpResponse<String> answer = send(api, name, "", body);
          assertThat(answer.statusCode()).as(name + answer.body()).isEqualTo(200);
          assertThat(faults(answer.body(), answerOf(name))).as(name + answer.body()).isEmpty();
        });
  }

  @Test
  void oneMemberIsAddedAndOneDeviceRevoked() {
    Caller api = serve();
    ship.shipmate.createSpace("borealis");
    String members = "/v1/spaces/borealis/members/";
    api.fails(409, "PUT", members + "nobody", "{'role': 'reader'}", "nobody");
    api.fails(400, "PUT", members + "tablet-1", "{'role': 'owner'}", "reader");
    api.ok("PUT", members + "tablet-1", "{'role': 'reader'}");
    assertThat(ship.shipmate.space("borealis").members())
        .anyMatch(member -> member.name().equals("tablet-1") && member.role() == Role.READER);

    ship.caller().fails(409, "POST", "/v1/devices/admin/revoke", "", "not an administrator");
    JsonObject revoked = api.ok("POST", "/v1/devices/tablet-1/revoke", "{'erase': true}");
    assertThat(revoked.get("saved").getAsBoolean()).isFalse();
    assertThat(faults(revoked.toString(), answerOf("POST /devices/{device}/revoke"))).isEmpty();
    assertThat(ship.shipmate.organization().devices())
        .anyMatch(device -> device.name().equals("tablet-1") && device.revoked());
  }

  private Caller serve() {
    ship.serveShipmate();
    return new Caller(ship.folder.getParent().resolveSibling("admin/app"));
  }

  private HttpResponse<String> send(Caller api, String operation, String query, String body) {
    String[] parts = operation.split(" ", 2);
    String path =
        parts[1]
            .replace("{space}", Ship.SPACE)
            .replace("{document}", "survey")
            .replace("{attachment}", "photo")
            .replace("{device}", "tablet-1")
            .replace("{changes}", head)
            .replace("forms/{id}", "forms/" + form)
            .replace("{id}", signOff)
            .replaceAll("[{}]", "");
    return api.send(parts[0], "/v1" + path + query, body);
  }

  /** Or the answer itself, if it is another. */
  private static Set<String> keysIn(HttpResponse<String> refusal) {
    Matcher keys = KEYS.matcher(refusal.body());
    if (!keys.find()) {
      return Set.of(refusal.body());
    }
    return keys.group(1).isEmpty() ? Set.of() : Set.of(keys.group(1).split(", ", -1));
  }

  private JsonObject answerOf(String operation) {
    return schemaOf(operations.get(operation).getAsJsonObject("responses").get("200"));
  }

  /** Null unless that request or answer is JSON. */
  private JsonObject schemaOf(JsonElement message) {
    JsonElement json =
        message == null
            ? null
            : resolve(message).getAsJsonObject("content").get("application/json");
    return json == null ? null : resolve(json.getAsJsonObject().get("schema"));
  }

  private JsonObject resolve(JsonElement node) {
    JsonObject found = node.getAsJsonObject();
    if (found.has("$ref")) {
      String[] steps = found.get("$ref").getAsString().substring(2).split("/", -1);
      found = description;
      for (String step : steps) {
        found = found.getAsJsonObject(step);
      }
    }
    return found;
  }

  private List<String> faults(String answer, JsonObject schema) {
    JsonObject whole = schema.deepCopy();
    JsonObject named = description.getAsJsonObject("components").getAsJsonObject("schemas");
    forbidOtherKeys(whole);
    named.asMap().values().forEach(OpenApiTest::forbidOtherKeys);
    whole.add("$defs", named);
    return new ValidatorFactory()
            .withJsonNodeFactory(new GsonNode.Factory())
            .validate(whole.toString().replace("#/components/schemas/", "#/$defs/"), answer)
            .getErrors()
            .stream()
            .map(error -> error.getInstanceLocation() + " " + error.getError())
            .toList();
  }

  private static void forbidOtherKeys(JsonElement schema) {
    if (schema.getAsJsonObject().has("properties")) {
      schema.getAsJsonObject().addProperty("additionalProperties", false);
    }
  }
}
