package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.auth.keys.EpochKeys;
import org.blindrelay.client.auth.keys.MemberNames;
import org.blindrelay.client.auth.keys.Recorder;
import org.blindrelay.client.auth.keys.Trust;
import org.blindrelay.client.auth.quarantine.LateBundles;
import org.blindrelay.client.auth.quarantine.Quarantine;
import org.blindrelay.client.storage.FolderCopy;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.Coverage;
import org.jspecify.annotations.Nullable;

/**
 * This device's {@link Keyring}. It writes only under an epoch that follows every known removal and
 * revocation.
 */
public final class DeviceKeyring implements Keyring {
  private static final int MAX_CACHED_SPACES = 256;

  /** The context that follows from one state of a space's records and of the revocations. */
  private record Choice(Object stamp, Hash revocations, ChangeContext context) {}

  private final VerifiedStore verifiedStore;
  private final PublicKey self;
  private final EpochKeys keys;
  private final Recorder recorder;
  private final Coverage coverage;
  private final Trust trust;
  private final Quarantine quarantine;
  private final MemberNames names;
  private final Approvals approvals;
  private final Map<Hash, Choice> choices = new LruMap<>(MAX_CACHED_SPACES);

  private final Map<Hash, Facts> people = new LruMap<>(MAX_CACHED_SPACES);

  public DeviceKeyring(
      VerifiedStore verifiedStore,
      Quarantine quarantine,
      PublicKey self,
      EpochKeys keys,
      Recorder recorder,
      Coverage coverage,
      Trust trust) {
    this.trust = trust;
    this.coverage = coverage;
    this.verifiedStore = verifiedStore;
    this.self = self;
    this.keys = keys;
    this.recorder = recorder;
    this.quarantine = quarantine;
    this.names = new MemberNames(keys);
    this.approvals = new Approvals(verifiedStore, keys, quarantine);
  }

  @Override
  public List<Hash> lackedKeys(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    List<Hash> lacked = new ArrayList<>();
    access.epochs().forEach(epoch -> lacked.add(epoch.id()));
    lacked.removeIf(epoch -> key(space, epoch) != null);
    if (!lacked.isEmpty() && access.rights().role(self) == null) {
      List<Hash> removals = new ArrayList<>();
      access
          .rights()
          .allGrants(self)
          .forEach(
              grant ->
                  access.rights().endings(self, grant.id()).forEach(end -> removals.add(end.id())));
      if (!removals.isEmpty()) {
        lacked.retainAll(new HashSet<>(access.withPast(removals)));
      }
    }
    return lacked;
  }

  @Override
  public ChangeContext writeContext(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    Choice choice = choices.get(space);
    if (choice == null
        || !choice.stamp.equals(access.stamp())
        || !choice.revocations.equals(trust.list().hash())) {
      trust.requireWritable(space);
      if (!coverage.isFollowed(space)) {
        throw new BlindrelayException(
            "This device does not follow that space. Follow it and sync, then edit.");
      } else if (coverage.freedOwnBundle(verifiedStore.store().space(space)) != null) {
        throw new BlindrelayException(
            "That space was freed, and this device's earlier edits are not back yet. Sync, then"
                + " edit.");
      }
      Hash grant = grantToCite(access, Role.WRITER);
      Hash epoch = currentEpoch(access);
      ChangeContext context =
          ChangeContext.of(
              space, self, grant, epoch == null ? recorder.rotateRepeatably(space) : epoch);
      choice = new Choice(verifiedStore.access(space).stamp(), trust.list().hash(), context);
      choices.put(space, choice);
    }
    return choice.context;
  }

  @Override
  public ChangeContext writeContext(Hash space, Role role) {
    Hash grant = grantToCite(verifiedStore.access(space), role);
    return ChangeContext.of(space, self, grant, writeContext(space).epoch());
  }

  private Hash grantToCite(SpaceAccess access, Role role) {
    recorder.authority(access, role);
    return requireNonNull(Recorder.grantToCite(access, self, role));
  }

  @Override
  public Approvals approvals() {
    return approvals;
  }

  /** The context of this device's next change, if a key or a role has ever changed for it. */
  public @Nullable ChangeContext laterContext(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    Hash grant = Recorder.grantToCite(access, self, Role.WRITER);
    Hash epoch = grant == null ? null : currentEpoch(access);
    if (grant == null || epoch == null) {
      return null;
    }
    ChangeContext context = ChangeContext.of(space, self, grant, epoch);
    return FolderCopy.isFirst(access, context) ? null : context;
  }

