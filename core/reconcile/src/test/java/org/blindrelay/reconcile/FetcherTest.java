package org.blindrelay.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Verified;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Fetches items that name many photos, and counts the reader's lookups. */
class FetcherTest {
  private static final int PHOTOS = 200;
  private static final int CHUNKS = 10;
  private static final int LINEAR_LOOKUPS = 10 * PHOTOS * (CHUNKS + 1);

  private final Random random = new Random(1);
  private final Signer author = Signer.generate(random);
  private final Hash space = Statement.founding(author, new byte[1]).id();
  private final VerifiedStore source = verifiedStore(new MemoryEngine());
  private final VerifiedStore reader = verifiedStore(new CountingEngine());
  private final Deque<Runnable> replies = new ArrayDeque<>();
  private final List<Hash> stored = new ArrayList<>();
  private UnaryOperator<List<Hash>> wanted = children -> children;
  private int lookups;
  private int partsAskedFor;

  private final class CountingEngine extends ForwardingEngine {
    CountingEngine() {
      super(new MemoryEngine());
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      lookups++;
      return super.get(table, key);
    }
  }

  private final class Reader implements Intake {
    @Override
    public VerifiedStore verifiedStore() {
      return reader;
    }

    @Override
    public void store(Verified verified) {
      reader.store().space(space).add(verified, new Batch());
      stored.add(verified.item().id());
    }

    @Override
    public int windowBytes() {
      return 1 << 20;
    }

    @Override
    public boolean takesRidingParts() {
      return false;
    }

    @Override
    public List<Hash> wantedChildren(Item item, Hash part, List<Hash> children) {
      return wanted.apply(children);
    }

    @Override
    public boolean giveUpOnItem(Hash space, Hash item, String cause) {
      throw new AssertionError(cause);
    }

    @Override
    public boolean giveUpOnPart(Item item, Hash part) {
      return false;
    }
  }

  private VerifiedStore verifiedStore(Engine engine) {
    DeviceKeys root = new DeviceKeys(author.publicKey(), Hash.ZERO);
    return new VerifiedStore(new Store(engine, 0), new Organization("", root, Hash.ZERO));
  }

  private byte[] noise() {
    byte[] bytes = new byte[16];
    random.nextBytes(bytes);
    return bytes;
  }

  private Hash part(List<Hash> children) {
    Part part = Part.of(children, noise());
    source.store().space(space).addPart(part);
    return part.id();
  }

  private Hash photo() {
    return part(Stream.generate(() -> part(List.of())).limit(CHUNKS).toList());
  }

  private List<Hash> photos() {
    return Stream.generate(this::photo).limit(PHOTOS).toList();
  }

  private Item item(List<Hash> parts) {
    Item item = Statement.access(space, author, List.of(space), parts, noise());
    source.store().space(space).add(source.verifier().verify(item), new Batch());
    return item;
  }

  /** Each item gets a request of its own. */
  private void askFor(Item... items) {
    Verified founding = reader.verifier().verify(Statement.founding(author, new byte[1]));
    reader.store().space(space).add(founding, new Batch());
    Source wire =
        (request, listener) -> {
          partsAskedFor += request.getGet().getParts().size() / Hash.BYTES;
          new Responder(source, null)
              .serve(request.build(), reply -> replies.add(() -> listener.accept(reply.build())));
        };
    List<Fetcher.Want> wants =
        Stream.of(items).map(item -> Fetcher.Want.item(item.id(), Fetcher.GET_BYTES)).toList();
    new Fetcher(new Reader(), space, wire).add(wants, passable -> {});
  }

  private void deliverAll() {
    while (!replies.isEmpty()) {
      replies.remove().run();
    }
  }

  @Test
  void eachPartIsAskedForOnceAndLookedUpAFewTimes() {
    Item item = item(photos());
    askFor(item);
    deliverAll();

    assertThat(lookups).isLessThan(LINEAR_LOOKUPS);
    assertThat(stored).containsExactly(item.id());
    assertThat(reader.missingParts(item)).isEmpty();
    assertThat(partsAskedFor).isEqualTo(PHOTOS * (CHUNKS + 1));
  }

  @Test
  void anItemWaitsCheaplyForPartsThatALaterOneNamedFirst() {
    List<Hash> photos = photos();
    Item first = item(photos);
    Item second = item(photos);
    askFor(first, second);
    replies.removeLast().run();
    deliverAll();

    assertThat(lookups).isLessThan(2 * LINEAR_LOOKUPS);
    assertThat(stored).containsExactly(first.id(), second.id());
    assertThat(reader.missingParts(first)).isEmpty();
  }

  @Test
  void onlyWantedChildrenAreFetched() {
    wanted = children -> children.subList(0, 1);
    Item item = item(photos());
    askFor(item);
    deliverAll();

    assertThat(stored).containsExactly(item.id());
    assertThat(partsAskedFor).isEqualTo(2 * PHOTOS);
  }
}
