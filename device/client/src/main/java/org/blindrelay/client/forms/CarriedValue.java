package org.blindrelay.client.forms;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.merge.Pointer;
import org.jspecify.annotations.Nullable;

/**
 * What a form carries over from an earlier report. A value goes only between fields of one meaning
 * and secrecy. Any other that somebody may expect is named. Blanks are left out.
 */
public final class CarriedValue {
  public final JsonObject value;

  /** The attachments that it names. */
  public final Set<String> photos = new LinkedHashSet<>();

  /** As JSON Pointers into the earlier report. */
  public final List<String> leftOut = new ArrayList<>();

  /** Two forms may use one key for different questions, while two versions may reword one. */
  private final boolean comparesTitles;

  /**
   * A place as one of the two forms sees it, with the marks of what it lies in.
   *
   * @param field null where that form has none
   * @param inCarried whether something above it carries over, so that it may be exempt on purpose
   */
  private record Side(
      @Nullable Field field,
      Map<String, Field> members,
      boolean carries,
      boolean inCarried,
      boolean isInternal,
      boolean isFinding) {
    static Side of(Form form, boolean carries) {
      return new Side(null, FilledPlace.byKey(form.fields()), carries, false, false, false);
    }

    Side below(String key) {
      Field inner = members.get(key);
      Form.Marks marks = inner == null ? Form.Marks.NONE : inner.marks();
      return new Side(
          inner,
          FilledPlace.byKey(inner == null ? List.of() : inner.fields()),
          marks.carry() == Form.Carry.AS_ABOVE ? carries : marks.carry() == Form.Carry.YES,
          inCarried || carries,
          isInternal || marks.internal(),
          isFinding || marks.finding());
    }

    String unless() {
      return field == null ? "" : field.marks().unless();
    }

    boolean isClosed(JsonObject row) {
      return !unless().isEmpty() && FormParser.isSet(row, unless());
    }

    boolean hasInternalColumn() {
      return isInternal || members.values().stream().anyMatch(each -> each.marks().internal());
    }
  }

  /** A form with no such marks does not say what matters, so all of it may. */
  public CarriedValue(JsonObject earlier, Form own, Form next) {
    comparesTitles = !own.name().equals(next.name());
    value =
        members(
            earlier,
            Side.of(own, !isMarkedIn(own)),
            Side.of(next, false),
            "",
            FilledPlace.OWN_KEYS);
  }

  public static boolean isMarkedIn(Form form) {
    return FormParser.all(form.fields()).anyMatch(field -> field.marks().carry() == Form.Carry.YES);
  }

  private JsonObject members(
      JsonObject earlier, Side was, Side is, String pointer, Set<String> ownKeys) {
    JsonObject copy = new JsonObject();
    for (String key : earlier.keySet()) {
      JsonElement given = earlier.get(key);
      if (!ownKeys.contains(key) && !FormCheck.isBlank(given)) {
        JsonElement kept = take(given, was.below(key), is.below(key), Pointer.child(pointer, key));
        if (!FormCheck.isBlank(kept)) {
          copy.add(key, kept);
        }
      }
    }
    return copy;
  }

  private @Nullable JsonElement take(JsonElement given, Side was, Side is, String place) {
    Field old = was.field;
    Field next = is.field;
    if (old != null && !old.fields().isEmpty()) {
      Side into =
          next == null || isAlike(old, next)
              ? is
              : new Side(null, Map.of(), is.carries || carriesAnyIn(next), false, false, false);
      if (old.kind() == Kind.SECTION && given instanceof JsonObject section) {
        return unlessClosed(section, was, into, place, Set.of());
      } else if (old.kind() != Kind.SECTION && given instanceof JsonArray rows) {
        return rows(rows, was, into, place);
      }
    }
    if (old != null
        && next != null
        && old.fields().isEmpty()
        && isCarried(was, is)
        && FilledPlace.namesIn(given)
            .allMatch(word -> label(old, word).equals(label(next, word)))) {
      if (next.kind() == Kind.PHOTOS) {
        FilledPlace.namesIn(given).forEach(photos::add);
      }
      return given.deepCopy();
    }
    boolean isExpected =
        next == null
            ? was.carries || was.isFinding
            : carriesAnyIn(next) || (was.carries && was.isFinding && !is.inCarried);
    if (is.carries || isExpected) {
      leftOut.add(place);
    }
    return null;
  }

  private boolean isCarried(Side was, Side is) {
    return was.field != null
        && is.field != null
        && is.carries
        && was.isInternal == is.isInternal
        && isAlike(was.field, is.field);
  }

  private static boolean carriesAnyIn(Field field) {
    return FormParser.all(field.fields()).anyMatch(each -> each.marks().carry() == Form.Carry.YES);
  }

  private boolean isAlike(Field old, Field next) {
    return shapeOf(old) == shapeOf(next)
        && old.unit().equals(next.unit())
        && (!comparesTitles || old.title().equalsIgnoreCase(next.title()));
  }

  private static Kind shapeOf(Field field) {
    return switch (field.kind()) {
      case TEXT -> Kind.LINE;
      case CARDS -> Kind.TABLE;
      default -> field.kind();
    };
  }

  private static Optional<String> label(Field field, String word) {
    return field.choices().stream()
        .filter(choice -> choice.value().equals(word))
        .map(Form.Choice::label)
        .findFirst();
  }

  private JsonArray rows(JsonArray rows, Side was, Side is, String place) {
    // An import derives a row's id from its key, which may be an internal column.
    boolean keepsIds = !was.hasInternalColumn() || is.hasInternalColumn();
    JsonArray copy = new JsonArray();
    for (int i = 0; i < rows.size(); i++) {
      String at = place + "/" + i;
      if (!(rows.get(i) instanceof JsonObject old)) {
        leftOut.add(at);
        continue;
      }
      JsonObject row = unlessClosed(old, was, is, at, Set.of(FilledPlace.ROW_ID));
      if (!row.isEmpty()) {
        if (old.has(FilledPlace.ROW_ID)) {
          row.add(
              FilledPlace.ROW_ID,
              keepsIds
                  ? old.get(FilledPlace.ROW_ID)
                  : new JsonPrimitive(StartingValue.rowId("carried " + place, copy.size())));
        }
        copy.add(row);
      }
    }
    return copy;
  }

  /** Its own form says whether it was closed. A closed one goes on only with its tick. */
  private JsonObject unlessClosed(
      JsonObject earlier, Side was, Side is, String place, Set<String> ownKeys) {
    boolean wasClosed = was.isClosed(earlier);
    if (is.isClosed(earlier) && !wasClosed && !was.unless().isEmpty()) {
      leftOut.add(place);
    }
    if (is.isClosed(earlier) || (wasClosed && !(is.unless().isEmpty() && takesTick(was, is)))) {
      return new JsonObject();
    }
    return members(earlier, was, is, place, ownKeys);
  }

  private boolean takesTick(Side was, Side is) {
    return isCarried(was.below(was.unless()), is.below(was.unless()));
  }
}
