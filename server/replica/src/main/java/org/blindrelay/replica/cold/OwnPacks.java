package org.blindrelay.replica.cold;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;

/** The packs in this node's buckets, at the pace of its moves. */
record OwnPacks(ColdTier tier) implements Packs {
  @Override
  public boolean areOwn() {
    return true;
  }

  @Override
  public void list(Prefix prefix, BiConsumer<List<PackKey>, Boolean> done) {
    paced(
        ended ->
            tier.buckets.list(
                prefix,
                (packs, byBoth) -> {
                  ended.accept(0);
                  done.accept(packs, byBoth);
                }));
  }

  @Override
  public void read(PackKey key, Consumer<Optional<Contents>> done) {
    paced(
        ended ->
            tier.buckets.readIfThere(
                key,
                copy -> {
                  ended.accept(copy.pack() == null ? 0 : copy.pack().bytes());
                  done.accept(Contents.of(copy));
                }));
  }

  @Override
  public void delete(PackKey key, Consumer<Boolean> done) {
    tier.loop.execute(() -> tier.buckets.delete(key, done));
  }

  private void paced(Consumer<IntConsumer> job) {
    tier.loop.execute(() -> tier.moves.add(job));
  }
}
