package org.blindrelay.client.coverage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.blindrelay.client.sync.TimeLimit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.download.DownloadRoom;
import org.blindrelay.sync.download.Lookups;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the missing parts under some roots from one space's replicas. Each is checked against its
 * id and stored as it comes, so an interrupted fetch resumes. Call it without the lock.
 */
final class PartFetch implements AutoCloseable {
  /** About 2 MB: what may still arrive after a cancellation. */
  private static final int PARTS_AT_ONCE = 32;

  private final SyncHost host;
  private final Attachments.Connections connections;
  private final Hash space;
  private final DownloadRoom room;
  private final TimeLimit limit;
  private final LongConsumer bytesReceived;
  private @Nullable Lookups cluster;
  private boolean progressed;
  private boolean hasStoredAny;

  /** With no limit, it goes on until a minute passes without a part. */
  PartFetch(
      SyncHost host,
      Attachments.Connections connections,
      Hash space,
      TimeLimit limit,
      LongConsumer bytesReceived) {
    this.bytesReceived = bytesReceived;
    this.host = host;
    this.connections = connections;
    this.space = space;
    this.room = new DownloadRoom(host);
    this.limit = limit;
  }

  /** Throws {@link FormatException} at a part of which no replica sends a good copy. */
  void fetch(List<Hash> roots, BooleanSupplier wanted) {
    for (List<Hash> missing = missing(roots); !missing.isEmpty(); missing = missing(roots)) {
      for (int from = 0; from < missing.size(); from += PARTS_AT_ONCE) {
        if (!wanted.getAsBoolean()) {
          return;
        }
        get(missing.subList(from, Math.min(missing.size(), from + PARTS_AT_ONCE)));
      }
    }
  }

  private List<Hash> missing(List<Hash> roots) {
    return host.transact(() -> new ArrayList<>(host.verifiedStore().missingParts(space, roots)));
  }

  boolean hasStoredAny() {
    return hasStoredAny;
  }

  /** The open connection, or a new one. */
  Lookups cluster() {
    if (cluster == null) {
      cluster = connections.open(space, limit.left());
      progressed = false;
    }
    return cluster;
  }

  private void get(List<Hash> ids) {
    Lookups current = cluster();
    try {
      current.get(ids, true, this::store);
    } catch (FormatException e) {
      throw new FormatException(e.getMessage() + " (" + current.trouble() + ")", e);
    } catch (BlindrelayException e) {
      close();
      if (e instanceof StoreException || limit.left() != null || !progressed) {
        throw e;
      }
    }
  }

  private boolean store(Hash id, byte[] encoded) {
    Part part = encoded.length == 0 ? null : Part.decode(encoded);
    if (part == null || !part.id().equals(id)) {
      return false;
    }
    room.take(encoded.length);
    host.verifiedStore().store().space(space).addPart(part);
    progressed = true;
    hasStoredAny = true;
    return true;
  }

  @Override
  public void close() {
    if (cluster != null) {
      cluster.close();
      bytesReceived.accept(cluster.bytesReceived());
      cluster = null;
    }
  }
}