  /** The context in which another writer, knowing what this device knows, would write. */
  public ChangeContext contextOf(Hash space, PublicKey author) {
    Hash grant = Recorder.grantToCite(verifiedStore.access(space), author, Role.WRITER);
    if (grant == null) {
      throw new BlindrelayException("Device " + author.brief() + " may not write in that space.");
    }
    return ChangeContext.of(space, author, grant, writeContext(space).epoch());
  }

  /** The epoch to write under, or null if the next edit must start one. */
  public @Nullable Hash currentEpoch(SpaceAccess access) {
    return recorder.safeEpochs.newest(
        access,
        epoch ->
            access.rights().isLive(epoch.author(), epoch.authority())
                && followsEveryRemoval(access, epoch.id())
                && isWithheldFromTheSuspended(access, epoch)
                && key(access.space(), epoch.id()) != null);
  }

  private static boolean isWithheldFromTheSuspended(SpaceAccess access, AccessRecord epoch) {
    return (epoch.action() instanceof Action.Rotate rotate && rotate.withheld())
        || access.rights().suspended().isEmpty();
  }

  /** Failed removals count too: each can change which of the others take effect. */
  private static boolean followsEveryRemoval(SpaceAccess access, Hash epoch) {
    List<AccessRecord> removals = access.rights().removals();
    for (int i = removals.size() - 1; i >= 0; i--) {
      if (!access.follows(epoch, removals.get(i).id())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public @Nullable ContentKey key(Hash space, Hash epoch) {
    return keys.key(space, epoch);
  }

  /** Document ids are blinded with the key of the first epoch, whose id is the space's. */
  @Override
  public Function<String, Topic> topics(Hash space) {
    ContentKey first = key(space, space);
    if (first == null) {
      throw Recorder.noKey();
    }
    return first::blind;
  }

  @Override
  public boolean isHeld(Hash bundleId, BundleHeader header) {
    return quarantine.isHeld(bundleId, header);
  }

  @Override
  public boolean lacksOwnKeptWork(Hash space, PublicKey author) {
    SpaceStore store = verifiedStore.store().space(space);
    return author.equals(self)
        && verifiedStore.access(space).rights().removals().stream()
            .anyMatch(
                record ->
                    record.action() instanceof Action.Remove removal
                        && removal.device().equals(self)
                        && !removal.kept().stream().allMatch(store::knows));
  }

  @Override
  public boolean hasUnsettled(Hash space) {
    return quarantine.hasUnsettled(space);
  }

  @Override
  public boolean isUnsettled(Hash bundleId, BundleHeader header) {
    return quarantine.isUnsettled(bundleId, header);
  }

  @Override
  public boolean isDecidedWithoutLog(ChangeContext context) {
    return quarantine.isDecidedWithoutLog(context);
  }

  @Override
  public boolean hasOpenCase(Hash space, PublicKey device) {
    return quarantine.hasOpenCase(verifiedStore.access(space), device);
  }

  LateBundles late() {
    return quarantine.late;
  }

  @Override
  public boolean disputesMixes(Hash space) {
    return quarantine.disputesMixes(space);
  }

  @Override
  public byte[] accessVersion(Hash space) {
    return quarantine.version(space);
  }

  @Override
  public byte[] settledAccessVersion(Hash space) {
    return quarantine.settledVersion(space);
  }

  @Override
  public String deviceName(Hash space, PublicKey device) {
    return names.of(verifiedStore.access(space), device);
  }

  @Override
  public @Nullable String personOf(Hash space, PublicKey device) {
    String person = people(space).get(Fact.owner(device));
    return person.isEmpty() ? null : person;
  }

  Facts people(Hash space) {
    SpaceAccess access = verifiedStore.access(space);
    byte[] grounds = new Encoder().varint(access.rights().removals().size()).toBytes();
    return people
        .computeIfAbsent(space, unused -> new Facts(keys))
        .catchUp(access, grounds, note -> access.rights().stands(note.id()));
  }

  @Override
  public @Nullable String whyBehind(Hash space) {
    return coverage.whyBehind(space);
  }

  public void setFollowed(Hash space, boolean followed) {
    choices.remove(space);
    coverage.setFollowed(space, followed);
  }

  @Override
  public List<Hash> heldBundles(Hash space) {
    return quarantine.held(space);
  }

  @Override
  public List<Hash> heldWithout(Hash space, BitSet positions) {
    return quarantine.heldWithout(space, positions);
  }

  @Override
  public @Nullable BiPredicate<Hash, BundleHeader> holdsWithout(Hash space, BitSet positions) {
    return quarantine.holdsWithout(space, positions);
  }

  @Nullable PublicKey findDevice(Hash space, String reference, Predicate<PublicKey> isCandidate) {
    return names.find(verifiedStore.access(space), reference, isCandidate);
  }

  public void reload() {
    choices.clear();
    people.clear();
    keys.reload();
    quarantine.reload();
  }
}
