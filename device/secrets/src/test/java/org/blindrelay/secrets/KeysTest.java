package org.blindrelay.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.junit.jupiter.api.Test;

class KeysTest {
  private static final byte[] HERE = {1};
  private static final byte[] ELSEWHERE = {2};

  private final Random random = new Random(1);
  private final ContentKey key = ContentKey.generate(random);
  private final DeviceSecrets device = new DeviceSecrets(ContentKey.generate(random));
  private final KeyWrapper wrapper = new KeyWrapper();

  @Test
  void keysAreDerivedByHkdf() {
    for (String label : List.of("", "aes content", "Ålesund 船", "long ".repeat(100))) {
      ContentKey parent = ContentKey.generate(random);
      HKDFBytesGenerator hkdf = new HKDFBytesGenerator(new SHA256Digest());
      hkdf.init(HKDFParameters.skipExtractParameters(parent.exportSecret(), label.getBytes(UTF_8)));
      byte[] expected = new byte[ContentKey.BYTES];
      hkdf.generateBytes(expected, 0, expected.length);
      assertThat(parent.derive(label)).isEqualTo(expected);
    }
  }

  @Test
  void aWrapOpensOnlyForItsDeviceAndContext() {
    byte[] wrap = wrapper.wrap(List.of(key), device.encryptionKey(), HERE, random);
    assertThat(wrapper.unwrap(wrap, device, HERE))
        .extracting(ContentKey::commitment)
        .containsExactly(key.commitment());
    assertThat(wrapper.unwrap(wrap, device, ELSEWHERE)).isEmpty();
    assertThat(wrapper.unwrap(wrap, new DeviceSecrets(key), HERE)).isEmpty();
  }

  @Test
  void anAlteredOrCutWrapOpensToNothing() {
    byte[] wrap = wrapper.wrap(List.of(key), device.encryptionKey(), HERE, random);
    for (int i = 0; i < wrap.length; i++) {
      assertThat(wrapper.unwrap(flipped(wrap, i), device, HERE)).isEmpty();
      assertThat(wrapper.unwrap(Arrays.copyOf(wrap, i), device, HERE)).isEmpty();
    }
    assertThat(wrapper.unwrap(new byte[wrap.length], device, HERE)).isEmpty();
  }

  @Test
  void nothingIsWrappedToAKeyOfSmallOrder() {
    assertThat(wrapper.wrap(List.of(key), Hash.ZERO, HERE, random)).isNull();
  }

  @Test
  void aBoxOpensOnlyWithItsPurposeAndContext() {
    byte[] sealed = new SecretBox(key, "one").seal(ELSEWHERE, HERE, random);
    assertThat(new SecretBox(key, "one").open(sealed, HERE)).isEqualTo(ELSEWHERE);
    assertThat(new SecretBox(key, "one").open(sealed, ELSEWHERE)).isNull();
    assertThat(new SecretBox(key, "two").open(sealed, HERE)).isNull();
  }

  @Test
  void aPassphraseOpensItsLockHoweverItsAccentsAreComposed() {
    byte[] locked = KeyLock.ofPassphrase("caf\u00e9".toCharArray()).lock(List.of(key), random);
    assertThat(KeyLock.ofPassphrase("cafe\u0301".toCharArray()).unlock(locked).get(0).commitment())
        .isEqualTo(key.commitment());
    assertThatThrownBy(() -> KeyLock.ofPassphrase("cafe".toCharArray()).unlock(locked))
        .hasMessageContaining("Wrong passphrase");
    assertThatThrownBy(() -> KeyLock.ofKey(new byte[32]).unlock(locked))
        .hasMessageContaining("locked with a passphrase");
  }

  @Test
  void anAlteredLockIsRefused() {
    KeyLock lock = KeyLock.ofKey(new byte[32]);
    byte[] locked = lock.lock(List.of(key), random);
    for (int i = 0; i < locked.length; i++) {
      byte[] altered = flipped(locked, i);
      assertThatThrownBy(() -> lock.unlock(altered)).isInstanceOf(BlindrelayException.class);
    }
  }

  private static byte[] flipped(byte[] bytes, int at) {
    byte[] copy = bytes.clone();
    copy[at] ^= 1;
    return copy;
  }
}
