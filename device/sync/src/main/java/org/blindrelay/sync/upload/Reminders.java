package org.blindrelay.sync.upload;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.blindrelay.sync.state.PrivateRow;

/**
 * Sends again, a page at a time and in rotation, the notices that this device has made for others.
 * Only its recipient reads an inbox, so no cursor would show that the host has lost one. The date
 * decides only when that work is done. After what may have been a restore, it sweeps them all.
 */
public final class Reminders {
  private static final byte[] KEY = PrivateRow.REMINDER.key();
  private static final byte[] SWEPT = PrivateRow.REMINDER_SWEEP.key();
  private static final byte[] INCARNATIONS = PrivateRow.INBOX_INCARNATIONS.key();
  private static final long INTERVAL_SECONDS = 3600;
  private static final int PAGE = 256;

  private final SyncHost host;
  private final Store store;

  /** Where the sweep goes on after the page that was taken, or -1 if there is none. */
  private long sweptTo = -1;

  public Reminders(SyncHost host) {
    this.host = host;
    this.store = host.verifiedStore().store();
  }

  /**
   * Takes those of the replicas of this device's inbox. A restore of the whole cluster gives every
   * replica a new one, and seldom does anything else change two.
   */
  public void heard(List<Long> incarnations) {
    byte[] row = engine().get(PRIVATE, INCARNATIONS);
    Decoder known = new Decoder(row == null ? new byte[0] : row);
    Encoder now = new Encoder();
    int changed = 0;
    for (long incarnation : incarnations) {
      now.fixed(incarnation, Long.BYTES);
      changed += known.remaining() > 0 && known.fixed(Long.BYTES) != incarnation ? 1 : 0;
    }
    Batch batch = Batch.recomputable().put(PRIVATE, INCARNATIONS, now.toBytes());
    if (changed >= 2) {
      sweep();
    }
    if (!Arrays.equals(row, now.toBytes())) {
      engine().write(batch);
    }
  }

  /** Has the next complete sync send them all. */
  public void sweep() {
    engine().write(Batch.recomputable().put(PRIVATE, SWEPT, new Encoder().varint(0).toBytes()));
  }

  /** The next page of a sweep, or else of the rotation. */
  public List<Entry> takeDue(Instant now) {
    byte[] row = engine().get(PRIVATE, SWEPT);
    if (row == null) {
      return takeTurn(now);
    }
    List<Entry> due = new ArrayList<>();
    sweptTo = new Decoder(row).varint();
    do {
      sweptTo = addPage(sweptTo, due);
    } while (due.isEmpty() && sweptTo != 0);
    if (due.isEmpty()) {
      acked();
    }
    return due;
  }

  /** The page that was taken has been acked. Returns whether a sweep has more. */
  public boolean acked() {
    if (sweptTo == 0) {
      engine().write(Batch.recomputable().delete(PRIVATE, SWEPT));
    } else if (sweptTo > 0) {
      byte[] next = new Encoder().varint(sweptTo).toBytes();
      engine().write(Batch.recomputable().put(PRIVATE, SWEPT, next));
    }
    return sweptTo > 0;
  }

  /** The next page, if an interval has passed. What then fails waits for its next turn. */
  private List<Entry> takeTurn(Instant now) {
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
      if (host.verifiedStore().item(space, position) instanceof Notice notice) {
        due.add(Entry.of(notice, Outbox.State.ACKED));
      }
    }
  }

  private Engine engine() {
    return store.engine();
  }
}
