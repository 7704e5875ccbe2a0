package org.blindrelay.app.api;

import static org.blindrelay.app.api.Targets.SPACE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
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
import org.blindrelay.client.Searchable;
import org.blindrelay.client.Space;
import org.blindrelay.client.Version;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;
import org.jspecify.annotations.Nullable;

/** Indexes, queries and the change feed, of one space or of all. */
final class QueryRoutes {
  private static final String ALL = "/v1/all";
  private static final int MAX_ROWS = 1000;
  private static final int USUAL_ROWS = 100;

  private final Targets targets;

  QueryRoutes(Targets targets) {
    this.targets = targets;
  }

  void addTo(Routes routes) {
    addTo(routes, SPACE, targets::space);
    addTo(routes, ALL, call -> targets.device().allSpaces());
    Routes queries = routes.with(Load.QUERY);
    queries.addStream("POST", SPACE + "/query/csv", this::export);
    queries.add("POST", SPACE + "/deleted", this::deleted);
    queries.add("POST", SPACE + "/held", this::held);
    queries.add("GET", SPACE + "/changes", call -> changes(call, targets.space(call)::changes));
    queries.add(
        "GET", ALL + "/changes", call -> changes(call, targets.device().allSpaces()::changes));
  }

  private void addTo(Routes routes, String path, Function<Call, Searchable> scope) {
    routes.add("GET", path + "/indexes", call -> indexes(scope.apply(call)));
    routes.add("PUT", path + "/indexes/{index}", call -> declare(call, scope.apply(call)));
    routes.add("DELETE", path + "/indexes/{index}", call -> drop(call, scope.apply(call)));
    routes.with(Load.QUERY).add("POST", path + "/query", call -> query(call, scope.apply(call)));
    routes.with(Load.QUERY).add("POST", path + "/count", call -> count(call, scope.apply(call)));
  }

  private Object declare(Call call, Searchable space) throws IOException {
    Fields body = call.fields("field", "text");
    Optional<List<String>> text = body.texts("text");
    if (text.isPresent() == body.value("field").isPresent()) {
      throw HttpError.badRequest("give either \"field\", a pointer, or \"text\", a list of them");
    }
    String name = call.name("index");
    space.declare(
        text.isPresent()
            ? Index.text(name, text.get().toArray(new String[0]))
            : Index.field(name, body.requiredText("field")));
    return indexes(space);
  }

  private Object drop(Call call, Searchable space) {
    space.dropIndex(call.name("index"));
    return indexes(space);
  }

  private static Object indexes(Searchable space) {
    return Map.of("indexes", space.indexes());
  }

  private QueryResult query(Call call, Searchable space) throws IOException {
    Fields body = call.fields("where", "order_by", "descending", "limit", "after", "select");
    Query query = ordered(body).limit(body.number("limit", 1, MAX_ROWS, USUAL_ROWS));
    query = body.text("after").map(query::after).orElse(query);
    QueryResult result = space.query(query);
    result.rows().forEach(row -> select(body, row));
    return result;
  }

  private static Query ordered(Fields body) {
    Query query = Query.all().where(where(body));
    String order = body.text("order_by").orElse(Index.NAME);
    return body.flag("descending") ? query.orderByDescending(order) : query.orderBy(order);
  }

  private void export(Call call) throws IOException {
    Fields body = call.fields("where", "order_by", "descending", "partial");
    Query query = ordered(body);
    targets
        .space(call)
        .spreadsheets()
        .withPartialExports(body.flag("partial"))
        .exportQuery(query, call.download());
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
    List<String> warnings = new ArrayList<>(warningsOf(space));
    long bytes = 0;
    for (int i = 0; i < Math.min(limit, names.size()) && bytes < Footprint.LIMIT / 2; i++) {
      try {
        QueryResult.Row row = select(body, lastVersion(space, space.document(names.get(i))));
        rows.add(row);
        bytes += Footprint.of(row.value());
      } catch (TooLargeException e) {
        warnings.add("document '" + names.get(i) + "' is left out: " + e.getMessage());
      }
    }
    return new QueryResult(rows, names.size(), null, warnings);
  }

  private static QueryResult.Row lastVersion(Space space, Document document) {
    Version last = document.versionAt(document.heads());
    return new QueryResult.Row(
        document.name(),
        last.value(),
        document.status(),
        !last.disputed().isEmpty(),
        space.name(),
        document.review().read().state());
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

  private Object count(Call call, Searchable space) throws IOException {
    Fields body = call.fields("by", "where");
    return Map.of(
        "groups",
        space.countBy(body.requiredText("by"), where(body)),
        "warnings",
        warningsOf(space));
  }

  /** Whatever may make a query short may make any other list short too. */
  private static List<String> warningsOf(Searchable space) {
    return space.query(Query.all().limit(1)).warnings();
  }

  private static Object changes(Call call, BiFunction<@Nullable String, Integer, Object> feed) {
    Fields wanted = call.parameters("token", "limit");
    int limit = wanted.number("limit", 1, MAX_ROWS, USUAL_ROWS);
    return feed.apply(wanted.text("token").orElse(null), limit);
  }

  private static Filter where(Fields body) {
    return body.value("where").map(Filters::parse).orElse(Filter.all());
  }
}
