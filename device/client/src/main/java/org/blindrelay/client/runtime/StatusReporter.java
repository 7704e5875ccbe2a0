package org.blindrelay.client.runtime;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.client.AttachmentProgress;
import org.blindrelay.client.DeviceStatus;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.auth.KeyGaps;
import org.blindrelay.client.auth.RevocationNotices;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.client.auth.SuspensionNotices;
import org.blindrelay.client.documents.LostFiles;
import org.blindrelay.client.documents.WaitingFiles;
import org.blindrelay.client.documents.changes.HeldWork;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.LossProof;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.receipts.LossProofs;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Saved;

/** Tells the user of removals, held edits, disputes and missing keys. */
public final class StatusReporter {
  private final Workspace workspace;

  StatusReporter(Workspace workspace) {
    this.workspace = workspace;
  }

  public DeviceStatus status() {
    List<String> notices = new ArrayList<>();
    RevocationNotices.add(workspace, notices);
    notices.addAll(workspace.erasing.warnings());
    if (new LossProofs(workspace.engine)
        .all().stream().anyMatch(one -> !LossProof.followsRestore(one))) {
      notices.add(
          "The host has lacked work that it had signed for, and no restore explains that. Give your"
              + " administrator what 'org losses' prints.");
    }
    int waiting = new WaitingFiles(workspace.documents).count();
    if (waiting > 0) {
      notices.add(
          ("A salvage has kept files ("
                  + waiting
                  + ") that are not saved. A complete sync attaches")
              + " them, if this device follows their space and may write to it.");
    }
    Set<Hash> withLostFiles = LostFiles.spaces(workspace.documents);
    boolean hasLostFiles = false;
    Set<Hash> damaged = new HashSet<>();
    workspace
        .verifiedStore
        .store()
        .damage(Integer.MAX_VALUE)
        .forEach(each -> damaged.add(each.space()));
    Set<Hash> underReview = new HashSet<>(workspace.revokedMembers.spacesUnderReview());
    Map<Hash, List<Topic>> afterErasure = workspace.documents.erased().withHeldWork();
    long held = 0;

    for (SpaceState space : workspace.spaces.all()) {
      reportLastCopies(space, notices);
      long erased =
          afterErasure.getOrDefault(space.id(), List.of()).stream()
              .filter(each -> workspace.documents.erased().awaitsFollowUp(space.id(), each))
              .count();
      if (erased > 0) {
        notices.add(
            (space.label() + " has work on erased documents (" + erased)
                + "). It is held and never shown. An admin erases it too; see 'erasure plan'.");
      }
      if (withLostFiles.contains(space.id())) {
        hasLostFiles |= reportLostFiles(space, notices);
      }
      notices.addAll(missingKeys(space.id()));
      if (damaged.contains(space.id()) && workspace.verifiedStore.isAccessDamaged(space.id())) {
        notices.add(
            ("An access record of " + space.label() + " is damaged on this device.")
                + " Until a sync mends it, nothing in it can be read or written.");
      }
      if (space.role() != null) {
        reportNamesake(space, notices);
      }
      if (space.hasRemovals() || underReview.contains(space.id())) {
        held += reportRemovals(space, notices);
      }
    }
    notices.addAll(workspace.staffing.notices());
    int spaces = workspace.spaces.list().size();
    if (workspace.directory.unsharedCount() > 0 && !workspace.directory.canShare()) {
      notices.add(
          "Enrolments or promotions made here were never saved, and this device cannot send them"
              + " now. Ask an administrator to repeat them.");
    }
    Saved.Count unsaved = unsaved();
    return new DeviceStatus(
        unsaved.changes(), unsaved.items(), spaces, held, hasLostFiles, notices);
  }

  /** Says why some work stays unsaved however often the device syncs. */
  public List<String> lastCopies() {
    List<String> notices = new ArrayList<>();
    if (workspace.outbox.saved().unsavedBesideLogs().items() > 0) {
      workspace.spaces.all().forEach(space -> reportLastCopies(space, notices));
    }
    return notices;
  }

  private void reportLastCopies(SpaceState space, List<String> notices) {
    long count = workspace.outbox.saved().unsavedBesideLog(space.id()).items();
    if (count > 0) {
      notices.add(
          ("The host has lost, or may have lost, documents or files (" + count + ") in ")
              + space.label()
              + (space.role() == null
                  ? ". This device keeps them, and can send them only if it is added again."
                  : ". This device can upload them only with the whole history; run 'sync --history all'."));
    }
  }

  /**
   * The unsaved changes that {@link #status} counts, and that no entry of the outbox stands for.
   */
  long changesBesideOutbox() {
    return changesInNoItem() + workspace.outbox.saved().unsavedBesideLogs().changes();
  }

  private long changesInNoItem() {
    return workspace.documents.unsealedChanges() + new WaitingFiles(workspace.documents).count();
  }

  /** All that is not saved. Unsealed changes, revocations and enrolments are no items yet. */
  public Saved.Count unsaved() {
    Saved.Count stored = workspace.outbox.saved().unsaved();
    return new Saved.Count(
        stored.items()
            + workspace.revocations.unacked().size()
            + workspace.directory.unsharedCount(),
        stored.changes() + changesInNoItem());
  }

  public AttachmentProgress attachments() {
    class Sums implements Outbox.AttachmentVisitor {
      long toSend;
      long total;
      long bytesToSend;
      long totalBytes;

      @Override
      public void visit(int bytes, boolean isPreview, boolean isAcked) {
        total += isPreview ? 0 : 1;
        totalBytes += bytes;
        toSend += isPreview || isAcked ? 0 : 1;
        bytesToSend += isAcked ? 0 : bytes;
      }
    }
    Sums sums = new Sums();
    workspace.documents.forEachUnsealedAttachment(sums);
    AttachmentIndex index = workspace.outbox.attachments();
    long stored = sums.totalBytes + workspace.outbox.cache().heldBytes();
    workspace.outbox.forEachAttachment(sums);
    return new AttachmentProgress(
        sums.toSend,
        sums.total,
        sums.bytesToSend,
        sums.totalBytes,
        index.wantedFiles(),
        stored,
        workspace.outbox.cache().budget());
  }

