package org.blindrelay.client.auth.keys;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * The epoch keys that this device holds. A key is kept only if it matches its epoch's commitment.
 */
public final class EpochKeys {
  private static final int MAX_CACHED_KEYS = 1024;

  private final VerifiedStore verifiedStore;
  private final Engine engine;
  final DeviceSecrets device;
  private final Map<Hash, ContentKey> cache = new LruMap<>(MAX_CACHED_KEYS);

  /** The stamp of each space's records when their wraps were last tried. */
  private final Map<Hash, Object> tried = new LruMap<>(MAX_CACHED_KEYS);

  public EpochKeys(VerifiedStore verifiedStore, DeviceSecrets device) {
    this.verifiedStore = verifiedStore;
    this.engine = verifiedStore.store().engine();
    this.device = device;
  }

  /** An epoch's key, or null if no record here delivers it. */
  public @Nullable ContentKey key(Hash space, Hash epoch) {
    ContentKey key = known(space, epoch);
    if (key == null) {
      SpaceAccess access = verifiedStore.access(space);
      if (!access.stamp().equals(tried.get(space))) {
        learn(access);
        key = known(space, epoch);
      }
    }
    return key;
  }

  /** The keys of epochs that are known to be held. */
  public List<ContentKey> keys(Hash space, List<Hash> epochs) {
    return epochs.stream().map(epoch -> requireNonNull(key(space, epoch))).collect(toList());
  }

  /** The newest of the allowed epochs with keys here, from which the earlier can be opened. */
  List<Hash> newest(SpaceAccess access, Predicate<AccessRecord> allowed) {
    List<Hash> newest = new ArrayList<>();
    Set<Hash> reached = new HashSet<>();
    List<AccessRecord> epochs = access.epochs();
    for (int i = epochs.size() - 1; i >= 0; i--) {
      AccessRecord epoch = epochs.get(i);
      if (!reached.contains(epoch.id())) {
        if (key(access.space(), epoch.id()) == null || !allowed.test(epoch)) {
          continue;
        }
        newest.add(epoch.id());
      }
      reached.addAll(epoch.action().epochs());
    }
    return newest;
  }

  /** Tries what could deliver a missing key. One pass, newest first, since keys open older ones. */
  void learn(SpaceAccess access) {
    Hash space = access.space();
    List<AccessRecord> records = access.records();
    for (int i = records.size() - 1; i >= 0; i--) {
      AccessRecord record = records.get(i);
      if (lacksAny(space, record.deliveredEpochs())) {
        SpaceStore store = verifiedStore.store().space(space);
        keep(access, record.deliveredEpochs(), Wrapping.unwrap(record, store, device));
      }
      if (record.action() instanceof Action.Rotate rotate && lacksAny(space, rotate.epochs())) {
        ContentKey key = known(space, record.id());
        if (key != null) {
          byte[] earlier = Sealed.EARLIER_KEYS.open(key, rotate.sealedKeys());
          keep(access, rotate.epochs(), ContentKey.split(earlier));
        }
      }
    }
    tried.put(space, access.stamp());
  }

  public void reload() {
    cache.clear();
    tried.clear();
  }

  private boolean lacksAny(Hash space, List<Hash> epochs) {
    return epochs.stream().anyMatch(epoch -> known(space, epoch) == null);
  }

  private void keep(SpaceAccess access, List<Hash> epochs, List<ContentKey> keys) {
    for (int i = 0; i < Math.min(epochs.size(), keys.size()); i++) {
      Hash epoch = epochs.get(i);
      ContentKey key = keys.get(i);
      if (access.record(epoch).action() instanceof Action.StartsEpoch start
          && start.commitment().equals(key.commitment())) {
        byte[] row = PrivateRow.KEY.key(access.space(), epoch);
        engine.write(Batch.recomputable().put(PRIVATE, row, key.exportSecret()));
      }
    }
  }

  private @Nullable ContentKey known(Hash space, Hash epoch) {
    ContentKey key = cache.get(epoch);
    if (key == null) {
      byte[] row = engine.get(PRIVATE, PrivateRow.KEY.key(space, epoch));
      if (row != null) {
        key = ContentKey.fromSecret(row);
        cache.put(epoch, key);
      }
    }
    return key;
  }
}
