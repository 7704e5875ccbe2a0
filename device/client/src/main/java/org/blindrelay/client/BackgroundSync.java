package org.blindrelay.client;

/**
 * Keeps a device in sync, on threads of its own. It stays connected, sends each edit as it is made,
 * and stores others' as they arrive. After a failure it disconnects, and waits twice as long each
 * time. Thread-safe. See {@link Device#syncInBackground}.
 */
public interface BackgroundSync extends AutoCloseable {
  /** Where it stands now. An edit that has returned is counted, and ends "up to date". */
  SyncState state();

  /** Going offline cancels a running sync, which the next resumes. Going online syncs at once. */
  void setOnline(boolean online);

  /** Syncs without waiting any longer, as when the network has come back. Offline, does nothing. */
  void syncNow();

  /** As {@link Device#sync}, but going offline or closing ends it, with an exception. */
  SyncResult syncAndWait(SyncOptions options);

  /** Cancels a running sync, and disconnects for good. */
  @Override
  void close();
}
