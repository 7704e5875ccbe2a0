package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.HeldWork;
import org.blindrelay.client.documents.snapshots.LoadedDocument;
import org.blindrelay.client.documents.snapshots.Preview;
import org.blindrelay.client.documents.snapshots.PublishedSnapshots;
import org.blindrelay.format.Statement;

/** What a reader should know about where a document's value comes from. */
final class Warnings {
  static final String OUTDATED =
      "no longer shows, as the members or the release have changed since; sync, or fetch it again";

  private Warnings() {}

  static List<String> of(Documents documents, DocumentSource source) {
    if (source.isErased()) {
      return new ArrayList<>(List.of(HeldWork.ofErased(source)));
    }
    List<String> warnings = new ArrayList<>();
    Preview preview = documents.preview(source.address);
    String behind = documents.shared.keyring().whyBehind(source.address.space());
    if (behind != null && preview == null) {
      warnings.add("its space " + behind);
    }
    if (documents.hasOutdatedPreview(source.address)) {
      warnings.add("what was fetched of it " + OUTDATED);
    }
    Statement shown = preview == null ? null : preview.snapshot();
    if (shown != null) {
      warnings.add(
          "shown from a snapshot by "
              + source.nameOf(shown.author())
              + ", unchecked and read-only until a sync brings the history"
              + (source.store().positions(source.address.topic(), 0, 1).isEmpty()
                  ? ""
                  : "; until then, edits of it that are stored here may not show"));
    } else if (preview != null && preview.fork() != null) {
      warnings.add(preview.fork().warning(source));
    } else if (preview != null) {
      warnings.add("shown as fetched, and read-only until the next sync");
    } else {
      warnings.addAll(documents.cache.with(source.address, LoadedDocument::warnings));
    }
    warnings.addAll(HeldWork.warnings(source));
    for (SnapshotInfo snapshot : new PublishedSnapshots(source).list()) {
      if (snapshot.verdict() == SnapshotInfo.Verdict.FALSE) {
        warnings.add(
            snapshot.author()
                + " published snapshot "
                + snapshot.id().brief()
                + ", which disagrees with the history; this device uses the history");
      }
    }
    return warnings;
  }
}
