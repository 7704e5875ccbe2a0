package org.blindrelay.cli;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.blindrelay.access.Role;
import org.blindrelay.client.Roster;
import org.blindrelay.client.csv.Sheet;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a roster as spreadsheets save it. The header is the first row that names a device column,
 * or in a roster of people a person column, and one other that we know, and it decides the
 * separator. Rows above it, empty rows and unknown columns are passed over. Anything unclear is
 * refused, with its line.
 */
final class RosterFile {
  static final int MAX_ROWS = 1_000_000;

  private static final List<Column> OF_PEOPLE = List.of(Column.PERSON, Column.TEAM);

  /** The known columns, each with the headings that it goes by, in lower-case letters only. */
  private enum Column {
    DEVICE("device|devicename|tablet|tabletname"),
    PERSON("person|personname"),
    TEAM("team|teamname"),
    SPACE("space|spacename"),
    ROLE("role"),
    REQUEST("request|requestfile"),
    FINGERPRINT("fingerprint");

    private final String headings;

    Column(String headings) {
      this.headings = headings;
    }

    boolean resembles(String heading) {
      return letters(heading).matches("(" + headings + ")(id|no|number|code)?s?");
    }

    private static String letters(String heading) {
      return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}]", "");
    }

    static @Nullable Column of(String heading) {
      String letters = letters(heading);
      return Arrays.stream(values())
          .filter(c -> letters.matches(c.headings))
          .findAny()
          .orElse(null);
    }
  }

  /** One row. Absent text is empty. */
  record Row(
      long line,
      String person,
      String team,
      String device,
      String space,
      @Nullable Role role,
      boolean approves,
      String request,
      String fingerprint) {

    FormatException problem(String text) {
      return RosterFile.problem(line, text);
    }
  }

  private final boolean hasPeople;
  private final Map<Column, Integer> columns = new EnumMap<>(Column.class);
  private List<String> header = List.of();

  private RosterFile(boolean hasPeople) {
    this.hasPeople = hasPeople;
  }

  /** A roster of devices. Each row has a device, and a role exactly if it has a space. */
  static List<Row> parse(String text) {
    return new RosterFile(false).read(text, "'device,space,role' or 'device,request'");
  }

  /** A roster of people and teams, whose rows are left for the library to judge. */
  static List<Row> parseWithPeople(String text) {
    return new RosterFile(true).read(text, "'person,device,team,space,role'");
  }

  private List<Row> read(String text, String exampleHeader) {
    Sheet sheet =
        Sheet.find(text, this::takeHeader)
            .orElseThrow(
                () ->
                    new FormatException(
                        "no header row. Start with one such as " + exampleHeader + "."));
    columns.forEach(
        (column, at) -> {
          if (header.stream().filter(heading -> Column.of(heading) == column).count() > 1) {
            throw problem(
                sheet.firstLine() - 1, "two columns mean '" + header.get(at) + "'. Keep one.");
          }
        });
    checkUnknownColumns(sheet.firstLine() - 1);
    List<Row> rows = new ArrayList<>();
    sheet.forEachRow(
        (cells, line) -> {
          rows.add(row(line, cells));
          check(rows.size() <= MAX_ROWS, "it has more than 1,000,000 rows. Split it.");
        });
    check(!rows.isEmpty(), "it has no rows under its header.");
    return rows;
  }

  /**
   * People lose what a roster does not give them, so a column must not be missed for its heading.
   */
  private void checkUnknownColumns(long line) {
    List<String> unknown =
        header.stream().filter(each -> !each.isEmpty() && Column.of(each) == null).toList();
    for (Column column : Column.values()) {
      boolean isExpected =
          hasPeople && List.of(Column.DEVICE, Column.SPACE, Column.ROLE).contains(column);
      List<String> suspects =
          unknown.stream().filter(each -> isExpected || column.resembles(each)).toList();
      boolean isRead = hasPeople || !OF_PEOPLE.contains(column);
      if (isRead && !columns.containsKey(column) && !suspects.isEmpty()) {
        String name = column.name().toLowerCase(Locale.ROOT);
        throw problem(
            line,
            ("no column is headed '" + name + "', and one of " + suspects + " may be meant.")
                + (" Rename that, or add an empty column '" + name + "'."));
      }
    }
    if (hasPeople && !unknown.isEmpty()) {
      Output.note(
          Names.shown("These columns are passed over: " + String.join(", ", unknown) + "."));
    }
  }

  private boolean takeHeader(List<String> cells) {
    header = cells;
    List<@Nullable Column> named = new ArrayList<>();
    header.forEach(heading -> named.add(Column.of(heading)));
    columns.clear();
    for (Column column : Column.values()) {
      if (named.contains(column)) {
        columns.put(column, named.indexOf(column));
      }
    }
    if (!hasPeople) {
      columns.keySet().removeAll(OF_PEOPLE);
    }
    return columns.containsKey(hasPeople ? Column.PERSON : Column.DEVICE) && columns.size() >= 2;
  }

  private Row row(long line, List<String> cells) {
    if (cells.stream().skip(header.size()).anyMatch(cell -> !cell.isEmpty())) {
      throw problem(
          line, "it has more cells than the header. Quote cells that hold the separator.");
    }
    for (int i = 0; hasPeople && i < Math.min(cells.size(), header.size()); i++) {
      if (header.get(i).isEmpty() && !cells.get(i).isEmpty()) {
        throw problem(line, "its cell " + (i + 1) + " is under no heading. Give that column one.");
      }
    }
    String device = cell(cells, Column.DEVICE);
    String space = cell(cells, Column.SPACE);
    String role = cell(cells, Column.ROLE);
    String request = cell(cells, Column.REQUEST);
    if (!hasPeople && device.isEmpty()) {
      throw problem(line, "it names no device.");
    } else if (!hasPeople
        && (space.isEmpty() != role.isEmpty() || (space.isEmpty() && request.isEmpty()))) {
      throw problem(line, "'" + device + "' needs both a space and a role, or only a request.");
    }
    try {
      boolean approves = hasPeople && role.equalsIgnoreCase(Roster.APPROVER);
      Role parsed = approves ? Role.WRITER : role.isEmpty() ? null : Role.parse(role);
      return new Row(
          line,
          cell(cells, Column.PERSON),
          cell(cells, Column.TEAM),
          device,
          space,
          parsed,
          approves,
          request,
          cell(cells, Column.FINGERPRINT));
    } catch (FormatException e) {
      throw problem(line, String.valueOf(e.getMessage()));
    }
  }

  private String cell(List<String> cells, Column column) {
    int at = columns.getOrDefault(column, cells.size());
    return at < cells.size() ? cells.get(at) : "";
  }

  private static FormatException problem(long line, String text) {
    return new FormatException("line " + line + ": " + Names.shown(text));
  }
}
