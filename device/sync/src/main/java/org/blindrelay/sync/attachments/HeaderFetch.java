package org.blindrelay.sync.attachments;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.sync.state.Ahead;
import org.blindrelay.sync.state.Outbox;
import org.jspecify.annotations.Nullable;

/**
 * Gets the header of a file that was fetched without it. A header needs only its grant, so it can
 * enter the log of a space that is behind. The file is then confirmed, evicted and uploaded again
 * like any other. No replica lists headers by document, but the file gives the id of its own for
 * each possible author, as an original or a preview. Call it without the lock.
 */
public final class HeaderFetch {
  private final SyncHost host;
  private final Hash space;
  private final Topic document;
  private final List<Hash> roots;
  private Outbox.@Nullable Entry queued;

  public HeaderFetch(SyncHost host, Hash space, Topic document, List<Hash> roots) {
    this.host = host;
    this.space = space;
    this.document = document;
    this.roots = roots;
  }

  /** What it cannot confirm is left to the next sync. */
  public void run(Lookups cluster) {
    boolean isFound = false;
    for (Supplier<Stream<Writer>> writers :
        List.<Supplier<Stream<Writer>>>of(this::itsWriters, this::newestMembers)) {
      for (boolean asPreview : List.of(false, true)) {
        isFound =
            isFound
                || cluster.getAny(host.transact(() -> idsBy(writers.get(), asPreview)), this::take);
      }
    }
    if (queued != null) {
      cluster.confirm(queued);
    }
  }

  private Stream<Writer> itsWriters() {
    Ahead ahead = host.following().ahead();
    Ahead.Listed listed = ahead.find(space, document);
    Set<Hash> bundles = new LinkedHashSet<>(listed == null ? List.of() : listed.inOrder());
    stored()
        .positions(document, 0, Integer.MAX_VALUE)
        .forEach(position -> bundles.add(stored().entry(position).id()));
    return bundles.stream()
        .map(id -> stored().holds(id) ? stored().body(id) : ahead.body(space, id))
        .filter(Objects::nonNull)
        .filter(Bundle::isBundle)
        .map(body -> BundleHeader.ofStored(space, body).context())
        .map(context -> new Writer(context.author(), context.grant()));
  }

  /** For a document that is shown from a snapshot. */
  private Stream<Writer> newestMembers() {
    List<Writer> all = new ArrayList<>();
    for (AccessRecord record : host.verifiedStore().access(space).records()) {
      record.grants().forEach(grant -> all.add(new Writer(grant.device().id(), record.id())));
    }
    return all.stream();
  }

  private record Writer(PublicKey device, Hash grant) {}

  private List<Hash> idsBy(Stream<Writer> writers, boolean asPreview) {
    int bytes = AttachmentIndex.sizeOf(host.verifiedStore(), space, roots);
    List<Hash> ids = new ArrayList<>();
    for (Writer by : Chunks.last(writers.distinct().collect(toList()), Lookups.MAX_IDS)) {
      ids.add(
          new AttachmentHeader.Unsigned(by.device, by.grant, document, asPreview, bytes, roots)
              .id(space));
    }
    return ids;
  }

  private boolean take(Hash id, byte[] encoded) {
    Outbox outbox = host.outbox();
    try {
      Verified verified = host.verifiedStore().verifier().verify(space, encoded);
      if (!(verified.item() instanceof AttachmentHeader header) || !header.id().equals(id)) {
        return false;
      }
      host.verifiedStore().admit(verified, outbox.attachments().adding(header, false, new Batch()));
    } catch (FormatException e) {
      return false;
    }
    outbox.cache().fetched(space, document, roots, null);
    long position = stored().position(id);
    outbox.confirm(space, outbox.saved().unvouched(space, position - 1, position));
    queued = outbox.entry(space, id);
    return true;
  }

  private SpaceStore stored() {
    return host.verifiedStore().store().space(space);
  }
}
