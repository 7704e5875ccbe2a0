package org.blindrelay.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verified;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.ReadMark;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Objects;
import org.junit.jupiter.api.Test;

/** Pulls an inbox, whose items need no signatures or grants. */
class PullTest {
  private static final PublicKey OWNER = PublicKey.fromBytes(new byte[32]);
  private static final Hash SPACE = Notice.inboxOf(OWNER);

  private final VerifiedStore reader = verifiedStore(new LosingEngine());
  private final List<Hash> givenUp = new ArrayList<>();
  private VerifiedStore source = verifiedStore();
  private UnaryOperator<Frame> tamper = frame -> frame;
  private int framesLeft = Integer.MAX_VALUE;
  private int streamBytes;
  private long bytes;
  private int requests;
  private boolean losesWrites;

  private final class LosingEngine extends ForwardingEngine {
    LosingEngine() {
      super(new MemoryEngine());
    }

    @Override
    public void write(Batch batch) {
      if (!losesWrites) {
        super.write(batch);
      }
    }
  }

  private static VerifiedStore verifiedStore() {
    return verifiedStore(new MemoryEngine());
  }

  private static VerifiedStore verifiedStore(Engine engine) {
    DeviceKeys root = DeviceKeys.decode(new Decoder(new byte[64]));
    return new VerifiedStore(new Store(engine, 0), new Organization("", root, Hash.ZERO));
  }

  private static Item item(int number) {
    return new Notice(OWNER, Domain.PART.begin().varint(number).hash(), Hash.ZERO);
  }

  private static void add(VerifiedStore verifiedStore, int from, int to) {
    for (int number = from; number < to; number++) {
      verifiedStore.add(verifiedStore.verifier().verify(item(number)), new Batch());
    }
  }

  private long size() {
    return reader.store().space(SPACE).end().position();
  }

  private List<Hash> unlisted() {
    SpaceStore stored = reader.store().space(SPACE);
    return PositionSet.upTo(size(), stored.mark(OWNER).listed()).toList().stream()
        .map(position -> stored.entry(position).id())
        .toList();
  }

  private Pull.Outcome pull() {
    return pull(Pull::start);
  }

  private Pull.Outcome pull(Consumer<Pull> start) {
    bytes = 0;
    requests = 0;
    Deque<Runnable> replies = new ArrayDeque<>();
    Source wire =
        (request, listener) -> {
          requests++;
          bytes += request.build().getSerializedSize();
          new Responder(source, null)
              .serve(
                  request.build(),
                  reply -> {
                    bytes += reply.build().getSerializedSize();
                    replies.add(() -> listener.accept(tamper.apply(reply.build())));
                  });
        };
    Pull pull = new Pull(new Everything(), new Pull.Target(SPACE, OWNER, null), wire, done -> {});
    start.accept(pull);
    while (!replies.isEmpty() && framesLeft-- > 0) {
      replies.remove().run();
    }
    return pull.outcome();
  }

  private final class Everything implements Intake {
    @Override
    public VerifiedStore verifiedStore() {
      return reader;
    }

    @Override
    public void store(Verified item) {
      reader.admit(item, new Batch());
    }

    @Override
    public int streamBytes() {
      return streamBytes;
    }

    @Override
    public int windowBytes() {
      return 1 << 20;
    }

    @Override
    public boolean giveUpOnItem(Hash space, Hash item, String cause) {
      givenUp.add(item);
      return false;
    }

    @Override
    public boolean giveUpOnPart(Item item, Hash part) {
      return false;
    }

    @Override
    public boolean notesListed() {
      return true;
    }
  }

  @Test
  void aReturningReaderGetsOnlyWhatCameAfterItsCursor() {
    add(source, 0, 5000);
    assertThat(pull()).isEqualTo(Pull.Outcome.COMPLETE);
    add(source, 5000, 5002);
    assertThat(pull()).isEqualTo(Pull.Outcome.COMPLETE);
    assertThat(size()).isEqualTo(5002);
    assertThat(bytes).isLessThan(600);
    pull();
    assertThat(requests).isEqualTo(1);
  }

  @Test
  void aLongLogThatIsAllHereAlreadyIsPassedOverByItsRoot() {
    add(source, 0, 10_000);
    add(reader, 5000, 10_000);
    add(reader, 0, 5000);
    reader.store().space(SPACE).saveCursor(OWNER, Cursor.START);

    assertThat(pull()).isEqualTo(Pull.Outcome.COMPLETE);
    assertThat(requests).isEqualTo(1);
    assertThat(reader.store().space(SPACE).cursor(OWNER))
        .isEqualTo(source.store().space(SPACE).end());
  }

  @Test
  void anUnsignedPullOfSuchALogStopsAfterOnePageAndSkipsNothing() {
    add(source, 0, 10_000);
    add(reader, 0, 10_000);

    assertThat(pull(pull -> pull.followLog(ReadMark.start(), false)))
        .isEqualTo(Pull.Outcome.COMPLETE);
    assertThat(requests).isEqualTo(1);
    assertThat(reader.store().space(SPACE).cursor(OWNER).position())
        .isEqualTo(Responder.MAX_LISTED_IDS);
  }

