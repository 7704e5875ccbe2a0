package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.format.Domain;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Fetcher.Want;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Place;
import org.jspecify.annotations.Nullable;

/**
 * Brings one space up to date from one source: by its arrival log where the saved cursor still
 * holds, and by its Merkle tree where not.
 *
 * <p>The cursor is written after the items before it, to the same engine, so it is never durable
 * without them. With it go the items that the source has listed, which tell a reader exactly what
 * it has that the source has not.
 */
public final class Pull {
  /** With no cursor and no more items than this, reading a whole log beats comparing trees. */
  private static final int NEARLY_EMPTY_ITEMS = 64;

  private static final int MAX_PAGES_FETCHING = 3;

  /** With more to name than this, the listing goes first and says what is really wanted. */
  private static final int MAX_HELD_PREFIXES = 1024;

  /** How a pull ended. */
  public enum Outcome {
    /** Everything that the source had when it last answered is here. */
    COMPLETE,
    /** All of it but what the intake was told to give up on. */
    INCOMPLETE,
    /** The source does not count the reader as a member. */
    TURNED_AWAY,
    /** The source refused, talked nonsense or was abandoned. */
    FAILED
  }

  /**
   * What to pull.
   *
   * @param topic limits the pull to some of the space's items
   */
  public record Target(Hash space, PublicKey source, @Nullable Topic topic) {
    /** Where to go on from, or null to compare trees. */
    public @Nullable ReadMark mark(Store store) {
      SpaceStore stored = store.space(space);
      ReadMark saved = stored.mark(cursorKey());
      if (topic != null) {
        return saved == null ? ReadMark.start() : saved;
      }
      return saved == null && stored.end().position() <= NEARLY_EMPTY_ITEMS
          ? ReadMark.start()
          : saved;
    }

    /** Has the next pull start afresh. */
    public void forgetMark(Store store) {
      store.space(space).forgetMark(cursorKey());
    }

    /** Starts an ask, which still needs its places. */
    public Ask.Builder ask() {
      Ask.Builder ask = Ask.newBuilder().setSpace(Wire.bytes(space));
      return topic == null ? ask : ask.setTopic(Wire.bytes(topic));
    }

    /**
     * Has an ask's source stream what follows the mark, but for what the reader has gained since. A
     * reader that keeps no note of that can say so only while it has nothing.
     */
    public Ask.Builder stream(Ask.Builder ask, @Nullable ReadMark from, Intake intake, int bytes) {
      SpaceStore stored = intake.verifiedStore().store().space(space);
      long length = stored.end().position();
      if (from == null || bytes == 0 || (length > 0 && (topic != null || !intake.notesListed()))) {
        return ask;
      }
      PositionSet gained = PositionSet.upTo(length, from.listed());
      if (gained.size() > MAX_HELD_PREFIXES) {
        return ask;
      }
      gained.forEachRun(
          (first, count) ->
              stored.log(first - 1, count).forEach(entry -> ask.addHeld(entry.id().longAt(0))));
      return ask.setStreamBytes(bytes).setWithAttachments(intake.takesTrailingParts(space));
    }

    private FixedBytes<?> cursorKey() {
      return topic == null ? source : Domain.ARRIVAL_LOG.begin().id(source).id(topic).hash();
    }
  }

  /**
   * Some of the source's items.
   *
   * @param held the positions here of those that need no fetching
   * @param afresh whether what the source listed before no longer counts
   */
  private record Page(List<Want> wants, PositionSet held, boolean afresh) {}

  private final Intake intake;
  private final Target target;
  private final Source unguarded;
  private final Fetcher fetcher;
  private final Consumer<Pull> done;
  private @Nullable Outcome outcome;
  private String failure = "";
  private boolean passable = true;
  private ReadMark reached = ReadMark.start();
  private boolean logOnly;
  private Consumer<Frame> stream = frame -> {};
  private int pagesFetching;

  /** Where the next listing starts, if it has been put off. */
  private @Nullable Place nextPage;

  /** {@code done} is called once, perhaps before the call that starts the pull returns. */
  public Pull(Intake intake, Target target, Source source, Consumer<Pull> done) {
    this.intake = intake;
    this.target = target;
    this.unguarded = source;
    this.done = done;
    this.fetcher = new Fetcher(intake, target.space, this::ask);
  }

  /** How it ended, or null while it runs. */
  public @Nullable Outcome outcome() {
    return outcome;
  }

