package org.blindrelay.client.coverage;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.client.sync.TimeLimit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Coverage.Bare;
import org.jspecify.annotations.Nullable;

/** Downloads attachments that were left on the cluster. Call it without the lock. */
public final class Attachments {
  private static final int BUNDLES_AT_ONCE = 64;

  private final SyncHost host;
  private final Coverage coverage;
  private final Supplier<Syncer> syncers;
  private final TimeLimit limit;
  private long bytesReceived;

  public Attachments(SyncHost host, Supplier<Syncer> syncers, TimeLimit limit) {
    this.host = host;
    this.coverage = host.following().coverage();
    this.syncers = syncers;
    this.limit = limit;
  }

  public long bytesReceived() {
    return bytesReceived;
  }

  private void count(long bytes) {
    bytesReceived += bytes;
  }

  /**
   * Downloads one attachment, on any link. Throws {@link FormatException} if no replica sends it.
   */
  public void fetch(Hash space, Topic document, List<Hash> roots) {
    try (PartFetch fetch = new PartFetch(host, syncers.get(), space, limit, this::count)) {
      fetch.fetch(roots, () -> true);
    }
    host.transact(() -> settle(Coverage.bareIn(host.verifiedStore().store(), space, document)));
  }

  /**
   * Downloads those of bundles from before 0.4.0, while that is wanted and the link is not metered.
   * Returns failures.
   */
  public List<String> fetchAll(BooleanSupplier stillWanted) {
    BooleanSupplier wanted =
        () -> !host.transact(coverage::isMetered) && stillWanted.getAsBoolean();
    List<String> failures = new ArrayList<>();
    try {
      List<Bare> some = next(null);
      while (!some.isEmpty() && wanted.getAsBoolean()) {
        fetch(some, wanted, failures);
        some = next(some.get(some.size() - 1));
      }
    } catch (BlindrelayException e) {
      failures.add("could not download attachments: " + e.getMessage());
    }
    return failures;
  }

  /** The next bare bundles of one space. */
  private List<Bare> next(@Nullable Bare last) {
    List<Bare> some = host.transact(() -> coverage.bareAfter(last, BUNDLES_AT_ONCE));
    return some.stream().filter(bare -> bare.space().equals(some.get(0).space())).collect(toList());
  }

  /** If they fail together, each is tried alone, so that one lost part keeps out no other file. */
  private void fetch(List<Bare> bundles, BooleanSupplier wanted, List<String> failures) {
    Hash space = bundles.get(0).space();
    List<Hash> roots = new ArrayList<>();
    bundles.forEach(
        bare ->
            host.transact(() -> bare.roots(host.verifiedStore().store())).ifPresent(roots::addAll));
    try (PartFetch fetch = new PartFetch(host, syncers.get(), space, limit, this::count)) {
      fetch.fetch(roots, wanted);
      host.transact(() -> settle(bundles));
    } catch (FormatException e) {
      if (bundles.size() == 1) {
        failures.add("an attachment in " + host.describe(space) + ": " + e.getMessage());
      } else {
        bundles.forEach(bare -> fetch(List.of(bare), wanted, failures));
      }
    }
  }

  private boolean settle(List<Bare> bundles) {
    bundles.forEach(bare -> coverage.settle(host.verifiedStore(), bare));
    return true;
  }
}
