package org.blindrelay.app.http;

import static java.util.stream.Collectors.toList;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A request's JSON object or query string, read strictly: a misspelt key is an error and not a
 * default. A null is the same as no value.
 */
public final class Fields {
  private final JsonObject object;

  public Fields(JsonElement value, String... keys) {
    if (!(value instanceof JsonObject given)) {
      throw HttpError.badRequest("expected a JSON object with keys among " + List.of(keys));
    }
    for (String key : given.keySet()) {
      if (!List.of(keys).contains(key)) {
        throw HttpError.badRequest("\"" + key + "\" is unknown here; use " + List.of(keys));
      }
    }
    this.object = given;
  }

  public Optional<JsonElement> value(String key) {
    return Optional.ofNullable(object.get(key)).filter(value -> !value.isJsonNull());
  }

  public JsonElement required(String key) {
    return value(key).orElseThrow(() -> HttpError.badRequest("\"" + key + "\" is missing; add it"));
  }

  public Optional<String> text(String key) {
    return value(key).map(value -> text(key, value));
  }

  public String requiredText(String key) {
    return text(key, required(key));
  }

  public boolean flag(String key) {
    return value(key)
        .map(value -> primitive(key, value, JsonPrimitive::isBoolean, "true or false"))
        .map(JsonPrimitive::getAsBoolean)
        .orElse(false);
  }

  public boolean requiredFlag(String key) {
    required(key);
    return flag(key);
  }

  /** A whole number in a range, which may be given as a string of digits. */
  public int number(String key, int least, int most, int otherwise) {
    String wanted = "a whole number from " + least + " to " + most;
    Predicate<JsonPrimitive> fits =
        n -> n.getAsString().matches("\\d{1,9}") && n.getAsInt() >= least && n.getAsInt() <= most;
    return value(key)
        .map(value -> primitive(key, value, fits, wanted).getAsInt())
        .orElse(otherwise);
  }

  public <E extends Enum<E>> E constant(String key, Class<E> type) {
    List<String> words =
        Arrays.stream(type.getEnumConstants()).map(Replies::word).collect(toList());
    int index = words.indexOf(requiredText(key));
    if (index < 0) {
      throw mustBe(key, "one of " + words);
    }
    return type.getEnumConstants()[index];
  }

  public <T> Optional<List<T>> list(String key, Function<JsonElement, T> item) {
    return value(key)
        .map(
            value -> {
              if (!(value instanceof JsonArray array)) {
                throw mustBe(key, "a list");
              }
              return array.asList().stream().map(item).collect(toList());
            });
  }

  public Optional<List<String>> texts(String key) {
    return list(key, item -> text(key, item));
  }

  private static String text(String key, JsonElement value) {
    return primitive(key, value, JsonPrimitive::isString, "text").getAsString();
  }

  private static JsonPrimitive primitive(
      String key, JsonElement value, Predicate<JsonPrimitive> test, String wanted) {
    if (value instanceof JsonPrimitive primitive && test.test(primitive)) {
      return primitive;
    }
    throw mustBe(key, wanted);
  }

  private static HttpError mustBe(String key, String wanted) {
    return HttpError.badRequest("\"" + key + "\" must be " + wanted);
  }
}