  /** Why it failed. */
  public String failure() {
    return failure;
  }

  /** How far the source's log has been read, and what it listed up to there. */
  public ReadMark reached() {
    return reached;
  }

  /** What asks a source to go on from a mark. */
  public static Place place(@Nullable ReadMark mark) {
    return mark == null ? Place.getDefaultInstance() : Wire.place(mark.cursor());
  }

  public void start() {
    start(target.mark(intake.verifiedStore().store()), intake.streamBytes());
  }

  /**
   * Reads on from a mark, and fails if the source's log does not pass through it. So the source
   * need not be trusted: a false listing leaves a cursor that no true log passes through.
   */
  public void followLog(@Nullable ReadMark from, boolean streams) {
    logOnly = true;
    start(from, streams ? intake.streamBytes() : 0);
  }

  private void start(@Nullable ReadMark from, int streamBytes) {
    reached = from == null ? reached : from;
    list(target.stream(target.ask().setOptional(logOnly), from, intake, streamBytes), place(from));
  }

  /** Takes bodies that the source sent behind the first listing. */
  public void streamed(Frame objects) {
    if (outcome == null) {
      guarded(() -> stream.accept(objects));
    }
  }

  /** Starts from a listing that the caller already has. The pull adds to the mark. */
  public void start(@Nullable ReadMark asked, Listing listing) {
    reached = asked == null ? reached : asked;
    guarded(() -> follow(place(asked), listing));
  }

  /** Fetches just these damaged items and parts of the space again. */
  public void repair(List<Store.Damage> damage) {
    List<Want> wants = new ArrayList<>();
    for (Store.Damage one : damage) {
      wants.add(one.isPart() ? Want.part(one.id()) : Want.item(one.id(), Item.MAX_BYTES));
    }
    fetch(wants, this::complete);
  }

  /** Fetches just these items, given with their weights, in this order. */
  public void get(Map<Hash, Integer> items) {
    List<Want> wants = new ArrayList<>();
    items.forEach((id, weight) -> wants.add(Want.item(id, weight)));
    guarded(() -> fetch(wants, this::complete));
  }

  /** Ends the pull as failed, unless it has ended. */
  public void fail(String cause) {
    if (outcome == null) {
      failure = cause;
      end(Outcome.FAILED);
    }
  }

  private void list(Ask.Builder ask, Place from) {
    Consumer<Frame> listing =
        once(
            reply -> {
              check(reply.hasListing(), "the reply is not the listing asked for");
              follow(from, reply.getListing());
            });
    ask(
        Frame.newBuilder().setList(ask.addPlaces(from)),
        reply -> (reply.hasObjects() ? stream : listing).accept(reply));
  }

  private void follow(Place asked, Listing listing) {
    List<Hash> ids = Wire.hashes(listing.getIds());
    check(listing.getWeightsCount() == ids.size(), "a listing is malformed");
    switch (listing.getStatus()) {
      case FOLLOWS -> {
        Cursor end = Wire.cursor(target.topic == null ? asked : listing.getEnd());
        for (Hash id : target.topic == null ? ids : List.<Hash>of()) {
          end = end.then(id);
        }
        PositionSet held = new PositionSet();
        List<Want> wants = wants(ids, listing, held);
        boolean holdsAll =
            wants.isEmpty() && listing.getMore() && target.topic == null && hasRoot(listing);
        if (holdsAll && !logOnly) {
          skipTo(asked, listing);
        } else {
          // An unsigned root moves no cursor. It only leaves the rest to a signed one.
          boolean afresh = target.topic != null && !listing.getRoot().isEmpty();
          fetchUpTo(asked, end, new Page(wants, held, afresh), listing.getMore() && !holdsAll);
        }
      }
      case DIVERGED -> {
        check(target.topic == null, "a listing is malformed");
        check(!logOnly, "its log has changed");
        Cursor end = Wire.cursor(listing.getEnd());
        if (hasRoot(listing)) {
          skipTo(asked, listing);
        } else {
          BiConsumer<List<Want>, PositionSet> fetch =
              (wants, held) -> fetchUpTo(asked, end, new Page(wants, held, true), false);
          new TreeWalk(this::stored, this::ask, end, fetch).step();
        }
      }
      case NO_GRANT, REMOVED ->
          fetcher
              .withoutParts()
              .add(wants(ids, listing, new PositionSet()), all -> end(Outcome.TURNED_AWAY));
      case BRIEF, UNRECOGNIZED -> throw new FormatException("a listing is of an unknown kind");
    }
  }

