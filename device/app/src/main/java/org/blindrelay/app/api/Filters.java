package org.blindrelay.app.api;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Review;
import org.blindrelay.client.SignOff;

/** Reads a filter from JSON: an object whose conditions must all hold. */
final class Filters {
  private static final String[] KEYS =
      "index equal less at_most greater at_least starts_with matches has status has_conflicts sign_off review and or not"
          .split(" ", -1);

  private Filters() {}

  static Filter parse(JsonElement json) {
    Fields fields = new Fields(json, KEYS);
    JsonObject object = json.getAsJsonObject();
    List<Filter> conditions = new ArrayList<>();
    for (String key : object.keySet()) {
      if (!key.equals("index")) {
        conditions.add(condition(fields, key, object.get(key)));
      }
    }
    if (conditions.isEmpty() && object.has("index")) {
      throw HttpError.badRequest(
          "a filter names an index but no condition; add one, like \"equal\"");
    }
    return conditions.size() == 1 ? conditions.get(0) : Filter.and(array(conditions));
  }

  private static Filter condition(Fields fields, String key, JsonElement value) {
    return switch (key) {
      case "and" -> Filter.and(children(fields, key));
      case "or" -> Filter.or(children(fields, key));
      case "not" -> Filter.not(parse(value));
      case "status" -> Filter.status(fields.constant(key, DocumentStatus.class));
      case "sign_off" -> Filter.signOff(fields.constant(key, SignOff.State.class));
      case "review" -> Filter.review(fields.constant(key, Review.State.class));
      case "has_conflicts" -> asFlagged(fields, key, Filter.hasConflicts());
      default -> onIndex(fields, key, fields.requiredText("index"), value);
    };
  }

  private static Filter onIndex(Fields fields, String key, String index, JsonElement value) {
    return switch (key) {
      case "equal" -> Filter.equal(index, value);
      case "less" -> Filter.less(index, value);
      case "at_most" -> Filter.atMost(index, value);
      case "greater" -> Filter.greater(index, value);
      case "at_least" -> Filter.atLeast(index, value);
      case "starts_with" -> Filter.startsWith(index, fields.requiredText(key));
      case "matches" -> Filter.matches(index, fields.requiredText(key));
      default -> asFlagged(fields, key, Filter.has(index));
    };
  }

  private static Filter asFlagged(Fields fields, String key, Filter filter) {
    return fields.requiredFlag(key) ? filter : Filter.not(filter);
  }

  private static Filter[] children(Fields fields, String key) {
    fields.required(key);
    return array(fields.list(key, Filters::parse).orElseThrow());
  }

  private static Filter[] array(List<Filter> filters) {
    return filters.toArray(new Filter[0]);
  }
}
