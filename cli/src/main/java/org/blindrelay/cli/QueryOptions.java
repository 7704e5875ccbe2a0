package org.blindrelay.cli;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.Stack;
import java.util.function.Function;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.Device;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Group;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.Review;
import org.blindrelay.client.Searchable;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.Space;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/**
 * What {@code query} and {@code search} share. Each value is an argument of its own, so none is
 * ever read as syntax.
 */
final class QueryOptions {
  private static final String DESCENDING = ":desc";
  private static final int CONDITION_WORDS = 3;

  @Parameters(index = "0", paramLabel = "SPACE", description = IndexCommand.SPACE_HELP)
  String spaceName;

  @Option(
      names = "--where",
      arity = "3",
      parameterConsumer = AnyThreeWords.class,
      paramLabel = "INDEX OP TEXT",
      hideParamSyntax = true,
      description = "Compare with a string. OP is eq, ne, lt, le, gt, ge or starts.")
  List<String> texts = new ArrayList<>();

  @Option(
      names = "--where-json",
      arity = "3",
      parameterConsumer = AnyThreeWords.class,
      paramLabel = "INDEX OP JSON",
      hideParamSyntax = true,
      description = "The same with a number, true, false or null.")
  List<String> values = new ArrayList<>();

  @Option(names = "--has", paramLabel = "INDEX", description = "Only those with a value in it.")
  List<String> present = new ArrayList<>();

  @Option(
      names = "--status",
      paramLabel = "STATUS",
      description = "on_device, text_saved, saved or held.")
  @Nullable DocumentStatus status;

  @Option(names = "--conflicts", description = "Only those with conflicts.")
  boolean conflicts;

  @Option(
      names = "--sign-off",
      paramLabel = "STATE",
      description = "unsigned, signed, amended or withdrawn.")
  SignOff.@Nullable State signOff;

  @Option(names = "--review", paramLabel = "STATE", description = "none, submitted or returned.")
  Review.@Nullable State review;

  @Option(names = "--csv", description = "Print all that are found as CSV.")
  boolean csv;

  @Option(names = "--partial", description = "With --csv: even if some rows may not be here.")
  boolean partial;

  @Option(
      names = "--sort",
      paramLabel = "INDEX[:desc]",
      description = "Sort by it. Repeat to break ties; the last go by name.")
  List<String> sorts = new ArrayList<>();

  @Option(names = "--limit", paramLabel = "N", description = "Rows. Default: ${DEFAULT-VALUE}.")
  int limit = Query.DEFAULT_LIMIT;

  @Option(names = "--after", paramLabel = "NEXT", description = "Go on from an earlier page.")
  @Nullable String after;

  @Option(
      names = "--count-by",
      paramLabel = "INDEX",
      description = "Count the documents with each value, instead of listing them.")
  @Nullable String countBy;

  @Option(
      names = "--with-space",
      description = "Print a list for 'erasure', with spaces, heads, and deleted documents too.")
  boolean withSpace;

  @Mixin Report report;

  /** Takes a condition's words even if they look like options. */
  static final class AnyThreeWords implements IParameterConsumer {
    @Override
    @SuppressWarnings("JdkObsolete") // The parser's interface.
    public void consumeParameters(Stack<String> args, ArgSpec option, CommandSpec command) {
      if (args.size() < CONDITION_WORDS) {
        throw new ParameterException(
            command.commandLine(), "A condition takes three words: " + option.paramLabel());
      }
      List<String> words = option.getValue();
      for (int i = 0; i < CONDITION_WORDS; i++) {
        words.add(args.pop());
      }
    }
  }

  /** Prints the answer, once the device is closed again. */
  void run(Home home, Function<Searchable, Filter> also) {
    Query query = query();
    String group = countBy;
    if (csv) {
      if (group != null || report.json || limit != Query.DEFAULT_LIMIT) {
        throw new Exit.UsageException("--csv does not go with --count-by, --json or --limit.");
      }
      home.run(
          device -> {
            if (!(IndexCommand.scope(device, spaceName) instanceof Space space)) {
              throw new Exit.UsageException(
                  "--csv takes one space. Name it, or use --json for all.");
            }
            space
                .spreadsheets()
                .withPartialExports(partial)
                .exportQuery(query.where(also.apply(space)), Output.RESULTS)
                .forEach(Output::warn);
          });
      return;
    }
    if (group == null) {
      Listing listing = new Listing(report, "rows");
      end(
          listing,
          home.get(
              device -> {
                Searchable space = IndexCommand.scope(device, spaceName);
                Query whole = query.where(also.apply(space));
                Listed listed = list(device, space, whole, listing);
                if (withSpace) {
                  int room = report.json || listed.next != null ? 0 : limit - listed.rows;
                  DeletedMatches deleted =
                      new DeletedMatches(
                          space, whole.filter(), room, listing::addText, listed.warnings);
                  (space instanceof Space one ? List.of(one) : device.spaces())
                      .forEach(deleted::list);
                }
                return listed;
              }));
      return;
    }
    List<Group> groups =
        home.get(
            device -> {
              Searchable space = IndexCommand.scope(device, spaceName);
              space.query(Query.all().limit(0)).warnings().forEach(Output::warn);
              return space.countBy(group, Filter.and(query.filter(), also.apply(space)));
            });
    report.print(
        groups.stream()
            .map(
                each ->
                    new Count(
                        each.value() != null, each.value(), each.count(), each.withConflicts()))
            .toList(),
        groups.stream().map(QueryOptions::describe).toList());
  }

