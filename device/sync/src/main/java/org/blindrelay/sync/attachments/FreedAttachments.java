package org.blindrelay.sync.attachments;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Objects;

/**
 * Learns, for {@link FreedCheck}, the latest attachments of spaces that were freed with no note of
 * them. One replica lists them and another sends their headers, so a quorum has each. A space that
 * fails is left to a later sync.
 */
public final class FreedAttachments {
  private static final int MAX_SPACES_PER_SYNC = 16;
  private static final int MAX_CANDIDATES = 4 * Lookups.MAX_IDS;

  private final Round round;
  private final Coverage coverage;
  private final Runnable done;
  private final Set<Search> open = new LinkedHashSet<>();
  private int replies;

  /** {@code done} must end the round. */
  public FreedAttachments(Round round, Runnable done) {
    this.round = round;
    this.coverage = round.host.following().coverage();
    this.done = done;
  }

  public void start(List<Hash> spaces) {
    List<Hash> due = new ArrayList<>(spaces);
    due.removeIf(
        space -> !coverage.lacksFreedAttachments(space) || !round.host.following().isMember(space));
    if (due.isEmpty() || round.isMetered) {
      done.run();
      return;
    }
    Collections.shuffle(due, round.host.random());
    Chunks.last(due, MAX_SPACES_PER_SYNC).forEach(space -> open.add(new Search(space)));
    open.forEach(Search::list);
    round.whenSilent(() -> replies, done);
  }

  private final class Search {
    final Hash space;
    final List<Integer> nodes;
    final List<Hash> headers = new ArrayList<>();
    final List<Hash> candidates = new ArrayList<>();
    Cursor place = Cursor.START;

    Search(Hash space) {
      this.space = space;
      this.nodes = new ArrayList<>(round.replicas(space));
      Collections.shuffle(nodes, round.host.random());
    }

    void list() {
      Ask.Builder ask = Ask.newBuilder().setSpace(Wire.bytes(space)).addPlaces(Wire.place(place));
      ask(0, Frame.newBuilder().setList(ask.setEpoch(round.quorums(space).epoch())), this::listed);
    }

    void listed(Frame reply) {
      Listing listing = reply.getListing();
      List<Hash> ids = Wire.hashes(listing.getIds());
      if (!reply.hasListing()
          || listing.getStatus() != Listing.Status.FOLLOWS
          || listing.getWeightsCount() != ids.size()) {
        close();
        return;
      }
      for (int i = 0; i < ids.size(); i++) {
        place = place.then(ids.get(i));
        if (AttachmentHeader.mayHaveSize(listing.getWeights(i))) {
          candidates.add(ids.get(i));
        }
      }
      candidates.subList(0, Math.max(0, candidates.size() - MAX_CANDIDATES)).clear();
      if (listing.getMore()) {
        list();
      } else {
        get();
      }
    }

    void get() {
      if (candidates.isEmpty()) {
        if (coverage.lacksFreedAttachments(space)) { // It may have been erased or read meanwhile.
          headers.addAll(coverage.freedHeads(space));
          coverage.putFreedHeads(space, new ArrayList<>(new LinkedHashSet<>(headers)), true);
        }
        close();
        return;
      }
      List<Hash> next = candidates.subList(0, Math.min(candidates.size(), Lookups.MAX_IDS));
      Get.Builder get = Get.newBuilder().setSpace(Wire.bytes(space)).setItems(Wire.bytes(next));
      int last = next.size() - 1;
      next.clear();
      ask(1, Frame.newBuilder().setGet(get), reply -> got(reply, last));
    }

    void got(Frame reply, int last) {
      List<Objects.Body> bodies = reply.getObjects().getBodiesList();
      if (!reply.hasObjects() || bodies.stream().anyMatch(body -> body.getEncoded().isEmpty())) {
        close();
        return;
      }
      for (Objects.Body body : bodies) {
        if (Item.parseStored(space, body.getEncoded().toByteArray())
            instanceof AttachmentHeader header) {
          headers.add(header.id());
        }
      }
      if (bodies.stream().anyMatch(body -> body.getIndex() == last)) {
        get();
      }
    }

    void ask(int turn, Frame.Builder request, Consumer<Frame> heard) {
      round.calls.ask(
          request.setNode(nodes.get(turn)),
          reply -> {
            replies++;
            if (open.contains(this)) {
              heard.accept(reply);
            }
          });
    }

    void close() {
      if (open.remove(this) && open.isEmpty()) {
        done.run();
      }
    }
  }
}
