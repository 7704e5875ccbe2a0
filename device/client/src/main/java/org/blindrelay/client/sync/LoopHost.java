package org.blindrelay.client.sync;

import org.blindrelay.client.Platform;
import org.blindrelay.client.storage.DeviceLock;
import org.blindrelay.sync.SyncHost;
import org.jspecify.annotations.Nullable;

/** What a {@link DeviceLoop} needs from its device, beside what the sync needs. */
public interface LoopHost extends SyncHost {
  /** The lock that {@link #transact} takes. */
  DeviceLock lock();

  /** About how much the transaction has written that its end must fsync. */
  long unsyncedBytes();

  /** Whose clock to use, if not the JVM's. It needs no lock. */
  @Nullable Platform platform();
}
