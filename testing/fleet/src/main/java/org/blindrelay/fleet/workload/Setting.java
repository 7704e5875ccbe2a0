package org.blindrelay.fleet.workload;

import com.google.gson.JsonElement;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.BlindrelayException;

/** One value in a workload file. It knows its own name, to say what is wrong with it. */
record Setting(String name, JsonElement json) {
  /** Keeps every time in nanoseconds, and every sum of weights, well within range. */
  private static final double MAX_NUMBER = 1e9;

  static BlindrelayException invalid(String problem) {
    return new BlindrelayException(
        "invalid workload: " + problem + "; workloads/README.md describes the keys");
  }

  void require(boolean holds, String expected) {
    if (!holds) {
      throw invalid("\"" + name + "\" must be " + expected + ", not " + json);
    }
  }

  /** Checks that this is an object with exactly these keys. */
  Setting object(String... keys) {
    require(json.isJsonObject(), "an object");
    for (String key : json.getAsJsonObject().keySet()) {
      if (!List.of(keys).contains(key)) {
        throw invalid("unknown key \"" + get(key).name + "\"");
      }
    }
    for (String key : keys) {
      if (!json.getAsJsonObject().has(key)) {
        throw invalid("\"" + name + "\" lacks \"" + key + "\", and an object must be complete");
      }
    }
    return this;
  }

  Setting get(String key) {
    return new Setting(name.isEmpty() ? key : name + "." + key, json.getAsJsonObject().get(key));
  }

  List<Setting> list() {
    require(json.isJsonArray(), "a list");
    List<Setting> items = new ArrayList<>();
    for (JsonElement item : json.getAsJsonArray()) {
      items.add(new Setting(name + "[" + items.size() + "]", item));
    }
    return items;
  }

  boolean is(String text) {
    return json.isJsonPrimitive() && json.getAsString().equals(text);
  }

  long whole(long min, long max) {
    String expected = "a whole number from " + min + " to " + max;
    BigDecimal value = decimal(expected);
    require(
        value.compareTo(BigDecimal.valueOf(min)) >= 0
            && value.compareTo(BigDecimal.valueOf(max)) <= 0
            && value.stripTrailingZeros().scale() <= 0,
        expected);
    return value.longValueExact();
  }

  int count(int min, int max) {
    return (int) whole(min, max);
  }

  double upTo(double max) {
    String expected =
        "a number from 0 to " + BigDecimal.valueOf(max).stripTrailingZeros().toPlainString();
    double value = decimal(expected).doubleValue();
    require(value >= 0 && value <= max, expected);
    return value;
  }

  double number() {
    return upTo(MAX_NUMBER);
  }

  double positive() {
    return positive(MAX_NUMBER);
  }

  double positive(double max) {
    double value = upTo(max);
    require(value > 0, "above 0");
    return value;
  }

  Range range(int limit) {
    List<Setting> ends = list();
    require(ends.size() == 2, "a range, [least, most]");
    int min = ends.get(0).count(1, limit);
    return new Range(min, ends.get(1).count(min, limit));
  }

  private BigDecimal decimal(String expected) {
    require(json.isJsonPrimitive() && json.getAsJsonPrimitive().isNumber(), expected);
    return json.getAsBigDecimal();
  }
}
