package org.blindrelay.merge;

import com.google.gson.JsonObject;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;

/**
 * The edit that gives a document the value and the attachments of one of its past versions. It
 * writes only what differs, so concurrent edits of everything else survive it.
 */
public final class Rollback implements Consumer<Transaction> {
  private final JsonObject value;
  private final Map<String, byte[]> attachments;

  private final List<Hash> version;

  public Rollback(Document past) {
    version = past.heads();
    value = past.value();
    attachments = past.attachments();
  }

  @Override
  public void accept(Transaction transaction) {
    transaction.put(value);
    Map<String, byte[]> present = new TreeMap<>();
    Attachments.list(transaction.editor.state())
        .forEach((name, file) -> present.put(name, file.reference()));
    present.keySet().stream()
        .filter(name -> !attachments.containsKey(name))
        .forEach(transaction::detach);
    attachments.forEach(
        (name, reference) -> {
          if (!Arrays.equals(reference, present.get(name))) {
            transaction.attach(name, reference);
          }
        });
    RestoreMark.add(transaction, version);
  }
}
