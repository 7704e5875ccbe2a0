package org.blindrelay.client.forms;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.format.Domain;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/** Reads a form's layout. Issued files are drawn from it, so a schema must keep its layout. */
public final class FormParser {
  private static final int ID_DIGITS = 16;
  private static final int MAX_FIELDS = 20_000;

  /** The most that 0.5.0 reads. */
  private static final int MAX_EARLIER_BYTES = 128 << 10;

  private static final String WORD = "\\p{L}[\\p{L}\\p{N}_-]{0,63}";
  private static final String WORD_RULE =
      "1 to 64 letters, digits, dashes and underscores, starting with a letter";
  static final List<String> HINTS =
      List.of(
          "x-widget", "x-unit", "x-labels", "x-conditional", "x-internal", "x-finding", "x-carry");

  /** The hint of a whole form that its signer must not be a report's only author. */
  static final String SECOND_PERSON = "x-second-person";

  private FormParser() {}

  public static Form builtIn() {
    try (Reader in =
        new InputStreamReader(
            requireNonNull(
                Form.class.getResourceAsStream(
                    "/org/blindrelay/client/forms/hull-and-safety.json")),
            UTF_8)) {
      return parse(JsonParser.parseReader(in).toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Form parse(String text) {
    JsonObject schema = Json.parseObject(text);
    String compact = schema.toString();
    check(compact.getBytes(UTF_8).length <= Form.MAX_BYTES, "", "is over 4 MiB; split it");
    String name = text(schema, "$id", "");
    check(name.matches(WORD), "", "needs a name as its \"$id\": " + WORD_RULE);
    String digest = Domain.FORM.begin().string(compact).hash().toString();
    List<Field> fields = fields(References.writeOut(schema), "", false, false);
    check(all(fields).count() <= MAX_FIELDS, "", "has over 20,000 fields; split it");
    return new Form(
        name + "@" + digest.substring(0, ID_DIGITS),
        name,
        text(schema, "title", name),
        fields,
        compact);
  }

  /** Whether 0.5.0 could not read it. */
  public static boolean needsSurveyFeatures(Form form) {
    return form.schema().getBytes(UTF_8).length > MAX_EARLIER_BYTES
        || all(form.fields())
            .anyMatch(
                field ->
                    field.kind() == Kind.TIME
                        || field.kind() == Kind.CHOICES
                        || !field.marks().equals(Form.Marks.NONE)
                        || (field.conditional() && !field.fields().isEmpty()))
        || Keywords.hasAny(Json.parseObject(form.schema()), References.KEYWORD)
        || needsSecondPerson(form);
  }

  public static boolean needsSecondPerson(Form form) {
    return form.schema().contains(SECOND_PERSON)
        && isSet(Json.parseObject(form.schema()), SECOND_PERSON);
  }

  /** These fields, and all in them. */
  public static Stream<Field> all(List<Field> fields) {
    return fields.stream().flatMap(field -> Stream.concat(Stream.of(field), all(field.fields())));
  }

  private static boolean startsFilledIn(Field field) {
    return field.initial() != null
        || (field.kind() == Kind.SECTION
            && field.fields().stream().anyMatch(FormParser::startsFilledIn));
  }

  private static List<Field> fields(
      JsonObject schema, String pointer, boolean inRow, boolean inReadOnly) {
    boolean readOnly = inReadOnly || isSet(schema, "readOnly");
    JsonObject properties = object(schema, "properties");
    check(!properties.isEmpty(), pointer, "needs \"properties\"");
    JsonArray required = schema.get("required") instanceof JsonArray list ? list : new JsonArray();
    List<Field> fields = new ArrayList<>();
    for (Map.Entry<String, JsonElement> entry : properties.entrySet()) {
      String key = entry.getKey();
      String place = pointer + "/" + key;
      check(key.matches(WORD), place, "needs a key of " + WORD_RULE);
      check(!(inRow && key.equals("id")), place, "is each row's own id; use another key");
      boolean isRequired = required.contains(new JsonPrimitive(key));
      Field field = field(key, object(properties, key), place, isRequired, readOnly);
      check(!inRow || field.fields().isEmpty(), place, "is in a row, so it cannot have fields");
      fields.add(field);
    }
    return fields;
  }

  private static Field field(
      String key, JsonObject schema, String pointer, boolean required, boolean inReadOnly) {
    for (String keyword : schema.keySet()) {
      check(
          !keyword.startsWith("x-") || HINTS.contains(keyword),
          pointer,
          "has the unknown hint \"" + keyword + "\"; use one of " + HINTS);
    }
    Kind kind = kind(schema, pointer);
    JsonObject row = object(schema, "items");
    boolean readOnly = inReadOnly || isSet(schema, "readOnly");
    List<Field> fields =
        switch (kind) {
          case SECTION -> fields(schema, pointer, false, readOnly);
          case CARDS, TABLE -> fields(row, pointer + "/*", true, readOnly);
          default -> List.of();
        };
    boolean conditional = isSet(schema, "x-conditional");
    Field field =
        new Field(
            key,
            kind,
            text(schema, "title", key),
            text(schema, "description", ""),
            text(schema, "x-unit", ""),
            number(schema, "minimum"),
            number(schema, "maximum"),
            choices(kind == Kind.CHOICES ? row : schema, object(schema, "x-labels"), pointer),
            schema.get("default"),
            required,
            conditional,
            readOnly,
            text(row, "title", "Row"),
            fields,
            marks(schema, fields, pointer));
    check(
        !conditional || fields.isEmpty() || !startsFilledIn(field),
        pointer,
        "is conditional, so it can have no \"default\" in it; it would always show");
    return field;
  }

  private static Form.Marks marks(JsonObject schema, List<Field> inner, String pointer) {
    for (String hint : List.of("x-internal", "x-finding")) {
      check(
          !schema.has(hint) || (schema.get(hint) instanceof JsonPrimitive flag && flag.isBoolean()),
          pointer,
          "needs true or false as its \"" + hint + "\"");
    }
    boolean finding = isSet(schema, "x-finding");
    check(
        !finding || !inner.isEmpty(), pointer, "is no section or table, so it is no \"x-finding\"");
    JsonElement carry = schema.get("x-carry");
    JsonObject condition = object(schema, "x-carry");
    String unless = text(condition, "unless", "");
    boolean isFlag = carry instanceof JsonPrimitive flag && flag.isBoolean();
    check(
        carry == null
            || isFlag
            || (condition.size() == 1
                && inner.stream()
                    .anyMatch(each -> each.key().equals(unless) && each.kind() == Kind.CHECK)),
        pointer,
        "needs true, false or {\"unless\": KEY} as its \"x-carry\", where KEY is a tick in it");
    return new Form.Marks(
        isSet(schema, "x-internal"),
        finding,
        carry == null
            ? Form.Carry.AS_ABOVE
            : isFlag && !carry.getAsBoolean() ? Form.Carry.NO : Form.Carry.YES,
        unless);
  }

  static boolean isSet(JsonObject schema, String keyword) {
    return new JsonPrimitive(true).equals(schema.get(keyword));
  }

  private static Kind kind(JsonObject schema, String pointer) {
    if (schema.has("enum")) {
      return Kind.CHOICE;
    }
    return switch ((text(schema, "type", "") + " " + text(schema, "x-widget", "")).trim()) {
      case "string" -> text(schema, "format", "").equals("date") ? Kind.DATE : Kind.LINE;
      case "string text" -> Kind.TEXT;
      case "string time" -> Kind.TIME;
      case "number", "integer" -> Kind.NUMBER;
      case "boolean" -> Kind.CHECK;
      case "object" -> Kind.SECTION;
      case "array" -> {
        JsonObject item = object(schema, "items");
        yield item.has("enum") && !item.has("properties") ? Kind.CHOICES : Kind.TABLE;
      }
      case "array cards" -> Kind.CARDS;
      case "array photos" -> Kind.PHOTOS;
      default ->
          throw refusal(
              pointer,
              "needs an \"enum\" or one \"type\". Its \"x-widget\" may be \"text\" or \"time\" for a"
                  + " string, and \"cards\" or \"photos\" for an array");
    };
  }

  private static List<Form.Choice> choices(JsonObject schema, JsonObject labels, String pointer) {
    List<Form.Choice> choices = new ArrayList<>();
    if (schema.get("enum") instanceof JsonArray values) {
      for (JsonElement each : values) {
        check(
            each instanceof JsonPrimitive word && word.isString(),
            pointer,
            "needs texts as choices");
        String value = each.getAsString();
        choices.add(
            new Form.Choice(
                value, text(object(schema, "x-labels"), value, text(labels, value, value))));
      }
    }
    return choices;
  }

  static JsonObject object(JsonObject schema, String key) {
    return schema.get(key) instanceof JsonObject object ? object : new JsonObject();
  }

  private static String text(JsonObject schema, String key, String otherwise) {
    return schema.get(key) instanceof JsonPrimitive text ? text.getAsString() : otherwise;
  }

  private static @Nullable BigDecimal number(JsonObject schema, String key) {
    return schema.get(key) instanceof JsonPrimitive number && number.isNumber()
        ? number.getAsBigDecimal()
        : null;
  }

  private static void check(boolean condition, String pointer, String problem) {
    if (!condition) {
      throw refusal(pointer, problem);
    }
  }

  private static FormatException refusal(String pointer, String problem) {
    return new FormatException(
        (pointer.isEmpty() ? "the form " : "the form's field " + pointer + " ") + problem);
  }
}
