package org.blindrelay.replica.cold;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;
import org.blindrelay.wire.BucketReply;
import org.blindrelay.wire.BucketRequest;

/**
 * The packs in another node's buckets.
 *
 * @param lender answers each request once, with an empty reply if all else fails
 */
record BorrowedPacks(BiConsumer<BucketRequest.Builder, Consumer<BucketReply>> lender)
    implements Packs {
  @Override
  public boolean areOwn() {
    return false;
  }

  @Override
  public void list(Prefix prefix, BiConsumer<List<PackKey>, Boolean> done) {
    lender.accept(
        about(prefix),
        reply ->
            done.accept(
                Wire.hashes(reply.getIds()).stream()
                    .map(pack -> new PackKey(prefix.space(), prefix.header(), pack))
                    .toList(),
                reply.getDone()));
  }

  @Override
  public void read(PackKey key, Consumer<Optional<Contents>> done) {
    lender.accept(
        about(key.prefix()).setRead(Wire.bytes(key.pack())),
        reply ->
            done.accept(
                reply.getDone()
                    ? Optional.of(new Contents(Wire.hashes(reply.getIds()), null))
                    : Optional.empty()));
  }

  @Override
  public void delete(PackKey key, Consumer<Boolean> done) {
    lender.accept(
        about(key.prefix()).setDelete(Wire.bytes(key.pack())),
        reply -> done.accept(reply.getDone()));
  }

  private static BucketRequest.Builder about(Prefix prefix) {
    return BucketRequest.newBuilder()
        .setSpace(Wire.bytes(prefix.space()))
        .setHeader(Wire.bytes(prefix.header()));
  }

  /** The lender's side. */
  static void serve(Packs own, BucketRequest request, Consumer<BucketReply> reply) {
    Hash space = Wire.hash(request.getSpace());
    Hash header = Wire.hash(request.getHeader());
    BiConsumer<List<Hash>, Boolean> answer =
        (ids, done) ->
            reply.accept(BucketReply.newBuilder().setIds(Wire.bytes(ids)).setDone(done).build());
    if (request.hasDelete()) {
      own.delete(
          new PackKey(space, header, Wire.hash(request.getDelete())),
          byBoth -> answer.accept(List.of(), byBoth));
    } else if (request.hasRead()) {
      own.read(
          new PackKey(space, header, Wire.hash(request.getRead())),
          found -> answer.accept(found.map(Contents::parts).orElse(List.of()), found.isPresent()));
    } else {
      own.list(
          new Prefix(space, header),
          (packs, byBoth) -> answer.accept(packs.stream().map(PackKey::pack).toList(), byBoth));
    }
  }
}
