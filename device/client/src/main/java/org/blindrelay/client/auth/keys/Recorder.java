package org.blindrelay.client.auth.keys;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.Wraps;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.state.Outbox;
import org.jspecify.annotations.Nullable;

/** Signs, stores and queues this device's access records. */
public final class Recorder {
  private static final int MAX_PARENTS = 1024;

  private final VerifiedStore verifiedStore;
  private final Outbox outbox;
  private final EpochKeys keys;
  private final Trust trust;
  private final Function<Hash, Predicate<PublicKey>> leavers;
  public final SafeEpochs safeEpochs;
  private final Signer signer;
  private final Random random;

  public Recorder(
      VerifiedStore verifiedStore,
      Outbox outbox,
      EpochKeys keys,
      Trust trust,
      Function<Hash, Predicate<PublicKey>> leavers,
      Signer signer,
      Random random) {
    this.trust = trust;
    this.leavers = leavers;
    this.verifiedStore = verifiedStore;
    this.outbox = outbox;
    this.keys = keys;
    this.safeEpochs = new SafeEpochs(verifiedStore, keys, trust);
    this.signer = signer;
    this.random = random;
  }

  /** A record that gives the device at least that role now, or null. */
  public static @Nullable Hash grantOf(SpaceAccess access, PublicKey device, Role role) {
    for (AccessRecord grant : access.rights().currentGrants(device)) {
      if (grant.gives(device, role)) {
        return grant.id();
      }
    }
    return null;
  }

  /**
   * The grant that the device's next change cites, or null. It gives up a grant only for one that
   * loses nothing, since the former can stand in for it.
   */
  public static @Nullable Hash grantToCite(SpaceAccess access, PublicKey device, Role role) {
    Rights rights = access.rights();
    AccessRecord cited = null;
    for (AccessRecord other : rights.currentGrants(device)) {
      if (other.gives(device, role)
          && (cited == null
              || (rights.standIns(device, other).contains(cited)
                  && !rights.standIns(device, cited).contains(other)))) {
        cited = other;
      }
    }
    return cited == null ? null : cited.id();
  }

  public static boolean everHad(SpaceAccess access, PublicKey device, Role role) {
    return access.rights().allGrants(device).stream().anyMatch(grant -> grant.gives(device, role));
  }

  /** A record that gives this device at least that role. Throws if there is none. */
  public Hash authority(SpaceAccess access, Role role) {
    if (verifiedStore.isAccessDamaged(access.space())) {
      throw new BlindrelayException(
          "An access record of that space is damaged on this device. Sync to fetch it again.");
    }
    Hash grant = grantOf(access, signer.publicKey(), role);
    if (grant == null) {
      Role actual = access.rights().role(signer.publicKey());
      throw new BlindrelayException(
          (actual == null
                  ? "This device is no longer a member of that space"
                  : "This device has the role '" + actual + "' in that space")
              + ", and this needs the role '"
              + role
              + "'. Ask an administrator to grant it, then sync.");
    }
    return grant;
  }

  /** The newest keys here, to hand on. Throws if there are none. */
  public List<Hash> epochsToHandOn(SpaceAccess access) {
    List<Hash> epochs = safeEpochs.toHandOn(access);
    if (epochs.isEmpty()) {
      throw noKey();
    }
    return epochs;
  }

  public static BlindrelayException noKey() {
    return new BlindrelayException(
        "This device lacks the key of that space. Sync, let another member sync, and sync again.");
  }

  /** Leaves out any device that the revocation list withholds keys from, or that has left. */
  public Wraps wrap(Hash space, List<ContentKey> wrapped, List<DeviceKeys> to) {
    return Wrapping.wrap(space, signer.publicKey(), wrapped, trustedOf(space, to), random);
  }

  private List<DeviceKeys> trustedOf(Hash space, List<DeviceKeys> devices) {
    List<DeviceKeys> trusted = new ArrayList<>(devices);
    Predicate<PublicKey> hasLeft = leavers.apply(space);
    trusted.removeIf(device -> trust.withholdsKeysFrom(device.id()) || hasLeft.test(device.id()));
    return trusted;
  }

