package org.blindrelay.client.documents.history;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.blindrelay.client.Revision;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Timestamp;
import org.jspecify.annotations.Nullable;

/** Describes the changes of one history, which must come in causal order. */
final class Revisions {
  private static final int MAX_REMEMBERED_RUNS = 16_384;

  private record Stamp(PublicKey author, Instant time) {}

  /** The last change of each run, whose time the next may take. See {@code AuthorClock}. */
  private final Map<Hash, Stamp> runs = new LruMap<>(MAX_REMEMBERED_RUNS);

  private final Map<PublicKey, String> names = new HashMap<>();
  private final Function<PublicKey, String> deviceNames;

  private final Map<PublicKey, Optional<String>> people = new HashMap<>();
  private final Function<PublicKey, Optional<String>> owners;

  Revisions(Function<PublicKey, String> deviceNames, Function<PublicKey, Optional<String>> owners) {
    this.owners = owners;
    this.deviceNames = deviceNames;
  }

  Revisions(DocumentSource source) {
    this(
        source::nameOf,
        device ->
            Optional.ofNullable(source.shared.keyring().personOf(source.address.space(), device)));
  }

  /** Whether its revision is right only if its one dependency was described before it. */
  static boolean mayInheritTime(Change change) {
    return change.dependencies().size() == 1 && Timestamp.of(change.plaintext()) == null;
  }

  Revision next(Change change, @Nullable Instant storedBy) {
    return new Revision(
        change.id(),
        names.computeIfAbsent(change.author(), deviceNames),
        change.author(),
        change.dependencies(),
        ChangeSummary.describe(change.plaintext()),
        change.held(),
        people.computeIfAbsent(change.author(), owners).orElse(null),
        timeOf(change),
        storedBy);
  }

  private @Nullable Instant timeOf(Change change) {
    Instant time = Timestamp.of(change.plaintext());
    Stamp before =
        change.dependencies().size() == 1 ? runs.get(change.dependencies().get(0)) : null;
    if (time == null && before != null && before.author.equals(change.author())) {
      time = before.time;
      runs.remove(change.dependencies().get(0));
    }
    if (time != null) {
      runs.put(change.id(), new Stamp(change.author(), time));
    }
    return Timestamp.UNKNOWN.equals(time) ? null : time;
  }
}
