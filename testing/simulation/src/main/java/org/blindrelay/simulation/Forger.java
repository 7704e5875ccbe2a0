package org.blindrelay.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Objects;
import org.blindrelay.wire.TreeNodes;
import org.jspecify.annotations.Nullable;

/** Makes the contents of lies from true frames, and from every item that the host could have. */
final class Forger {
  /** A key that nobody trusts. */
  final Signer key;

  private final World world;
  private final Scheduler dice;

  /** An item that a listing has promised, for the next frame of bodies to bring. */
  private @Nullable Item planted;

  Forger(World world) {
    this.world = world;
    this.dice = world.scheduler;
    this.key = Signer.generate(dice.random);
  }

  Objects objects(Objects truth) {
    List<Objects.Body> bodies = new ArrayList<>();
    for (Objects.Body body : truth.getBodiesList()) {
      Objects.Body.Builder lie = body.toBuilder();
      switch (dice.between(0, 5)) {
        case 0 -> lie.clearEncoded().setDamaged(true);
        case 1 -> lie.clearEncoded();
        case 2 -> lie.setEncoded(body(body.getEncoded()));
        default -> {}
      }
      bodies.add(lie.build());
    }
    if (planted != null) {
      int last = bodies.stream().mapToInt(Objects.Body::getIndex).max().orElse(-1);
      bodies.add(
          Objects.Body.newBuilder()
              .setIndex(last + 1)
              .setEncoded(Wire.bytes(planted.encoded()))
              .build());
      planted = null;
    }
    Collections.shuffle(bodies, dice.random);
    Objects.Builder lie = Objects.newBuilder().addAllBodies(bodies);
    truth.getPartsList().forEach(part -> lie.addParts(dice.chance(0.5) ? flip(part) : part));
    return lie.build();
  }

  /** {@code space} is the listing's, if that is known. */
  Listing listing(Listing truth, @Nullable Hash space) {
    Listing.Builder lie = truth.toBuilder().clearChanged();
    switch (dice.between(0, 5)) {
      case 0, 1 -> {
        List<Integer> streamed = new ArrayList<>(truth.getStreamedList());
        Collections.shuffle(streamed, dice.random);
        lie.clearStreamed().addAllStreamed(streamed);
      }
      case 2, 3 -> lie.setIds(ids(truth.getIds()));
      case 4 -> {
        Item planted = space == null ? anyItem().item() : forgeIn(space);
        lie.setIds(lie.getIds().concat(Wire.bytes(planted.id())));
        lie.addStreamed(lie.getIds().size() / Hash.BYTES - 1);
        this.planted = planted;
      }
      default -> lie.setStatus(dice.pick(List.of(Listing.Status.values()).subList(0, 4)));
    }
    int count = lie.getIds().size() / Hash.BYTES;
    return lie.clearWeights().addAllWeights(Collections.nCopies(count, 1000)).build();
  }

  /** Hides a leaf's items. */
  TreeNodes tree(TreeNodes truth) {
    TreeNodes.Builder lie = truth.toBuilder();
    if (truth.getNodesCount() > 0) {
      lie.setNodes(dice.between(0, truth.getNodesCount() - 1), TreeNodes.Node.getDefaultInstance());
    }
    return lie.build();
  }

  /** Reorders, withholds, repeats or adds ids. */
  ByteString ids(ByteString truth) {
    List<Hash> ids = Wire.hashes(truth);
    switch (ids.isEmpty() ? 0 : dice.between(0, 3)) {
      case 0 -> ids.add(anyItem().item().id());
      case 1 -> ids.remove(dice.pick(ids));
      case 2 -> ids.add(dice.pick(ids));
      default -> Collections.shuffle(ids, dice.random);
    }
    return Wire.bytes(ids);
  }

  /** An altered copy, or another item, perhaps of another space. */
  ByteString body(ByteString truth) {
    return truth.isEmpty() || dice.chance(0.3) ? anyItem().body() : flip(truth);
  }

  /** Flips a bit, in the signature or anywhere. */
  private ByteString flip(ByteString truth) {
    byte[] bytes = truth.toByteArray();
    int from = dice.chance(0.5) ? Math.max(0, bytes.length - PublicKey.SIGNATURE_BYTES) : 0;
    bytes[dice.between(from, bytes.length - 1)] ^= (byte) (1 << dice.between(0, 7));
    return Wire.bytes(bytes);
  }

  /** A new bundle in a member's name, or in the forger's own; failing that, a foreign item. */
  private Item forgeIn(Hash space) {
    Ledger.Entry model = anyItem();
    if (!(model.item() instanceof Bundle bundle) || !bundle.space().equals(space)) {
      return model.item();
    }
    if (dice.chance(0.5)) {
      return underOwnName(bundle);
    }
    byte[] bytes = bundle.encoded().clone();
    int signature = bytes.length - PublicKey.SIGNATURE_BYTES;
    bytes[signature - 1] ^= 1;
    byte[] forged = key.sign(Item.parseStored(space, bytes).id());
    System.arraycopy(forged, 0, bytes, signature, forged.length);
    return Item.parseStored(space, bytes);
  }

  private Bundle underOwnName(Bundle model) {
    ChangeContext context =
        ChangeContext.of(
            model.space(), key.publicKey(), model.context().grant(), model.context().epoch());
    Change change = model.changes().get(0);
    BundleBuilder builder = new BundleBuilder(context, null);
    builder.add(
        new Change(context, change.document(), List.of(), change.nonce(), change.ciphertext()),
        List.of(),
        List.of());
    return builder.seal(key);
  }

  private Ledger.Entry anyItem() {
    return dice.pick(world.ledger.entries());
  }
}
