package org.blindrelay.client.forms;

import dev.harrel.jsonschema.Evaluator;
import dev.harrel.jsonschema.EvaluatorFactory;
import dev.harrel.jsonschema.JsonNode;
import dev.harrel.jsonschema.SchemaParsingContext;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The keywords that count. The validator's own call {@code BigInteger.intValueExact}, which Android
 * has only from version 12. These take a limit of any size.
 */
final class Sizes {
  static final EvaluatorFactory KEYWORDS =
      EvaluatorFactory.compose(
          limits("Length", "characters", JsonNode::isString, Sizes::length),
          limits("Items", "items", JsonNode::isArray, list -> list.asArray().size()),
          limits("Properties", "fields filled in", JsonNode::isObject, Sizes::filledIn),
          new EvaluatorFactory.Builder()
              .withKeyword("contains", Sizes::contains)
              .withKeyword("minContains", Sizes::leftToContains)
              .withKeyword("maxContains", Sizes::leftToContains)
              .build());

  private Sizes() {}

  private static long length(JsonNode text) {
    return text.asString().codePoints().count();
  }

  private static long filledIn(JsonNode object) {
    return object.asObject().values().stream().filter(Required::isGiven).count();
  }

  private static EvaluatorFactory limits(
      String keyword, String unit, Predicate<JsonNode> applies, ToLongFunction<JsonNode> size) {
    EvaluatorFactory.Builder both = new EvaluatorFactory.Builder();
    for (Bound bound : Bound.values()) {
      both.withKeyword(
          bound.prefix + keyword,
          (JsonNode rule) -> {
            BigInteger limit = rule.asInteger();
            return (context, node) ->
                applies.test(node) && bound.isPassed(limit, size.applyAsLong(node))
                    ? bound.failure(limit, unit)
                    : Evaluator.Result.success();
          });
    }
    return both.build();
  }

  private static Evaluator leftToContains() {
    return (context, node) -> Evaluator.Result.success();
  }

  private static Evaluator contains(SchemaParsingContext schema, JsonNode rule) {
    String address = schema.getAbsoluteUri(rule);
    Map<String, JsonNode> siblings = schema.getCurrentSchemaObject();
    JsonNode min = siblings.get("minContains");
    JsonNode max = siblings.get("maxContains");
    BigInteger least = min != null && min.isInteger() ? min.asInteger() : BigInteger.ONE;
    BigInteger most = max != null && max.isInteger() ? max.asInteger() : null;
    return (context, node) -> {
      if (!node.isArray()) {
        return Evaluator.Result.success();
      }
      List<JsonNode> items = node.asArray();
      List<Integer> matched = new ArrayList<>();
      for (int i = 0; i < items.size(); i++) {
        if (context.resolveInternalRefAndValidate(address, items.get(i))) {
          matched.add(i);
        }
      }
      if (Bound.LOWER.isPassed(least, matched.size())) {
        return Bound.LOWER.failure(least, "matching items");
      }
      return most != null && Bound.UPPER.isPassed(most, matched.size())
          ? Bound.UPPER.failure(most, "matching items")
          : Evaluator.Result.success(matched);
    };
  }

  private enum Bound {
    LOWER("min"),
    UPPER("max");

    final String prefix;

    Bound(String prefix) {
      this.prefix = prefix;
    }

    boolean isPassed(BigInteger limit, long size) {
      int order = BigInteger.valueOf(size).compareTo(limit);
      return this == LOWER ? order < 0 : order > 0;
    }

    Evaluator.Result failure(BigInteger limit, String unit) {
      return Evaluator.Result.failure(
          "it has " + (this == LOWER ? "fewer" : "more") + " than " + limit + " " + unit);
    }
  }
}
