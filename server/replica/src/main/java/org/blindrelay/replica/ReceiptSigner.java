package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MerkleTree;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.AnswerDigest;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Inclusion;
import org.blindrelay.wire.Receipt;

/** Signs once for all the receipts that one fsync has released, as leaves of a Merkle tree. */
final class ReceiptSigner {
  private record Due(Hash digest, Receipt.Builder receipt, Runnable send) {}

  private final Loop loop;
  private final Signer signer;
  private List<Due> due = new ArrayList<>();

  ReceiptSigner(Loop loop, Signer signer) {
    this.loop = loop;
    this.signer = signer;
  }

  void sign(Hash digest, Receipt.Builder receipt, Runnable send) {
    if (due.isEmpty()) {
      loop.execute(this::signAll);
    }
    due.add(new Due(digest, receipt, send));
  }

  private void signAll() {
    List<Due> all = due;
    due = new ArrayList<>();
    if (all.size() == 1) {
      all.get(0).receipt.setSignature(Wire.bytes(signer.sign(all.get(0).digest)));
    } else {
      Encoder leaves = new Encoder(all.size() * Hash.BYTES);
      all.forEach(one -> leaves.id(one.digest));
      ByteString signature =
          Wire.bytes(signer.sign(AnswerDigest.ofRoot(MerkleTree.root(leaves.toBytes()))));
      List<List<Hash>> paths = MerkleTree.paths(leaves.toBytes());
      for (int i = 0; i < all.size(); i++) {
        Inclusion.Builder place = Inclusion.newBuilder().setIndex(i).setCount(all.size());
        all.get(i)
            .receipt
            .setSignature(signature)
            .setInclusion(place.setPath(Wire.bytes(paths.get(i))));
      }
    }
    all.forEach(one -> one.send.run());
  }
}
