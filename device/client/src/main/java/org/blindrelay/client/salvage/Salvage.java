package org.blindrelay.client.salvage;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.client.SalvageReport;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.client.documents.BacklogSalvage;
import org.blindrelay.client.documents.RescuedFiles;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.documents.SpelledOutEdits;
import org.blindrelay.client.documents.changes.UnsealedAttachment;
import org.blindrelay.client.legacy.StrandedFiles;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.Workspace;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.Keys;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.revocation.RevocationStore;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.sync.state.PrivateRow.Repair;
import org.jspecify.annotations.Nullable;

/**
 * Gets a device with rotten rows going again. Most rows follow from the items in the store, and are
 * made anew; the rest are given up, and the user is told what that costs.
 *
 * <p>It syncs the engine once, at the end.
 */
public final class Salvage {
  private static final int PAGE_KEYS = 4096;
  private static final byte[] EMPTY = {};

  private final Engine engine;
  private final Consumer<String> notes;
  private final Random random;
  private final List<byte[]> damaged = new ArrayList<>();
  private int otherFaults;

  private Salvage(Engine engine, Random random, Consumer<String> notes) {
    this.engine = engine;
    this.random = random;
    this.notes = notes;
  }

  /** Nothing else may be using the engine. */
  public static SalvageReport run(Engine store, Random random, boolean logWasCut) {
    Engine unsynced =
        new ForwardingEngine(store) {
          @Override
          public void sync() {}

          /** Only what was read and does not decrypt may be given up. A read's error may pass. */
          @Override
          public byte @Nullable [] get(Table table, byte[] key) {
            try {
              return super.get(table, key);
            } catch (DamagedException e) {
              if (e.getCause() instanceof FormatException) {
                throw e;
              }
              throw new StoreException(
                  (e.getMessage() + ". Nothing was changed. If it lasts, copy what can be read of")
                      + " the device's folder to another disk, and salvage the copy.",
                  e);
            }
          }
        };
    List<String> notes = new ArrayList<>();
    if (logWasCut) {
      notes.add(
          "the store's log was damaged, so the device is back at an earlier moment. A sync brings"
              + " back what was saved since; check the edits that were not");
    }
    Salvage salvage = new Salvage(unsynced, random, notes::add);
    try {
      salvage.findDamage();
      salvage.mend();
      int faults = salvage.damaged.size() + salvage.otherFaults;
      boolean unfinished = salvage.isDamaged(Identity.ORGANIZATION);
      List<String> leftovers = unfinished ? List.of() : SpelledOutEdits.all(store);
      SalvageReport report = new SalvageReport(faults + (logWasCut ? 1 : 0), notes, leftovers);
      if (faults > 0) {
        store.sync();
      }
      return report;
    } finally {
      store.rollback(); // Closing the store would keep half a salvage.
    }
  }

  private void findDamage() {
    List<byte[]> keys = new ArrayList<>();
    byte[] from = {0};
    boolean anySound = false;
    do {
      keys.clear();
      engine.scanKeys(
          PRIVATE, from, new byte[] {-1}, key -> keys.add(key) && keys.size() < PAGE_KEYS);
      for (byte[] key : keys) {
        if (engine.getUnlessDamaged(PRIVATE, key) == null) {
          damaged.add(key);
        } else {
          anySound = true;
        }
        from = Keys.successor(key);
      }
    } while (keys.size() == PAGE_KEYS);
    if (!anySound && damaged.size() > 1) {
      throw new BlindrelayException(
          "No row opens with this key file, so it is another device's or predates a change of"
              + " passphrase. Put the right one back. Nothing was changed.");
    }
  }

  private void mend() {
    boolean lostSelf = isDamaged(Identity.SELF);
    if (lostSelf) {
      DeviceSecrets secrets = new DeviceSecrets(ContentKey.generate(random));
      String name = "salvaged-" + secrets.signer().publicKey().brief();
      engine.write(new Identity(engine, secrets, name).putSelf(new Batch()));
      notes.accept("the device's own keys are lost, so it has new ones and is now called " + name);
    }
    if (isDamaged(Identity.ORGANIZATION)) {
      dropIfDamaged(Identity.CLUSTER);
      unjoin(" Then salvage it once more.");
      return;
    }
    Batch batch = new Batch();
    damaged.forEach(key -> repair(key, batch));
    engine.write(batch);
    Core core = Core.open(engine, random, Integer.MAX_VALUE);
    if (core.hasJoined()) {
      core.run(() -> rebuild(core));
      if (lostSelf || isDamaged(Identity.CREDENTIAL)) {
        unjoin(" Its documents and sealed work stay.");
      }
    }
  }

