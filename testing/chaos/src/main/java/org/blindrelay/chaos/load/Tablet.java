package org.blindrelay.chaos.load;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.chaos.record.Event;
import org.blindrelay.chaos.record.Event.Acked;
import org.blindrelay.chaos.record.Event.Held;
import org.blindrelay.chaos.record.Event.Synced;
import org.blindrelay.chaos.record.Event.Warned;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.client.Device;
import org.blindrelay.client.NoSuchAttachmentException;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Space;
import org.blindrelay.client.Subscription;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/**
 * One device, whose syncs and holdings go into the record. Use it only while holding {@link #turn},
 * so that no shipmate brings in what a sync is judged by.
 *
 * <p>An item counts as held once it is found in the device's store. The sync's listener only tells
 * from when: a sync that reports an item which is not there gains nothing.
 */
final class Tablet implements AutoCloseable {
  private static final Duration PEER_LIMIT = Duration.ofSeconds(60);

  final String name;
  final ReentrantLock turn = new ReentrantLock();
  final RecordFile record;
  private final Observer observer;
  private final Supplier<Device> opener;
  private final Map<String, Long> recordedItems = new HashMap<>();
  private final Map<Hash, Long> reportedAt = new ConcurrentHashMap<>();
  private final AccessHistory access = new AccessHistory();
  private final AttachmentWatch attachments;
  private Device device;
  private @Nullable Subscription subscription;

  Tablet(String name, Observer observer, Supplier<Device> opener) {
    this.name = name;
    this.observer = observer;
    this.record = observer.record;
    this.opener = opener;
    this.attachments = new AttachmentWatch(observer);
    this.device = opener.get();
    record.events(Held.class).stream()
        .filter(held -> held.device().equals(name))
        .forEach(held -> recordedItems.merge(held.space(), 1L, Long::sum));
  }

  Device device() {
    return device;
  }

  /** The spaces that this device has, by their names in the record. */
  Map<String, Space> spaces() {
    Map<Hash, String> names = observer.spaces();
    Map<String, Space> spaces = new HashMap<>();
    for (Space space : device.spaces()) {
      Optional.ofNullable(names.get(space.id())).ifPresent(known -> spaces.put(known, space));
    }
    return spaces;
  }

  void restart() {
    device.close();
    device = opener.get();
    if (subscription != null) {
      goOnline();
    }
  }

  /** From now on the device also syncs by itself, and takes what the servers push. */
  void goOnline() {
    subscription = device.subscribe(listener(record.now()));
  }

  void goOffline() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
      takeStock();
    }
  }

  /**
   * Records an observation of the store, if there is one, unless something was pushed into the
   * store meanwhile. The load detaches nothing, so only a pushed access record excuses a listed
   * attachment that is then not there.
   */
  void observe(Supplier<Optional<Event>> observation) {
    takeStock();
    Optional<Event> seen;
    try {
      seen = observation.get();
    } catch (NoSuchAttachmentException e) {
      if (takeStock().stream().noneMatch(item -> item.topics().contains(Topic.ACCESS))) {
        throw e;
      }
      return;
    }
    if (takeStock().isEmpty()) {
      seen.ifPresent(record::add);
    }
  }

  boolean sync(Duration limit) {
    return sync(limit, SyncResult::upToDate).upToDate();
  }

  /** {@code coversAll} says whether a result claims to be up to date in every space. */
  SyncResult sync(Duration limit, Predicate<SyncResult> coversAll) {
    return sync(limit, false, coversAll);
  }

  /** Syncs grants and keys alone, which claims nothing of the documents. */
  void syncAccess(Duration limit) {
    sync(limit, true, result -> false);
  }

  private SyncResult sync(Duration limit, boolean accessOnly, Predicate<SyncResult> coversAll) {
    long since = record.now();
    SyncResult result = device.sync(options(limit, since).withAccessOnly(accessOnly));
    long at = result.upToDate() ? record.timeOf(result.completedNanos()) : record.now();
    record.add(new Synced(at, since, name, coversAll.test(result), result.problems()));
    takeStock();
    if (coversAll.test(result) && (!device.isMetered() || result.leftOut().isEmpty())) {
      spaces().forEach((spaceName, space) -> checkAttachments(at, spaceName, space));
    }
    return result;
  }

  private void checkAttachments(long upToDateAt, String spaceName, Space space) {
    Core core = Internals.core(device);
    List<String> lacked = attachments.lackedAt(upToDateAt, core, space.id());
    // A grant that is pushed just after a sync has ended was no part of that sync's claim.
    if (!lacked.isEmpty() && access.wasMemberAt(upToDateAt, core, space.id())) {
      record.add(new Event.Viewed(upToDateAt, name, spaceName, "complete sync", lacked));
    }
  }

  void syncWith(Tablet peer) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (PeerServer server = peer.device.servePeers(new InetSocketAddress(loopback, 0))) {
      String address = loopback.getHostAddress() + ":" + server.port();
      device.syncWithPeer(address, options(PEER_LIMIT, record.now()));
    } finally {
      takeStock();
      peer.takeStock();
    }
  }

  /** Records what has entered the store since the last call, and returns it. */
  List<Item> takeStock() {
    List<Item> all = new ArrayList<>();
    spaces()
        .forEach(
            (spaceName, space) -> {
              List<Item> items = new ArrayList<>();
              space.inventory(recordedItems.getOrDefault(spaceName, 0L), items::add);
              recordedItems.merge(spaceName, (long) items.size(), Long::sum);
              items.forEach(item -> recordHeld(spaceName, item));
              all.addAll(items);
            });
    return all;
  }

  private void recordHeld(String space, Item item) {
    observer.describe(space, item);
    attachments.held(item);
    Long reported = reportedAt.remove(item.id());
    access.held(item, reported);
    long at = reported == null ? record.now() : reported;
    record.add(new Held(at, name, space, item.id().toString()));
  }

  private SyncOptions options(Duration limit, long since) {
    return SyncOptions.defaults().withTimeout(limit).withListener(listener(since));
  }

  SyncListener listener(long since) {
    Map<Hash, String> names = observer.spaces();
    return new SyncListener() {
      @Override
      public void warning(String message) {
        if (!name.equals(Metered.NAME) || !Metered.isOutOfReach(message)) {
          record.add(new Warned(record.now(), name, message));
        }
      }

      @Override
      public void acked(Item item) {
        long at = record.now();
        // A bundle that this very sync sealed is reported in no other way.
        reportedAt.putIfAbsent(item.id(), at);
        if (item instanceof AttachmentHeader) {
          observer.attachmentAcks.putIfAbsent(item.id(), at);
        }
        String space = names.get(item.space());
        if (space != null) {
          record.add(new Acked(at, since, name, space, item.id().toString()));
        }
      }

      @Override
      public void downloaded(AttachmentHeader attachment) {
        attachments.downloaded(attachment);
      }

      @Override
      public void stored(Item item) {
        reportedAt.putIfAbsent(item.id(), record.now());
      }
    };
  }

  @Override
  public void close() {
    device.close();
  }
}
