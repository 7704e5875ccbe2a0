package org.blindrelay.fleet.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.google.gson.JsonPrimitive;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Group;
import org.blindrelay.client.ImportOptions;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.Space;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.fleet.bench.Reports.Report;
import org.blindrelay.format.BlindrelayException;

/** Times queries on one device, with fsync on, and checks each timed answer by brute force. */
public final class QueryBench {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final int PAGE_ROWS = 50;
  private static final int WARM_UPS = 100;
  private static final int RUNS = 100;
  private static final Comparator<Report> BY_NAME = Comparator.comparing(Report::name);
  private static final Comparator<Report> BY_DUE = Comparator.comparing(Report::due);

  /** One kind of query, over 100 runs with different values. */
  public record Timing(String query, double medianMs, double p95Ms, double maxMs) {}

  /**
   * The figures.
   *
   * @param indexMs the first query, which builds four field indexes and a text index
   * @param reopenAndQueryMs opening the device again, and one query with no page in memory
   */
  public record Result(
      int documents,
      long importMs,
      long indexMs,
      long documentBytes,
      long indexBytes,
      List<Timing> queries,
      long listMs,
      long reopenAndQueryMs) {}

  /** Something to time, and a check of what it gave. */
  private record Trial(Runnable timed, Runnable check) {}

  private final List<Report> reports;
  private final Random random = new Random(2);
  private final List<Timing> timings = new ArrayList<>();
  private final Space space;

  private QueryBench(List<Report> reports, Space space) {
    this.reports = reports;
    this.space = space;
  }

  /** Runs in an empty folder, which the caller deletes. */
  public static Result run(int documents, Path home, Consumer<String> progress) {
    List<Report> reports = Reports.make(documents);
    byte[] lines =
        reports.stream().map(each -> each.toJson() + "\n").collect(joining()).getBytes(UTF_8);
    progress.accept("Importing " + documents + " documents");
    long importMs;
    try (Device device =
        Internals.createOrganization(home, KEY, "bench", DeviceOptions.defaults())) {
      Space space = device.createSpace("reports");
      ImportOptions options = ImportOptions.defaults().withNameAt("/id");
      importMs = millis(() -> space.importJsonLines(new ByteArrayInputStream(lines), options));
    }
    long documentBytes = storeBytes(home);
    progress.accept("Indexing, then querying");
    QueryBench bench;
    long indexMs;
    long listMs;
    try (Device device = Device.open(home, KEY, DeviceOptions.defaults())) {
      bench = new QueryBench(reports, device.space("reports"));
      indexMs = millis(bench::index);
      bench.timeQueries();
      bench.timeSearches();
      listMs = millis(() -> expect(bench.space.documents().size(), documents));
    }
    long indexBytes = storeBytes(home) - documentBytes;
    long reopenMs = millis(() -> reopenAndQuery(home, documents));
    return new Result(
        documents, importMs, indexMs, documentBytes, indexBytes, bench.timings, listMs, reopenMs);
  }

  private static void reopenAndQuery(Path home, int documents) {
    try (Device device = Device.open(home, KEY, DeviceOptions.defaults())) {
      Query query = Query.all().orderBy("due").limit(PAGE_ROWS);
      expect(device.space("reports").query(query).total(), documents);
    }
  }

  private void index() {
    List.of("vessel", "state", "severity", "due")
        .forEach(field -> space.declare(Index.field(field, "/" + field)));
    space.declare(Index.text("words", "/notes"));
    expect(space.query(Query.all().limit(0)).total(), reports.size());
  }

  private void timeQueries() {
    time(
        "one vessel, latest first",
        () -> {
          String vessel = Reports.vessel(random.nextInt(Reports.VESSELS));
          return page(
              Query.all().where(Filter.equal("vessel", vessel)).orderByDescending("due"),
              each -> each.vessel().equals(vessel),
              BY_DUE.reversed());
        });
    time(
        "open and due before a date, by severity then date",
        () -> {
          String date = Reports.moment(random);
          return page(
              Query.all()
                  .where(Filter.equal("state", "open"))
                  .where(Filter.less("due", new JsonPrimitive(date)))
                  .orderByDescending("severity")
                  .orderBy("due"),
              each -> each.state().equals("open") && each.due().compareTo(date) < 0,
              Comparator.comparing(Report::severity).reversed().thenComparing(BY_DUE));
        });
    time("count by vessel, of one severity", this::count);
  }

