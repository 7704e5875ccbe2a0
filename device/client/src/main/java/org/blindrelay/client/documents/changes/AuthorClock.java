package org.blindrelay.client.documents.changes;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.merge.crdt.Draft;
import org.jspecify.annotations.Nullable;

/**
 * Puts this device's time in its changes. A change that follows only this device's last one, within
 * the same minute, leaves it out, and {@code Revisions} takes it from there.
 */
public final class AuthorClock {
  private static final int MAX_REMEMBERED_DOCUMENTS = 1024;

  private record Last(Hash change, Instant minute) {}

  private final Map<Address, Last> lastChanges = new LruMap<>(MAX_REMEMBERED_DOCUMENTS);
  private final Supplier<@Nullable Instant> clock;

  /** Changes have no time while the clock gives null. */
  public AuthorClock(Supplier<@Nullable Instant> clock) {
    this.clock = clock;
  }

  public @Nullable Instant now() {
    Instant now = clock.get();
    return now == null ? null : now.truncatedTo(ChronoUnit.MINUTES);
  }

  /**
   * Encrypts a draft with its time.
   *
   * @param given the time that came with the write. It is never left out, since another try may not
   *     know the change before.
   */
  public Edit stamp(
      Address document, Draft draft, @Nullable Instant given, Function<Draft, Edit> encrypt) {
    Instant now = now();
    if (now == null) {
      return encrypt.apply(draft);
    }
    Instant minute = given == null ? now : given.truncatedTo(ChronoUnit.MINUTES);
    Last last = given == null ? lastChanges.get(document) : null;
    boolean isImplied =
        last != null && last.minute.equals(minute) && draft.heads().equals(List.of(last.change));
    Edit edit = encrypt.apply(isImplied ? draft : draft.at(minute));
    lastChanges.put(document, new Last(edit.id(), minute));
    return edit;
  }
}
