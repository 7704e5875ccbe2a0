package org.blindrelay.client.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.client.CsvOptions;
import org.blindrelay.client.CsvResult;
import org.blindrelay.client.Form;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.ErasedDocuments;
import org.blindrelay.client.documents.Pieces;
import org.blindrelay.client.documents.StoredForms;
import org.blindrelay.client.documents.WholeDocument;
import org.blindrelay.client.forms.StartingValue;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.jspecify.annotations.Nullable;

/** Writes a file's rows into a table, or into documents. */
public record CsvImport(DocumentHost host, Hash space, InputStream in, CsvOptions options) {
  private static final int AMBIGUOUS = -1;

  /** All good rows are written as one edit. */
  public CsvResult intoTable(String name, String pointer) {
    host.run(() -> WholeDocument.requireAll(host, space));
    WholeDocument document = new WholeDocument(host, space, name);
    JsonObject value = document.value();
    if (value == null) {
      throw new BlindrelayException("this device has no document '" + name + "'; create it first");
    }
    Table table =
        Table.at(value, pointer, new StoredForms(host.documents(), host, space).of(value));
    RowImport file = new RowImport(in, options.key(), table.columns());
    JsonArray rows = table.rows();
    Map<String, Integer> places = new HashMap<>();
    for (int i = 0; i < rows.size(); i++) {
      places.merge(file.columns.keyOf(rows.get(i).getAsJsonObject()), i, (one, other) -> AMBIGUOUS);
    }
    check(
        !file.columns.isKeyOutsideForm()
            || file.columns.isKeyedById()
            || places.keySet().stream().anyMatch(key -> !key.isEmpty()),
        "the form has no field for the key column '" + options.key() + "'; choose another");
    places.keySet().forEach(file.keys::addStored);
    RowIds ids = new RowIds(table);
    Set<String> fixed = file.columns.isKeyedById() ? Set.of() : Set.of(Columns.ID);
    Tally tally = new Tally();
    file.forEach(
        Runnable::run,
        tally,
        row -> {
          Integer place = places.get(row.key());
          check(place == null || place != AMBIGUOUS, "the table has several rows with its key");
          JsonObject before = place == null ? null : rows.get(place).getAsJsonObject();
          JsonObject after =
              file.columns.fill(
                  before == null ? StartingValue.defaults(table.columns()) : before,
                  row.cells(),
                  fixed,
                  true);
          String id = file.columns.cell(row.cells(), Columns.ID);
          if (place == null) {
            row.checkMayBeAdded();
            if (!after.has(Columns.ID)) {
              after.add(Columns.ID, ids.next(id, file.keys.identity(row.key())));
            }
            rows.add(after);
          } else {
            rows.set(place, after);
          }
          if (!id.isEmpty() && !id.equals(Cells.write(after.get(Columns.ID)))) {
            tally.warn(
                "some cells of the column 'id' are passed over, since each row keeps an id of its own");
          }
          tally.count(Tally.Step.of(row.key(), before, after), file.columns);
        });
    tally.requireCode(options.code());
    if (!tally.hasDifferences()) {
      return tally.result(List.of());
    }
    // The key has told which row is which, and a put would guess that again from their likeness.
    return tally.result(
        write(document, value, options.checkOnly(), () -> Pieces.inPlace(value, document)));
  }

  /**
   * Each good row is written as an edit of its own.
   *
   * @param names lists the space's documents
   * @param deleted gives those that are deleted
   */
  public CsvResult asDocuments(
      @Nullable Form form, Consumer<Consumer<String>> names, Supplier<List<String>> deleted) {
    host.run(() -> WholeDocument.requireAll(host, space));
    RowImport file = new RowImport(in, options.key(), form == null ? List.of() : form.fields());
    if (file.keys.needsStored()) {
      names.accept(file.keys::addStored);
      deleted.get().forEach(file.keys::addGone);
      ErasedDocuments erased = host.documents().erased();
      if (host.transact(() -> erased.areAnyIn(space))) {
        file.keys.addUnlisted(name -> host.transact(() -> erased.has(space, name)));
      }
    }
    RowForms forms = new RowForms(file, form, new StoredForms(host.documents(), host, space));
    if (options.code() == null) {
      return pass(file, forms, options.checkOnly(), step -> {}).result();
    }
    // Edits may arrive between the two passes too.
    Set<Hash> shown = new HashSet<>();
    pass(file, forms, true, step -> shown.add(step.digest())).requireCode(options.code());
    Consumer<Tally.Step> wasShown =
        step -> check(shown.contains(step.digest()), "its document was edited after the preview");
    return pass(file, forms, options.checkOnly(), wasShown).result();
  }

  private Tally pass(
      RowImport file, RowForms forms, boolean checkOnly, Consumer<Tally.Step> beforeWriting) {
    Tally tally = new Tally();
    file.forEach(
        rows ->
            host.run(
                () -> {
                  WholeDocument.requireAll(host, space);
                  rows.run();
                }),
        tally,
        row -> {
          WholeDocument document = new WholeDocument(host, space, row.key());
          JsonObject before = document.value();
          if (before == null) {
            check(!document.wasWritten(), "its document was deleted; restore it first");
            check(
                !row.key().matches("\\.\\.?"), "its key is only dots, which cannot name a report");
            row.checkMayBeAdded();
            forms.checkIsNew(row, name -> new WholeDocument(host, space, name).value());
          }
          RowForms.Reading reading = forms.of(row.cells(), before);
          check(
              before != null || !reading.columns().isKeyInternal(),
              "its key is an internal field, and a report's name is on its customer's copy; choose another key");
          // A report with a key that its form lacks could not be issued, and perhaps not signed.
          boolean writesKey =
              !reading.start().has(Form.KEY) || !reading.columns().isKeyOutsideForm();
          JsonObject after =
              reading.columns().fill(reading.start(), row.cells(), Set.of(Form.KEY), writesKey);
          Tally.Step step = Tally.Step.of(row.key(), before, after);
          if (!step.differences().isEmpty()) {
            check(
                !(options.sparesSigned() && document.isSignedOff()),
                "its report is signed off; open it to amend it");
            beforeWriting.accept(step);
            write(
                document,
                after,
                checkOnly,
                () -> Pieces.of(after, Json.print(after).getBytes(UTF_8).length, document));
          }
          tally.count(step, reading.columns());
        });
    return tally;
  }

  private List<Hash> write(
      WholeDocument document,
      JsonObject value,
      boolean checkOnly,
      Supplier<List<Consumer<Transaction>>> pieces) {
    document.checkHasHistory();
    Json.checkStructure(value);
    if (checkOnly) {
      return List.of();
    }
    var edits = pieces.get();
    return host.transact(() -> document.write(edits));
  }
}
