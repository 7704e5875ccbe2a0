package org.blindrelay.client.lines;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.client.ExportResult;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.WholeDocument;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.Hash;

/**
 * Writes documents as JSON Lines, one at a time and each as of one moment. What cannot be read is
 * left out whole, and named. Nothing is written under the device's lock.
 */
public final class Exporter {
  private final DocumentHost host;
  private final Hash space;
  private final LineWriter out;
  private final List<String> problems = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private long documents;
  private long attachments;
  private boolean lacksPreviews;

  public Exporter(DocumentHost host, Hash space, OutputStream out) {
    this.host = host;
    this.space = space;
    this.out = new LineWriter(out);
  }

  /** Exports these documents. It adds to the space's own problems and warnings. */
  public ExportResult run(
      Iterator<String> names, List<String> spaceProblems, List<String> spaceWarnings) {
    problems.addAll(spaceProblems);
    warnings.addAll(spaceWarnings);
    try {
      while (names.hasNext()) {
        export(names.next());
      }
      out.end(problems.isEmpty());
    } catch (IOException e) {
      throw new BlindrelayException("could not write out the documents: " + e.getMessage(), e);
    }
    if (lacksPreviews) {
      warnings.add(
          "photos' previews are left out below format level 0.7, since 0.6.0 could not import them");
    }
    return new ExportResult(documents, attachments, problems, warnings);
  }

  private void export(String name) throws IOException {
    WholeDocument document;
    List<String> disputed = new ArrayList<>();
    try {
      document =
          host.transact(
              () -> {
                WholeDocument whole = new WholeDocument(host, space, name);
                disputed.addAll(whole.value() == null ? List.of() : whole.disputed());
                return whole;
              });
    } catch (BlindrelayException e) {
      problems.add("document '" + name + "' is left out: " + e.getMessage());
      return;
    }
    JsonObject value = document.value();
    if (value != null) {
      Map<String, Long> sizes = readable(name, document);
      out.write(new Form(name, value, sizes).print(disputed));
      for (String file : sizes.keySet()) {
        document.attachment(file, new DataWriter(name, file, previewToWrite(document, file)));
      }
      if (!disputed.isEmpty()) {
        warnings.add(
            "document '"
                + name
                + "' has conflicts, and only what shows is written; see 'doc conflicts'");
      }
      documents++;
      attachments += sizes.size();
    }
  }

  /** Reads each attachment once first, so that a missing chunk does not cost its document. */
  private Map<String, Long> readable(String name, WholeDocument document) {
    Map<String, Long> sizes = new TreeMap<>();
    for (String file : document.attachments()) {
      try {
        sizes.put(file, document.attachment(file, new Sink()));
      } catch (BlindrelayException e) {
        problems.add("attachment '" + file + "' of '" + name + "' is left out: " + e.getMessage());
      }
    }
    return sizes;
  }

  private byte[] previewToWrite(WholeDocument document, String file) {
    try {
      byte[] preview = document.preview(file);
      if (host.transact(() -> host.levelIn(space)).allows(FormatFeature.EXPORTED_PREVIEW)) {
        return preview;
      }
      lacksPreviews |= preview.length > 0;
    } catch (BlindrelayException e) {
      problems.add(
          "the preview of '"
              + file
              + "' of '"
              + document.spelling()
              + "' is left out: "
              + e.getMessage());
    }
    return new byte[0];
  }

  /** Drops what it is given. */
  private static class Sink extends OutputStream {
    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int start, int length) throws IOException {}
  }

  /** Makes a line of each chunk. */
  private final class DataWriter extends Sink {
    private final JsonObject line = new JsonObject();
    private long offset;

    DataWriter(String document, String attachment, byte[] preview) {
      line.addProperty(Form.NAME, document);
      line.addProperty(Form.ATTACHMENT, attachment);
      if (preview.length > 0) {
        line.addProperty(Form.PREVIEW, Base64.getEncoder().encodeToString(preview));
      }
    }

    @Override
    public void write(byte[] bytes, int start, int length) throws IOException {
      byte[] chunk = Arrays.copyOfRange(bytes, start, start + length);
      line.addProperty(Form.OFFSET, offset);
      line.addProperty(Form.DATA, Base64.getEncoder().encodeToString(chunk));
      out.write(line.toString());
      line.remove(Form.PREVIEW);
      offset += length;
    }
  }
}
