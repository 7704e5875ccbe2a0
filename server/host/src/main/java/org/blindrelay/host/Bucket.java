package org.blindrelay.host;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An object store, of which nothing is believed. No call blocks. Each result completes within a
 * bounded time, on any thread, and exceptionally if the store refused or did not answer.
 */
public interface Bucket {
  /** Where it is, for the log. Two nodes that give one name mean one bucket. */
  String name();

  /** Empty if the store says that it has no such object. A longer one is cut to the limit. */
  CompletableFuture<Optional<byte[]>> get(String key, int maxBytes);

  /** The keys that begin with a prefix. It is for prefixes with a few thousand at most. */
  CompletableFuture<List<String>> list(String prefix);

  CompletableFuture<?> put(String key, byte[] bytes);

  /** It succeeds if there is no such object. */
  CompletableFuture<?> delete(String key);
}