  /** Starts an epoch that follows every record here, and wraps its key to the current members. */
  public Hash rotate(Hash space) {
    return rotate(space, inputs -> random);
  }

  /**
   * The same for a write that needs one. After a rollback it makes the very same record, so that a
   * write which is sent again is the same change.
   */
  public Hash rotateRepeatably(Hash space) {
    return rotate(space, keys.device::randomFor);
  }

  private Hash rotate(Hash space, Function<byte[], Random> randomFor) {
    SpaceAccess access = verifiedStore.access(space);
    List<Hash> earlier = epochsToHandOn(access);
    byte[] plain = safeEpochs.toSeal(keys.keys(space, earlier));
    List<DeviceKeys> members = trustedOf(space, currentKeys(access, access.rights().everGranted()));
    members.removeIf(member -> trust.bars(access, member.id()));
    boolean withheld = !access.rights().suspended().isEmpty();
    Encoder inputs = new Encoder().id(space).id(authority(access, Role.WRITER)).ids(access.heads());
    inputs.ids(earlier).bytes(plain).u8(withheld ? 1 : 0);
    members.forEach(member -> member.encode(inputs));
    Random secrets = randomFor.apply(inputs.toBytes());
    ContentKey key = ContentKey.generate(secrets);
    byte[] sealed = Sealed.EARLIER_KEYS.seal(key, plain, secrets);
    Wraps wraps = Wrapping.wrap(space, signer.publicKey(), List.of(key), members, secrets);
    Action rotate = new Action.Rotate(key.commitment(), earlier, sealed, withheld);
    return record(space, rotate, wraps, new Batch());
  }

  /**
   * The encryption keys of those devices that are members. A device is left out if its grants
   * disagree on its key, since one may be an impostor's: it then asks with a key that it signs.
   */
  public static List<DeviceKeys> currentKeys(SpaceAccess access, Collection<PublicKey> devices) {
    List<DeviceKeys> members = new ArrayList<>();
    for (PublicKey device : new TreeSet<>(devices)) {
      Set<DeviceKeys> claims = new HashSet<>();
      for (AccessRecord grant : access.rights().liveGrants(device)) {
        claims.add(grant.grants().get(grant.indexOf(device)).device());
      }
      if (claims.size() == 1) {
        members.addAll(claims);
      }
    }
    return members;
  }

  public Hash record(Hash space, Action action, Wraps wraps, Batch alsoWrite) {
    return record(
        space, authority(verifiedStore.access(space), action.requires()), action, wraps, alsoWrite);
  }

  /** The same under a given grant, which need not be in effect. */
  public Hash record(Hash space, Hash authority, Action action, Wraps wraps, Batch alsoWrite) {
    if (action instanceof Action.Remove removal) {
      for (Action note : KeptRequests.notesFor(verifiedStore.access(space), removal)) {
        record(space, authority, note, Wrapping.NONE, new Batch());
      }
    }
    List<Hash> parents = List.of();
    if (action.requires() != Role.READER) {
      parents = verifiedStore.access(space).parentsFor(action);
      while (parents.size() > MAX_PARENTS && action.requires() == Role.ADMIN) {
        Action join =
            action instanceof Action.RequestErasure ? action : new Action.Admit(List.of());
        List<Hash> some = parents.subList(0, MAX_PARENTS);
        Wraps none = Wrapping.NONE;
        publish(AccessRecord.sign(space, signer, authority, some, join, none), none, new Batch());
        parents = verifiedStore.access(space).parentsFor(action);
      }
    }
    return publish(
        AccessRecord.sign(space, signer, authority, parents, action, wraps), wraps, alsoWrite);
  }

  public Hash publish(Statement record, Wraps wraps, Batch alsoWrite) {
    wraps.parts().forEach(verifiedStore.store().space(record.space())::addPart);
    outbox.publish(record, alsoWrite);
    return record.id();
  }
}
