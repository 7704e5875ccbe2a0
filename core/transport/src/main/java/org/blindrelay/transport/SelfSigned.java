package org.blindrelay.transport;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Makes certificates that name nobody and never expire, since clocks decide nothing here. */
final class SelfSigned {
  private SelfSigned() {}

  static byte[] certificate(KeyPair pair) throws GeneralSecurityException {
    X500Name name = new X500Name("CN=blindrelay");
    Date from = Date.from(Instant.EPOCH);
    Date until = Date.from(Instant.parse("9999-12-31T23:59:59Z"));
    try {
      return new JcaX509v3CertificateBuilder(
              name, BigInteger.ONE, from, until, name, pair.getPublic())
          .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()))
          .getEncoded();
    } catch (IOException | OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
