package org.blindrelay.client.forms;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.merge.Pointer;

/**
 * A place that a form keeps from the customer.
 *
 * @param place a JSON Pointer, with {@code *} for any row
 */
public record InternalPlace(String place, Content content) {
  /** What it is meant to hold. */
  public enum Content {
    TEXT_OR_LIST,
    SINGLE_VALUE,
    ROW_ID
  }

  private static final Set<Kind> INDIVISIBLE =
      EnumSet.of(Kind.NUMBER, Kind.DATE, Kind.TIME, Kind.CHECK, Kind.CHOICE);

  /** The app's ids, and those of a form's own rows, follow from no cell. */
  private static final Pattern MEANINGLESS_ID = Pattern.compile("\"[0-9a-f]{8}-[0-9a-f]{4}\"");

  /** Those that a value fills: internal fields, and the ids of rows with an internal column. */
  public static List<InternalPlace> allIn(JsonObject value, Form form) {
    Set<InternalPlace> found = new LinkedHashSet<>();
    for (FilledPlace each : FilledPlace.allIn(value, form)) {
      if (each.isInternal()) {
        Field field = each.field();
        boolean isSingle = field != null && INDIVISIBLE.contains(field.kind());
        found.add(
            new InternalPlace(
                each.place(), isSingle ? Content.SINGLE_VALUE : Content.TEXT_OR_LIST));
      }
    }
    addRowIds(form.fields(), "", false, found);
    found.removeIf(place -> !place.valuesIn(value).findAny().isPresent());
    return new ArrayList<>(found);
  }

  private static void addRowIds(
      List<Field> fields, String pointer, boolean inInternal, Set<InternalPlace> found) {
    for (Field field : fields) {
      String place = Pointer.child(pointer, field.key());
      boolean isInternal = inInternal || field.marks().internal();
      if (field.kind() == Kind.SECTION) {
        addRowIds(field.fields(), place, isInternal, found);
      } else if (field.fields().stream().anyMatch(each -> isInternal || each.marks().internal())) {
        found.add(new InternalPlace(place + "/*/" + FilledPlace.ROW_ID, Content.ROW_ID));
      }
    }
  }

  /** Whether another value may keep a part of an earlier one. */
  public boolean hasParts() {
    return content == Content.TEXT_OR_LIST;
  }

  /** All that a report has here, but for blanks, and ids that tell nothing. */
  public Stream<JsonElement> valuesIn(JsonObject report) {
    Stream<JsonElement> found = Stream.of(report);
    for (String token : Pointer.tokens(place)) {
      found = found.flatMap(value -> children(value, token));
    }
    return found
        .filter(value -> !FormCheck.isBlank(value))
        .filter(
            value ->
                content != Content.ROW_ID || !MEANINGLESS_ID.matcher(value.toString()).matches());
  }

  private static Stream<JsonElement> children(JsonElement value, String token) {
    if (value instanceof JsonObject object && object.has(token)) {
      return Stream.of(object.get(token));
    }
    return value instanceof JsonArray rows && token.equals("*")
        ? rows.asList().stream()
        : Stream.empty();
  }
}
