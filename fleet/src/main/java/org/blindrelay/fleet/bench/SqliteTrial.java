package org.blindrelay.fleet.bench;

import java.io.File;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.blindrelay.fleet.bench.Reports.Report;

/**
 * The queries of {@link QueryBench} on an encrypted SQLite with FTS5. Run it with
 * io.github.willena:sqlite-jdbc first on the class path, and the path of a new file as its
 * argument. A second argument adds a compound index for each query.
 */
final class SqliteTrial {
  private static Connection db;

  private SqliteTrial() {}

  public static void main(String[] args) throws SQLException {
    db = DriverManager.getConnection("jdbc:sqlite:file:" + args[0] + "?cipher=chacha20&key=trial");
    run("PRAGMA journal_mode=WAL", "PRAGMA cache_size=-32768", "PRAGMA temp_store=MEMORY");
    run("CREATE TABLE d(id INTEGER PRIMARY KEY, name UNIQUE, vessel, state, severity, due, json)");
    for (String field : List.of("vessel", "state", "severity", "due")) {
      run("CREATE INDEX by_" + field + " ON d(" + field + ")");
    }
    if (args.length > 1) {
      run("CREATE INDEX a ON d(severity, vessel)", "CREATE INDEX b ON d(vessel, due, name)");
      run("CREATE INDEX c ON d(state, severity DESC, due, name)");
    }
    run("CREATE VIRTUAL TABLE t USING fts5(w, content='', detail=none)");
    List<Report> reports = Reports.make(100_000);
    long start = System.nanoTime();
    db.setAutoCommit(false);
    try (PreparedStatement row = db.prepareStatement("INSERT INTO d VALUES(?,?,?,?,?,?,?)");
        PreparedStatement text = db.prepareStatement("INSERT INTO t(rowid, w) VALUES(?,?)")) {
      for (int i = 0; i < reports.size(); i++) {
        Report r = reports.get(i);
        bind(row, i, r.name(), r.vessel(), r.state(), r.severity(), r.due(), "" + r.toJson());
        row.executeUpdate();
        bind(text, i, r.name() + " " + r.notes()).executeUpdate();
        if (i % 512 == 511) {
          db.commit();
        }
      }
    }
    db.setAutoCommit(true);
    System.out.println("index ms " + (System.nanoTime() - start) / 1_000_000);
    run("ANALYZE", "PRAGMA wal_checkpoint(TRUNCATE)");
    System.out.println("MB " + new File(args[0]).length() / 1_000_000);
    Random random = new Random(2);
    page("one vessel", "vessel=?", "due DESC", () -> Reports.vessel(random.nextInt(200)));
    page(
        "open and due",
        "state='open' AND due<?",
        "severity DESC, due",
        () -> Reports.moment(random));
    time(
        "count by vessel",
        () -> random.nextInt(10),
        "SELECT vessel, count(*) FROM d WHERE severity=? GROUP BY vessel");
    String match = "id IN (SELECT rowid FROM t WHERE t MATCH ?)";
    page("common word", match, "due", () -> Reports.word(random.nextInt(10)) + "*");
    page("any word", match, "due", () -> Reports.word(random.nextInt(20_000)) + "*");
    page("one letter", match, "due", () -> Reports.word(random.nextInt(100)).charAt(0) + "*");
    page(
        "word and prefix",
        match,
        "due",
        () ->
            Reports.word(random.nextInt(100))
                + "* "
                + Reports.word(random.nextInt(1000)).substring(0, 3)
                + "*");
  }

  private static void page(String name, String where, String order, Supplier<Object> values)
      throws SQLException {
    String count =
        where.contains("MATCH")
            ? "SELECT count(*) FROM t WHERE t MATCH ?"
            : "SELECT count(*) FROM d WHERE " + where;
    String rows =
        "SELECT name, json FROM d WHERE " + where + " ORDER BY " + order + ", name LIMIT 50";
    time(name, values, count, rows);
    if (where.contains("MATCH")) {
      time(
          name + ", walking the order",
          values,
          count,
          rows.replace("WHERE id", "INDEXED BY by_due WHERE +id"));
    }
  }

  private static void time(String name, Supplier<Object> values, String... statements)
      throws SQLException {
    double[] millis = new double[40];
    for (int i = -10; i < millis.length; i++) {
      Object value = values.get();
      long start = System.nanoTime();
      for (String sql : statements) {
        try (PreparedStatement query = db.prepareStatement(sql);
            ResultSet rows = bind(query, value).executeQuery()) {
          while (rows.next()) {
            rows.getString(rows.getMetaData().getColumnCount());
          }
        }
      }
      millis[Math.max(i, 0)] = (System.nanoTime() - start) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf("%s: median %.2f, p95 %.2f%n", name, millis[20], millis[37]);
  }

  private static PreparedStatement bind(PreparedStatement statement, Object... values)
      throws SQLException {
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    return statement;
  }

  private static void run(String... statements) throws SQLException {
    try (Statement sql = db.createStatement()) {
      for (String each : statements) {
        sql.execute(each);
      }
    }
  }
}
