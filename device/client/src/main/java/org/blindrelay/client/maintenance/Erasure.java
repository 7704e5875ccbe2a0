package org.blindrelay.client.maintenance;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.auth.RevocationNotices;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.client.auth.quarantine.LateBundles;
import org.blindrelay.client.documents.BacklogSalvage;
import org.blindrelay.client.documents.Documents;
import org.blindrelay.client.legacy.StrandedFiles;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.attachments.AttachmentCache;
import org.blindrelay.sync.state.Following;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.sync.state.Saved;

/**
 * Deletes a space from a device that was removed from it. The ids of its removals stay, so that the
 * space stays hidden when the cluster sends the evidence again, and returns with a new grant.
 */
public final class Erasure {
  private final AuthContext auth;
  private final Documents documents;
  private final Engine engine;

  public Erasure(AuthContext auth, Documents documents) {
    this.auth = auth;
    this.documents = documents;
    this.engine = auth.engine;
  }

  /** Erases a space. Unless forced, refuses if that would lose work that is saved nowhere else. */
  public void erase(Hash space, boolean force) {
    SpaceState state = auth.spaces.current(space);
    if (state == null) {
      return;
    } else if (!wasRemoved(state) && !isRevoked()) {
      throw new BlindrelayException(
          "This device has not been removed from "
              + state.label()
              + ", so its next sync would fetch it again. Have it removed first, and sync.");
    } else if (!force && mayHoldLastCopies()) {
      throw new BlindrelayException(keptAfterRestore(state));
    } else if (!force && !isAllSaved(space)) {
      long changes = unsavedChanges(space);
      throw new BlindrelayException(
          state.label()
              + (changes > 0
                  ? " has changes (" + changes + ")"
                  : " has attachments, grants, removals, keys or fetched edits")
              + " that may exist only on this device. Sync, or look at them with 'status' and"
              + " 'space held --show'; 'space erase --force' destroys them.");
    }
    auth.coverage.outdateRunningSyncs();
    documents.dropCachesInSteps(space);
    List<Hash> removals = new ArrayList<>();
    auth.verifiedStore.access(space).rights().removals().forEach(each -> removals.add(each.id()));
    Batch batch = new Batch();
    batch.put(PRIVATE, PrivateRow.ERASED.key(space), new Encoder().ids(removals).toBytes());
    auth.spaces.forget(state, batch);
    delete(space, batch);
  }

  /** Releases up to 0.4.0 took an erased space from a shipmate again, and kept it hidden. */
  private void eraseWhatCameBack() {
    List<Hash> erased = new ArrayList<>();
    engine.scan(
        PRIVATE,
        PrivateRow.ERASED.key(),
        (key, row) -> erased.add(PrivateRow.ERASED.parse(key).hash()));
    for (Hash space : erased) {
      if (Following.isErased(auth.verifiedStore, auth.identity.id(), space)
          && auth.spaces.stored(space) == null
          && !auth.verifiedStore.isAccessDamaged(space)
          && !documents.hasOnlyAccessRecords(space)
          && isAllSaved(space)) {
        delete(space, new Batch());
      }
    }
  }

  private void delete(Hash space, Batch batch) {
    auth.outbox.erase(space);
    AttachmentCache.noteRoom(batch);
    documents.forget(space, PrivateRow.Event.SPACE_ERASED, batch);
    auth.verifiedStore.store().erase(space, batch);
    auth.reload();
    engine.shrink(); // Until then the old pages lie in the file beside its log.
  }

  /** For a sync that fell short, as all those of a revoked device do. Mere removals wait. */
  public List<String> obeyRevocation() {
    return isRevoked() ? obeyRemovals() : new ArrayList<>();
  }

  /**
   * Erases the spaces whose removals ask for it and that hold no unsaved work. Says so. Call it
   * right after a complete sync.
   */
  public List<String> obeyRemovals() {
    List<String> warnings = new ArrayList<>();
    eraseWhatCameBack();
    Erase asked = askedByRevocation();
    for (SpaceState state : auth.spaces.all()) {
      boolean ordered =
          asked != Erase.NO
              || (wasRemoved(state) && auth.trust.isAskedToErase(state.id(), auth.identity.id()));
      if (ordered && asked != Erase.ALWAYS && mayHoldLastCopies()) {
        warnings.add(keptAfterRestore(state));
      } else if (ordered && (asked == Erase.ALWAYS || isAllSent(state.id(), asked != Erase.NO))) {
        warnings.addAll(RevocationNotices.ofUnsavedRemovals(auth, state));
        String unsaved = ofUnsavedChanges(state) + ofUnsavedAttachments(state.id());
        erase(state.id(), true);
        warnings.add(
            ("This device was removed from " + state.label() + ", and erased it as was asked.")
                + unsaved);
      }
    }
    return warnings;
  }

