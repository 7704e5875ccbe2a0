package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MerkleTree;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Inclusion;

/** Signs once for all the answers and receipts that a shard's queued work makes. */
final class RoundSigner {
  private record Due(Hash digest, BiConsumer<ByteString, Inclusion> send) {}

  private final Loop loop;
  private final Signer signer;
  private List<Due> due = new ArrayList<>();

  RoundSigner(Loop loop, Signer signer) {
    this.loop = loop;
    this.signer = signer;
  }

  /** A device of 0.3.0 cannot follow a path. */
  void sign(Hash digest, boolean followsPaths, BiConsumer<ByteString, Inclusion> send) {
    if (!followsPaths) {
      send.accept(Wire.bytes(signer.sign(digest)), Inclusion.getDefaultInstance());
      return;
    } else if (due.isEmpty()) {
      loop.execute(this::signAll);
    }
    due.add(new Due(digest, send));
  }

  private void signAll() {
    List<Due> all = due;
    due = new ArrayList<>();
    if (all.size() == 1) {
      sign(all.get(0).digest, false, all.get(0).send);
      return;
    }
    Encoder joined = new Encoder(all.size() * Hash.BYTES);
    all.forEach(one -> joined.id(one.digest));
    byte[] leaves = joined.toBytes();
    ByteString signature = Wire.bytes(signer.sign(ReceiptDigests.ofRound(MerkleTree.root(leaves))));
    List<List<Hash>> paths = MerkleTree.paths(leaves);
    for (int i = 0; i < all.size(); i++) {
      Inclusion.Builder place = Inclusion.newBuilder().setIndex(i).setCount(all.size());
      all.get(i).send.accept(signature, place.setPath(Wire.bytes(paths.get(i))).build());
    }
  }
}
