package org.blindrelay.client.query;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult.Row;
import org.blindrelay.merge.Json;

/** Random documents and queries, and their answers by brute force. It uses no index code. */
final class Model {
  static final List<Index> INDEXES =
      List.of(
          Index.field("a", "/a"),
          Index.field("b", "/b"),
          Index.field("tags", "/tags"),
          Index.text("words", "/notes"));

  private static final List<String> FIELDS = List.of("a", "b", "tags", Index.NAME, Index.STATUS);
  private static final List<String> WORDS = List.of("hull", "hulls", "hum", "rust", "Rudder", "x9");
  private static final List<JsonElement> SCALARS =
      Json.parse(
              """
              [null, false, true, 0, -0.0, 1, 1.0, 10, 1e1, 1.5, -1, -1.5, -10, 0.001, -1e-7,
               9007199254740992, 9007199254740993, "", "a", "ab", "a\\u0000", "b", "10", "é",
               "\\uffff", "🚢", "saved", "d1"]""")
          .getAsJsonArray()
          .asList();

  private Model() {}

  static <T> T pick(Random random, List<T> from) {
    return from.get(random.nextInt(from.size()));
  }

  static JsonElement scalar(Random random) {
    return random.nextInt(50) == 0
        ? new JsonPrimitive("long".repeat(3000) + random.nextInt(3))
        : pick(random, SCALARS);
  }

  static JsonObject document(Random random) {
    JsonObject document = new JsonObject();
    document.add("a", random.nextInt(9) == 0 ? new JsonObject() : scalar(random));
    if (random.nextBoolean()) {
      document.addProperty("b", random.nextInt(3));
    }
    JsonArray tags = new JsonArray();
    random.ints(random.nextInt(4)).forEach(unused -> tags.add(scalar(random)));
    document.add("tags", tags);
    document.addProperty("notes", pick(random, WORDS) + ", " + pick(random, WORDS));
    return document;
  }

  static Filter filter(Random random, int depth) {
    String field = pick(random, FIELDS);
    String word = pick(random, WORDS);
    return switch (random.nextInt(depth > 0 ? 9 : 6)) {
      case 0 -> Filter.all();
      case 1 -> Filter.has(field);
      case 2 -> Filter.matches("words", word.substring(0, 1 + random.nextInt(word.length())));
      case 3 -> Filter.startsWith(field, pick(random, List.of("", "a", "d1", "long")));
      case 4, 5 ->
          new Filter.Compare(
              field, pick(random, List.of(Filter.Relation.values()).subList(0, 5)), scalar(random));
      case 6 -> Filter.and(filter(random, depth - 1), filter(random, depth - 1));
      case 7 -> Filter.or(filter(random, depth - 1), filter(random, depth - 1));
      default -> Filter.not(filter(random, depth - 1));
    };
  }

  static Query query(Random random) {
    Query query = Query.all().where(filter(random, 2));
    for (int left = random.nextInt(3); left > 0; left--) {
      String field = pick(random, FIELDS);
      query = random.nextBoolean() ? query.orderBy(field) : query.orderByDescending(field);
    }
    return query;
  }

  static List<Row> answer(List<Row> all, Query query) {
    Comparator<Row> order = Comparator.comparing(unused -> 0);
    for (Query.Order key : query.order()) {
      Comparator<Row> one =
          Comparator.comparing(
              row -> values(row, key.index()).stream().min(Model::compare).orElse(null),
              Comparator.nullsFirst(Model::compare));
      order = order.thenComparing(key.descending() ? one.reversed() : one);
    }
    return all.stream()
        .filter(row -> passes(row, query.filter()))
        .sorted(order.thenComparing(Row::name))
        .toList();
  }

  static Map<JsonElement, Integer> counts(List<Row> all, String index, Filter filter) {
    Comparator<JsonElement> order = Comparator.nullsFirst(Model::compare);
    Map<JsonElement, Integer> counts = new TreeMap<>(order);
    for (Row row : answer(all, Query.all().where(filter))) {
      Map<JsonElement, Integer> own = new TreeMap<>(order);
      values(row, index).forEach(value -> own.put(value, 1));
      if (own.isEmpty()) {
        own.put(null, 1);
      }
      own.forEach((value, one) -> counts.merge(value, one, Integer::sum));
    }
    return counts;
  }

  private static boolean passes(Row row, Filter filter) {
    if (filter instanceof Filter.And and) {
      return and.filters().stream().allMatch(part -> passes(row, part));
    } else if (filter instanceof Filter.Or or) {
      return or.filters().stream().anyMatch(part -> passes(row, part));
    } else if (filter instanceof Filter.Not not) {
      return !passes(row, not.filter());
    } else if (filter instanceof Filter.Has has) {
      return !values(row, has.index()).isEmpty();
    } else if (filter instanceof Filter.Matches matches) {
      JsonElement notes = row.value().get("notes");
      String text = (notes == null ? "" : notes.getAsString()).toLowerCase(Locale.ROOT);
      return (" " + text).contains(" " + matches.text().toLowerCase(Locale.ROOT));
    }
    Filter.Compare compare = (Filter.Compare) filter;
    return values(row, compare.index()).stream().anyMatch(value -> relates(value, compare));
  }

  private static boolean relates(JsonElement value, Filter.Compare filter) {
    int sign = compare(value, filter.value());
    return type(value) == type(filter.value())
        && switch (filter.relation()) {
          case EQUAL -> sign == 0;
          case LESS -> sign < 0;
          case AT_MOST -> sign <= 0;
          case GREATER -> sign > 0;
          case AT_LEAST -> sign >= 0;
          case STARTS_WITH -> value.getAsString().startsWith(filter.value().getAsString());
        };
  }

  private static List<JsonElement> values(Row row, String index) {
    JsonElement value =
        switch (index) {
          case Index.NAME -> new JsonPrimitive(row.name());
          case Index.STATUS -> new JsonPrimitive(row.status().name().toLowerCase(Locale.ROOT));
          default -> row.value().get(index);
        };
    if (value == null || value.isJsonObject()) {
      return new ArrayList<>();
    }
    return value.isJsonArray() ? value.getAsJsonArray().asList() : List.of(value);
  }

  private static int type(JsonElement value) {
    if (value instanceof JsonNull) {
      return 0;
    }
    return value.getAsJsonPrimitive().isBoolean()
        ? 1
        : value.getAsJsonPrimitive().isNumber() ? 2 : 3;
  }

  static int compare(JsonElement a, JsonElement b) {
    if (type(a) != type(b) || type(a) == 0) {
      return type(a) - type(b);
    } else if (type(a) == 2) {
      return new BigDecimal(a.getAsString()).compareTo(new BigDecimal(b.getAsString()));
    }
    String left = a.getAsString();
    return left.equals(b.getAsString())
        ? 0
        : Arrays.compare(left.codePoints().toArray(), b.getAsString().codePoints().toArray());
  }
}
