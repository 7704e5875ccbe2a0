package org.blindrelay.client.documents.attachments;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.documents.changes.LogView;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.jspecify.annotations.Nullable;

/**
 * Which of one document's attachments are saved. It is made under the lock, and then needs that
 * only if its supplier does.
 */
public final class AttachmentStatuses {
  private final Set<Hash> saved = new HashSet<>();
  private final Set<Hash> unsaved = new HashSet<>();
  private final Set<Hash> unsavedHere = new HashSet<>();
  private final DocumentStatus ofText;
  private final boolean mayLackHeaders;

  /** A bundle from before 0.4.0 may have been saved without the files that are not here. */
  private final boolean hasBareBundle;

  /** Asked only about a file from before 0.4.0, and once at most. */
  private final Supplier<Set<Hash>> partsOfBundles;

  private @Nullable Set<Hash> parts;
  private boolean holdsUnsaved;

  public AttachmentStatuses(
      AttachmentIndex index,
      List<AttachmentIndex.Row> rows,
      LogView view,
      DocumentStatus ofText,
      boolean mayLackHeaders,
      boolean hasBareBundle,
      Supplier<Set<Hash>> partsOfBundles,
      boolean hasWaitingFile) {
    this.partsOfBundles = partsOfBundles;
    this.holdsUnsaved = hasWaitingFile;
    this.hasBareBundle = hasBareBundle;
    this.mayLackHeaders = mayLackHeaders;
    this.ofText = ofText;
    for (AttachmentIndex.Row row : rows) {
      long position = index.position(row);
      if (position != 0
          && position <= view.end()
          && !view.unsaved().get(Math.toIntExact(position))) {
        saved.add(row.content());
      } else {
        unsaved.add(row.content());
        if (row.state() == AttachmentIndex.State.HELD) {
          unsavedHere.add(row.content());
          holdsUnsaved = true;
        }
      }
    }
  }

  /** {@code signedAreSaved} reads the history, so it is asked only if all else is saved. */
  public DocumentStatus of(Document merged, BooleanSupplier signedAreSaved) {
    if (ofText != DocumentStatus.SAVED) {
      return holdsUnsaved ? DocumentStatus.ON_DEVICE : ofText;
    }
    boolean areSaved =
        merged.isDeleted() || merged.attachments().values().stream().allMatch(this::isKnownSaved);
    return areSaved && !holdsUnsaved && (!merged.mayBeSigned() || signedAreSaved.getAsBoolean())
        ? DocumentStatus.SAVED
        : DocumentStatus.TEXT_SAVED;
  }

  /** For a document that is too large to tell which attachments it has. */
  public DocumentStatus ofUnread() {
    return of(new Document(), () -> true);
  }

  /** Whether it has come without the header of a file, which alone could show that to be saved. */
  public boolean lacksHeaderOf(byte[] reference) {
    for (Attachment file = Attachment.decodeOrNull(reference);
        file != null;
        file = file.preview()) {
      if (file.hasHeader()
          && !file.content().roots().isEmpty()
          && !saved.contains(file.contentId())
          && !unsaved.contains(file.contentId())) {
        return mayLackHeaders && ofText == DocumentStatus.SAVED;
      }
    }
    return false;
  }

  public boolean isKnownSaved(byte[] reference) {
    Attachment file = Attachment.decodeOrNull(reference);
    return isSaved(file) && !mayBeLost(file);
  }

  public AttachmentInfo.Status of(@Nullable Attachment file, boolean isDownloaded) {
    if (file != null && !file.hasHeader() && !isDownloaded) {
      return AttachmentInfo.Status.UNKNOWN; // Its bundle may have been saved without it.
    } else if (isSaved(file)) {
      return AttachmentInfo.Status.SAVED;
    } else if (isDownloaded && !lacksOnlyPreview(file)) {
      return AttachmentInfo.Status.ON_DEVICE;
    }
    return mayLackHeaders ? AttachmentInfo.Status.UNKNOWN : AttachmentInfo.Status.NOT_SENT;
  }

  /**
   * A file from before 0.4.0 goes up with the bundle that names its parts, or with the header that
   * a salvage gives it if it seals the file's edit anew.
   */
  private boolean mayBeLost(@Nullable Attachment file) {
    return file != null
        && !file.hasHeader()
        && (hasBareBundle
            || (!saved.contains(file.contentId())
                && (unsaved.contains(file.contentId()) || !isInABundle(file))));
  }

  /** Whether all that is here of it is saved. */
  private boolean lacksOnlyPreview(@Nullable Attachment file) {
    return file != null
        && saved.contains(file.contentId())
        && file.preview() != null
        && !unsavedHere.contains(file.preview().contentId())
        && (mayLackHeaders || unsaved.contains(file.preview().contentId()));
  }

  private boolean isInABundle(Attachment file) {
    if (parts == null) {
      parts = partsOfBundles.get();
    }
    return parts.containsAll(file.content().roots());
  }

  private boolean isSaved(@Nullable Attachment file) {
    if (file == null || !file.hasHeader() || file.content().roots().isEmpty()) {
      return ofText != DocumentStatus.ON_DEVICE;
    }
    return saved.contains(file.contentId()) && (file.preview() == null || isSaved(file.preview()));
  }
}
