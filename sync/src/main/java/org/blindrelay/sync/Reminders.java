package org.blindrelay.sync;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.blindrelay.sync.Outbox.Entry;

/**
 * Sends again, a page at a time and in rotation, the notices that this device has made for others.
 * Only its recipient reads an inbox, so no cursor would show that the host has lost one. The date
 * decides only when that work is done.
 */
final class Reminders {
  private static final byte[] KEY = {'r', 3};
  private static final long INTERVAL_SECONDS = 3600;
  private static final int PAGE = 256;

  private final SyncHost host;
  private final Store store;

  Reminders(SyncHost host) {
    this.host = host;
    this.store = host.holdings().store();
  }

  /** The next page, if an interval has passed. What then fails waits for its next turn. */
  List<Entry> takeDue(Instant now) {
    long seconds = Math.max(0, now.getEpochSecond());
    byte[] row = engine().get(PRIVATE, KEY);
    List<Entry> due = new ArrayList<>();
    long reached = 0;
    if (row != null) {
      Decoder in = new Decoder(row);
      if (Math.abs(seconds - in.varint()) < INTERVAL_SECONDS) {
        return due;
      }
      reached = addPage(in.varint(), due);
    }
    byte[] next = new Encoder().varint(seconds).varint(reached).toBytes();
    engine().write(Batch.recomputable().put(PRIVATE, KEY, next));
    return due;
  }

  /** Goes on from a place in the store's feed, and returns the place to go on from next time. */
  private long addPage(long after, List<Entry> due) {
    List<Store.FeedEntry> spaces = store.feed(after, PAGE);
    for (Store.FeedEntry each : spaces) {
      addNotices(each.space(), due);
      if (due.size() >= PAGE) {
        return each.position();
      }
    }
    return spaces.size() < PAGE ? 0 : spaces.get(PAGE - 1).position();
  }

  private void addNotices(Hash space, List<Entry> due) {
    // Any space but an inbox holds the record that founded it, under its own id.
    if (store.space(space).knows(space)
        || space.equals(Notice.inboxOf(host.signer().publicKey()))) {
      return;
    }
    for (long position = store.space(space).end().position(); position > 0; position--) {
      if (host.holdings().item(space, position) instanceof Notice notice) {
        due.add(Entry.of(notice, Outbox.State.ACKED));
      }
    }
  }

  private Engine engine() {
    return store.engine();
  }
}
