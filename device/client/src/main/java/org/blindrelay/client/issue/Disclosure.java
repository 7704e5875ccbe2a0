package org.blindrelay.client.issue;

import static java.util.stream.Collectors.toList;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.forms.FormCheck;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.Attachments;
import org.jspecify.annotations.Nullable;

/**
 * Splits a report into what its customer reads and what stays with the firm: the fields that its
 * form marks as internal, and the keys that its form lacks. Sign-offs are verified by these rules.
 */
public final class Disclosure {
  public final JsonObject value;

  private final Set<String> withheld = new LinkedHashSet<>();
  private final Set<String> internal = new LinkedHashSet<>();
  private final Set<String> withheldTexts = new HashSet<>();
  private final Set<String> shownPhotos = new HashSet<>();
  private final boolean hasInternalPhotos;

  /** With no form, all is shown. */
  public Disclosure(JsonObject report, @Nullable Form form) {
    hasInternalPhotos =
        form != null
            && FormParser.all(
                    FormParser.all(form.fields())
                        .filter(field -> field.marks().internal())
                        .collect(toList()))
                .anyMatch(field -> field.kind() == Form.Kind.PHOTOS);
    value =
        form == null ? report : shown(report, form.fields(), "", Set.of(Form.KEY, Form.SOURCE_KEY));
  }

  /** As JSON Pointers, with {@code *} for any row. */
  public List<String> withheld() {
    return new ArrayList<>(withheld);
  }

  /** Those of them that the form marks. */
  public List<String> internal() {
    return new ArrayList<>(internal);
  }

  /**
   * False for an attachment that only withheld places name. If the form has internal photos, it is
   * false too for one that no place names, which may have been in a row that is gone.
   */
  public boolean shows(String attachment) {
    return shownPhotos.contains(attachment)
        || !(hasInternalPhotos || withheldTexts.contains(attachment));
  }

  private JsonObject shown(
      JsonObject object, List<Field> fields, String pointer, Set<String> ownKeys) {
    Map<String, Field> byKey = new HashMap<>();
    fields.forEach(field -> byKey.put(field.key(), field));
    JsonObject copy = new JsonObject();
    object
        .asMap()
        .forEach(
            (key, member) -> {
              Field field = byKey.get(key);
              String place = Pointer.child(pointer, key);
              if (field != null && !field.marks().internal()) {
                copy.add(key, shown(member, field, place));
              } else if (field == null && ownKeys.contains(key) && member.isJsonPrimitive()) {
                copy.add(key, member);
              } else if (field == null || !FormCheck.isBlank(member)) {
                withheld.add(place);
                if (field != null) {
                  internal.add(place);
                }
                noteTexts(member, withheldTexts);
              }
            });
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
              ? shown(row, field.fields(), place + "/*", Set.of("id"))
              : item);
    }
    if (field.kind() == Form.Kind.PHOTOS) {
      noteTexts(copy, shownPhotos);
    }
    return copy;
  }

  private static void noteTexts(JsonElement value, Set<String> texts) {
    if (value instanceof JsonObject object) {
      object.asMap().values().forEach(each -> noteTexts(each, texts));
    } else if (value instanceof JsonArray list) {
      list.forEach(each -> noteTexts(each, texts));
    } else if (value instanceof JsonPrimitive text && text.isString()) {
      texts.add(Attachments.listed(text.getAsString()));
    }
  }
}
