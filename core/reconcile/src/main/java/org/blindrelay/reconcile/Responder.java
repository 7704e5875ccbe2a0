package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SetTree;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.TreePath;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Descend;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.FrameOrBuilder;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Locate;
import org.blindrelay.wire.Objects;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.TreeNodes;
import org.jspecify.annotations.Nullable;

/** The side of reconciliation that is read from. It keeps nothing between requests. */
public final class Responder {
  public static final int MAX_LISTED_IDS = 2048;
  static final int MAX_DESCENDED_PATHS = 256;

  /** What each item of an ask's longest backlog may weigh. */
  private static final int BYTES_PER_ITEM = 512;

  /** How much of a listing to fill. */
  public record Budget(int ids, int streamBytes) {}

  /** A listing, and the frames of bodies that go after it. */
  public record Listed(Listing.Builder listing, List<Objects> stream) {
    Listed(Listing.Builder listing) {
      this(listing, List.of());
    }
  }

  private final VerifiedStore verifiedStore;
  private final @Nullable PublicKey reader;
  private final GatewayCache cache;

  /** Serves one device what it has the right to, or, given null, a fellow replica everything. */
  public Responder(VerifiedStore verifiedStore, @Nullable PublicKey reader) {
    this(verifiedStore, reader, GatewayCache.NONE);
  }

  /** The same, through a gateway that keeps popular parts. */
  public Responder(VerifiedStore verifiedStore, @Nullable PublicKey reader, GatewayCache cache) {
    this.verifiedStore = verifiedStore;
    this.cache = cache;
    this.reader = reader;
  }

  /** Whether {@link #serve} takes this kind of frame. */
  public static boolean serves(FrameOrBuilder frame) {
    return frame.hasList() || frame.hasDescend() || frame.hasGet() || frame.hasLocate();
  }

  /** The space that a served frame asks about. */
  public static Hash spaceOf(Frame frame) {
    if (frame.hasLocate()) {
      return Wire.hash(frame.getLocate().getSpace());
    }
    return Wire.hash(
        frame.hasList()
            ? frame.getList().getSpace()
            : frame.hasGet() ? frame.getGet().getSpace() : frame.getDescend().getSpace());
  }

  /** Replies to a request, or throws {@link Refused} or {@link FormatException}. */
  public void serve(Frame request, Consumer<Frame.Builder> reply) {
    serve(request, PartsElsewhere.NONE, reply);
  }

  /** The same, for a store that does not have the bytes of all its parts. */
  public void serve(Frame request, PartsElsewhere elsewhere, Consumer<Frame.Builder> reply) {
    Hash space = spaceOf(request);
    if (request.hasList()) {
      Listed listed = list(request.getList(), 0, new Budget(MAX_LISTED_IDS, Integer.MAX_VALUE));
      reply.accept(Frame.newBuilder().setListing(listed.listing));
      send(listed.stream, reply);
    } else if (request.hasGet()) {
      get(space, request.getGet(), elsewhere, reply);
    } else if (request.hasLocate()) {
      requireMember(space);
      SpaceStore stored = verifiedStore.store().space(space);
      Locate locate = request.getLocate();
      Listing.Builder listing =
          locate.hasContents()
              ? Listing.newBuilder()
                  .setContents(SpaceContents.list(verifiedStore, stored, locate.getContents()))
              : SnapshotIndex.locate(stored, locate);
      reply.accept(Frame.newBuilder().setListing(listing));
    } else {
      requireMember(space);
      reply.accept(Frame.newBuilder().setTreeNodes(descend(space, request.getDescend())));
    }
  }

  /** Lists what follows one of the ask's places. */
  public Listed list(Ask ask, int slot, Budget budget) {
    check(slot < ask.getPlacesCount(), "a request lacks a place in the log");
    Hash id = Wire.hash(ask.getSpace());
    if (reader != null && !mayRead(id)) {
      return new Listed(turnAway(id, reader));
    }
    SpaceStore space = verifiedStore.store().space(id);
    Place place = ask.getPlaces(slot);
    int maxIds = ask.getMaxIds() > 0 ? Math.min(ask.getMaxIds(), budget.ids) : budget.ids;
    boolean known = !place.getHash().isEmpty() && space.passes(Wire.cursor(place));
    Listing.Builder listing = Listing.newBuilder();
    List<LogEntry> entries = new ArrayList<>();
    if (!ask.getTopic().isEmpty()) {
      Cursor from = known ? Wire.cursor(place) : Cursor.START;
      Topic topic = Topic.fromBytes(ask.getTopic().toByteArray());
      List<Long> positions = space.positions(topic, from.position(), maxIds + 1);
      listing.setMore(positions.size() > maxIds);
      for (long position : positions.subList(0, Math.min(positions.size(), maxIds))) {
        entries.add(space.entry(position));
      }
      Cursor last = entries.isEmpty() ? from : entries.get(entries.size() - 1).after();
      listing.setEnd(Wire.place(listing.getMore() ? last : space.end()));
      if (!known) {
        listing.setRoot(Wire.bytes(space.tree().root()));
      }
    } else if (known) {
      entries = space.log(place.getPosition(), maxIds);
      if (isTooLong(ask, space.end().position() - place.getPosition(), entries)) {
        entries = List.of();
        listing.setTooLong(true);
      }
      listing.setMore(place.getPosition() + entries.size() < space.end().position());
      if (listing.getMore()) {
        // A reader that has it all from another source need not page through the rest.
        listing.setRoot(Wire.bytes(space.tree().root())).setEnd(Wire.place(space.end()));
      }
    } else {
      listing.setStatus(Listing.Status.DIVERGED).setRoot(Wire.bytes(space.tree().root()));
      return new Listed(listing.setEnd(Wire.place(space.end())));
    }
    addEntries(listing, entries);
    int bytes = slot == ask.getSource() ? Math.min(ask.getStreamBytes(), budget.streamBytes) : 0;
    return bytes <= 0
        ? new Listed(listing)
        : new Listed(
            listing,
            ItemBatch.stream(
                verifiedStore,
                ask,
                entries,
                Math.min(bytes, ItemBatch.MAX_STREAM_BYTES),
                listing,
                cache));
  }

