package org.blindrelay.store.sqlite;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.store.DiskRoom;
import org.blindrelay.store.Engine.Table;

/** The file's layout and settings, whichever driver opens it. Each string is one statement. */
public final class SqliteSchema {
  /**
   * Since version 2, a row may stand for a body in another file. Versions 3, 5 and 6 have kinds of
   * items that an earlier release would take for damage. Since version 4, each row must be written
   * with its mirror. Older files need no change.
   */
  public static final int VERSION = 6;

  /** Goes with the first write to an older file, so that a full disk does not keep that shut. */
  public static final String SET_VERSION = "PRAGMA user_version = " + VERSION;

  public static final int PAGE_BYTES = 16_384;
  public static final int LOG_BYTES = 8 << 20;

  /** A log this long is checkpointed, and starts again at the next write. */
  static final int LOG_PAGES = LOG_BYTES / PAGE_BYTES;

  /** Takes the lock before the first read, so that the log's index needs no third file. */
  public static final String LOCK = "PRAGMA locking_mode = EXCLUSIVE";

  /** For a file without tables. */
  public static final List<String> PAGES =
      List.of("PRAGMA page_size = " + PAGE_BYTES, "PRAGMA auto_vacuum = INCREMENTAL");

  /** Gives back as many free pages as fit in the log. */
  public static final String SHRINK = "PRAGMA incremental_vacuum(" + LOG_PAGES + ")";

  public static final String EMPTY_LOG = "PRAGMA wal_checkpoint(TRUNCATE)";

  /**
   * Picks a row by its key. A search that has passed the key takes the row where it ends for a
   * match, even one whose rotten key has misled it. The plus sign makes SQLite compare that row's
   * key.
   */
  public static final String WHERE_KEY = " WHERE k = ?1 AND +k = ?1";

  private static final long RESERVE_BYTES = 4L * LOG_BYTES;
  private static final int CACHE_KIB = 8192;

  private SqliteSchema() {}

  /** A checkpoint needs room for the log twice over, so even a small disk keeps half for that. */
  public static DiskRoom room(Path file) {
    return new DiskRoom(file.toAbsolutePath().toFile().getParentFile(), RESERVE_BYTES, 2);
  }

  public static List<String> settings(boolean fsync) {
    return List.of(
        "PRAGMA synchronous = " + (fsync ? "FULL" : "OFF"),
        "PRAGMA fullfsync = ON",
        "PRAGMA journal_mode = WAL",
        "PRAGMA temp_store = MEMORY",
        // Erased spaces and keys must not linger in free pages.
        "PRAGMA secure_delete = ON",
        "PRAGMA cache_size = -" + CACHE_KIB,
        "PRAGMA wal_autocheckpoint = " + LOG_PAGES,
        "PRAGMA journal_size_limit = " + 2 * LOG_BYTES);
  }

  /** To be run in one transaction. */
  public static List<String> tables() {
    List<String> statements = new ArrayList<>();
    for (Table table : Table.values()) {
      statements.add(create(table, nameOf(table)));
    }
    statements.add(SET_VERSION);
    return statements;
  }

  /** Large rows stay out of the key's tree, where they would leave few keys to a page. */
  private static String create(Table table, String name) {
    return ("CREATE TABLE " + name + " (k BLOB NOT NULL PRIMARY KEY, v BLOB NOT NULL)")
        + (table == Table.INDEX ? " WITHOUT ROWID" : "");
  }

  /**
   * Counts the rows that a search misses, finds twice, or takes another for. Android 8 has no
   * pragma that does.
   */
  public static String countMisplaced(Table table) {
    String search = " FROM " + nameOf(table) + " b WHERE b.k >= a.k AND b.k <= a.k)";
    // A key that has rotted into a neighbour's finds one row, but not its own.
    String rows = table == Table.INDEX ? "count(*) + total(b.v != a.v)" : "count(*)";
    String misplaced = "(SELECT " + rows + search + " != 1";
    return ("SELECT count(*) FROM " + nameOf(table))
        + (table == Table.INDEX
            ? " a WHERE " + misplaced
            : " a NOT INDEXED WHERE " + misplaced + " OR (SELECT b.rowid" + search + " != a.rowid");
  }

  /**
   * Selects the rowid, the tree's key, the row's key and, if asked, the value of each row whose two
   * keys differ. Not for the index, which has each key once.
   */
  public static String disputed(Table table, boolean values) {
    return "SELECT own.rowid, tree.k, own.k" + (values ? ", own.v" : "") + fromDisputed(table);
  }

  /** Selects a row if a write to the key would hit such a one, which may be another key's. */
  public static String disputedAtKey(Table table) {
    return "SELECT 1" + fromDisputed(table, "tree.k = ?1 AND +tree.k = ?1");
  }

  private static String fromDisputed(Table table) {
    return fromDisputed(table, "tree.k >= x''");
  }

  private static String fromDisputed(Table table, String search) {
    return (" FROM " + nameOf(table) + " tree CROSS JOIN " + nameOf(table) + " own NOT INDEXED")
        + (" ON own.rowid = tree.rowid WHERE " + search + " AND +own.k != +tree.k");
  }

  /** Copies a table in one transaction. REINDEX would fail on a key that was written twice. */
  public static List<String> reindex(Table table) {
    String name = nameOf(table);
    List<String> statements = new ArrayList<>(List.of(create(table, "sorted")));
    if (table == Table.INDEX) {
      statements.add("INSERT OR IGNORE INTO sorted SELECT k, v FROM " + name);
      statements.add(
          ("UPDATE sorted SET v = x'' WHERE k IN (SELECT a.k FROM " + name + " a")
              + " CROSS JOIN sorted b ON b.k = a.k WHERE b.v != a.v)");
    } else {
      // One bit makes a key a text, which no search would find.
      String copy = " INTO sorted SELECT CAST(k AS BLOB), v FROM " + name + " WHERE rowid";
      String disputed = " IN (SELECT own.rowid" + fromDisputed(table) + ") ORDER BY rowid";
      statements.add("REPLACE" + copy + " NOT" + disputed);
      statements.add("INSERT OR IGNORE" + copy + disputed);
    }
    statements.add("DROP TABLE " + name);
    statements.add("ALTER TABLE sorted RENAME TO " + name);
    return statements;
  }

  public static String nameOf(Table table) {
    return switch (table) {
      case INDEX -> "indexes";
      case BODIES -> "bodies";
      case PRIVATE -> "private";
    };
  }
}
