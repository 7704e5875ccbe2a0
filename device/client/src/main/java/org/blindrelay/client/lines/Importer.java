package org.blindrelay.client.lines;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.client.ImportOptions;
import org.blindrelay.client.ImportResult;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.Pieces;
import org.blindrelay.client.documents.Spellings;
import org.blindrelay.client.documents.WholeDocument;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.Transaction;
import org.bouncycastle.util.io.Streams;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON Lines into a space. A document is written only once all of its lines have proved good,
 * and then in one transaction, which it shares with its neighbours. Input is never awaited under
 * the device's lock. Memory follows the longest line.
 */
public final class Importer {
  private static final int BATCH_DOCUMENTS = 1024;

  /** Of the heap, which a batch's lines take, and the values that they replace. */
  private static final long BATCH_BYTES = Math.min(16 << 20, Footprint.LIMIT / 4);

  private record Ready(long line, WholeDocument document, List<Consumer<Transaction>> edits) {}

  private record Target(WholeDocument document, boolean isRenamed) {}

  private final DocumentHost host;
  private final Hash space;
  private final ImportOptions options;
  private final LineReader lines;

  /** The lines' names as they are given. */
  private final SeenNames names = new SeenNames();

  /** The documents that they have gone to. The number of a line that was renamed is negated. */
  private final SeenNames targets = new SeenNames();

  private final List<Ready> batch = new ArrayList<>();
  private final List<ImportResult.Problem> problems = new ArrayList<>();
  private long batchBytes;
  private long imported;
  private long unchanged;
  private long refused;

  /** Set after a bad line, whose remaining attachment lines are no further problems. */
  private boolean skipsData;

  public Importer(DocumentHost host, Hash space, InputStream in, ImportOptions options) {
    this.host = host;
    this.space = space;
    this.options = options;
    this.lines = new LineReader(in);
  }

  public ImportResult run() {
    host.run(() -> WholeDocument.requireAll(host, space));
    try (names;
        targets) {
      while (takeDocument()) {
        if (batch.size() >= BATCH_DOCUMENTS || batchBytes >= BATCH_BYTES) {
          commit();
        }
      }
      commit();
      if (lines.number() == 0) {
        refuse(1, "the input is empty, as after an export that failed or was stopped");
      }
    } catch (IOException | BlindrelayException e) {
      long line = batch.isEmpty() ? lines.number() : batch.get(0).line;
      throw new BlindrelayException(
          ("the import stopped near line " + line + ": " + e.getMessage())
              + "\nImport the file again to go on; what is already there is passed over.",
          e);
    } finally {
      closeBatch();
    }
    problems.sort((a, b) -> Long.compare(a.line(), b.line()));
    return new ImportResult(imported, unchanged, refused, problems);
  }

  /** Returns false at the end of the input. */
  private boolean takeDocument() throws IOException {
    long number = 0;
    try {
      JsonObject line = lines.next();
      if (line == null) {
        return false;
      }
      number = lines.number();
      String namePointer = options.namePointer();
      if (namePointer != null) {
        take(number, Form.ofPlain(line, namePointer));
      } else if (Form.isData(line)) {
        FormatException.check(skipsData, "it is part of an attachment that no document lists");
      } else {
        skipsData = false;
        take(number, Form.ofExported(line));
      }
    } catch (FormatException | TooLargeException e) {
      skipsData = true;
      if (number == 0 || number == lines.number()) {
        refuse(lines.number(), e.getMessage());
      } else {
        refuse(number, "in its attachments, at line " + lines.number() + ": " + e.getMessage());
      }
    }
    return true;
  }

  private void take(long number, Form form) throws IOException {
    WholeDocument.checkNames(form.name(), form.attachments().keySet());
    long first = names.putIfAbsent(form.name(), number);
    FormatException.check(
        first == 0, "line " + first + " has the name '" + form.name() + "' too; keep one");
    int length = lines.length();
    Json.checkStructure(form.value());
    Target target = targetFor(form.name(), number);
    WholeDocument document = target.document;
    JsonObject present = document.value();
    if ((target.isRenamed || !options.replace()) && document.wasWritten()) {
      boolean isThere =
          present != null && Json.equal(present, form.value()) && hasAttachments(document, form);
      FormatException.check(
          isThere || !target.isRenamed,
          ("an earlier line has the name '" + form.name() + "' in another spelling, and '")
              + (document.spelling() + "' is another document; rename the line"));
      FormatException.check(
          isThere,
          ("document '" + form.name() + (present == null ? "' was deleted" : "' differs"))
              + " on this device; rename the line, or let it replace the document (--replace)");
      unchanged++;
      return;
    }
    boolean isEqual = present != null && Json.equal(present, form.value());
    if (!isEqual) {
      document.checkHasHistory();
    }
    List<Consumer<Transaction>> edits =
        isEqual ? List.of() : Pieces.of(form.value(), length, document);
    if (!uploadWhatDiffers(form, document) && isEqual) {
      unchanged++;
      return;
    }
    batch.add(new Ready(number, document, edits));
    batchBytes += Footprint.of(form.value()) + document.footprint();
  }

