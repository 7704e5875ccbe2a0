package org.blindrelay.access;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;

/**
 * Shows that a device belongs to an organization: a chain of certificates, the first signed by the
 * recovery key and each later one by the administrator before it. It holds no names. The recovery
 * key's own chain is empty.
 */
public final class Credential {
  public static final int MAX_CERTIFICATES = 16;
  public static final Credential OF_RECOVERY_KEY = new Credential(List.of());

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Certificate(PublicKey device, boolean administrator, byte[] signature) {
    Hash id(PublicKey root) {
      return certificateId(root, device, administrator);
    }
  }

  private final List<Certificate> chain;

  private Credential(List<Certificate> chain) {
    this.chain = chain;
  }

  /** Parses a credential without checking it. */
  public static Credential decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    List<Certificate> chain = new ArrayList<>();
    for (int left = in.varint(MAX_CERTIFICATES); left > 0; left--) {
      chain.add(
          new Certificate(in.publicKey(), in.varint(1) == 1, in.raw(PublicKey.SIGNATURE_BYTES)));
    }
    in.finish();
    return new Credential(chain);
  }

  public byte[] encode() {
    Encoder out = new Encoder().varint(chain.size());
    for (Certificate link : chain) {
      out.id(link.device).varint(link.administrator ? 1 : 0).raw(link.signature);
    }
    return out.toBytes();
  }

  /** Makes another device's credential. The issuer is the administrator who holds this one. */
  public Credential issue(Signer issuer, PublicKey root, PublicKey device, boolean administrator) {
    check(
        chain.size() + (administrator ? 1 : 0) < MAX_CERTIFICATES,
        "this administrator is 15 appointments away from the recovery key. Appoint the next one"
            + " from an earlier administrator, or with the recovery key.");
    List<Certificate> longer = new ArrayList<>(chain);
    byte[] signature = issuer.sign(certificateId(root, device, administrator));
    longer.add(new Certificate(device, administrator, signature));
    return new Credential(longer);
  }

  public boolean isAdministrator() {
    return chain.isEmpty() || chain.get(chain.size() - 1).administrator;
  }

  /** The device that it is for. This checks nothing. */
  public PublicKey holder(PublicKey root) {
    return chain.isEmpty() ? root : chain.get(chain.size() - 1).device;
  }

  /** The ids of the certificates in this chain that an administrator signed. */
  public List<Hash> signedBy(PublicKey administrator, PublicKey root) {
    List<Hash> ids = new ArrayList<>();
    for (int i = 1; i < chain.size(); i++) {
      if (chain.get(i - 1).device.equals(administrator)) {
        ids.add(chain.get(i).id(root));
      }
    }
    return ids;
  }

  /** Who signed each certificate in this chain, by {@link #issueId}. */
  public Map<Hash, PublicKey> issuers(PublicKey root) {
    Map<Hash, PublicKey> issuers = new LinkedHashMap<>();
    PublicKey issuer = root;
    for (Certificate link : chain) {
      issuers.put(issueId(issuer, link.id(root)), issuer);
      issuer = link.device;
    }
    return issuers;
  }

  /** How a public file names a certificate, whose own id does not say who signed it. */
  public static Hash issueId(PublicKey issuer, Hash certificate) {
    return Domain.CERTIFICATE.begin().id(issuer).id(certificate).hash();
  }

  List<Certificate> certificates() {
    return chain;
  }

  /** The administrator who signed the last certificate. */
  public PublicKey issuer(PublicKey root) {
    return chain.size() < 2 ? root : chain.get(chain.size() - 2).device;
  }

  /**
   * Checks the chain and returns its holder.
   *
   * @param verified certificates that need no second check; this adds to it
   */
  PublicKey verify(PublicKey root, Verifier verifier, Map<Hash, Boolean> verified) {
    PublicKey holder = root;
    boolean mayIssue = true;
    for (Certificate link : chain) {
      check(mayIssue, "a credential was issued by a device that is no administrator");
      Hash digest = link.id(root);
      Hash memo = Domain.CERTIFICATE.begin().id(holder).id(digest).raw(link.signature).hash();
      if (verified.get(memo) == null) {
        check(
            verifier.signed(holder, digest, link.signature),
            "a credential was not issued by this organization");
        verified.put(memo, true);
      }
      holder = link.device;
      mayIssue = link.administrator;
    }
    return holder;
  }

  /** What the issuer of a certificate signs, and how a revocation names one that it keeps. */
  public static Hash certificateId(PublicKey root, PublicKey device, boolean administrator) {
    return Domain.CERTIFICATE.begin().id(root).id(device).u8(administrator ? 1 : 0).hash();
  }
}
