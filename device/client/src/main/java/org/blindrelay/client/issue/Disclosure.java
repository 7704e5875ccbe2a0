package org.blindrelay.client.issue;

import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.forms.FilledPlace;
import org.blindrelay.client.forms.FormCheck;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.client.forms.StrayKeys;
import org.blindrelay.merge.crdt.Attachments;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a report's customer reads. If its form has internal fields, the copy is built from
 * the public ones alone. Sign-offs seal the outcome, so these rules must not change in place.
 */
public final class Disclosure {
  public final Shown shown;

  private final JsonObject report;
  private final @Nullable Form form;
  private final Set<String> files;
  private final List<FilledPlace> filled;
  private final @Nullable CopyBySubtraction subtracted;

  /** With no form, all is shown. */
  public Disclosure(JsonObject report, @Nullable Form form, Set<String> files) {
    this.report = report;
    this.form = form;
    this.files = files;
    filled = form == null ? List.of() : FilledPlace.allIn(report, form);
    subtracted = form == null ? null : new CopyBySubtraction(report, form, files);
    shown = form != null && hasInternalFields(form) ? built(form) : bySubtraction();
  }

  public static boolean hasInternalFields(Form form) {
    return FormParser.all(form.fields()).anyMatch(field -> field.marks().internal());
  }

  private Shown built(Form form) {
    JsonObject value = publicPart(report, form.fields());
    FilledPlace.OWN_KEYS.stream()
        .sorted()
        .filter(key -> report.has(key) && report.get(key).isJsonPrimitive())
        .forEach(key -> value.add(key, report.get(key)));
    Set<String> named = new LinkedHashSet<>(files);
    named.retainAll(publicPhotos());
    named.removeAll(namedBy(place -> !place.isPublic()));
    return new Shown(
        value,
        new Form(form.id(), form.name(), form.title(), publicFields(form.fields()), ""),
        named);
  }

  /** It has no blanks, since an internal value may be why a section or a row is there. */
  private static JsonObject publicPart(JsonObject object, List<Field> fields) {
    JsonObject part = new JsonObject();
    for (Field field : fields) {
      JsonElement value = field.marks().internal() ? null : object.get(field.key());
      if (value instanceof JsonObject section) {
        value = publicPart(section, field.fields());
      } else if (value instanceof JsonArray rows && !field.fields().isEmpty()) {
        value = publicRows(rows, field.fields());
      }
      if (!FormCheck.isBlank(value)) {
        part.add(field.key(), value);
      }
    }
    return part;
  }

  /** An import derives a row's id from its key, which may be an internal column. */
  private static JsonArray publicRows(JsonArray rows, List<Field> columns) {
    boolean showsIds = columns.stream().noneMatch(column -> column.marks().internal());
    JsonArray kept = new JsonArray();
    for (JsonElement row : rows) {
      if (row instanceof JsonObject cells) {
        JsonObject part = publicPart(cells, columns);
        JsonElement id = cells.get(FilledPlace.ROW_ID);
        if (showsIds && id != null && id.isJsonPrimitive()) {
          part.add(FilledPlace.ROW_ID, id);
        }
        if (showsIds || !part.isEmpty()) {
          kept.add(part);
        }
      }
    }
    return kept;
  }

  /** A section or table with nothing public in it has no heading either. */
  private static List<Field> publicFields(List<Field> fields) {
    List<Field> kept = new ArrayList<>();
    for (Field field : fields) {
      List<Field> inner = publicFields(field.fields());
      if (!field.marks().internal() && inner.isEmpty() == field.fields().isEmpty()) {
        kept.add(field.withFields(inner));
      }
    }
    return kept;
  }

  private Set<String> namedBy(Predicate<FilledPlace> which) {
    return filled.stream()
        .filter(which)
        .flatMap(place -> FilledPlace.namesIn(place.value()))
        .collect(toSet());
  }

