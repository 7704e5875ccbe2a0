package org.blindrelay.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Domain;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Nonces;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.junit.jupiter.api.Test;

class ChangeCipherTest {
  private static final byte[] TEXT = "frame 12 is pitted".getBytes(UTF_8);

  private final Random random = new Random(1);
  private final ChangeCipher cipher = new ChangeCipher(random);
  private final ContentKey epochKey = ContentKey.generate(random);
  private final Topic topic = epochKey.blind("survey");
  private final DocumentKey key = DocumentKey.of(epochKey, topic);
  private final PublicKey author = Signer.generate(random).publicKey();
  private final ChangeContext context = ChangeContext.of(hash(1), author, hash(2), hash(3));
  private final Change change = cipher.encrypt(key, context, topic, List.of(hash(4)), TEXT);

  @Test
  void onlyItsDocumentsKeyOpensAChange() {
    assertThat(cipher.decrypt(key, change)).isEqualTo(TEXT);
    assertThat(cipher.decrypt(DocumentKey.of(epochKey, epochKey.blind("other")), change)).isNull();
  }

  @Test
  void aRepeatableChangeSharesItsNonceOnlyWithAnEqualOne() {
    List<Hash> after = List.of(hash(4));
    Change first = cipher.encryptRepeatably(key, context, topic, after, TEXT, "a");
    ChangeCipher restored = new ChangeCipher(new Random(2));
    assertThat(restored.encryptRepeatably(key, context, topic, after, TEXT, "a").id())
        .isEqualTo(first.id());
    assertThat(cipher.encryptRepeatably(key, context, topic, after, TEXT, "a").id())
        .as("garboard-1: a try that follows one which the disk refused")
        .isEqualTo(first.id());
    assertThat(cipher.decrypt(key, first)).isEqualTo(TEXT);

    ChangeContext regranted = ChangeContext.of(hash(1), author, hash(9), hash(3));
    DocumentKey rotated = DocumentKey.of(ContentKey.generate(random), topic);
    assertThat(
            List.of(
                first,
                cipher.encryptRepeatably(key, context, topic, after, TEXT, "b"),
                cipher.encryptRepeatably(key, context, topic, after, new byte[1], "a"),
                cipher.encryptRepeatably(key, context, topic, List.of(), TEXT, "a"),
                cipher.encryptRepeatably(key, regranted, topic, after, TEXT, "a"),
                cipher.encryptRepeatably(rotated, context, topic, after, TEXT, "a")))
        .extracting(each -> HexFormat.of().formatHex(each.nonce()))
        .doesNotHaveDuplicates();
  }

  @Test
  void aChangeMovedAnywhereElseDoesNotDecrypt() {
    PublicKey thief = Signer.generate(random).publicKey();
    List<Hash> dependencies = change.dependencies();
    assertThat(
            List.of(
                moved(ChangeContext.of(hash(9), author, hash(2), hash(3)), topic, dependencies),
                moved(ChangeContext.of(hash(1), thief, hash(2), hash(3)), topic, dependencies),
                moved(ChangeContext.of(hash(1), author, hash(9), hash(3)), topic, dependencies),
                moved(ChangeContext.of(hash(1), author, hash(2), hash(9)), topic, dependencies),
                moved(context, epochKey.blind("other"), dependencies),
                moved(context, topic, List.of())))
        .allMatch(moved -> cipher.decrypt(key, moved) == null);
  }

  @Test
  void noAlteredOrShortenedCiphertextDecrypts() {
    for (int i = 0; i < change.ciphertext().length; i++) {
      byte[] altered = change.ciphertext().clone();
      altered[i] ^= 1;
      for (byte[] bad : List.of(altered, Arrays.copyOf(altered, i))) {
        Change forged = new Change(context, topic, change.dependencies(), change.nonce(), bad);
        assertThat(cipher.decrypt(key, forged)).isNull();
      }
    }
  }

  @Test
  void noncesCountUpInEachSpaceAndStartAfreshInEachCipher() {
    ChangeContext elsewhere = ChangeContext.of(hash(9), author, hash(2), hash(3));
    cipher.encrypt(key, elsewhere, topic, List.of(), TEXT);
    assertThat(cipher.encrypt(key, context, topic, List.of(), TEXT).nonce())
        .isEqualTo(Nonces.next(change.nonce()));
    assertThat(new ChangeCipher(random).encrypt(key, context, topic, List.of(), TEXT).nonce())
        .isNotEqualTo(change.nonce());
  }

  @Test
  void chunksCannotChangePlaces() {
    ChunkCipher chunks = ChunkCipher.generate(random);
    byte[] third = chunks.encrypt(2, TEXT);
    assertThat(chunks.decrypt(2, third)).isEqualTo(TEXT);
    assertThatThrownBy(() -> chunks.decrypt(1, third)).isInstanceOf(FormatException.class);
  }

  private Change moved(ChangeContext to, Topic document, List<Hash> dependencies) {
    return new Change(to, document, dependencies, change.nonce(), change.ciphertext());
  }

  private static Hash hash(int number) {
    return Domain.PART.begin().u8(number).hash();
  }
}
