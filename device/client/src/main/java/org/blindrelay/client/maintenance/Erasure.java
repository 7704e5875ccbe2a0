package org.blindrelay.client.maintenance;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.RevocationNotices;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.client.auth.quarantine.LateBundles;
import org.blindrelay.client.documents.BacklogSalvage;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.runtime.Workspace;
import org.blindrelay.client.storage.Rows;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;

/**
 * Deletes a space from a device that was removed from it. The ids of its removals stay, so that the
 * space stays hidden when the cluster sends the evidence again, and returns with a new grant.
 */
public final class Erasure {
  private final Workspace workspace;
  private final Engine engine;

  public Erasure(Workspace workspace) {
    this.workspace = workspace;
    this.engine = workspace.engine;
  }

  /** Erases a space. Unless forced, refuses if that would lose work that is saved nowhere else. */
  public void erase(Hash space, boolean force) {
    SpaceState state = workspace.spaces.current(space);
    if (state == null) {
      return;
    } else if (!wasRemoved(state) && !workspace.trust.list().isRevoked(workspace.identity.id())) {
      throw new BlindrelayException(
          "This device has not been removed from "
              + state.label()
              + ", so its next sync would fetch it again. Have it removed first, and sync.");
    } else if (!force && !isAllSaved(space)) {
      long changes = unsavedChanges(space);
      throw new BlindrelayException(
          state.label()
              + (changes > 0
                  ? " has changes (" + changes + ")"
                  : " has attachments, grants, removals or keys")
              + " that may exist only on this device. Sync, or look at them with 'status' and"
              + " 'space held --show'; 'space erase --force' destroys them.");
    }
    List<Hash> removals = new ArrayList<>();
    workspace
        .verifiedStore
        .access(space)
        .rights()
        .removals()
        .forEach(each -> removals.add(each.id()));
    Batch batch = new Batch();
    batch.put(PRIVATE, Rows.ERASED.key(space), new Encoder().ids(removals).toBytes());
    for (Rows rows :
        List.of(
            Rows.KEY, Rows.KEPT, Rows.HELD, Rows.LATE, Rows.REVOKED_MEMBERS, Rows.KEY_TO_CHECK)) {
      rows.deleteAll(engine, batch, space);
    }
    workspace.coverage.forget(batch, space);
    workspace.outbox.cache().forget(space, batch);
    workspace.spaces.forget(state, batch);
    batch.delete(PRIVATE, SpaceReader.indexesKey().id(space).toBytes());
    workspace.documents.erase(space);
    workspace.outbox.erase(space);
    workspace.outbox.receipts().erase(space, batch);
    workspace.verifiedStore.store().erase(space, batch);
    workspace.reload();
    engine.shrink(); // Until then the old pages lie in the file beside its log.
  }

  /** Erases the spaces whose removals ask for it and that hold no unsaved work. Says so. */
  public List<String> obeyRemovals() {
    List<String> warnings = new ArrayList<>();
    Erase asked = askedByRevocation();
    for (SpaceState state : workspace.spaces.all()) {
      boolean ordered =
          asked != Erase.NO
              || (wasRemoved(state) && isOrdered(state.id(), workspace.identity.id()));
      if (ordered && (asked == Erase.ALWAYS || isAllSent(state.id(), asked != Erase.NO))) {
        warnings.addAll(RevocationNotices.ofUnsavedRemovals(workspace, state));
        String unsaved = ofUnsavedChanges(state);
        erase(state.id(), true);
        warnings.add(
            ("This device was removed from " + state.label() + ", and erased it as was asked.")
                + unsaved);
      }
    }
    return warnings;
  }

