package org.blindrelay.client;

import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.csv.CsvExport;
import org.blindrelay.client.csv.CsvImport;
import org.blindrelay.client.csv.Sheet;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/**
 * CSV in UTF-8, into and out of a space. An import adds and updates, and never removes anything. No
 * exported text can run as a formula, and an export refuses rows that have a conflict, and to leave
 * any out. No call closes its stream.
 */
public final class Spreadsheets {
  public static final int MAX_BYTES = Sheet.MAX_BYTES;

  private static final String OR_PARTIAL =
      ". Nothing was exported. To get just what is here, ask for that, as with '--partial'";

  private final Core core;
  private final Space space;
  private final boolean mayBePartial;

  Spreadsheets(Core core, Space space, boolean mayBePartial) {
    this.core = core;
    this.space = space;
    this.mayBePartial = mayBePartial;
  }

  /** With true, exports write what is here even if that may not be all, and do not mark it. */
  public Spreadsheets withPartialExports(boolean allowed) {
    return new Spreadsheets(core, space, allowed);
  }

  /** Updates the rows of the list at a JSON Pointer by their keys, and adds the others. */
  public CsvResult importTable(
      String document, String pointer, InputStream in, CsvOptions options) {
    return new CsvImport(core, space.id(), in, options).intoTable(document, pointer);
  }

  /**
   * Updates or creates a document for each row, named by its key.
   *
   * @param form the one that the file is for, which new documents get. With none, each row is read
   *     by its document's own.
   */
  public CsvResult importDocuments(@Nullable Form form, InputStream in, CsvOptions options) {
    return new CsvImport(core, space.id(), in, options)
        .asDocuments(form, space::documents, space::deletedDocuments);
  }

  public void exportTable(String document, String pointer, OutputStream out) {
    if (!mayBePartial) {
      core.documents().requireInFull(core, space.id(), document, OR_PARTIAL);
    }
    CsvExport.table(core, space.document(document), pointer, out);
  }

  /** Writes a row for every document that a query finds, on all pages, and returns its warnings. */
  public List<String> exportQuery(Query query, OutputStream out) {
    return CsvExport.query(mayBePartial ? space::query : this::wholePage, query, out);
  }

  /** Held and deleted edits are no part of any device's rows. Every other warning is of a lack. */
  private QueryResult wholePage(Query query) {
    QueryResult page = space.query(query);
    List<String> lacks = new ArrayList<>(page.warnings());
    lacks.removeAll(space.hiddenEdits());
    if (!lacks.isEmpty()) {
      throw new BlindrelayException(
          "rows may be missing: " + String.join("; ", lacks) + OR_PARTIAL);
    }
    return page;
  }
}
