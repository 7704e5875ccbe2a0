package org.blindrelay.transport;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import org.blindrelay.format.Domain;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;

/** A listener's P-256 key and self-signed certificate. Only the certificate's hash is trusted. */
public record TlsIdentity(PrivateKey key, X509Certificate certificate) {
  public static TlsIdentity generate() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      return decode(pair.getPrivate().getEncoded(), SelfSigned.certificate(pair));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Reads a key in PKCS #8 and a certificate in DER. */
  public static TlsIdentity decode(byte[] key, byte[] certificate) {
    try {
      return new TlsIdentity(
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key)),
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(certificate)));
    } catch (GeneralSecurityException e) {
      throw new FormatException("a TLS key or certificate is malformed", e);
    }
  }

  public byte[] encodedCertificate() {
    return encode(certificate);
  }

  /** Whether the key is the certificate's. */
  public boolean isPair() {
    try {
      Signature signature = Signature.getInstance("SHA256withECDSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  public Hash pin() {
    return pinOf(certificate);
  }

  static Hash pinOf(X509Certificate certificate) {
    return Domain.TLS_PIN.begin().raw(encode(certificate)).hash();
  }

  private static byte[] encode(X509Certificate certificate) {
    try {
      return certificate.getEncoded();
    } catch (CertificateEncodingException e) {
      throw new FormatException("a TLS certificate is malformed", e);
    }
  }

  @Override
  public String toString() {
    return "TlsIdentity[" + pin() + "]";
  }
}
