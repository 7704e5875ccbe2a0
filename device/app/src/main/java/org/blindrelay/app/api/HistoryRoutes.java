package org.blindrelay.app.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.app.api.Targets.DOCUMENT;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.Replies;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.Difference;
import org.blindrelay.client.HistoryPage;
import org.blindrelay.client.Revision;
import org.blindrelay.client.Version;
import org.blindrelay.format.Hash;

/** Reading one document's past. */
final class HistoryRoutes {
  private static final int MAX_REVISIONS = 10_000;
  private static final int MAX_VERSIONS = 100;

  /**
   * A page of a history.
   *
   * @param heads the version that showed just before it was read
   * @param tips the changes that no other in that very history follows, held ones too
   * @param values what each of the revisions changed, by its id, if that was asked for
   * @param disputed the pointers of those values that were in conflict, for revisions that have any
   */
  private record Past(
      List<Revision> revisions,
      int total,
      List<Hash> heads,
      List<Hash> tips,
      Map<Hash, List<Difference>> values,
      Map<Hash, List<String>> disputed) {}

  private final Targets targets;

  HistoryRoutes(Targets targets) {
    this.targets = targets;
  }

  void addTo(Routes routes) {
    routes.add("GET", DOCUMENT + "/history", this::history);
    routes.add("GET", DOCUMENT + "/history/{changes}", this::version);
    routes.add(
        "GET",
        DOCUMENT + "/if-admitted",
        call -> whole(targets.document(call).versionIfAdmitted()));
    routes.addStream("POST", DOCUMENT + "/versions", this::versions);
  }

  private Past history(Call call) {
    Fields wanted = call.parameters("skip", "limit", "values");
    int skip = wanted.number("skip", 0, 999_999_999, 0);
    int limit = wanted.number("limit", 1, MAX_REVISIONS, 100);
    List<Hash> heads = targets.document(call).heads();
    HistoryPage page = targets.document(call).historyPage(skip, limit);
    Map<Hash, List<Difference>> values = new LinkedHashMap<>();
    Map<Hash, List<String>> disputed = new LinkedHashMap<>();
    if (wanted.number("values", 0, 1, 0) == 1) {
      page.revisions().forEach(revision -> values.put(revision.id(), List.of()));
      targets
          .document(call)
          .historyWithDisputes(
              each -> {
                Hash id = each.revision().id();
                if (values.replace(id, each.values()) != null && !each.disputed().isEmpty()) {
                  disputed.put(id, each.disputed());
                }
              });
    }
    return new Past(page.revisions(), page.total(), heads, page.tips(), values, disputed);
  }

  private Object version(Call call) {
    List<Hash> changes = Targets.changes(List.of(call.name("changes").split(",", -1)));
    Version version = targets.document(call).versionAt(changes);
    return withDisputes(new LinkedHashMap<>(Map.of("value", version.value())), version);
  }

  /** Streams them, so that only one is in memory. */
  private void versions(Call call) throws IOException {
    List<List<Hash>> versions =
        call.fields("at").list("at", HistoryRoutes::changes).orElse(List.of());
    if (versions.isEmpty() || versions.size() > MAX_VERSIONS) {
      throw HttpError.badRequest("\"at\" must list 1 to " + MAX_VERSIONS + " versions");
    }
    OutputStream out = call.stream(Map.of("Content-Type", "application/x-ndjson"));
    try {
      targets.document(call).readVersions(versions, version -> write(version, out));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static Map<String, Object> withDisputes(Map<String, Object> reply, Version version) {
    if (!version.disputed().isEmpty()) {
      reply.put("disputed", version.disputed());
    }
    return reply;
  }

  private static Map<String, Object> whole(Version version) {
    Map<String, Object> line = new LinkedHashMap<>();
    line.put("value", version.value());
    line.put("attachments", version.attachments());
    line.put("deleted", version.deleted());
    return withDisputes(line, version);
  }

  private static void write(Version version, OutputStream out) {
    try {
      out.write((Replies.json(whole(version)) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Hash> changes(JsonElement version) {
    JsonObject named = new JsonObject();
    named.add("at", version);
    return Targets.changes(new Fields(named, "at").texts("at").orElse(List.of()));
  }
}