  @Test
  void aReplacedLogCostsTheDifferenceAndShowsWhatTheSourceLost() {
    add(source, 0, 20_000);
    pull();
    source = verifiedStore();
    add(source, 20_000, 20_002);
    add(source, 1, 20_000);
    assertThat(pull()).isEqualTo(Pull.Outcome.COMPLETE);
    assertThat(size()).isEqualTo(20_002);
    assertThat(unlisted()).containsExactly(item(0).id());
    assertThat(bytes).isLessThan(6000);
    pull();
    assertThat(requests).as("the cursor is good again").isEqualTo(1);
  }

  @Test
  void aComparisonOfTreesOutlivesAnotherTasksFailedWrite() {
    add(reader, 0, 100);
    add(source, 1, 110);
    tamper =
        frame -> {
          if (frame.hasTreeNodes()) {
            addAndLose(item(1000));
          }
          return frame;
        };

    assertThat(pull()).isEqualTo(Pull.Outcome.COMPLETE);

    assertThat(size()).isEqualTo(110);
    assertThat(unlisted()).containsExactly(item(0).id());
  }

  private void addAndLose(Item item) {
    losesWrites = true;
    reader.add(reader.verifier().verify(item), new Batch());
    losesWrites = false;
    reader.store().reload();
  }

  @Test
  void aStreamBringsWhatIsNewInOneRequestAndLeavesOutWhatIsHere() {
    streamBytes = 1 << 20;
    add(source, 0, 100);
    pull();
    add(reader, 150, 400);
    add(source, 100, 410);

    assertThat(pull()).isEqualTo(Pull.Outcome.COMPLETE);

    assertThat(size()).isEqualTo(410);
    assertThat(requests).isEqualTo(1);
    assertThat(bytes).as("310 ids, 250 prefixes and 60 bodies").isLessThan(19_500);
  }

  @Test
  void whatAStreamHasNoRoomForIsAskedFor() {
    streamBytes = 1000;
    add(source, 0, 100);

    assertThat(pull()).isEqualTo(Pull.Outcome.COMPLETE);

    assertThat(size()).isEqualTo(100);
    assertThat(requests).isEqualTo(2);
  }

  @Test
  void aLogThatIsLongerStillShowsWhatItsSourceLacks() {
    add(reader, 0, 10);
    add(source, 1, 30);
    pull();
    assertThat(unlisted()).containsExactly(item(0).id());
    add(source, 30, 40);
    pull();
    assertThat(unlisted()).containsExactly(item(0).id());
    add(source, 0, 1);
    pull();
    assertThat(unlisted()).isEmpty();
  }

  @Test
  void anInterruptedPullResumesWithoutFetchingAnythingTwice() {
    add(source, 0, 2000);
    framesLeft = 3;
    assertThat(pull()).isNull();
    long before = size();
    assertThat(before).isBetween(1L, 1999L);
    framesLeft = Integer.MAX_VALUE;
    List<Objects.Body> bodies = new ArrayList<>();
    tamper =
        frame -> {
          bodies.addAll(frame.getObjects().getBodiesList());
          return frame;
        };
    assertThat(pull()).isEqualTo(Pull.Outcome.COMPLETE);
    assertThat(size()).isEqualTo(2000);
    assertThat(bodies).hasSize((int) (2000 - before));
  }

  @Test
  void aSwappedBodyIsNamedAndTheCursorStaysBeforeIt() {
    add(source, 0, 3);
    tamper =
        frame -> {
          Objects.Builder objects = frame.getObjects().toBuilder();
          if (!frame.hasObjects()) {
            return frame;
          }
          objects.setBodies(0, Objects.Body.newBuilder().setEncoded(Wire.bytes(item(9).encoded())));
          return frame.toBuilder().setObjects(objects).build();
        };
    assertThat(pull()).isEqualTo(Pull.Outcome.INCOMPLETE);
    assertThat(givenUp).containsExactly(item(0).id());
    assertThat(size()).isEqualTo(2);
    tamper = frame -> frame;
    assertThat(pull()).isEqualTo(Pull.Outcome.COMPLETE);
    assertThat(size()).isEqualTo(3);
  }

  /** Nothing signs the listings of a device's prefetch, so a gateway can make them up. */
  @Test
  void anUnsignedClaimThatTheLogHasChangedMovesNoCursor() {
    add(source, 0, 3);
    pull();
    add(source, 3, 5);
    SpaceStore stored = reader.store().space(SPACE);
    Cursor before = stored.cursor(OWNER);
    Listing.Builder lie = Listing.newBuilder().setStatus(Listing.Status.DIVERGED);
    lie.setRoot(Wire.bytes(stored.tree().root()));
    lie.setEnd(Wire.place(source.store().space(SPACE).end()));
    tamper = frame -> frame.toBuilder().setListing(lie).build();

    Pull.Outcome outcome = pull(pull -> pull.followLog(stored.mark(OWNER), false));

    assertThat(stored.cursor(OWNER)).isEqualTo(before);
    assertThat(outcome).isEqualTo(Pull.Outcome.FAILED);
    tamper = frame -> frame;
    pull();
    assertThat(size()).isEqualTo(5);
  }

  @Test
  void aSourceWipedAfterListingFailsThePullAndBrandsNothingDamaged() {
    add(source, 0, 3);
    tamper =
        frame -> {
          source = verifiedStore();
          return frame;
        };
    assertThat(pull()).isEqualTo(Pull.Outcome.FAILED);
    assertThat(givenUp).isEmpty();
  }
}
