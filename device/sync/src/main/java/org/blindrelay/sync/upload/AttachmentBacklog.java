package org.blindrelay.sync.upload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.Outbox.Entry;
import org.jspecify.annotations.Nullable;

/** The attachments that wait for one round's text to be acked. They go up a batch at a time. */
public final class AttachmentBacklog {
  /** Up to this much travels with the text, either way, and so costs no further round trip. */
  public static final int BATCH_BYTES = 4 << 20;

  private static final int MAX_BATCH_ITEMS = 2048;
  private static final int SHORT_LINK_BATCH_ITEMS = 32;

  private final Outbox outbox;
  private final Deque<Entry> waiting = new ArrayDeque<>();
  private final Set<Hash> added = new HashSet<>();
  private @Nullable Topic sortedFor;

  AttachmentBacklog(Outbox outbox) {
    this.outbox = outbox;
  }

  /** Whether these hold more attachments than may go with the text. */
  public static boolean existsIn(List<Entry> entries) {
    return entries.stream().mapToLong(Entry::attachmentBytes).sum() > BATCH_BYTES;
  }

  static boolean outlastsShortLink(List<Entry> entries) {
    return entries.stream().filter(entry -> entry.kind() == Outbox.Kind.ATTACHMENT).count()
        > SHORT_LINK_BATCH_ITEMS;
  }

  void add(Entry entry) {
    if (added.add(entry.id())) {
      waiting.add(entry);
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void drop(Hash space) {
    waiting.removeIf(entry -> entry.space().equals(space));
  }

  void dropLike(Entry refused) {
    waiting.removeIf(entry -> shareBatch(entry, refused));
  }

  /** A replica refuses parts by their author's quota, which must hold up no other author's. */
  private boolean shareBatch(Entry one, Entry other) {
    return one.space().equals(other.space()) && outbox.payer(one).equals(outbox.payer(other));
  }

  /**
   * Takes the next ones of one space and author. Of those that were acked before, only the ids go
   * up.
   */
  List<Entry> nextBatch(boolean linksAreShort) {
    if (!outbox.urgent().equals(sortedFor)) {
      if (sortedFor != null) {
        // The urgent ones may be newer than this round.
        outbox.entries().stream()
            .filter(entry -> entry.kind() == Outbox.Kind.ATTACHMENT && entry.isToBeSent())
            .forEach(this::add);
      }
      sortedFor = outbox.urgent();
      List<Entry> sorted = outbox.inOrderOfUpload(waiting);
      waiting.clear();
      waiting.addAll(sorted);
    }
    Entry first = waiting.element();
    List<Entry> batch = new ArrayList<>();
    long bytes = 0;
    while (bytes < BATCH_BYTES
        && batch.size() < (linksAreShort ? SHORT_LINK_BATCH_ITEMS : MAX_BATCH_ITEMS)
        && !waiting.isEmpty()
        && shareBatch(waiting.element(), first)) {
      Entry next = waiting.remove();
      batch.add(next);
      bytes += next.state() == Outbox.State.ACKED ? 0 : next.attachmentBytes();
    }
    return batch;
  }
}
