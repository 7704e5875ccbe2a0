package org.blindrelay.cli;

import static java.util.stream.Collectors.joining;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.Changes;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.Searchable;
import org.blindrelay.client.Space;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that find documents on this device. */
final class QueryCommands {
  private QueryCommands() {}

  @Command(name = "query", description = "Filter, sort and count documents by their indexes.")
  static final class Find implements Runnable {
    @Mixin QueryOptions options;

    private final Home home;

    Find(Home home) {
      this.home = home;
    }

    @Override
    public void run() {
      options.run(home, space -> Filter.all());
    }
  }

  @Command(name = "search", description = "Find the documents that have words starting so.")
  static final class Search implements Runnable {
    private static final Pattern BLANKS = Pattern.compile("(?U)\\s+");

    @Mixin QueryOptions options;

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "WORD",
        description = "Case, accents and punctuation are ignored.")
    List<String> words;

    @Option(names = "--index", paramLabel = "NAME", description = "Default: each text index.")
    @Nullable String index;

    private final Home home;

    Search(Home home) {
      this.home = home;
    }

    @Override
    public void run() {
      options.run(home, this::filter);
    }

    private Filter filter(Searchable space) {
      List<String> indexes =
          index != null
              ? List.of(index)
              : space.indexes().stream()
                  .filter(each -> each.kind() == Index.Kind.TEXT)
                  .map(Index::name)
                  .toList();
      if (indexes.isEmpty()) {
        throw new BlindrelayException(
            "This space has no text index here. Make one with 'index add SPACE words --text'.");
      }
      String text = String.join(" ", words);
      List<Filter> eachWord =
          BLANKS
              .splitAsStream(text)
              .filter(word -> word.codePoints().anyMatch(Character::isLetterOrDigit))
              .map(word -> inAny(indexes, word))
              .toList();
      return eachWord.isEmpty() || indexes.size() == 1
          ? inAny(indexes, text)
          : new Filter.And(eachWord);
    }

    private static Filter inAny(List<String> indexes, String text) {
      return new Filter.Or(indexes.stream().map(each -> Filter.matches(each, text)).toList());
    }
  }

  @Command(name = "feed", description = "List the documents that changed since an earlier call.")
  static final class Feed implements Runnable {
    @Parameters(paramLabel = "SPACE", description = IndexCommand.SPACE_HELP)
    String space;

    @Option(names = "--since", paramLabel = "TOKEN", description = "Default: the beginning.")
    @Nullable String token;

    @Option(names = "--limit", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int limit = 1000;

    @Mixin Report report;

    private final Home home;

    Feed(Home home) {
      this.home = home;
    }

    @Override
    public void run() {
      Runnable print =
          home.get(
              device -> {
                if (IndexCommand.scope(device, space) instanceof Space one) {
                  Changes page = one.changes(token, limit);
                  one.warnings().forEach(Output::warn);
                  return () -> print(page);
                }
                AllSpaces.Updates page = device.allSpaces().changes(token, limit);
                return () -> print(page);
              });
      print.run();
    }

    private void print(Changes page) {
      report.print(page, page.documents().stream().map(Feed::describe).toList());
      end(page.restarted(), page.more(), page.token());
    }

    private void print(AllSpaces.Updates page) {
      page.warnings().forEach(Output::warn);
      report.print(page, page.documents().stream().map(Feed::describe).toList());
      end(page.restarted(), page.more(), page.token());
    }

    private void end(boolean restarted, boolean more, String next) {
      if (restarted) {
        Output.warn("that token is not from this feed, so it starts from the beginning");
      }
      if (!report.json) {
        Output.note((more ? "There is more. " : "") + "Next: --since " + next);
      }
    }

    private static String describe(AllSpaces.Update update) {
      JsonObject value = update.value();
      return String.join(
          "\t",
          update.space(),
          describe(
              new DocumentChange(update.name(), update.exists(), update.status(), update.erased())),
          update.authors().stream()
              .map(each -> Objects.requireNonNullElse(each.person(), each.name()))
              .distinct()
              .collect(joining(", ")),
          value == null ? "" : Json.print(value) + QueryOptions.mark(update.hasConflicts()));
    }

    private static String describe(DocumentChange change) {
      String status = Output.word(change.status());
      return change.name()
          + "\t"
          + (change.exists() ? "exists" : "gone")
          + "\t"
          + (change.erased() ? "erased" : status);
    }
  }
}
