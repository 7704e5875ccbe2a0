package org.blindrelay.client.auth;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.auth.keys.SafeEpochs;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;

/**
 * Gets keys to members that lack them. A grant that raced a new epoch shows in the records, and any
 * holder mends it unasked. A bad wrap shows only to its victim, who asks.
 */
public final class KeyRepairs {
  /** An epoch that a record's devices have been sent. */
  private record Sent(Hash repaired, Hash epoch) {}

  private final AuthContext auth;
  private final SpaceAccess access;
  private final Hash space;
  private final Set<Sent> sent = new HashSet<>();

  public KeyRepairs(AuthContext auth, SpaceAccess access) {
    this.auth = auth;
    this.access = access;
    this.space = access.space();
    for (AccessRecord record : access.records()) {
      if (record.action() instanceof Action.Repair repair) {
        repair.epochs().forEach(epoch -> sent.add(new Sent(repair.repaired(), epoch)));
      }
    }
  }

  /** Publishes what this device, a member, can mend, and asks for what it lacks. */
  void run() {
    SafeEpochs safeEpochs = auth.recorder.safeEpochs;
    List<Hash> newest = safeEpochs.allToHandOn(access);
    Set<Hash> asked = new HashSet<>();
    for (AccessRecord record : new ArrayList<>(access.records())) {
      if (record.action() instanceof Action.Add) {
        mendGrant(record, newest);
      } else if (record.action() instanceof Action.Request request) {
        List<Hash> open = unsent(record, request.epochs());
        if (record.author().equals(auth.identity.id())) {
          asked.addAll(open);
        } else if (!open.isEmpty() && access.isMember(record.author())) {
          open.removeIf(
              epoch ->
                  auth.keys.key(space, epoch) == null
                      || !safeEpochs.mayHandOn(access, access.record(epoch)));
          send(record, open, List.of(new DeviceKeys(record.author(), request.encryptionKey())));
        }
      }
    }
    List<Hash> wanted = new KeyGaps(auth, access).epochs();
    wanted.removeAll(asked);
    for (List<Hash> epochs : Chunks.of(wanted, Action.MAX_EPOCHS)) {
      Action request = new Action.Request(epochs, auth.identity.keys().encryptionKey());
      auth.recorder.record(space, request, Wrapping.NONE, new Batch());
    }
  }

  /**
   * Wraps an epoch's key to every member, once, if this device is one and has it. Returns whether
   * it did.
   */
  public boolean sendToAll(Hash id) {
    PublicKey self = auth.identity.id();
    if (auth.verifiedStore.isAccessDamaged(space)
        || !access.has(id)
        || !(access.record(id).action() instanceof Action.StartsEpoch)
        || !access.isMember(self)
        || auth.keys.key(space, id) == null
        || !auth.recorder.safeEpochs.mayHandOn(access, access.record(id))) {
      return false;
    }
    for (AccessRecord record : access.records()) {
      if (record.action() instanceof Action.Repair repair
          && repair.repaired().equals(id)
          && record.author().equals(self)) {
        return false;
      }
    }
    return send(
        access.record(id),
        List.of(id),
        Recorder.currentKeys(access, access.rights().everGranted()));
  }

  private void mendGrant(AccessRecord grant, List<Hash> newest) {
    List<Hash> missed = unsent(grant, newest);
    missed.removeIf(
        epoch -> access.follows(epoch, grant.id()) || grant.action().epochs().contains(epoch));
    if (!missed.isEmpty()) {
      List<PublicKey> devices = new ArrayList<>();
      grant.grants().forEach(each -> devices.add(each.device().id()));
      devices.remove(auth.identity.id());
      Chunks.of(missed, Action.MAX_EPOCHS)
          .forEach(some -> send(grant, some, Recorder.currentKeys(access, devices)));
    }
  }

  private List<Hash> unsent(AccessRecord record, List<Hash> epochs) {
    List<Hash> unsent = new ArrayList<>(epochs);
    unsent.removeIf(epoch -> sent.contains(new Sent(record.id(), epoch)));
    return unsent;
  }

  private boolean send(AccessRecord repaired, List<Hash> epochs, List<DeviceKeys> lacking) {
    List<DeviceKeys> to = new ArrayList<>(lacking);
    Predicate<PublicKey> hasLeft = auth.staffing.leavers(space);
    to.removeIf(each -> auth.trust.bars(access, each.id()) || hasLeft.test(each.id()));
    if (epochs.isEmpty() || to.isEmpty()) {
      return false;
    }
    Wraps wraps = auth.recorder.wrap(space, auth.keys.keys(space, epochs), to);
    auth.recorder.record(space, new Action.Repair(epochs, repaired.id()), wraps, new Batch());
    return true;
  }
}
