package org.blindrelay.client.issue;

import static java.util.stream.Collectors.toList;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.forms.FilledPlace;
import org.blindrelay.client.forms.FormCheck;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.merge.Pointer;

/**
 * A report less its internal fields and the keys that its form lacks. That is the customer's copy
 * if the form has no internal field, and 0.6.0 sealed it for every form. So it must never change.
 */
final class CopyBySubtraction {
  /** An import makes such an id from its row's key. */
  private static final Pattern HASHED_ID = Pattern.compile("\"[0-9a-f]{12}\"");

  final Shown shown;

  /** The places that it took out, with {@code *} for any row. */
  final Set<String> withheld = new LinkedHashSet<>();

  /** The places whose ids, rows or mere presence tell of internal values. */
  final Set<String> telling = new LinkedHashSet<>();

  private final Set<String> withheldTexts = new HashSet<>();
  private final Set<String> shownPhotos = new HashSet<>();

  CopyBySubtraction(JsonObject report, Form form, Set<String> files) {
    boolean hasInternalPhotos =
        FormParser.all(
                FormParser.all(form.fields())
                    .filter(field -> field.marks().internal())
                    .collect(toList()))
            .anyMatch(field -> field.kind() == Form.Kind.PHOTOS);
    JsonObject value = shown(report, form.fields(), "", FilledPlace.OWN_KEYS);
    Set<String> kept = new LinkedHashSet<>(files);
    kept.removeIf(
        name -> !shownPhotos.contains(name) && (hasInternalPhotos || withheldTexts.contains(name)));
    shown = new Shown(value, form, kept);
  }

  private JsonObject shown(
      JsonObject object, List<Field> fields, String pointer, Set<String> ownKeys) {
    Map<String, Field> byKey = FilledPlace.byKey(fields);
    JsonObject copy = new JsonObject();
    boolean hidesAny = false;
    for (String key : object.keySet()) {
      JsonElement member = object.get(key);
      Field field = byKey.get(key);
      String place = Pointer.child(pointer, key);
      if (field != null && !field.marks().internal()) {
        copy.add(key, shown(member, field, place));
      } else if (field == null && ownKeys.contains(key) && member.isJsonPrimitive()) {
        copy.add(key, member);
      } else if (field == null || !FormCheck.isBlank(member)) {
        withheld.add(place);
        hidesAny |= field != null;
        FilledPlace.namesIn(member).forEach(withheldTexts::add);
      }
    }
    boolean isEmptied =
        copy.keySet().stream()
            .allMatch(key -> ownKeys.contains(key) || FormCheck.isBlank(copy.get(key)));
    boolean mayBeKeyedInternally =
        ownKeys.contains(FilledPlace.ROW_ID)
            && HASHED_ID.matcher(String.valueOf(copy.get(FilledPlace.ROW_ID))).matches();
    if (hidesAny && !pointer.isEmpty() && (isEmptied || mayBeKeyedInternally)) {
      telling.add(pointer);
    }
    return copy;
  }

  private JsonElement shown(JsonElement member, Field field, String place) {
    if (member instanceof JsonObject section) {
      return shown(section, field.fields(), place, Set.of());
    } else if (!member.isJsonArray()) {
      return member;
    }
    JsonArray copy = new JsonArray();
    for (JsonElement item : member.getAsJsonArray()) {
      copy.add(
          item instanceof JsonObject row
              ? shown(row, field.fields(), place + "/*", Set.of(FilledPlace.ROW_ID))
              : item);
    }
    if (field.kind() == Form.Kind.PHOTOS) {
      FilledPlace.namesIn(copy).forEach(shownPhotos::add);
    }
    return copy;
  }
}
