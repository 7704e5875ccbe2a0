package org.blindrelay.client.coverage;

import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.blindrelay.client.sync.TimeLimit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.attachments.AttachmentCache;
import org.blindrelay.sync.attachments.HeaderFetch;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.sync.revocation.Restores;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Coverage.Bare;
import org.jspecify.annotations.Nullable;

/** Downloads attachments that were left on the cluster. Call it without the lock. */
public final class Attachments {
  private static final int BUNDLES_AT_ONCE = 64;

  private final SyncHost host;
  private final Coverage coverage;
  private final Connections connections;
  private final TimeLimit limit;
  private long bytesReceived;

  /** Opens one to a space's replicas. */
  @FunctionalInterface
  public interface Connections {
    Lookups open(Hash space, @Nullable Duration timeout);
  }

  public Attachments(SyncHost host, Connections connections, TimeLimit limit) {
    this.host = host;
    this.coverage = host.following().coverage();
    this.connections = connections;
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
    Hash generation = host.transact(() -> Restores.generationOf(host.map()));
    try (PartFetch fetch = new PartFetch(host, connections, space, limit, this::count)) {
      fetch.fetch(roots, () -> true);
      if (host.transact(
          () -> lacksHeader(space, document, roots, fetch.hasStoredAny() ? generation : null))) {
        fetchHeader(new HeaderFetch(host, space, document, roots), fetch::cluster);
      }
    }
  }

  /**
   * Notes that the file is here. One that was here already needs a header only if it is unsaved.
   */
  private boolean lacksHeader(
      Hash space, Topic document, List<Hash> roots, @Nullable Hash generation) {
    settle(Coverage.bareIn(host.verifiedStore().store(), space, document));
    if (host.verifiedStore().access(space).erasures().isErased(document)) {
      return false;
    }
    AttachmentCache cache = host.outbox().cache();
    cache.fetched(space, document, roots, generation);
    return cache.isLoose(space, document, roots)
        && (generation != null || cache.countUnsavedLooseFiles(space) > 0);
  }

  /** Asks again for the headers of fetched files that have none, since only those can be saved. */
  public void fetchMissingHeaders() {
    AttachmentCache cache = host.outbox().cache();
    for (Hash space : host.transact(cache::spacesWithLooseFiles)) {
      List<HeaderFetch> headers =
          host.transact(
              () ->
                  host.following().isMember(space)
                      ? cache.headersOfUnsavedLooseFiles(host, space)
                      : List.of());
      if (!headers.isEmpty()) {
        try (PartFetch fetch = new PartFetch(host, connections, space, limit, this::count)) {
          headers.forEach(header -> fetchHeader(header, fetch::cluster));
        }
      }
    }
  }

  private static void fetchHeader(HeaderFetch header, Supplier<Lookups> cluster) {
    try {
      header.run(cluster.get());
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      // The file can be read, and is kept for as long as it may be the last copy.
    }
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
    try (PartFetch fetch = new PartFetch(host, connections, space, limit, this::count)) {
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
