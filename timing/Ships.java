import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.blindrelay.client.*;

/**
 * Gives the device "admin" so many spaces with so many reports in all, unless it has them, and
 * times its view of all spaces. Spaces' sizes are uneven. Each query's total is checked.
 */
public class Ships {
  private static final int RUNS = 21;
  private static int spaces;
  private static int reports;
  private static AllSpaces all;

  public static void main(String[] args) {
    spaces = Integer.parseInt(args[0]);
    reports = Integer.parseInt(args[1]);
    try (Device office = Timer.open("admin")) {
      if (!office.hasSpace("vessel-0")) {
        Timer.time("import a space", spaces, space -> fill(office, space));
        Timer.sync("sync (uploads all)", office);
      }
      all = office.allSpaces();
      List.of("due", "severity", "hours")
          .forEach(field -> all.declare(Index.field(field, "/" + field)));
      all.declare(Index.text("words", "/notes"));
      Timer.once("first query, which indexes", () -> all.query(Query.all()));
    }
    try (Device office = Timer.open("admin")) {
      all = office.allSpaces();
      Timer.once("first query after opening", () -> all.query(Query.all()));
      queries();
      Timer.time(
          "edit, then query",
          RUNS,
          run -> {
            office
                .space("vessel-" + run % spaces)
                .document("report-0")
                .edit(edit -> edit.set("/seen", System.nanoTime()));
            return all.query(Query.all().where(Filter.status(DocumentStatus.ON_DEVICE)));
          });
      String[] token = {null};
      Timer.time("changes, 100", RUNS, run -> token[0] = all.changes(token[0], 100).token());
      Timer.require(Timer.once("changes, all", Ships::readFeed) == reports);
      System.gc();
      System.out.println(
          "heap, MB\t"
              + ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000);
    }
  }

  private static void queries() {
    query("all, by name", run -> Query.all(), run -> report -> true);
    query("all, latest first", run -> Query.all().orderByDescending("due"), run -> report -> true);
    query(
        "one severity, by hours then date",
        run ->
            Query.all()
                .where(Filter.equal("severity", "s" + run % 4))
                .orderBy("hours")
                .orderBy("due"),
        run -> report -> draw(report, 1, 4) == run % 4);
    query(
        "one ship, by date",
        run ->
            Query.all()
                .where(Filter.equal(Index.SPACE, "vessel-" + run * 199 % spaces))
                .orderBy("due"),
        run ->
            report ->
                report >= first(run * 199 % spaces) && report < first(run * 199 % spaces + 1));
    for (int rank : new int[] {0, 300, 9000}) {
      query(
          "a word of rank " + rank + ", by date",
          run -> Query.all().where(Filter.matches("words", word(rank + run))).orderBy("due"),
          run -> report -> words(report).anyMatch(word -> word == rank + run));
    }
    Timer.time(
        "countBy $space",
        RUNS,
        run -> all.countBy(Index.SPACE, Filter.equal("severity", "s" + run % 4)));
  }

  private static void query(
      String name, IntFunction<Query> query, IntFunction<IntPredicate> passes) {
    int[] totals = new int[RUNS];
    Timer.time(
        "query: " + name, RUNS, run -> totals[run] = all.query(query.apply(run).limit(50)).total());
    for (int run = 0; run < RUNS; run++) {
      Timer.require(
          totals[run] == IntStream.range(0, reports).parallel().filter(passes.apply(run)).count());
    }
  }

  private static int readFeed() {
    int count = 0;
    AllSpaces.Updates page = null;
    do {
      page = all.changes(page == null ? null : page.token(), 1000);
      count += page.documents().size();
    } while (page.more());
    return count;
  }

  private static ImportResult fill(Device office, int space) {
    StringBuilder lines = new StringBuilder();
    for (int report = first(space); report < first(space + 1); report++) {
      lines.append(
          "{\"id\":\"report-%d\",\"severity\":\"s%d\",\"hours\":%d,\"due\":\"%s\",\"notes\":\"%s\"}\n"
              .formatted(
                  report - first(space),
                  draw(report, 1, 4),
                  draw(report, 2, 40),
                  LocalDate.ofEpochDay(18_000 + draw(report, 3, 3650)),
                  String.join(" ", words(report).mapToObj(Ships::word).toList())));
    }
    byte[] file = lines.toString().getBytes(StandardCharsets.UTF_8);
    return office
        .createSpace("vessel-" + space)
        .importJsonLines(
            new ByteArrayInputStream(file), ImportOptions.defaults().withNameAt("/id"));
  }

  /** The number of a space's first report. */
  private static int first(int space) {
    return (int) Math.round(reports * Math.sqrt((double) space / spaces));
  }

  /** Twelve of 10,000 words, by Zipf's law. */
  private static IntStream words(int report) {
    return IntStream.range(4, 16)
        .map(i -> (int) Math.exp(Math.log(10_000) * draw(report, i, 1 << 24) / (1 << 24)) - 1);
  }

  private static String word(int rank) {
    return "w" + rank + "x";
  }

  private static int draw(int report, int field, int bound) {
    return new SplittableRandom(16L * report + field).nextInt(bound);
  }
}
