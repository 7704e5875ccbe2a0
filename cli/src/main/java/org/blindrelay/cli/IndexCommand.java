package org.blindrelay.cli;

import java.util.List;
import org.blindrelay.client.Device;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.Roster;
import org.blindrelay.client.Searchable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Declares what queries and searches can use. */
@Command(name = "index", description = "Declare indexes on this device, for 'query' and 'search'.")
final class IndexCommand {
  static final String SPACE_HELP = "The space's name, or '*' for all spaces as one.";
  private static final String NAME_HELP = "The index's name.";

  private final Home home;

  IndexCommand(Home home) {
    this.home = home;
  }

  /** An earlier release may have called a space "*". That one is then meant. */
  static Searchable scope(Device device, String name) {
    return name.equals(Roster.EVERY_SPACE) && !device.hasSpace(name)
        ? device.allSpaces()
        : device.space(name);
  }

  @Command(
      description = {
        "Declare an index, or change the one of that name, and build it.",
        "In a pointer, * stands for every item of a list: /findings/*/severity."
      })
  void add(
      @Parameters(index = "0", paramLabel = "SPACE", description = SPACE_HELP) String spaceName,
      @Parameters(index = "1", paramLabel = "NAME", description = NAME_HELP) String name,
      @Parameters(
              index = "2..*",
              arity = "0..*",
              paramLabel = "POINTER",
              description = "JSON Pointers. For --text, the default is the whole document.")
          String[] given,
      @Option(names = "--text", description = "Index words, for 'search'.") boolean text) {
    String[] pointers = given == null ? new String[0] : given;
    Index index =
        text ? Index.text(name, pointers) : new Index(name, Index.Kind.FIELD, List.of(pointers));
    int documents =
        home.get(
            device -> {
              Searchable space = scope(device, spaceName);
              space.declare(index);
              return space.query(Query.all().limit(0)).total();
            });
    Output.note("Indexed " + Output.count(documents, "document") + ".");
  }

  @Command(description = "List a space's declared indexes.")
  void list(
      @Parameters(paramLabel = "SPACE", description = SPACE_HELP) String space,
      @Mixin Report report) {
    List<Index> indexes = home.get(device -> scope(device, space).indexes());
    Table table = new Table("NAME", "KIND", "POINTERS");
    for (Index index : indexes) {
      List<String> pointers = index.pointers();
      table.row(
          index.name(),
          Output.word(index.kind()),
          pointers.contains("") ? "(the whole document)" : String.join(" ", pointers));
    }
    report.print(indexes, table.lines());
  }

  @Command(description = "Drop an index. The documents stay.")
  void drop(
      @Parameters(index = "0", paramLabel = "SPACE", description = SPACE_HELP) String space,
      @Parameters(index = "1", paramLabel = "NAME", description = NAME_HELP) String name) {
    home.run(device -> scope(device, space).dropIndex(name));
  }
}
