package org.blindrelay.client.forms;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import dev.harrel.jsonschema.Error;
import dev.harrel.jsonschema.EvaluatorFactory;
import dev.harrel.jsonschema.FormatEvaluatorFactory;
import dev.harrel.jsonschema.InvalidSchemaException;
import dev.harrel.jsonschema.JsonSchemaException;
import dev.harrel.jsonschema.Validator;
import dev.harrel.jsonschema.ValidatorFactory;
import dev.harrel.jsonschema.providers.GsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.client.Form.Problem;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.Attachments;

/** One check of a report against its form. The validator judges, and this puts that into words. */
@SuppressWarnings("JavaLangClash") // The validator's Error.
public final class FormCheck {
  /** What fails below these keywords only says which branch does not apply. */
  private static final Pattern IN_BRANCH =
      Pattern.compile("(?<!/properties)/(if|not|anyOf|oneOf|contains)/");

  /** These fail only because something below them does. */
  private static final Set<String> GROUPS =
      Set.of("properties", "additionalProperties", "items", "allOf", "if", "then", "else");

  private final Form form;
  private final Set<String> attachments;
  private final Set<Problem> problems = new LinkedHashSet<>();

  public FormCheck(Form form, Collection<String> attachments) {
    this.form = form;
    this.attachments = new HashSet<>(attachments);
  }

  /** Throws unless it is sound JSON Schema, of which every rule can be checked offline. */
  public static void checkSchema(Form form) {
    JsonObject schema = Json.parseObject(form.schema());
    try {
      Keywords.checkAll(schema);
      // This refuses a pattern that Java cannot read, which a device on 0.4.0 would skip.
      validators()
          .withEvaluatorFactory(
              EvaluatorFactory.compose(Sizes.KEYWORDS, new FormatEvaluatorFactory()))
          .createValidator()
          .registerSchema(schema);
    } catch (InvalidSchemaException e) {
      Error first = e.getErrors().get(0);
      throw new FormatException(
          "the form is not JSON Schema at " + first.getInstanceLocation() + ": " + first.getError(),
          e);
    } catch (JsonSchemaException | IllegalArgumentException e) {
      throw new FormatException("the form is not JSON Schema 2020-12: " + e.getMessage(), e);
    }
  }

  private static ValidatorFactory validators() {
    return new ValidatorFactory().withJsonNodeFactory(new GsonNode.Factory());
  }

  public List<Problem> run(JsonObject report) {
    JsonObject filled = byValue(filled(report, form.fields(), "")).getAsJsonObject();
    filled.remove(Form.KEY);
    try {
      Keywords.readings(byValue(Json.parseObject(form.schema())))
          .forEach(schema -> validate(schema, filled));
    } catch (FormatException e) {
      add("", "cannot be checked: " + e.getMessage());
    }
    return new ArrayList<>(problems);
  }

  /** A copy whose fractions end in no zero, since the validator tells 1.50 from 1.5. */
  private static JsonElement byValue(JsonElement value) {
    if (value instanceof JsonObject object) {
      JsonObject copy = new JsonObject();
      object.asMap().forEach((key, each) -> copy.add(key, byValue(each)));
      return copy;
    } else if (value instanceof JsonArray list) {
      JsonArray copy = new JsonArray(list.size());
      list.forEach(each -> copy.add(byValue(each)));
      return copy;
    } else if (Json.isNumber(value)) {
      BigDecimal shortest = value.getAsBigDecimal().stripTrailingZeros();
      return shortest.scale() > 0 ? new JsonPrimitive(shortest) : value;
    }
    return value;
  }

  private void validate(JsonElement schema, JsonObject filled) {
    Validator.Result result =
        validators()
            .withEvaluatorFactory(
                EvaluatorFactory.compose(Required.KEYWORDS, Sizes.KEYWORDS, TextRules.KEYWORDS))
            .withDisabledSchemaValidation(true)
            .validate(schema, filled);
    List<Error> errors = new ArrayList<>(result.getErrors());
    errors.removeIf(
        error ->
            GROUPS.contains(String.valueOf(error.getKeyword()))
                || IN_BRANCH.matcher(error.getEvaluationPath()).find());
    for (Error error : errors) {
      if (problems.size() < Form.MAX_PROBLEMS) {
        explain(error, at(schema, error.getEvaluationPath()), filled, errors);
      }
    }
    if (!result.isValid() && problems.isEmpty()) {
      add("", "does not fit its form");
    }
  }

