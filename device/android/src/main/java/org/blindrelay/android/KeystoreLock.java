package org.blindrelay.android;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.security.keystore.KeyGenParameterSpec;
import android.security.keystore.KeyProperties;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyStore;
import javax.crypto.KeyGenerator;
import javax.crypto.Mac;
import org.blindrelay.client.Unlock;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/**
 * Locks devices under a key that never leaves the Android Keystore. The key computes an HMAC, and
 * that opens the key file, so a copy of a device's directory is of no use on any other tablet.
 */
public final class KeystoreLock {
  /** The application's one key, which every device that it holds shares. */
  public static final String ALIAS = "org.blindrelay.device";

  private static final String PROVIDER = "AndroidKeyStore";
  private static final String ALGORITHM = KeyProperties.KEY_ALGORITHM_HMAC_SHA256;

  private KeystoreLock() {}

  /** Opens with the key called {@link #ALIAS}, which is made when the first device is. */
  public static synchronized Unlock unlock(Path home) {
    try {
      if (key(ALIAS) == null && !Files.exists(home.resolve("key"))) {
        KeyGenerator generator = KeyGenerator.getInstance(ALGORITHM, PROVIDER);
        generator.init(new KeyGenParameterSpec.Builder(ALIAS, KeyProperties.PURPOSE_SIGN).build());
        generator.generateKey();
      }
    } catch (GeneralSecurityException | IOException e) {
      throw refused(e);
    }
    return withKey(ALIAS);
  }

  /** Opens with an HMAC-SHA256 key that the application made, such as one that needs a login. */
  public static Unlock withKey(String alias) {
    try {
      Key key = key(alias);
      if (key == null) {
        throw new BlindrelayException(
            ("The Android Keystore has no key " + alias + ", as when a device's directory was")
                + " copied from another tablet. Enrol this tablet anew, in an empty directory.");
      }
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return Unlock.key(mac.doFinal("blindrelay key lock".getBytes(UTF_8)));
    } catch (GeneralSecurityException | IOException e) {
      throw refused(e);
    }
  }

  private static @Nullable Key key(String alias) throws GeneralSecurityException, IOException {
    KeyStore keystore = KeyStore.getInstance(PROVIDER);
    keystore.load(null);
    return keystore.getKey(alias, null);
  }

  private static BlindrelayException refused(Exception cause) {
    return new BlindrelayException(
        "The Android Keystore refused (" + cause + "). Unlock the tablet and try again.", cause);
  }
}