  /** Names that differ only in spelling may mean one document. The later one gets a number. */
  private Target targetFor(String name, long line) throws IOException {
    WholeDocument document = new WholeDocument(host, space, name);
    long taker = targets.putIfAbsent(document.spelling(), line);
    FormatException.check(
        taker >= 0,
        ("line " + -taker + " has a name in a second spelling, and so is written as '" + name)
            + "'; rename that line");
    int number = 1;
    while (taker != 0) {
      document = new WholeDocument(host, space, numbered(name, ++number));
      taker = targets.putIfAbsent(document.spelling(), -line);
    }
    return new Target(document, number > 1);
  }

  private static String numbered(String name, int number) {
    return Spellings.composed(name) + "~" + number;
  }

  /** Returns whether any attachment is new, differs, or cannot be read here. */
  private boolean uploadWhatDiffers(Form form, WholeDocument document) throws IOException {
    boolean differs = false;
    Set<String> given = givenNames(form);
    try {
      for (Map.Entry<String, DataLines> file : data(form).entrySet()) {
        boolean isThere = document.attachments().contains(file.getKey());
        InputStream content =
            isThere
                ? document.compare(file.getKey(), file.getValue()).replacement()
                : file.getValue();
        if (content != null) {
          FormatException.check(
              !isThere || given.contains(file.getKey()),
              ("it has an attachment's name in two spellings, and '" + file.getKey())
                  + "' is another attachment; rename one");
          differs = true;
          document.checkHasHistory();
          if (options.checkOnly()) {
            Streams.drain(content);
          } else {
            document.upload(file.getKey(), content, file.getValue().preview());
          }
        }
      }
    } catch (IOException | RuntimeException e) {
      document.close();
      throw e;
    }
    return differs;
  }

  private boolean hasAttachments(WholeDocument document, Form form) throws IOException {
    for (Map.Entry<String, DataLines> file : data(form).entrySet()) {
      if (!document.attachments().contains(file.getKey())
          || !document.compare(file.getKey(), file.getValue()).isEqual()) {
        return false;
      }
    }
    return true;
  }

  /** By the names that they are attached under. */
  private Map<String, DataLines> data(Form form) {
    Map<String, DataLines> data = new LinkedHashMap<>();
    Set<String> given = givenNames(form);
    form.attachments()
        .forEach(
            (file, size) -> {
              String name = Spellings.composed(file);
              for (int number = 2;
                  data.containsKey(name) || (number > 2 && given.contains(name));
                  number++) {
                name = numbered(file, number);
              }
              data.put(name, new DataLines(lines, form.name(), file, size));
            });
    return data;
  }

  private static Set<String> givenNames(Form form) {
    Set<String> names = new HashSet<>();
    form.attachments().keySet().forEach(file -> names.add(Spellings.composed(file)));
    return names;
  }

  private void commit() {
    Iterator<Ready> rest = batch.iterator();
    while (rest.hasNext()) {
      host.run(() -> writeWhileThereIsRoom(rest));
    }
    closeBatch();
  }

  /** A refusal for want of room would take back the documents that share its transaction. */
  private void writeWhileThereIsRoom(Iterator<Ready> rest) {
    WholeDocument.requireAll(host, space);
    do {
      write(rest.next());
    } while (rest.hasNext() && host.verifiedStore().store().engine().hasRoom());
  }

  private void closeBatch() {
    batch.forEach(ready -> ready.document.close());
    batch.clear();
    batchBytes = 0;
  }

  private void write(Ready ready) {
    try {
      if (!options.checkOnly()) {
        ready.document.write(ready.edits);
      }
      imported++;
    } catch (WholeDocument.Untouched e) {
      refuse(ready.line, e.getMessage());
    }
  }

  private void refuse(long line, @Nullable String message) {
    if (++refused <= ImportResult.MAX_PROBLEMS) {
      problems.add(new ImportResult.Problem(line, String.valueOf(message)));
    }
  }
}