  private static boolean isTooLong(Ask ask, long backlog, List<LogEntry> firstPage) {
    long most = Integer.toUnsignedLong(ask.getMaxBacklog());
    return most > 0
        && (backlog > most
            || firstPage.stream().mapToLong(LogEntry::bytes).sum() > most * BYTES_PER_ITEM);
  }

  /** Sends a stream, or the reply to a Get. */
  public static void send(List<Objects> frames, Consumer<Frame.Builder> reply) {
    for (Objects objects : frames) {
      Frame.Builder frame = Frame.newBuilder();
      reply.accept(
          objects.getCachedCount() > 0
              ? frame.setCachedObjects(objects)
              : frame.setObjects(objects));
    }
  }

  private Listing.Builder turnAway(Hash id, PublicKey device) {
    if (verifiedStore.isAccessDamaged(id)) {
      throw Refused.accessDamaged();
    }
    SpaceStore space = verifiedStore.store().space(id);
    List<LogEntry> evidence = new ArrayList<>();
    for (Hash record : FormerMember.records(verifiedStore, id, device)) {
      evidence.add(space.entry(space.position(record)));
    }
    Listing.Builder listing = Listing.newBuilder();
    addEntries(listing, evidence);
    return listing.setStatus(evidence.isEmpty() ? Listing.Status.NO_GRANT : Listing.Status.REMOVED);
  }

  private static void addEntries(Listing.Builder listing, List<LogEntry> entries) {
    List<Hash> ids = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      ids.add(entry.id());
      listing.addWeights(ItemBatch.weight(entry));
    }
    listing.setIds(Wire.bytes(ids));
  }

  private TreeNodes.Builder descend(Hash id, Descend request) {
    check(request.getPathsCount() <= MAX_DESCENDED_PATHS, "too many tree nodes were asked for");
    SpaceStore space = verifiedStore.store().space(id);
    if (!space.passes(Wire.cursor(request.getPlace()))) {
      throw new Refused(Refusal.Reason.NOT_READY, "the log has changed during the comparison");
    }
    SetTree tree = space.tree();
    TreeNodes.Builder nodes = TreeNodes.newBuilder();
    for (long code : request.getPathsList()) {
      TreePath path = new TreePath(code);
      TreeNodes.Node.Builder node = TreeNodes.Node.newBuilder();
      List<Hash> children = tree.branch(path);
      if (children != null) {
        node.setChildren(Wire.bytes(children));
      } else {
        List<Hash> ids = new ArrayList<>();
        for (SetTree.Member member : tree.members(path)) {
          ids.add(member.id());
          node.addPositions(member.position());
          node.addWeights(ItemBatch.weight(space.entry(member.position())));
        }
        node.setIds(Wire.bytes(ids));
      }
      nodes.addNodes(node);
    }
    return nodes;
  }

  private void get(
      Hash space, Get request, PartsElsewhere elsewhere, Consumer<Frame.Builder> reply) {
    if (reader != null && !mayRead(space)) {
      // A removed device may have the records about it, and nothing else.
      Set<Hash> evidence = new HashSet<>(FormerMember.records(verifiedStore, space, reader));
      if (!request.getParts().isEmpty() || !evidence.containsAll(Wire.hashes(request.getItems()))) {
        requireMember(space);
      }
    }
    send(ItemBatch.get(verifiedStore, space, request, elsewhere, cache), reply);
  }

  private void requireMember(Hash space) {
    if (reader != null && !mayRead(space)) {
      verifiedStore.requireMember(space, reader);
    }
  }

  public boolean mayRead(Hash space) {
    return reader == null
        || space.equals(Notice.inboxOf(reader))
        || verifiedStore.isSurelyMember(space, reader);
  }
}