  /** In JSON, null could otherwise mean either a null value or none. */
  private record Count(
      boolean hasValue, @Nullable JsonElement value, int count, int withConflicts) {}

  private static String describe(Group group) {
    JsonElement value = group.value();
    return group.count()
        + "\t"
        + (value == null ? "(none)" : Json.print(value))
        + mark(group.withConflicts() > 0);
  }

  /** The last column of a line whose value may be disputed. */
  static String mark(boolean hasConflicts) {
    return hasConflicts ? "\thas conflicts" : "";
  }

  /** An answer whose rows have been listed. */
  private record Listed(int rows, int total, @Nullable String next, Set<String> warnings) {}

  /** Asks for as many pages as it takes, since long values make a page short. */
  private Listed list(Device device, Searchable space, Query query, Listing listing) {
    Listed listed = new Listed(0, 0, query.after(), new LinkedHashSet<>());
    do {
      QueryResult page = space.query(query.after(listed.next).limit(query.limit() - listed.rows));
      page.rows().forEach(row -> listing.add(row, () -> line(device, space, row)));
      listed.warnings.addAll(page.warnings());
      for (QueryResult.Row row : page.rows()) {
        if (withSpace && row.hasConflicts()) {
          listed.warnings.add(DocumentList.disputed(row.space(), row.name()));
        }
      }
      listed =
          new Listed(listed.rows + page.rows().size(), page.total(), page.next(), listed.warnings);
    } while (listed.next != null && listed.rows < query.limit());
    return listed;
  }

  private String line(Device device, Searchable scope, QueryResult.Row row) {
    if (withSpace) {
      return DocumentList.line(device.space(row.space()), row.name(), row.value());
    }
    return (scope instanceof AllSpaces ? row.space() + "\t" : "")
        + row.name()
        + "\t"
        + Json.print(row.value())
        + mark(row.hasConflicts());
  }

  private void end(Listing listing, Listed result) {
    if (withSpace) {
      listing.addText(DocumentList.END);
    }
    result.warnings().forEach(Output::warn);
    JsonObject rest = Report.toTree(result);
    rest.remove("rows");
    listing.end(rest);
    if (!report.json && result.total() > result.rows()) {
      String next = result.next() == null ? "" : " For more, add --after " + result.next();
      Output.note(Output.count(result.total(), "document") + " in all." + next);
    }
    for (int i = CONDITION_WORDS - 1;
        result.total() == 0 && i < texts.size();
        i += CONDITION_WORDS) {
      if (texts.get(i).matches("-?[0-9.]+|true|false|null")) {
        Output.warn("--where took " + texts.get(i) + " as a string; see --where-json");
      }
    }
  }

  private Query query() {
    Query query = Query.all().limit(limit).after(after);
    List<Filter> filters = new ArrayList<>();
    addConditions(texts, JsonPrimitive::new, filters);
    addConditions(values, QueryOptions::parse, filters);
    present.forEach(index -> filters.add(Filter.has(index)));
    if (status != null) {
      filters.add(Filter.status(status));
    }
    if (signOff != null) {
      filters.add(Filter.signOff(signOff));
    }
    if (review != null) {
      filters.add(Filter.review(review));
    }
    if (conflicts) {
      filters.add(Filter.hasConflicts());
    }
    for (String sort : sorts) {
      query =
          sort.endsWith(DESCENDING)
              ? query.orderByDescending(sort.substring(0, sort.length() - DESCENDING.length()))
              : query.orderBy(sort);
    }
    return query.where(new Filter.And(filters));
  }

  private static JsonElement parse(String json) {
    try {
      return Json.parse(json);
    } catch (FormatException e) {
      throw new FormatException("--where-json " + json + ": " + e.getMessage(), e);
    }
  }

  private static void addConditions(
      List<String> words, Function<String, JsonElement> parser, List<Filter> filters) {
    for (int i = 0; i < words.size(); i += CONDITION_WORDS) {
      String index = words.get(i);
      JsonElement value = parser.apply(words.get(i + 2));
      filters.add(
          switch (words.get(i + 1)) {
            case "eq" -> Filter.equal(index, value);
            case "ne" -> Filter.not(Filter.equal(index, value));
            case "lt" -> Filter.less(index, value);
            case "le" -> Filter.atMost(index, value);
            case "gt" -> Filter.greater(index, value);
            case "ge" -> Filter.atLeast(index, value);
            case "starts" -> new Filter.Compare(index, Filter.Relation.STARTS_WITH, value);
            default ->
                throw new Exit.UsageException(
                    "'" + words.get(i + 1) + "' is none of eq, ne, lt, le, gt, ge and starts.");
          });
    }
  }
}