  private boolean mayHoldLastCopies() {
    return auth.outbox.saved().mayHoldLastCopies();
  }

  private String keptAfterRestore(SpaceState state) {
    return "This device has no record of a sync since the cluster was restored, or servers are lost"
        + " or down, so saved work in "
        + state.label()
        + " may exist only here. "
        + (isRevoked() ? "Have the device reinstated, and sync" : "Sync until you are up to date")
        + "; 'space erase --force' destroys it.";
  }

  private String ofUnsavedChanges(SpaceState state) {
    long changes = unsavedChanges(state.id());
    if (changes == 0) {
      return "";
    }
    Set<String> authors = new TreeSet<>();
    auth.outbox.saved().unsavedPositions(state.id()).stream()
        .mapToObj(position -> LateBundles.authorOf(auth.verifiedStore.item(state.id(), position)))
        .filter(Objects::nonNull)
        .forEach(author -> authors.add(auth.keyring.deviceName(state.id(), author)));
    if (changesOutsideBundles(state.id()) > 0) {
      authors.add(auth.identity.name());
    }
    return (" It held changes that may be unsaved (" + changes + "), by ")
        + (String.join(", ", authors) + ".");
  }

  private String ofUnsavedAttachments(Hash space) {
    List<String> authors = new ArrayList<>();
    for (int position : auth.outbox.saved().unsavedPositions(space).stream().toArray()) {
      if (auth.verifiedStore.item(space, position) instanceof AttachmentHeader header
          && !header.isPreview()
          && !auth.outbox.attachments().lacksParts(header)) {
        authors.add(auth.keyring.deviceName(space, header.author()));
      }
    }
    return authors.isEmpty()
        ? ""
        : (" It held attachments that may be unsaved (" + authors.size() + "), by ")
            + (String.join(", ", new TreeSet<>(authors)) + ".");
  }

  private boolean wasRemoved(SpaceState state) {
    return state.role() == null
        && state.hasRemovals()
        && !auth.verifiedStore.access(state.id()).rights().allGrants(auth.identity.id()).isEmpty();
  }

  /**
   * A shipmate's word is not enough, since the cluster may yet find the revocation late. Nor is the
   * host's, which could pass off a thief's late one. Only the recovery key has unsent work erased.
   */
  private Erase askedByRevocation() {
    Erase asked = Erase.NO;
    for (RevocationEntry entry : auth.trust.list().revocationsOf(auth.identity.id())) {
      Erase erase = ((RevocationEntry.Revoke) entry.content()).erase();
      if (erase == Erase.ALWAYS && !entry.issuer().equals(auth.organization.recovery().id())) {
        erase = Erase.UNLESS_UNSENT;
      }
      if (erase.compareTo(asked) > 0
          && !auth.revocations.unacked().contains(entry)
          && !auth.trust.list().judged(entry).isLate()) {
        asked = erase;
      }
    }
    return asked;
  }

  /**
   * A revoked device can confirm nothing, so what the cluster gave it does not count. A shipmate's
   * unacked work does, since that shipmate may have been lost.
   */
  private boolean isAllSent(Hash space, boolean revoked) {
    return revoked
        ? changesOutsideBundles(space) == 0 && !auth.outbox.saved().holdsUnsentWork(space)
        : isAllSaved(space);
  }

  /** A courier's receipts may be of any age, so they do only for a device that can sync no more. */
  private boolean isAllSaved(Hash space) {
    Saved saved = auth.outbox.saved();
    return unsavedChanges(space) == 0
        && (isRevoked()
            ? saved.unsaved(space).items() == 0
            : !saved.awaitsWholeSync(space) && !saved.hasStaleDocuments(space));
  }

  private boolean isRevoked() {
    return auth.trust.list().isRevoked(auth.identity.id());
  }

  private long unsavedChanges(Hash space) {
    return auth.outbox.saved().unsaved(space).changes() + changesOutsideBundles(space);
  }

  private long changesOutsideBundles(Hash space) {
    return documents.unsealedChanges(space)
        + (BacklogSalvage.keepsWork(engine, space) ? 1 : 0)
        + StrandedFiles.in(documents.shared, space, auth.identity.id()).size();
  }
}
