package org.blindrelay.replica;

import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Fragments;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Fragment;
import org.blindrelay.wire.Stored;
import org.jspecify.annotations.Nullable;

/** What devices have begun to upload in fragments. None can see or spoil another's. */
final class PartialUploads {
  private record Key(PublicKey uploader, Hash space, Hash id) {}

  private final Fragments<Key> fragments = new Fragments<>();

  /** Returns the item or part, once it is whole. */
  byte @Nullable [] add(PublicKey uploader, Hash space, Fragment fragment) {
    return fragments.add(new Key(uploader, space, Wire.hash(fragment.getId())), fragment);
  }

  int offset(PublicKey uploader, Hash space, Hash id) {
    return fragments.isEmpty() ? 0 : fragments.offset(new Key(uploader, space, id));
  }

  /** Tells the uploader where to go on from, in each of these that it has begun. */
  void report(PublicKey uploader, Hash space, Set<Hash> missing, Stored.Builder reply) {
    for (Hash id : missing) {
      int offset = offset(uploader, space, id);
      if (offset > 0) {
        reply.addBegun(Fragment.newBuilder().setId(Wire.bytes(id)).setOffset(offset));
      }
    }
  }
}
