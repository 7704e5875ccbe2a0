package org.blindrelay.client;

import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import org.blindrelay.client.csv.CsvExport;
import org.blindrelay.client.csv.CsvImport;
import org.blindrelay.client.csv.Sheet;
import org.blindrelay.client.runtime.Core;
import org.jspecify.annotations.Nullable;

/**
 * CSV in UTF-8, into and out of a space. An import adds and updates, and never removes anything. No
 * exported text can run as a formula, and an export refuses rows that have a conflict. No call
 * closes its stream.
 */
public final class Spreadsheets {
  public static final int MAX_BYTES = Sheet.MAX_BYTES;

  private final Core core;
  private final Space space;

  Spreadsheets(Core core, Space space) {
    this.core = core;
    this.space = space;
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
    CsvExport.table(core, space.document(document), pointer, out);
  }

  /** Writes a row for every document that a query finds, on all pages, and returns its warnings. */
  public List<String> exportQuery(Query query, OutputStream out) {
    return CsvExport.query(space::query, query, out);
  }
}