  /** Whether the source's whole set equals this one. */
  private boolean hasRoot(Listing listing) {
    return stored().tree().root().equals(Wire.hash(listing.getRoot()));
  }

  private void skipTo(Place asked, Listing same) {
    PositionSet all = PositionSet.upTo(stored().end().position(), new PositionSet());
    fetchUpTo(asked, Wire.cursor(same.getEnd()), new Page(List.of(), all, true), false);
  }

  /** Returns what is not here, and adds the rest to {@code held}. */
  private List<Want> wants(List<Hash> ids, Listing listing, PositionSet held) {
    Map<Hash, Want> wants = new LinkedHashMap<>();
    SpaceStore stored = stored();
    for (int i = 0; i < ids.size(); i++) {
      long position = stored.heldPosition(ids.get(i));
      if (position != 0) {
        held.add(position);
      } else {
        wants.put(ids.get(i), Want.item(ids.get(i), listing.getWeights(i)));
      }
    }
    if (listing.getStreamedCount() > 0) {
      List<@Nullable Want> streamed = new ArrayList<>();
      Map<Hash, Want> unclaimed = new HashMap<>(wants);
      for (int index : listing.getStreamedList()) {
        check(index >= 0 && index < ids.size(), "a listing is malformed");
        streamed.add(unclaimed.remove(ids.get(index)));
      }
      int bytes = Math.min(listing.getStreamedBytes(), ItemBatch.MAX_BYTES);
      stream = fetcher.expect(streamed, bytes);
    }
    return new ArrayList<>(wants.values());
  }

  /** The next page is listed while this one is fetched. */
  private void fetchUpTo(Place asked, Cursor end, Page page, boolean more) {
    Place next = Wire.place(end);
    pagesFetching++;
    nextPage = more ? next : null;
    fetch(
        page.wants,
        () -> {
          pagesFetching--;
          reached = new ReadMark(end, listedAfter(page));
          if (passable && !next.equals(asked)) {
            stored().saveMark(target.cursorKey(), reached);
          }
          if (more) {
            listAhead();
          } else {
            complete();
          }
        });
    listAhead();
  }

  private PositionSet listedAfter(Page page) {
    PositionSet listed = page.afresh ? new PositionSet() : reached.listed();
    if (intake.notesListed()) {
      listed.addAll(page.held);
      SpaceStore stored = stored();
      for (Want want : page.wants) {
        long position = stored.position(want.id);
        if (position != 0) {
          listed.add(position);
        }
      }
    }
    return listed;
  }

  private void listAhead() {
    Place from = nextPage;
    if (from != null && pagesFetching < MAX_PAGES_FETCHING && outcome == null) {
      nextPage = null;
      list(target.ask(), from);
    }
  }

  private void fetch(List<Want> wants, Runnable next) {
    fetcher.add(
        wants,
        all -> {
          passable &= all;
          next.run();
        });
  }

  private void ask(Frame.Builder request, Consumer<Frame> replies) {
    unguarded.ask(
        request,
        reply -> {
          if (reply.hasRefusal()) {
            fail(Wire.detail(reply.getRefusal()));
          } else if (outcome == null) {
            guarded(() -> replies.accept(reply));
          }
        });
  }

  private void guarded(Runnable step) {
    try {
      check(!intake.isOutdated(), "this device has put a log in order meanwhile");
      step.run();
    } catch (FormatException e) {
      if (outcome != null) {
        throw e; // From whatever ran after this pull ended.
      }
      fail(String.valueOf(e.getMessage()));
    }
  }

  /** Passes on only the first of the replies, since the network may repeat one. */
  static Consumer<Frame> once(Consumer<Frame> replies) {
    AtomicBoolean heard = new AtomicBoolean();
    return reply -> {
      if (!heard.getAndSet(true)) {
        replies.accept(reply);
      }
    };
  }

  private void complete() {
    end(passable ? Outcome.COMPLETE : Outcome.INCOMPLETE);
  }

  private void end(Outcome how) {
    if (outcome == null) {
      outcome = how;
      done.accept(this);
    }
  }

  private SpaceStore stored() {
    return intake.verifiedStore().store().space(target.space);
  }
}