  /** Deletes a damaged row or writes it again, as far as that needs none of the device's parts. */
  private void repair(byte[] key, Batch batch) {
    PrivateRow row = PrivateRow.of(key);
    if (row != null && row.loss != null) {
      notes.accept(row.loss);
    }
    switch (repairOf(key)) {
      case RENEW_IDENTITY, REBUILD_UNSEALED -> {}
      case DELETE, DELETE_CATALOG, REQUEUE, REREAD_DIRECTORY -> batch.delete(PRIVATE, key);
      case BLANK -> batch.delete(PRIVATE, key).put(PRIVATE, key, EMPTY);
      case FOLLOW_AGAIN -> Coverage.followAgain(key, engine, batch.delete(PRIVATE, key));
      case RESTORE_REVOCATION -> {
        if (!RevocationStore.mend(key, engine, batch.delete(PRIVATE, key))) {
          notes.accept("a revocation since the last sync is lost; repeat it");
        }
      }
    }
  }

  private static Repair repairOf(byte[] key) {
    PrivateRow row = PrivateRow.of(key);
    return row == null ? Repair.DELETE : row.repair;
  }

  private void rebuild(Core core) {
    Workspace parts = core.unmendedWorkspace();
    for (byte[] key : damaged) {
      if (repairOf(key) == Repair.REQUEUE) {
        parts.outbox.requeue(key);
      } else if (repairOf(key) == Repair.DELETE_CATALOG) {
        SpaceReader.dropCatalog(PrivateRow.CATALOG.parse(key).hash(), engine);
      }
    }
    Set<Hash> spaces = BacklogSalvage.spaces(engine);
    spaces.addAll(parts.verifiedStore.store().spaces());
    mendSpaces(core, spaces);
    Set<Hash> sealed = BacklogSalvage.spaces(engine);
    sealed.removeIf(space -> !backlogOf(core, space).sealIfAFileIsDamaged());
    if (!sealed.isEmpty()) {
      mendSpaces(core, sealed);
    }
    for (Hash space : spaces) {
      otherFaults +=
          new RescuedFiles(parts.documents, space)
              .attach(core.identity().id(), notesOn(core, space));
      for (UnsealedAttachment file :
          StrandedFiles.in(parts.documents.shared, space, core.identity().id())) {
        parts.outbox.publish(file.sign(core.signer(), parts.verifiedStore), new Batch());
        notesOn(core, space)
            .accept("an attachment had lost its header, and goes with the next sync");
        otherFaults++;
      }
    }
  }

  private void mendSpaces(Core core, Set<Hash> spaces) {
    Workspace parts = core.unmendedWorkspace();
    Map<Hash, LogSalvage> logs = new TreeMap<>();
    for (Hash space : spaces) {
      LogSalvage log = new LogSalvage(parts, space);
      if (log.run()) {
        parts.logMending().startOver(space);
      }
      logs.put(space, log);
      otherFaults += log.faults();
    }
    Set<Hash> withBacklog = BacklogSalvage.spaces(engine);
    if (damaged.isEmpty()) {
      otherFaults +=
          (int) withBacklog.stream().filter(one -> BacklogSalvage.lacksRows(engine, one)).count();
    }
    if (!damaged.isEmpty() || otherFaults > 0) {
      rebuild(core, logs, withBacklog);
    }
  }

  private BacklogSalvage backlogOf(Core core, Hash space) {
    return new BacklogSalvage(
        core.workspace().documents, space, core.identity().id(), notesOn(core, space));
  }

  private Consumer<String> notesOn(Core core, Hash space) {
    return note -> notes.accept("in " + core.describe(space) + ": " + note);
  }

  private void rebuild(Core core, Map<Hash, LogSalvage> logs, Set<Hash> withBacklog) {
    Workspace parts = core.workspace();
    parts.verifiedStore.mendFromOwnCopies();
    parts.directory.startOver();
    parts.spaces.startOver();
    logs.forEach(
        (space, log) -> {
          List<AttachmentIndex.Row> headless =
              parts.outbox.attachments().rows(AttachmentIndex.State.HELD, space);
          headless.removeIf(row -> !log.givenUp().contains(row.id()));
          parts.outbox.attachments().rebuild(space);
          log.notes().forEach(notesOn(core, space));
          BacklogSalvage backlog = backlogOf(core, space);
          if (withBacklog.contains(space) || !log.givenUp().isEmpty()) {
            backlog.run(log.givenUp(), log.dropped());
          }
          headless.forEach(row -> backlog.replaceHeader(row, core.signer(), parts.outbox));
          backlog.reportLostAttachments(log.withLostChunks(), log.givenUpFiles());
          log.finish();
        });
  }

  private void unjoin(String then) {
    engine.write(
        new Batch().delete(PRIVATE, Identity.ORGANIZATION).delete(PRIVATE, Identity.CREDENTIAL));
    Identity identity = Identity.load(engine);
    notes.accept(
        ("the device must join again: 'device request " + (identity == null ? "" : identity.name()))
            + ("', then 'device enroll' on an administrator's, and 'device join'." + then));
  }

  private void dropIfDamaged(byte[] key) {
    if (isDamaged(key)) {
      engine.write(new Batch().delete(PRIVATE, key));
    }
  }

  private boolean isDamaged(byte[] key) {
    return damaged.stream().anyMatch(each -> Arrays.equals(each, key));
  }
}
