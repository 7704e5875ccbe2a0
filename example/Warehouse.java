import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;

/** Brings a SQL table of all of a device's documents up to date. Usage: Warehouse HOME JDBC_URL */
public class Warehouse {
  public static void main(String[] args) throws SQLException {
    Unlock unlock = Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
    try (Device device = Device.open(Path.of(args[0]), unlock, DeviceOptions.defaults());
        Connection sql = DriverManager.getConnection(args[1])) {
      run(sql, "CREATE TABLE IF NOT EXISTS feed (token TEXT)");
      run(sql, "CREATE TABLE IF NOT EXISTS documents (space_id TEXT, name TEXT, space TEXT,"
          + " authors TEXT, value TEXT, has_conflicts TEXT, PRIMARY KEY (space_id, name))");
      sql.setAutoCommit(false);
      boolean upToDate = device.sync(SyncOptions.defaults()).upToDate();
      int count = 0;
      Set<String> warnings = new LinkedHashSet<>();
      AllSpaces.Updates page;
      do {
        page = device.allSpaces().changes(token(sql), 1000);
        store(sql, page);
        count += page.documents().size();
        warnings.addAll(page.warnings());
      } while (page.more());
      warnings.forEach(System.err::println);
      upToDate &= hasEveryValue(sql);
      System.out.println(count + " changed; " + (upToDate ? "up to date" : "NOT up to date"));
    }
  }

  /** A document that was too large for the heap comes again when the heap is larger. */
  private static boolean hasEveryValue(Connection sql) throws SQLException {
    boolean isWhole = true;
    try (Statement query = sql.createStatement();
        ResultSet row = query.executeQuery("SELECT space, name FROM documents WHERE value IS NULL")) {
      for (; row.next(); isWhole = false) {
        System.err.printf("%s/%s has no value; run this with a larger heap%n",
            row.getString(1), row.getString(2));
      }
    }
    return isWhole;
  }

  /** The token is committed with the rows, so a crash neither skips nor repeats a page. */
  private static void store(Connection sql, AllSpaces.Updates page) throws SQLException {
    if (page.restarted()) {
      run(sql, "DELETE FROM documents");
    }
    for (AllSpaces.Update each : page.documents()) {
      run(sql, "DELETE FROM documents WHERE space_id = ? AND name = ?", each.spaceId(), each.name());
      if (each.exists()) {
        String authors = each.authors().stream()
            .map(author -> Objects.requireNonNullElse(author.person(), author.name()))
            .distinct()
            .collect(Collectors.joining(", "));
        run(sql, "INSERT INTO documents VALUES (?, ?, ?, ?, ?, ?)",
            each.spaceId(), each.name(), each.space(), authors, each.value(), each.hasConflicts());
      }
    }
    run(sql, "DELETE FROM feed");
    run(sql, "INSERT INTO feed VALUES (?)", page.token());
    sql.commit();
  }

  private static String token(Connection sql) throws SQLException {
    try (Statement query = sql.createStatement();
        ResultSet row = query.executeQuery("SELECT token FROM feed")) {
      return row.next() ? row.getString(1) : null;
    }
  }

  private static void run(Connection sql, String text, Object... values) throws SQLException {
    try (PreparedStatement statement = sql.prepareStatement(text)) {
      for (int i = 0; i < values.length; i++) {
        statement.setString(i + 1, Objects.toString(values[i], null));
      }
      statement.executeUpdate();
    }
  }
}
