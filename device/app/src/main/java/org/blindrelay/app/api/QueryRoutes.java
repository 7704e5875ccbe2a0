package org.blindrelay.app.api;

import static org.blindrelay.app.api.Targets.SPACE;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.Space;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;

/** Indexes, queries and the change feed of one space. */
final class QueryRoutes {
  private static final int MAX_ROWS = 1000;
  private static final int USUAL_ROWS = 100;

  private final Targets targets;

  QueryRoutes(Targets targets) {
    this.targets = targets;
  }

  void addTo(Routes routes) {
    routes.add("GET", SPACE + "/indexes", call -> indexes(targets.space(call)));
    routes.add("PUT", SPACE + "/indexes/{index}", this::declare);
    routes.add("DELETE", SPACE + "/indexes/{index}", this::drop);
    Routes queries = routes.with(Load.QUERY);
    queries.add("POST", SPACE + "/query", this::query);
    queries.addStream("POST", SPACE + "/query/csv", this::export);
    queries.add("POST", SPACE + "/deleted", this::deleted);
    queries.add("POST", SPACE + "/held", this::held);
    queries.add("POST", SPACE + "/count", this::count);
    queries.add("GET", SPACE + "/changes", this::changes);
  }

  private Object declare(Call call) throws IOException {
    Space space = targets.space(call);
    Fields body = call.fields("field", "text");
    Optional<List<String>> text = body.texts("text");
    if (text.isPresent() == body.value("field").isPresent()) {
      throw HttpError.badRequest("give either \"field\", a pointer, or \"text\", a list of them");
    }
    String name = call.name("index");
    space.declare(
        text.isPresent()
            ? Index.text(name, text.get().toArray(String[]::new))
            : Index.field(name, body.requiredText("field")));
    return indexes(space);
  }

  private Object drop(Call call) {
    Space space = targets.space(call);
    space.dropIndex(call.name("index"));
    return indexes(space);
  }

  private static Object indexes(Space space) {
    return Map.of("indexes", space.indexes());
  }

  private QueryResult query(Call call) throws IOException {
    Fields body = call.fields("where", "order_by", "descending", "limit", "after", "select");
    Query query = ordered(body).limit(body.number("limit", 1, MAX_ROWS, USUAL_ROWS));
    query = body.text("after").map(query::after).orElse(query);
    QueryResult result = targets.space(call).query(query);
    result.rows().forEach(row -> select(body, row));
    return result;
  }

  private static Query ordered(Fields body) {
    Query query = Query.all().where(where(body));
    String order = body.text("order_by").orElse(Index.NAME);
    return body.flag("descending") ? query.orderByDescending(order) : query.orderBy(order);
  }

  private void export(Call call) throws IOException {
    Query query = ordered(call.fields("where", "order_by", "descending"));
    targets.space(call).spreadsheets().exportQuery(query, call.download());
  }

  private QueryResult deleted(Call call) throws IOException {
    return listed(call, Space::deletedDocuments);
  }

  private QueryResult held(Call call) throws IOException {
    return listed(call, Space::heldDocuments);
  }

  /** Rows for documents that a query may not find. */
  private QueryResult listed(Call call, Function<Space, List<String>> lister) throws IOException {
    Fields body = call.fields("limit", "select", "unsaved", "undecided");
    int limit = body.number("limit", 1, MAX_ROWS, USUAL_ROWS);
    Space space = targets.space(call);
    List<String> names = new ArrayList<>(lister.apply(space));
    if (body.flag("unsaved")) {
      names.removeIf(name -> space.document(name).status() == DocumentStatus.SAVED);
    }
    if (body.flag("undecided")) {
      names.removeIf(name -> !mayHaveConflicts(space.document(name)));
    }
    List<QueryResult.Row> rows = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < Math.min(limit, names.size()) && bytes < Footprint.LIMIT / 2; i++) {
      try {
        QueryResult.Row row = select(body, lastVersion(space.document(names.get(i))));
        rows.add(row);
        bytes += Footprint.of(row.value());
      } catch (TooLargeException e) {
        warnings.add("document '" + names.get(i) + "' is left out: " + e.getMessage());
      }
    }
    return new QueryResult(rows, names.size(), null, warnings);
  }

  private static QueryResult.Row lastVersion(Document document) {
    JsonObject value = document.readAt(document.heads());
    return new QueryResult.Row(document.name(), value, document.status(), hasConflicts(document));
  }

  private static boolean hasConflicts(Document document) {
    return (document.isDeleted() || document.exists()) && !document.conflicts().isEmpty();
  }

  private static boolean mayHaveConflicts(Document document) {
    try {
      return hasConflicts(document);
    } catch (TooLargeException e) {
      return true; // A warning then names it.
    }
  }

  private static QueryResult.Row select(Fields body, QueryResult.Row row) {
    body.texts("select").ifPresent(row.value().keySet()::retainAll);
    return row;
  }

  private Object count(Call call) throws IOException {
    Fields body = call.fields("by", "where");
    return Map.of("groups", targets.space(call).countBy(body.requiredText("by"), where(body)));
  }

  private Object changes(Call call) {
    Fields wanted = call.parameters("token", "limit");
    int limit = wanted.number("limit", 1, MAX_ROWS, USUAL_ROWS);
    return targets.space(call).changes(wanted.text("token").orElse(null), limit);
  }

  private static Filter where(Fields body) {
    return body.value("where").map(Filters::parse).orElse(Filter.all());
  }
}
