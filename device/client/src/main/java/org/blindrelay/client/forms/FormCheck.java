package org.blindrelay.client.forms;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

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
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.client.Form.Problem;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.Attachments;
import org.jspecify.annotations.Nullable;

/** One check of a report against its form. The validator judges, and this puts that into words. */
@SuppressWarnings("JavaLangClash") // The validator's Error.
public final class FormCheck {
  /** What fails below these keywords only says which branch does not apply. */
  private static final Set<String> BRANCHES = Set.of("if", "not", "anyOf", "oneOf", "contains");

  /** These fail only because something below them does. */
  private static final Set<String> GROUPS =
      Set.of("properties", "additionalProperties", "items", "allOf", "if", "then", "else", "$ref");

  private static final Pattern TIME = Pattern.compile("([01][0-9]|2[0-3]):[0-5][0-9]");
  private static final String REQUIRED = "is required";

  private final Form form;
  private final Set<String> attachments;
  private final Set<Problem> problems = new LinkedHashSet<>();

  /** Those of the fields outside of rows, whose problems decide what shows. */
  private final Set<String> places = new HashSet<>();

  /** The conditional sections and lists that are blank, and are left out with their rules. */
  private final Set<String> skipped = new HashSet<>();

  /** Those that have turned out to be required. */
  private final Set<String> asked = new HashSet<>();

  /** Set for the check that finds what is asked for. */
  private boolean asksAll;

  private boolean hasBlankLists;
  private int otherProblems;

  public FormCheck(Form form, Collection<String> attachments) {
    this.form = form;
    this.attachments = new HashSet<>(attachments);
  }

