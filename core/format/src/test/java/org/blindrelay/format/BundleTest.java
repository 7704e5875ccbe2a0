package org.blindrelay.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BundleTest {
  private final Random random = new Random(1);
  private final Signer author = Signer.generate(random);
  private final Hash space = hash();
  private final ChangeContext context = ChangeContext.of(space, author.publicKey(), hash(), hash());
  private final Verifier verifier = new Verifier();

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private Hash hash() {
    return Hash.fromBytes(bytes(32));
  }

  /** Edits that go to the documents in turn, each following the last one to its document. */
  private List<Change> changes(int count, int documents, int ciphertextBytes) {
    List<Topic> topics = new ArrayList<>();
    while (topics.size() < documents) {
      topics.add(Topic.fromBytes(bytes(16)));
    }
    Map<Topic, List<Hash>> heads = new HashMap<>();
    List<Change> changes = new ArrayList<>();
    byte[] nonce = bytes(12);
    for (int i = 0; i < count; i++, nonce = Nonces.next(nonce)) {
      Topic topic = topics.get(i % documents);
      List<Hash> dependencies = heads.getOrDefault(topic, List.of());
      Change change = new Change(context, topic, dependencies, nonce, bytes(ciphertextBytes));
      heads.put(topic, List.of(change.id()));
      changes.add(change);
    }
    return changes;
  }

  private Bundle seal(List<Change> changes) {
    BundleBuilder builder = new BundleBuilder(context, hash());
    Hash source = hash();
    for (Change change : changes) {
      assertThat(builder.add(change, List.of(source), List.of())).isTrue();
    }
    return builder.seal(author);
  }

  @Test
  void aBundleKeepsTheKindOfTheRulesThatMadeItsChanges() {
    BundleBuilder builder = new BundleBuilder(context, null);
    assertThat(builder.add(changes(1, 1, 40).get(0), List.of(), List.of())).isTrue();
    Map<FormatVersion, Integer> kinds =
        Map.of(
            FormatVersion.V0_1,
            1,
            FormatVersion.V0_3,
            5,
            FormatVersion.V0_4,
            8,
            FormatVersion.V0_5,
            12);

    for (FormatVersion version : FormatVersion.values()) {
      Bundle sealed = builder.seal(author, version);
      assertThat((int) sealed.encoded()[0]).isEqualTo(kinds.get(version));
      assertThat(BundleHeader.ofStored(space, sealed.encoded()).version()).isEqualTo(version);
      assertThat(Item.parseStored(space, sealed.encoded()).id()).isEqualTo(sealed.id());
    }
  }

  private static List<Hash> ids(List<Change> changes) {
    return changes.stream().map(Change::id).toList();
  }

  /** Checks and hashes a change as its author does, not as the parser does. */
  private static Change rebuilt(Change c) {
    return new Change(c.context(), c.document(), c.dependencies(), c.nonce(), c.ciphertext());
  }

  @Test
  void theSampleIsOfTheChangesWhoseIdsStartWithZero() {
    List<Change> changes = changes(2000, 7, 30);
    Bundle sealed = seal(changes);
    assertThat(((Bundle) Item.parseStored(space, sealed.encoded())).sampledDocuments())
        .isNotEmpty()
        .isEqualTo(sealed.sampledDocuments())
        .isEqualTo(
            changes.stream().filter(c -> c.id().byteAt(0) == 0).map(Change::document).toList());
  }

  @Test
  void aReaderRecomputesEveryChangeAndTheId() {
    List<Change> changes = changes(50, 7, 30);
    Bundle sealed = seal(changes);
    Bundle read = (Bundle) verifier.verify(space, sealed.encoded()).item();
    assertThat(read.id()).isEqualTo(sealed.id());
    assertThat(ids(read.changes())).isEqualTo(ids(changes));
    assertThat(read.topics()).hasSize(7);
    assertThat(read.needs()).hasSize(4).contains(context.grant(), context.epoch());
  }

  @Test
  void oneDocumentCanBeReadAlone() {
    List<Change> changes = changes(50, 7, 30);
    Topic topic = changes.get(3).document();
    assertThat(
            ids(
                Bundle.storedChanges(
                    space, seal(changes).encoded(), topic, (header, found) -> found)))
        .isEqualTo(ids(changes.stream().filter(c -> c.document().equals(topic)).toList()))
        .isEqualTo(ids(seal(changes).changesOf(topic)));
  }

  @Test
  void framingCostsUnderFourBytesAChange() {
    assertThat(seal(changes(2000, 100, 50)).encoded().length).isLessThan(2000 * 54);
  }

  @Test
  void everyFlippedBitAndEveryTruncationIsRejected() {
    byte[] encoded = seal(changes(5, 2, 8)).encoded();
    for (int bit = 0; bit < encoded.length * 8; bit++) {
      byte[] altered = encoded.clone();
      altered[bit / 8] ^= (byte) (1 << bit % 8);
      assertThatThrownBy(() -> verifier.verify(space, altered)).isInstanceOf(FormatException.class);
    }
    for (int length = 0; length <= encoded.length + 1; length++) {
      byte[] resized = Arrays.copyOf(encoded, length);
      if (length != encoded.length) {
        assertThatThrownBy(() -> verifier.verify(space, resized))
            .isInstanceOf(FormatException.class);
      }
    }
  }

  @Test
  void parsingAloneDoesNotExcuseABundleFromItsCheck() {
    byte[] forged = seal(changes(3, 1, 8)).encoded().clone();
    forged[forged.length - 9] ^= 1;
    Item parsed = Item.parseStored(space, forged);
    assertThatThrownBy(() -> verifier.verify(parsed)).hasMessageContaining("signature");
  }

  @Test
  void aBundleIsNoGoodInAnotherSpace() {
    byte[] encoded = seal(changes(3, 1, 8)).encoded();
    assertThatThrownBy(() -> verifier.verify(hash(), encoded)).hasMessageContaining("signature");
  }

  @Test
  void anotherAuthorsChangeCannotBeSealed() {
    ChangeContext other =
        ChangeContext.of(
            space, Signer.generate(random).publicKey(), context.grant(), context.epoch());
    Change mine = changes(1, 1, 8).get(0);
    Change theirs = new Change(other, mine.document(), List.of(), mine.nonce(), mine.ciphertext());
    assertThat(theirs.id()).isNotEqualTo(mine.id());
    assertThat(new BundleBuilder(context, null).add(theirs, List.of(), List.of())).isFalse();
  }

  @Test
  void aFullBundleRefusesMoreAndStaysWithinTheLimit() {
    BundleBuilder builder = new BundleBuilder(context, null);
    List<Change> changes = changes(400, 400, 1000);
    long added = changes.stream().filter(c -> builder.add(c, List.of(hash()), List.of())).count();
    assertThat(added).isBetween(200L, 399L);
    assertThat(builder.seal(author).encoded().length).isLessThanOrEqualTo(Item.MAX_BYTES);
  }

  @Test
  void eachChangeVerifiesAloneAndNotOnceAltered() {
    for (int count : new int[] {1, 2, 3, 6, 13}) {
      Bundle bundle = seal(changes(count, 2, 8));
      for (SignedChange signed : bundle.signedChanges()) {
        SignedChange read = SignedChange.verify(signed.encode(), verifier, null);
        assertThat(read.change().id()).isEqualTo(signed.change().id());
        assertThat(read.bundleId()).isEqualTo(bundle.id());
      }
    }
    byte[] encoded = seal(changes(6, 2, 8)).signedChanges().get(4).encode();
    SignedChange sound = SignedChange.verify(encoded, verifier, null);
    for (int at = 0; at < encoded.length; at++) {
      byte[] altered = encoded.clone();
      altered[at] ^= 1;
      assertThatThrownBy(() -> SignedChange.verify(altered, verifier, sound))
          .isInstanceOf(FormatException.class);
    }
  }

  @Test
  void whateverParsesHasOneEncoding() {
    byte[] encoded = seal(changes(6, 3, 2)).encoded();
    int parsed = 0;
    for (int round = 0; round < 200_000; round++) {
      byte[] mutant = Mutations.of(encoded, random);
      Bundle read;
      try {
        read = new BundleParser(space, mutant, null).bundle();
      } catch (FormatException e) {
        continue;
      }
      BundleCodec.Writer body = new BundleCodec.Writer();
      for (Change change : read.changes()) {
        assertThat(rebuilt(change).id()).isEqualTo(change.id());
        body.write(change);
      }
      Encoder again = read.header().encode(new Encoder()).raw(body.out.toBytes());
      assertThat(again.raw(Verifier.signatureOf(mutant)).toBytes()).isEqualTo(mutant);
      parsed++;
    }
    assertThat(parsed).isGreaterThan(1000);
  }
}
