package org.blindrelay.client.forms;

import dev.harrel.jsonschema.Evaluator;
import dev.harrel.jsonschema.EvaluatorFactory;
import dev.harrel.jsonschema.JsonNode;
import dev.harrel.jsonschema.SchemaParsingContext;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.blindrelay.format.FormatException;

/** Dates and patterns as JSON Schema defines them. The validator's own are Java's. */
final class TextRules {
  private static final EvaluatorFactory OURS =
      new EvaluatorFactory.Builder()
          .withKeyword("format", () -> onTexts(TextRules::isDate, "it is no date"))
          .withKeyword(
              "pattern",
              (JsonNode rule) ->
                  onTexts(matcher(rule.asString()), "it must match " + rule.asString()))
          .withKeyword("patternProperties", TextRules::patternProperties)
          .build();

  /**
   * The validator cuts an address at a second {@code #}, so only it can reach such a rule. No form
   * but one that 0.4.0 published has any.
   */
  static final EvaluatorFactory KEYWORDS =
      (schema, keyword, rules) ->
          keyword.equals("patternProperties")
                  && rules.isObject()
                  && rules.asObject().values().stream()
                      .anyMatch(rule -> rule.getJsonPointer().contains("#"))
              ? Optional.empty()
              : OURS.create(schema, keyword, rules);

  private TextRules() {}

  private static Evaluator onTexts(Predicate<String> fits, String problem) {
    return (context, node) ->
        !node.isString() || fits.test(node.asString())
            ? Evaluator.Result.success()
            : Evaluator.Result.failure(problem);
  }

  private static boolean isDate(String text) {
    try {
      return text.matches("[0-9]{4}-.*") && LocalDate.parse(text).toString().equals(text);
    } catch (DateTimeParseException e) {
      return false;
    }
  }

  private static Predicate<String> matcher(String source) {
    try {
      return TextPattern.compile(source);
    } catch (FormatException e) {
      // Java's $ also matches before a last line end.
      Pattern published = Pattern.compile(source.replaceFirst("(?<!\\\\)\\$\\z", "\\\\z"));
      return text -> MeteredText.hasMatch(text, published);
    }
  }

  private static Evaluator patternProperties(SchemaParsingContext schema, JsonNode rules) {
    Map<String, Predicate<String>> byAddress = new LinkedHashMap<>();
    rules
        .asObject()
        .forEach((source, rule) -> byAddress.put(schema.getAbsoluteUri(rule), matcher(source)));
    return (context, node) -> {
      Set<String> matched = new HashSet<>();
      boolean fits = true;
      for (String key : node.isObject() ? node.asObject().keySet() : Set.<String>of()) {
        for (Map.Entry<String, Predicate<String>> rule : byAddress.entrySet()) {
          if (rule.getValue().test(key)) {
            matched.add(key);
            fits &= context.resolveInternalRefAndValidate(rule.getKey(), node.asObject().get(key));
          }
        }
      }
      return fits ? Evaluator.Result.success(matched) : Evaluator.Result.failure();
    };
  }
}