  private String ofUnsavedChanges(SpaceState state) {
    long changes = unsavedChanges(state.id());
    if (changes == 0) {
      return "";
    }
    Set<String> authors = new TreeSet<>();
    workspace.outbox.saved().unsavedPositions(state.id()).stream()
        .mapToObj(
            position -> LateBundles.authorOf(workspace.verifiedStore.item(state.id(), position)))
        .filter(Objects::nonNull)
        .forEach(author -> authors.add(workspace.keyring.deviceName(state.id(), author)));
    if (changesOutsideBundles(state.id()) > 0) {
      authors.add(workspace.identity.name());
    }
    return (" It held changes that may be unsaved (" + changes + "), by ")
        + (String.join(", ", authors) + ".");
  }

  /** Whether the space was erased here, and this device has not become a member again. */
  public boolean hides(Hash space) {
    byte[] row = engine.get(PRIVATE, Rows.ERASED.key(space));
    return row != null
        && !(new Decoder(row)
                .hashes().stream().allMatch(workspace.verifiedStore.store().space(space)::holds)
            && workspace.verifiedStore.access(space).isMember(workspace.identity.id()));
  }

  private boolean wasRemoved(SpaceState state) {
    return state.role() == null
        && state.hasRemovals()
        && !workspace
            .verifiedStore
            .access(state.id())
            .rights()
            .allGrants(workspace.identity.id())
            .isEmpty();
  }

  /**
   * A shipmate's word is not enough, since the cluster may yet find the revocation late. Nor is the
   * host's, which could pass off a thief's late one.
   */
  private Erase askedByRevocation() {
    Erase asked = Erase.NO;
    for (RevocationEntry entry : workspace.trust.list().revocationsOf(workspace.identity.id())) {
      Erase erase = ((RevocationEntry.Revoke) entry.content()).erase();
      if (erase.compareTo(asked) > 0
          && !workspace.revocations.unacked().contains(entry)
          && !workspace.trust.list().judged(entry).isLate()) {
        asked = erase;
      }
    }
    return asked;
  }

  /** Whether a removal asks the device to erase the space, and its author is trusted. */
  public boolean isOrdered(Hash space, PublicKey device) {
    SpaceAccess access = workspace.verifiedStore.access(space);
    Rights rights = access.rights();
    List<AccessRecord> grants = rights.allGrants(device);
    return !grants.isEmpty()
        && rights.endings(device, grants.get(grants.size() - 1).id()).stream()
            .anyMatch(
                each ->
                    ((Action.Remove) each.action()).erase()
                        && !rights.isInCycle(each.id())
                        && !workspace.trust.distrusts(access, each.author()));
  }

  /**
   * A revoked device can confirm nothing, and hand nothing on. Nor is it the last copy of what the
   * cluster or a shipmate gave it, so only its own edits and decisions count.
   */
  private boolean isAllSent(Hash space, boolean revoked) {
    return revoked
        ? changesOutsideBundles(space) == 0
            && !(workspace.outbox.holdsUnacked(space) && hasOwnUnsaved(space))
        : isAllSaved(space);
  }

  private boolean hasOwnUnsaved(Hash space) {
    return workspace.outbox.saved().unsavedPositions(space).stream()
        .mapToObj(position -> workspace.verifiedStore.item(space, position))
        .filter(
            item ->
                workspace
                    .identity
                    .id()
                    .equals(
                        item instanceof AttachmentHeader header
                                && !workspace.outbox.attachments().lacksParts(header)
                            ? header.author()
                            : LateBundles.authorOf(item)))
        .anyMatch(
            item ->
                !(item instanceof Statement record)
                    || new AccessRecord(record).action().requires() == Role.ADMIN);
  }

  private boolean isAllSaved(Hash space) {
    return workspace.outbox.saved().unsaved(space).items() == 0 && unsavedChanges(space) == 0;
  }

  private long unsavedChanges(Hash space) {
    return workspace.outbox.saved().unsaved(space).changes() + changesOutsideBundles(space);
  }

  private long changesOutsideBundles(Hash space) {
    return workspace.documents.unsealedChanges(space)
        + (BacklogSalvage.keepsWork(engine, space) ? 1 : 0);
  }
}
