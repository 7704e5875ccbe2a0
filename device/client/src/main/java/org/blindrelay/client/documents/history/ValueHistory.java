package org.blindrelay.client.documents.history;

import com.google.gson.JsonElement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.blindrelay.client.Difference;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.edit.Document;

/** Merges a history's changes in order, and tells what each does to the result of those before. */
public final class ValueHistory {
  private final Document merged = new Document();

  public List<Difference> apply(Change change) {
    Map<String, Optional<JsonElement>> before = new LinkedHashMap<>();
    ChangeSummary.places(change.plaintext()).forEach(at -> before.put(at, merged.get(at)));
    Map<String, byte[]> files = merged.attachments();
    merged.apply(change);
    Differences differences = new Differences();
    before.forEach(
        (at, was) -> differences.values(at, was.orElse(null), merged.get(at).orElse(null)));
    return differences.attachments(files, merged.attachments()).list();
  }
}