  private Set<String> publicPhotos() {
    return new HashSet<>(namedBy(place -> place.isPublic() && place.isPhotos()));
  }

  /** What 0.6.0 sealed. It has every file that {@link #shown} has. */
  public Shown bySubtraction() {
    return subtracted == null ? new Shown(report, null, files) : subtracted.shown;
  }

  /** The places and files through which that would let out something internal. */
  public List<String> leaksBySubtraction() {
    Set<String> internal = namedBy(FilledPlace::isInternal);
    return Stream.concat(
            subtracted == null ? Stream.empty() : subtracted.telling.stream(),
            bySubtraction().files().stream().filter(internal::contains))
        .collect(toList());
  }

  /** The internal places and the keys that the form lacks, with {@code *} for any row. */
  public List<String> withheld() {
    return subtracted == null ? List.of() : new ArrayList<>(subtracted.withheld);
  }

  /** The files that a copy lacks, although they are not just those of withheld places. */
  public List<String> filesLeftOutOf(Shown copy) {
    Set<String> plainlyWithheld = new HashSet<>(namedBy(place -> !place.isPublic()));
    plainlyWithheld.removeAll(publicPhotos());
    return files.stream()
        .filter(name -> !copy.files().contains(name) && !plainlyWithheld.contains(name))
        .collect(toList());
  }

  /**
   * The files that no place names, and that lost their name to one that a public field shows.
   * Keeping both renames a file, but not the field that meant it.
   */
  public List<String> displacedFiles() {
    Set<String> named = namedBy(place -> true);
    Set<String> inFields = publicPhotos();
    inFields.retainAll(shown.files());
    return files.stream()
        .filter(
            name -> !named.contains(name) && inFields.contains(Attachments.nameBeforeRivalry(name)))
        .collect(toList());
  }

  /** The places that the form requires, but has no field for, so that no copy has them. */
  public List<String> requiredButNoField() {
    if (form == null || filled.stream().allMatch(place -> place.field() != null)) {
      return List.of();
    }
    JsonObject known = new CopyBySubtraction(report, unmarked(form), files).shown.value();
    Set<Form.Problem> anyway = new HashSet<>(form.check(report, files));
    return form.check(known, files).stream()
        .filter(problem -> !anyway.contains(problem))
        .map(problem -> problem.pointer().isEmpty() ? "/" : problem.pointer())
        .distinct()
        .collect(toList());
  }

  private static Form unmarked(Form form) {
    return new Form(form.id(), form.name(), form.title(), unmarked(form.fields()), "");
  }

  private static List<Field> unmarked(List<Field> fields) {
    return fields.stream()
        .map(field -> field.withFields(unmarked(field.fields())).withMarks(Form.Marks.NONE))
        .collect(toList());
  }

  /** The filled places that the form marks as internal where that has no effect. */
  public List<String> markedInVain() {
    Set<String> marked = form == null ? Set.of() : StrayKeys.markedInternal(form);
    return placesOf(
        place -> {
          String keys = place.place().replace("/*", "") + "/";
          return place.isPublic() && marked.stream().anyMatch(mark -> keys.startsWith(mark + "/"));
        });
  }

  /**
   * The files that would go out, although an earlier form of this report withheld them.
   *
   * @param going the files that would go out
   */
  public List<String> filesWithheldBy(Disclosure earlier, Set<String> going) {
    if (earlier.form == null || !hasInternalFields(earlier.form)) {
      return List.of();
    }
    Set<String> chosen = publicPhotos();
    chosen.removeAll(namedBy(place -> !place.isPublic()));
    return earlier.files.stream()
        .filter(name -> !earlier.shown.files().contains(name))
        .filter(name -> going.contains(name) && !chosen.contains(name))
        .collect(toList());
  }

  private List<String> placesOf(Predicate<FilledPlace> which) {
    return filled.stream().filter(which).map(FilledPlace::place).distinct().collect(toList());
  }
}