  /** Throws unless it is sound JSON Schema, of which every rule can be checked offline. */
  public static void checkSchema(Form form) {
    JsonObject schema = Json.parseObject(form.schema());
    try {
      Keywords.checkAll(schema);
      StrayKeys.refuse(form);
      if (FormParser.needsSurveyFeatures(form)) {
        Keywords.checkFitsATablet(schema);
      }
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
    notePlaces(form.fields(), "");
    try {
      List<Rules> readings = readings();
      askForWhatIsRuledFromOutside(report, readings);
      do {
        problems.clear();
        otherProblems = 0;
        skipped.clear();
        JsonObject filled = toValidate(report);
        readings.forEach(rules -> validate(rules, filled));
        skipped.removeIf(place -> !problems.contains(new Problem(place, REQUIRED)));
      } while (asked.addAll(skipped));
    } catch (FormatException e) {
      add("", "cannot be checked: " + e.getMessage());
    }
    return new ArrayList<>(problems);
  }

  /** Leaving a part out skips its own rules. One that is put on it from above calls for it. */
  private void askForWhatIsRuledFromOutside(JsonObject report, List<Rules> readings) {
    filled(report, form.fields(), "");
    if (skipped.isEmpty() && !hasBlankLists) {
      return;
    }
    asksAll = true;
    JsonObject withAll = toValidate(report);
    asksAll = false;
    for (Rules rules : readings) {
      for (Error error : withFailedAlternatives(rules.validator.validate(rules.address, withAll))) {
        if (isBan(error)) {
          continue;
        }
        String rule = ruleOf(error);
        for (String place = error.getInstanceLocation(); !place.isEmpty(); place = above(place)) {
          if (!rule.startsWith(schemaOf(place) + "/")) {
            asked.add(place);
          }
        }
      }
    }
  }

  /** The schema {@code false}, which a place satisfies by being left out. */
  private static boolean isBan(Error error) {
    return error.getKeyword() == null;
  }

  /** No field's key is a number. */
  private static String schemaOf(String place) {
    return place.replace("/", "/properties/").replaceAll("/properties/[0-9]+(?=/|$)", "/items");
  }

  /** The causes, and what each branch lacks where no branch of an anyOf or a oneOf fits. */
  private static List<Error> withFailedAlternatives(Validator.Result result) {
    List<Error> errors = causesIn(result);
    Map<String, List<String>> failedAt = new HashMap<>();
    for (Error choice : errors) {
      if (List.of("anyOf", "oneOf").contains(String.valueOf(choice.getKeyword()))) {
        failedAt
            .computeIfAbsent(choice.getInstanceLocation(), unused -> new ArrayList<>())
            .add(choice.getEvaluationPath() + "/");
      }
    }
    for (Error each : result.getErrors()) {
      for (String place = each.getInstanceLocation(); ; place = above(place)) {
        if (failedAt.getOrDefault(place, List.of()).stream()
            .anyMatch(each.getEvaluationPath()::startsWith)) {
          errors.add(each);
          break;
        } else if (place.isEmpty()) {
          break;
        }
      }
    }
    return errors;
  }

  private boolean isAsked(String place) {
    return asksAll || asked.contains(place);
  }

  private JsonObject toValidate(JsonObject report) {
    JsonObject filled = byValue(filled(report, form.fields(), "")).getAsJsonObject();
    filled.remove(Form.KEY);
    filled.remove(Form.SOURCE_KEY);
    return filled;
  }

  private static List<Error> causesIn(Validator.Result result) {
    List<Error> errors = new ArrayList<>(result.getErrors());
    errors.removeIf(
        error ->
            GROUPS.contains(String.valueOf(error.getKeyword()))
                || stepsOf(error).stream()
                    .anyMatch(step -> step.leadsOn && BRANCHES.contains(step.word)));
    return errors;
  }

  /** Its pointer in the schema, with the references written out. */
  private static String ruleOf(Error error) {
    return stepsOf(error).stream()
        .filter(step -> !(step.leadsOn && step.word.equals(References.KEYWORD)))
        .map(step -> "/" + step.word)
        .collect(joining());
  }

  /**
   * {@code leadsOn} if it is a keyword, and not the last. A field may be called as a keyword is.
   */
  private record Step(String word, boolean leadsOn) {}

  private static List<Step> stepsOf(Error error) {
    String[] words = error.getEvaluationPath().split("/", -1);
    List<Step> steps = new ArrayList<>();
    boolean isName = false;
    for (int i = 1; i < words.length; i++) {
      steps.add(new Step(words[i], !isName && i < words.length - 1));
      isName = !isName && Keywords.hasNamedSchemas(words[i]);
    }
    return steps;
  }

  private static String above(String place) {
    return place.substring(0, place.lastIndexOf('/'));
  }

  private void notePlaces(List<Field> fields, String pointer) {
    for (Field field : fields) {
      String place = Pointer.child(pointer, field.key());
      places.add(place);
      if (field.kind() == Kind.SECTION) {
        notePlaces(field.fields(), place);
      }
    }
  }

  /** A schema with no references, and a validator that knows its rules by that address. */
  private record Rules(JsonElement schema, Validator validator, URI address) {
    static Rules of(JsonElement schema, JsonElement asRegistered) {
      Validator validator =
          validators()
              .withEvaluatorFactory(
                  EvaluatorFactory.compose(Required.KEYWORDS, Sizes.KEYWORDS, TextRules.KEYWORDS))
              .withDisabledSchemaValidation(true)
              .createValidator();
      return new Rules(schema, validator, validator.registerSchema(asRegistered));
    }
  }

  private List<Rules> readings() {
    JsonObject schema =
        Required.withBlanksAllowed(byValue(Json.parseObject(form.schema())).getAsJsonObject());
    if (FormParser.needsSurveyFeatures(form)) {
      JsonObject written = References.writeOut(schema);
      return List.of(Rules.of(written, DistinctRules.of(written)));
    }
    return Keywords.readings(schema).stream().map(one -> Rules.of(one, one)).collect(toList());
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

  private void validate(Rules rules, JsonObject filled) {
    Validator.Result result = rules.validator.validate(rules.address, filled);
    List<Error> errors = causesIn(result);
    Set<String> faulty = new HashSet<>();
    for (Error error : errors) {
      String place = error.getInstanceLocation();
      while (faulty.add(place) && !place.isEmpty()) {
        place = above(place);
      }
    }
    for (Error error : errors) {
      explain(error, at(rules.schema, ruleOf(error)), filled, faulty);
    }
    if (!result.isValid() && problems.isEmpty()) {
      add("", "does not fit its form");
    }
  }

  private void explain(Error error, JsonElement rule, JsonObject report, Set<String> faulty) {
    String pointer = error.getInstanceLocation();
    String keyword = String.valueOf(error.getKeyword());
    if (List.of("required", "dependentRequired").contains(keyword)
        && !rule.isJsonNull()
        && at(report, pointer) instanceof JsonObject object) {
      Predicate<String> isGiven =
          key -> object.has(key) && Required.isGiven(new GsonNode.Factory().wrap(object.get(key)));
      Stream<JsonElement> lists =
          rule instanceof JsonObject byKey
              ? byKey.keySet().stream().filter(isGiven).map(byKey::get)
              : Stream.of(rule);
      lists
          .filter(JsonElement::isJsonArray)
          .flatMap(keys -> keys.getAsJsonArray().asList().stream())
          .map(JsonElement::getAsString)
          .filter(isGiven.negate())
          .map(key -> Pointer.child(pointer, key))
          // An empty section or table that breaks its own rules is better described by those.
          .filter(place -> !faulty.contains(place))
          .forEach(place -> add(place, REQUIRED));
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
          case "null", Required.LEFT_OUT -> "is not part of the form";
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
      if (!each.isJsonNull() && !(each.isJsonPrimitive() && showsNothing(each.getAsString()))) {
        copy.add(entry.getKey(), each);
      }
    }

    for (Field field : fields) {
      JsonElement given = copy.get(field.key());
      String place = Pointer.child(pointer, field.key());
      if (field.kind() == Kind.TIME && given instanceof JsonPrimitive time) {
        if (time.isString() && !TIME.matcher(time.getAsString()).matches()) {
          add(place, "must be a time, such as 09:30");
        }
      } else if (field.kind() == Kind.CHOICES && given instanceof JsonArray chosen) {
        putChoices(copy, field, chosen, place);
      } else if (field.conditional()
          && !field.fields().isEmpty()
          && isBlank(given)
          && !isAsked(place)) {
        copy.remove(field.key());
        skipped.add(place);
      } else if (field.kind() == Kind.PHOTOS && given instanceof JsonArray names) {
        checkPhotos(names, place);
      } else if (field.kind() == Kind.SECTION && (given == null || given.isJsonObject())) {
        JsonObject section = given == null ? new JsonObject() : given.getAsJsonObject();
        copy.add(field.key(), filled(section, field.fields(), place));
      } else if (field.kind() != Kind.SECTION
          && !field.fields().isEmpty()
          && (given == null || given.isJsonArray())) {
        JsonArray list = given == null ? new JsonArray() : given.getAsJsonArray();
        copy.add(field.key(), rows(list, field, place));
      }
      if ((field.kind() == Kind.PHOTOS || field.kind() == Kind.CHOICES)
          && (!copy.has(field.key()) || copy.get(field.key()).equals(new JsonArray()))) {
        hasBlankLists = true;
        copy.remove(field.key());
        if (isAsked(place)) {
          copy.add(field.key(), new JsonArray());
        }
      }
    }
    return copy;
  }

  /** It takes in more than {@link #isBlank}, on which sealed copies depend. */
  private static boolean showsNothing(String text) {
    return text.chars()
        .allMatch(
            c -> c <= ' ' || Character.isSpaceChar(c) || Character.getType(c) == Character.FORMAT);
  }

  /** Shipmates who tick one choice apart list it twice. */
  private void putChoices(JsonObject copy, Field field, JsonArray chosen, String place) {
    JsonArray distinct = new JsonArray();
    for (JsonElement choice : new LinkedHashSet<>(chosen.asList())) {
      if (field.choices().stream()
          .anyMatch(each -> new JsonPrimitive(each.value()).equals(choice))) {
        distinct.add(choice);
      } else {
        add(place, "has an entry that is none of its choices");
      }
    }
    copy.add(field.key(), distinct);
  }

  /** Whether nothing is filled in at or under it. */
  public static boolean isBlank(@Nullable JsonElement value) {
    if (value instanceof JsonObject section) {
      return section.asMap().values().stream().allMatch(FormCheck::isBlank);
    } else if (value instanceof JsonArray list) {
      return list.isEmpty();
    }
    return value == null || value.isJsonNull() || value.getAsString().trim().isEmpty();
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
    if (places.contains(pointer)) {
      problems.add(new Problem(pointer, message));
    } else if (otherProblems < Form.MAX_PROBLEMS && problems.add(new Problem(pointer, message))) {
      otherProblems++;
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
