package org.blindrelay.sync;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.jspecify.annotations.Nullable;

/**
 * What this device's syncs leave out. A space is <em>behind</em> from when it is unfollowed until a
 * sync that followed it from start to end has completed. A bundle that is stored without its
 * attachments is noted in the same write. Call all but {@link #version} inside a transaction.
 */
public final class Coverage {
  private static final int PREFIX = 'F';
  private static final int BEHIND = 's';
  private static final int BARE_BUNDLE = 'a';
  private static final byte UNFOLLOWED = 1;
  private static final byte FOLLOWED_AGAIN = 2;

  /** A stored bundle whose attachments may not all be here. */
  public record Bare(Hash space, Hash bundle) {}

  private final Engine engine;
  private volatile int version;
  private boolean metered;

  public Coverage(Engine engine) {
    this.engine = engine;
  }

  /** Changes when a running sync must start again, as what it knows of a space no longer holds. */
  public int version() {
    return version;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Written only under the device's lock.
  public void outdateRunningSyncs() {
    version++;
  }

  public boolean isMetered() {
    return metered;
  }

  public void setMetered(boolean now) {
    metered = now;
  }

  public boolean isFollowed(Hash space) {
    byte[] row = engine.get(PRIVATE, key(BEHIND).id(space).toBytes());
    return row == null || row[0] != UNFOLLOWED;
  }

  public boolean isBehind(Hash space) {
    return engine.get(PRIVATE, key(BEHIND).id(space).toBytes()) != null;
  }

  public void setFollowed(Hash space, boolean followed) {
    if (followed != isFollowed(space)) {
      byte[] state = {followed ? FOLLOWED_AGAIN : UNFOLLOWED};
      engine.write(new Batch().put(PRIVATE, key(BEHIND).id(space).toBytes(), state));
      outdateRunningSyncs();
    }
  }

  public List<Hash> spacesBehind() {
    List<Hash> spaces = new ArrayList<>();
    engine.scan(PRIVATE, key(BEHIND).toBytes(), (key, value) -> spaces.add(ids(key).hash()));
    return spaces;
  }

  /** A whole sync that began at that {@link #version} has completed. */
  public void completed(int versionAtStart) {
    for (Hash space : versionAtStart == version ? spacesBehind() : List.<Hash>of()) {
      if (isFollowed(space)) {
        engine.write(new Batch().delete(PRIVATE, key(BEHIND).id(space).toBytes()));
      }
    }
  }

  public Batch putBare(Batch batch, Bare bare) {
    return batch.put(PRIVATE, key(bare), new byte[0]);
  }

  public void dropBare(Bare bare) {
    engine.write(new Batch().delete(PRIVATE, key(bare)));
  }

  public void dropBare(Batch batch, Hash space) {
    batch.deleteAll(engine, PRIVATE, key(BARE_BUNDLE).id(space).toBytes());
  }

  /** If an unreadable row is one of these, writes it again so that a sync leaves nothing out. */
  public static void mend(byte[] key, Batch batch) {
    if (key[0] == PREFIX) {
      batch.put(PRIVATE, key, key[1] == BEHIND ? new byte[] {FOLLOWED_AGAIN} : new byte[0]);
    }
  }

  /** For a space that is being erased. */
  public void forget(Batch batch, Hash space) {
    dropBare(batch.delete(PRIVATE, key(BEHIND).id(space).toBytes()), space);
  }

  /** The next bare bundles of the spaces that are followed. */
  public List<Bare> bareAfter(@Nullable Bare last, int limit) {
    List<Bare> found = new ArrayList<>();
    byte[] prefix = key(BARE_BUNDLE).toBytes();
    engine.scan(
        PRIVATE,
        last == null ? prefix : Keys.after(key(last)),
        Keys.after(prefix),
        (key, value) -> {
          Decoder in = ids(key);
          Bare bare = new Bare(in.hash(), in.hash());
          if (isFollowed(bare.space)) {
            found.add(bare);
          }
          return found.size() < limit;
        });
    return found;
  }

  private static byte[] key(Bare bare) {
    return key(BARE_BUNDLE).id(bare.space).id(bare.bundle).toBytes();
  }

  private static Encoder key(int kind) {
    return new Encoder().u8(PREFIX).u8(kind);
  }

  private static Decoder ids(byte[] key) {
    return new Decoder(key, 2, key.length - 2);
  }
}
