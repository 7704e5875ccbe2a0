package org.blindrelay.android;

import android.security.keystore.KeyGenParameterSpec;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.Key;
import java.security.KeyStoreSpi;
import java.security.Provider;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.spec.AlgorithmParameterSpec;
import java.util.Collections;
import java.util.Date;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import javax.crypto.KeyGeneratorSpi;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** Robolectric has no Android Keystore. This one keeps HMAC keys in memory. */
public final class StandInKeystore extends Provider {
  private static final long serialVersionUID = 1;

  public final transient Map<String, SecretKey> keys = new HashMap<>();

  public StandInKeystore() {
    super("AndroidKeyStore", "1", "for tests");
    offer("KeyStore", getName(), Store::new);
    offer("KeyGenerator", "HmacSHA256", Generator::new);
  }

  private void offer(String type, String algorithm, Supplier<Object> maker) {
    putService(
        new Service(this, type, algorithm, "", null, null) {
          @Override
          public Object newInstance(Object unused) {
            return maker.get();
          }
        });
  }

  private final class Generator extends KeyGeneratorSpi {
    private String alias;

    @Override
    protected void engineInit(AlgorithmParameterSpec spec, SecureRandom random) {
      alias = ((KeyGenParameterSpec) spec).getKeystoreAlias();
    }

    @Override
    protected void engineInit(SecureRandom random) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected void engineInit(int bits, SecureRandom random) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SecretKey engineGenerateKey() {
      byte[] secret = new byte[32];
      new SecureRandom().nextBytes(secret);
      keys.put(alias, new SecretKeySpec(secret, "HmacSHA256"));
      return keys.get(alias);
    }
  }

  private final class Store extends KeyStoreSpi {
    @Override
    public Key engineGetKey(String alias, char[] password) {
      return keys.get(alias);
    }

    @Override
    public void engineLoad(InputStream in, char[] password) {}

    @Override
    public Enumeration<String> engineAliases() {
      return Collections.enumeration(keys.keySet());
    }

    @Override
    public boolean engineContainsAlias(String alias) {
      return keys.containsKey(alias);
    }

    @Override
    public int engineSize() {
      return keys.size();
    }

    @Override
    public boolean engineIsKeyEntry(String alias) {
      return keys.containsKey(alias);
    }

    @Override
    public boolean engineIsCertificateEntry(String alias) {
      return false;
    }

    @Override
    public void engineDeleteEntry(String alias) {
      keys.remove(alias);
    }

    @Override
    public Certificate[] engineGetCertificateChain(String alias) {
      return null;
    }

    @Override
    public Certificate engineGetCertificate(String alias) {
      return null;
    }

    @Override
    public Date engineGetCreationDate(String alias) {
      return null;
    }

    @Override
    public String engineGetCertificateAlias(Certificate certificate) {
      return null;
    }

    @Override
    public void engineSetKeyEntry(String alias, Key key, char[] password, Certificate[] chain) {}

    @Override
    public void engineSetKeyEntry(String alias, byte[] key, Certificate[] chain) {}

    @Override
    public void engineSetCertificateEntry(String alias, Certificate certificate) {}

    @Override
    public void engineStore(OutputStream out, char[] password) {}
  }
}