  private void timeSearches() {
    time("search, one of the 10 commonest words", () -> search(word(10)));
    time("search, any word", () -> search(word(Reports.VOCABULARY)));
    time("search, one letter", () -> search(word(100).substring(0, 1)));
    time("search, a word and a prefix", () -> search(word(100), word(1000).substring(0, 3)));
    time("search just after an edit", this::searchAfterEdit);
  }

  private String word(int ranks) {
    return Reports.word(random.nextInt(ranks));
  }

  private Trial searchAfterEdit() {
    int number = random.nextInt(reports.size());
    Report old = reports.get(number);
    String word = word(Reports.VOCABULARY);
    String notes = old.notes() + " " + word;
    reports.set(
        number,
        new Report(old.name(), old.vessel(), old.state(), old.severity(), old.due(), notes));
    space.document(old.name()).edit(edit -> edit.set("/notes", notes));
    return search(word);
  }

  private Trial search(String... prefixes) {
    return page(
        Query.all().where(Filter.matches("words", String.join(" ", prefixes))).orderBy("due"),
        each ->
            Arrays.stream(prefixes)
                .allMatch(
                    word -> each.notes().startsWith(word) || each.notes().contains(" " + word)),
        BY_DUE);
  }

  private Trial page(Query query, Predicate<Report> filter, Comparator<Report> order) {
    List<QueryResult> result = new ArrayList<>();
    return new Trial(
        () -> result.add(space.query(query.limit(PAGE_ROWS))),
        () -> {
          List<Report> all = reports.stream().filter(filter).toList();
          expect(result.get(0).total(), all.size());
          expect(
              result.get(0).rows().stream().map(QueryResult.Row::value).toList(),
              all.stream()
                  .sorted(order.thenComparing(BY_NAME))
                  .limit(PAGE_ROWS)
                  .map(Report::toJson)
                  .toList());
        });
  }

  private Trial count() {
    int severity = random.nextInt(10);
    List<Group> groups = new ArrayList<>();
    return new Trial(
        () -> groups.addAll(space.countBy("vessel", Filter.equal("severity", severity))),
        () -> {
          Map<String, Long> counted =
              groups.stream().collect(toMap(g -> String.valueOf(g.value()), g -> (long) g.count()));
          expect(
              counted,
              reports.stream()
                  .filter(each -> each.severity() == severity)
                  .collect(groupingBy(each -> '"' + each.vessel() + '"', counting())));
        });
  }

  private void time(String name, Supplier<Trial> trials) {
    for (int i = 0; i < WARM_UPS; i++) {
      trials.get().timed.run();
    }
    double[] millis = new double[RUNS];
    for (int i = 0; i < RUNS; i++) {
      Trial trial = trials.get();
      millis[i] = Math.round(nanos(trial.timed) / 1e4) / 100.0;
      trial.check.run();
    }
    Arrays.sort(millis);
    timings.add(new Timing(name, millis[RUNS / 2], millis[RUNS * 95 / 100 - 1], millis[RUNS - 1]));
  }

  private static long nanos(Runnable work) {
    long start = System.nanoTime();
    work.run();
    return System.nanoTime() - start;
  }

  private static long millis(Runnable work) {
    return nanos(work) / 1_000_000;
  }

  private static void expect(Object found, Object expected) {
    if (!found.equals(expected)) {
      throw new BlindrelayException("a query gave " + found + " instead of " + expected);
    }
  }

  /** The rows and the files of large bodies, without SQLite's log. */
  private static long storeBytes(Path home) {
    File[] files = home.toFile().listFiles((dir, name) -> name.matches("store\\.db|bodies\\..*"));
    return Arrays.stream(Objects.requireNonNull(files)).mapToLong(File::length).sum();
  }
}