  private void explain(Error error, JsonElement rule, JsonObject report, List<Error> all) {
    String pointer = error.getInstanceLocation();
    String keyword = String.valueOf(error.getKeyword());
    if (keyword.equals("required")
        && rule instanceof JsonArray keys
        && at(report, pointer) instanceof JsonObject object) {
      keys.asList().stream()
          .map(JsonElement::getAsString)
          .filter(
              key ->
                  !object.has(key)
                      || !Required.isGiven(new GsonNode.Factory().wrap(object.get(key))))
          .map(key -> Pointer.child(pointer, key))
          // An empty section or table that breaks its own rules is better described by those.
          .filter(
              place ->
                  all.stream()
                      .noneMatch(
                          other -> (other.getInstanceLocation() + "/").startsWith(place + "/")))
          .forEach(place -> add(place, "is required"));
      return;
    }
    add(
        pointer,
        switch (keyword) {
          case "minimum" -> "must be at least " + rule;
          case "maximum" -> "must be at most " + rule;
          case "exclusiveMinimum" -> "must be more than " + rule;
          case "exclusiveMaximum" -> "must be less than " + rule;
          case "minItems" -> "needs at least " + rule;
          case "maxItems" -> "may have at most " + rule;
          case "enum" -> "must be one of " + rule;
          case "const" -> rule.toString().equals("true") ? "must be ticked" : "must be " + rule;
          case "format" -> "must be a date, such as 2027-01-31";
          case "type" -> "must be " + typeInWords(rule.toString());
          case "null" -> "is not part of the form";
          default -> "breaks a rule: " + error.getError();
        });
  }

  private static String typeInWords(String type) {
    return switch (type.replace("\"", "")) {
      case "number" -> "a number";
      case "integer" -> "a whole number";
      case "string" -> "text";
      case "boolean" -> "true or false";
      default -> "of the type " + type;
    };
  }

  /** A copy without blanks or rows' ids, and with every section and list, so their rules apply. */
  private JsonObject filled(JsonObject value, List<Field> fields, String pointer) {
    JsonObject copy = new JsonObject();
    for (Map.Entry<String, JsonElement> entry : value.entrySet()) {
      JsonElement each = entry.getValue();
      if (!each.isJsonNull() && !(each.isJsonPrimitive() && each.getAsString().trim().isEmpty())) {
        copy.add(entry.getKey(), each);
      }
    }

    for (Field field : fields) {
      JsonElement given = copy.get(field.key());
      if (field.kind() == Kind.PHOTOS && given instanceof JsonArray names) {
        checkPhotos(names, Pointer.child(pointer, field.key()));
        if (names.isEmpty()) {
          copy.remove(field.key());
        }
      } else if (field.kind() == Kind.SECTION && (given == null || given.isJsonObject())) {
        JsonObject section = given == null ? new JsonObject() : given.getAsJsonObject();
        copy.add(field.key(), filled(section, field.fields(), Pointer.child(pointer, field.key())));
      } else if (field.kind() != Kind.SECTION
          && !field.fields().isEmpty()
          && (given == null || given.isJsonArray())) {
        JsonArray list = given == null ? new JsonArray() : given.getAsJsonArray();
        copy.add(field.key(), rows(list, field, Pointer.child(pointer, field.key())));
      }
    }
    return copy;
  }

  private JsonArray rows(JsonArray rows, Field list, String pointer) {
    JsonArray copy = new JsonArray(rows.size());
    Set<JsonElement> ids = new HashSet<>();
    for (JsonElement row : rows) {
      String place = pointer + "/" + copy.size();
      if (row instanceof JsonObject cells) {
        JsonObject filled = filled(cells, list.fields(), place);
        JsonElement id = filled.remove("id");
        if (id != null && !ids.add(id)) {
          add(place, "is there twice; remove one");
        }
        copy.add(filled);
      } else {
        add(place, "is not a row");
        copy.add(new JsonObject());
      }
    }
    return copy;
  }

  private void checkPhotos(JsonArray names, String pointer) {
    for (JsonElement name : names) {
      if (!name.isJsonPrimitive()
          || !attachments.contains(Attachments.listed(name.getAsString()))) {
        add(pointer, "names a photo that is not attached");
      }
    }
  }

  private void add(String pointer, String message) {
    if (problems.size() < Form.MAX_PROBLEMS) {
      problems.add(new Problem(pointer, message));
    }
  }

  private static JsonElement at(JsonElement root, String pointer) {
    JsonElement found = root;
    for (String token : Pointer.tokens(pointer)) {
      if (found instanceof JsonArray list) {
        found = list.get(Pointer.index(token));
      } else {
        found =
            found instanceof JsonObject map && map.has(token) ? map.get(token) : JsonNull.INSTANCE;
      }
    }
    return found;
  }
}
