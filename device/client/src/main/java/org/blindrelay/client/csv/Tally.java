package org.blindrelay.client.csv;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.CsvResult;
import org.blindrelay.client.Difference;
import org.blindrelay.client.Form;
import org.blindrelay.client.ImportResult;
import org.blindrelay.client.documents.history.Differences;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Pointer;
import org.jspecify.annotations.Nullable;

/** What one pass over a file has found. */
final class Tally {
  private final List<ImportResult.Problem> problems = new ArrayList<>();
  private final List<Difference> preview = new ArrayList<>();
  private final Set<String> warnings = new LinkedHashSet<>();
  private final Map<String, Boolean> startsWithNumber = new HashMap<>();
  private Hash changes = new Encoder().hash();
  private long added;
  private long changed;
  private long unchanged;
  private long refused;

  /** What a row does to the object that has its key. */
  record Step(boolean isNew, JsonObject after, List<Difference> differences) {
    static Step of(String key, @Nullable JsonObject before, JsonObject after) {
      return new Step(
          before == null,
          after,
          new Differences().values(Pointer.child("", key), before, after).list());
    }

    Hash digest() {
      Encoder all = new Encoder().string(String.valueOf(after.get(Form.KEY)));
      for (Difference each : differences) {
        all.string(each.pointer())
            .string(String.valueOf(each.before()))
            .string(String.valueOf(each.after()));
      }
      return all.hash();
    }
  }

  void count(Step step, Columns columns) {
    List<Difference> found = step.differences;
    if (found.isEmpty()) {
      unchanged++;
    } else {
      added += step.isNew ? 1 : 0;
      changed += step.isNew ? 0 : 1;
      changes = new Encoder().string(changes.toString()).string(step.digest().toString()).hash();
      preview.addAll(
          found.subList(0, Math.min(found.size(), CsvResult.MAX_PREVIEW - preview.size())));
    }
    columns.forEachUntyped(step.after, this::noteType);
  }

  private void noteType(String heading, JsonPrimitive value) {
    if (startsWithNumber.computeIfAbsent(heading, unused -> value.isNumber()) != value.isNumber()) {
      warn(
          "only some cells of the column '"
              + heading
              + "' are numbers, so a comparison with a number will not find the others");
    }
  }

  void warn(String warning) {
    warnings.add(warning);
  }

  void refuse(long line, @Nullable String message) {
    if (refused++ < ImportResult.MAX_PROBLEMS) {
      problems.add(new ImportResult.Problem(line, String.valueOf(message)));
    } else {
      warn("only the first " + ImportResult.MAX_PROBLEMS + " of the refused rows are listed");
    }
  }

  /** Throws unless these are the changes of the check that gave the code, if there is one. */
  void requireCode(@Nullable String code) {
    if (code != null && !code.equals(changes.brief())) {
      throw new BlindrelayException(
          "nothing was imported, since it would no longer do what its preview showed; preview it again");
    }
  }

  boolean hasDifferences() {
    return added + changed > 0;
  }

  CsvResult result() {
    return result(List.of());
  }

  CsvResult result(List<Hash> made) {
    return new CsvResult(
        added,
        changed,
        unchanged,
        refused,
        problems,
        preview,
        new ArrayList<>(warnings),
        changes.brief(),
        made);
  }
}
