package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.auth.Approvals.Standing;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.HeldWork;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.documents.snapshots.LoadedDocument;
import org.blindrelay.client.documents.snapshots.Preview;
import org.blindrelay.client.documents.snapshots.PublishedSnapshots;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Statement;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.sync.state.Ahead;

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
    Holding holding = documents.holding(source.address);
    Hash space = source.address.space();
    if (holding.isToCome()) {
      warnings.add("it " + holding.whyReadOnly);
    } else if (holding == Holding.UNKNOWN
        || (preview == null && !documents.shared.following().coverage().isFollowed(space))) {
      warnings.add("its space " + documents.shared.keyring().whyBehind(space));
    }
    Ahead.Listed listed = source.listed();
    if (listed != null && hasUndecidedSignOff(documents, source)) {
      warnings.add(
          "an approver who signed it has been withdrawn, and until a sync brings the space's history"
              + " that sign-off does not count here");
    }
    if (listed != null && listed.onHost() == Ahead.OnHost.LOST) {
      warnings.add(
          "the host has lost some of its edits, and others do not see the later ones until a device"
              + " with the space's whole history has synced");
    } else if (documents.shared.outbox().saved().isUnsavedAhead(space, source.address.topic())) {
      warnings.add("the host may have lost some of its edits; no sync has been able to tell");
    }
    if (listed != null
        && listed.isUnsettled()
        && documents.shared.following().coverage().isJoining(space)) {
      warnings.add("syncs could not get its latest edits, if it has any; sync again");
    }
    if (listed != null && lacksHeaders(documents, source)) {
      warnings.add(
          "until a sync brings the space's history, this device cannot tell whether its attachments are saved");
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

  private static boolean lacksHeaders(Documents documents, DocumentSource source) {
    try {
      Collection<byte[]> files =
          documents.cache.with(source.address, loaded -> loaded.merged().attachments()).values();
      if (files.isEmpty() || source.isAccessDamaged()) {
        return false;
      }
      SpaceReader reader = new SpaceReader(documents, source.address.space());
      return files.stream()
          .anyMatch(reader.statuses(source.address.topic(), reader.view())::lacksHeaderOf);
    } catch (TooLargeException e) {
      return false; // Another warning says so.
    }
  }

  private static boolean hasUndecidedSignOff(Documents documents, DocumentSource source) {
    try {
      return documents.cache.with(source.address, loaded -> loaded.merged().mayBeSigned())
          && new StoredPast(source, false)
              .seals().all().stream().anyMatch(each -> each.standing() == Standing.UNKNOWN);
    } catch (StoredPast.Unavailable | TooLargeException e) {
      return false; // Another warning says so.
    }
  }
}
