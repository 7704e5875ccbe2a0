package org.blindrelay.access;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * An organization's public file, with what those who verify its reports need. It is their root of
 * trust, so nothing in it is signed.
 *
 * @param revoked with those that were reinstated, which a thief may have had meanwhile
 * @param upheld the access records, certificates and seals of revoked devices that still count, the
 *     spaces that count though a revoked device certified their founder, and the present
 *     {@linkplain #rightOf rights} of reinstated devices; and the removals of revoked devices, with
 *     the {@linkplain #endOf ends} that they make
 */
public record PublicFile(Organization organization, Set<PublicKey> revoked, Set<Hash> upheld) {
  public static PublicFile fromJson(String json) {
    Organization organization = Organization.fromJson(json);
    JsonForm form = JsonForm.parse(Organization.KIND, json);
    return new PublicFile(
        organization, ids(form, "revoked", Decoder::publicKey), ids(form, "upheld", Decoder::hash));
  }

  private static <T extends Comparable<? super T>> Set<T> ids(
      JsonForm form, String key, Function<Decoder, T> read) {
    Set<T> ids = new TreeSet<>();
    Decoder in = new Decoder(form.has(key) ? form.bytes(key) : new byte[0]);
    while (in.remaining() > 0) {
      ids.add(read.apply(in));
    }
    return ids;
  }

  public String toJson() {
    if (revoked.isEmpty()) {
      return organization.toJson();
    }
    Encoder devices = new Encoder();
    new TreeSet<>(revoked).forEach(devices::id);
    Encoder work = new Encoder();
    new TreeSet<>(upheld).forEach(work::id);
    return organization
        .toForm()
        .with("revoked", devices.toBytes())
        .with("upheld", work.toBytes())
        .print();
  }

  /** Stands for all that a device signs by right of one grant or appointment. */
  public static Hash rightOf(PublicKey device, Hash authority) {
    return Credential.issueId(device, authority);
  }

  /** Stands for the end of a device's grant by just these removals, so that none can be lacking. */
  public static Hash endOf(PublicKey device, Hash grant, Set<Hash> removals) {
    return Credential.issueId(device, new Encoder().id(grant).ids(new TreeSet<>(removals)).hash());
  }

  /** Stands for a grantor's part in one seal, which counts though the grant does not. */
  public static Hash partOf(PublicKey grantor, Hash seal) {
    return Credential.issueId(grantor, seal);
  }

  /** Whether what a device signed by right of a grant or an appointment may be a thief's. */
  public boolean disowns(PublicKey author, Hash signed, Hash authority) {
    return disowns(author, signed) && disowns(author, rightOf(author, authority));
  }

  /** Those who may have been thieves when they issued these certificates to a space's founder. */
  public Set<PublicKey> disownedCertifiers(Hash space, Map<Hash, PublicKey> issuers) {
    Set<PublicKey> disowned = new TreeSet<>();
    issuers.forEach(
        (certificate, issuer) -> {
          if (disowns(issuer, certificate) && disowns(issuer, space)) {
            disowned.add(issuer);
          }
        });
    return disowned;
  }

  /** Whether a record, a certificate or a seal by that device may be a thief's. */
  public boolean disowns(PublicKey author, Hash signed) {
    return revoked.contains(author) && !upheld.contains(signed);
  }
}