  /** Whether an edit, a grant, an enrolment or a shipmate's work waits to be sent. */
  public boolean hasUnsent() {
    return countUnsent(Set.of()) > 0;
  }

  /** Counts the reasons for that, but for the sealed work in some spaces. */
  public long countUnsent(Set<Hash> butFor) {
    long items = workspace.outbox.unsentItems(butFor);
    boolean shares = workspace.directory.unsharedCount() > 0 && workspace.directory.canShare();
    return workspace.documents.unsealedChanges()
        + items
        + workspace.revocations.unacked().size()
        + (shares ? 1 : 0);
  }

  /**
   * Whether a sync would save anything outside some spaces, if only by a quorum's word for what
   * came from one node.
   */
  public boolean hasUnsaved(Set<Hash> butFor) {
    Saved saved = workspace.outbox.saved();
    long there = butFor.stream().mapToLong(space -> saved.unsavedInLog(space).items()).sum();
    return countUnsent(butFor) > 0 || saved.unsavedInLogs().items() > there;
  }

  /** Whether anything outside some spaces is unsaved, whether a sync would save it or not. */
  public boolean holdsUnsaved(Set<Hash> butFor) {
    Saved saved = workspace.outbox.saved();
    long there = butFor.stream().mapToLong(space -> saved.unsavedBesideLog(space).items()).sum();
    return hasUnsaved(butFor) || saved.unsavedBesideLogs().items() > there;
  }

  /** One message for each key that this device needs and lacks. */
  List<String> missingKeys(Hash space) {
    SpaceState state = workspace.spaces.current(space);
    List<String> messages = new ArrayList<>();
    if (state != null && state.lacksKeys()) {
      for (AccessRecord epoch :
          new KeyGaps(workspace, workspace.verifiedStore.access(space)).needed()) {
        messages.add(
            "This device lacks a key of "
                + state.label()
                + " that "
                + workspace.keyring.deviceName(space, epoch.author())
                + " made. Any member that holds it sends it at its next sync."
                + (state.role() == Role.ADMIN
                    ? " If none does, 'space remove' its maker, even a second time."
                    : ""));
      }
    }
    return messages;
  }

  private boolean reportLostFiles(SpaceState space, List<String> notices) {
    List<String> files = new LostFiles(workspace.documents, space.id()).stillListed();
    files.forEach(file -> notices.add("In " + space.label() + ", " + file));
    return !files.isEmpty();
  }

  /** Two administrators may choose one name. */
  private void reportNamesake(SpaceState space, List<String> notices) {
    String base = Names.base(space.name());
    if (!base.equals(space.name()) && !workspace.trust.doubts(space.id())) {
      notices.add(
          ("Two spaces are called " + base + ". The other one is " + space.name() + ", and keeps")
              + " what was written there. 'space members' shows who is in each.");
    }
  }

  /** Returns the number of held changes that concern this device. */
  private long reportRemovals(SpaceState space, List<String> notices) {
    PublicKey self = workspace.identity.id();
    Rights rights = workspace.verifiedStore.access(space.id()).rights();
    boolean administers = space.role() == Role.ADMIN;
    boolean lostAGrant = rights.liveGrants(self).size() < rights.allGrants(self).size();
    if (space.role() == null && lostAGrant) {
      notices.add(
          "This device was removed from "
              + space.label()
              + ". It keeps what it has, unsent work included, until 'space erase'.");
    }
    if (administers || lostAGrant) {
      reportDisputes(space, rights, notices);
      SuspensionNotices.add(workspace, space, notices);
    }
    for (PublicKey approver : workspace.keyring.approvals().suspended(space.id())) {
      if (administers || approver.equals(self)) {
        notices.add(
            ("In "
                    + space.label()
                    + ", the approver "
                    + workspace.keyring.deviceName(space.id(), approver))
                + " was withdrawn by an admin who may have lost the right to, and signs nothing more."
                + " An admin settles it with 'approver remove' or 'approver add'.");
      }
    }
    long held = 0;
    for (HeldEdits edits :
        workspace.withoutEffect(space.id(), workspace.membership(space.id()).held())) {
      held += space.role() != null || edits.authorId().equals(self) ? edits.changes() : 0;
    }
    held +=
        space.role() == null ? 0 : HeldWork.countBesideLog(workspace.documents.shared, space.id());
    if (held > 0 && space.role() == null) {
      notices.add(
          ("This device's last changes in " + space.label() + " (" + held + ") are held until an")
              + " administrator admits them.");
    } else if (held > 0) {
      notices.add(
          space.label()
              + " has held changes ("
              + held
              + "), which have no effect until an administrator admits them. See 'space held'.");
    }
    return held;
  }

  private void reportDisputes(SpaceState space, Rights rights, List<String> notices) {
    Set<String> disputants = new TreeSet<>();
    for (AccessRecord removal : rights.removals()) {
      if (rights.isInCycle(removal.id())) {
        disputants.add(workspace.keyring.deviceName(space.id(), removal.author()));
      }
    }
    if (!disputants.isEmpty()) {
      notices.add(
          "In "
              + space.label()
              + ", "
              + String.join(" and ", disputants)
              + " removed each other, and all are out. Another administrator or the recovery key"
              + " settles it by removing the one at fault again.");
    }
  }
}
