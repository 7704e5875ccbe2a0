package org.blindrelay.access;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;

/** One entry of the {@link RevocationList}: public, signed by an administrator, and only ids. */
public final class RevocationEntry {
  public static final int MAX_BYTES = 256 * 1024;

  /** Half of what fits, since ids do not fall evenly on the parts of a revocation. */
  private static final int IDS_PER_PART = 4096;

  private static final int REVOKE = 1;
  private static final int VOUCH = 2;
  private static final int REINSTATE = 3;

  /** What a revoked device is asked to do with its spaces. */
  public enum Erase {
    NO,
    UNLESS_UNSENT,
    ALWAYS
  }

  /** What an entry says. */
  public sealed interface Content {}

  /**
   * Shuts a device out, and with it the certificates and spaces that it made and that are not kept.
   * A long list is split by id over several entries, each of which speaks only of its own share.
   */
  public record Revoke(PublicKey device, Erase erase, int part, int parts, List<Hash> kept)
      implements Content {
    /** As many as it takes to keep these certificates and spaces. */
    public static List<Revoke> keeping(PublicKey device, Erase erase, Collection<Hash> kept) {
      int parts = kept.size() / IDS_PER_PART + 1;
      List<Revoke> all = new ArrayList<>();
      for (int part = 0; part < parts; part++) {
        all.add(new Revoke(device, erase, part, parts, new ArrayList<>()));
      }
      new TreeSet<>(kept).forEach(id -> all.get(partOf(id, parts)).kept.add(id));
      return all;
    }

    /**
     * Revokes nobody, but reports that the device's credential is cut, which only those who hold
     * the directory can see. It is marked late, so that version 0.2.0 also only withholds keys.
     */
    public static Revoke report(PublicKey device) {
      return new Revoke(device, Erase.NO, 0, 1, List.of(Hash.ZERO));
    }

    /** A short one for removals to cite, whose share of the ids is as good as empty. */
    public static Revoke brief(PublicKey device) {
      return new Revoke(device, Erase.NO, 0, Integer.MAX_VALUE, List.of());
    }

    boolean isReport() {
      return kept.equals(List.of(Hash.ZERO));
    }

    boolean cuts(Hash made) {
      return partOf(made, parts) == part && Collections.binarySearch(kept, made) < 0;
    }

    private static int partOf(Hash id, int parts) {
      return (int) ((id.longAt(0) >>> 1) % parts);
    }
  }

  /** Stands in for a space's founder, or dismisses a late entry, or all of one issuer's term. */
  public record Vouch(Hash subject) implements Content {}

  /** Annuls revocations of a device. Only the recovery key may sign it. */
  public record Reinstate(PublicKey device, List<Hash> revocations) implements Content {}

  /**
   * A notice of moving, which only the recovery key may sign. See {@link Relocations}.
   *
   * @param from the map under which the former cluster's old signatures are checked
   * @param endsWord whether former clusters' receipts now count only against the decisions that
   *     they have dated. Being in the notice, that changes no verdict when the level is raised.
   */
  public record Relocate(int number, ClusterMap from, ClusterMap to, boolean endsWord)
      implements Content {
    /** As version 0.6.0 signs it. */
    public Relocate(int number, ClusterMap from, ClusterMap to) {
      this(number, from, to, false);
    }
  }

  /** Where devices ask for notices of moving. Only the recovery key may sign it. */
  public record Seeds(int number, List<String> addresses) implements Content {}

  private final byte[] encoded;
  private final Hash id;
  private final boolean late;
  private final int sequence;
  private final Credential credential;
  private final PublicKey issuer;
  private final Content content;

  /** Parses an entry without checking its signatures. */
  public RevocationEntry(Organization organization, byte[] encoded) {
    check(encoded.length <= MAX_BYTES, "a revocation is larger than 256 KiB");
    PublicKey root = organization.recovery().id();
    Decoder in = new Decoder(encoded);
    this.encoded = encoded;
    this.late = in.varint(1) == 1;
    this.sequence = in.varint(Integer.MAX_VALUE);
    this.credential = Credential.decode(in.bytes());
    this.issuer = credential.holder(root);
    this.content = decode(in);
    this.id = idOf(root, encoded, in.skip(PublicKey.SIGNATURE_BYTES));
    in.finish();
    check(credential.isAdministrator(), "only an administrator may revoke");
    check(
        !(content instanceof Revoke revoke && revoke.device.equals(root)),
        "the recovery key cannot be revoked");
    check(
        !takesRecoveryKey() || issuer.equals(root), "only the recovery key may reinstate or move");
  }

  /**
   * Signs an entry.
   *
   * @param sequence how many entries its issuer knows of, so that new ones tend to sort last
   */
  public static RevocationEntry sign(
      Organization organization,
      Signer issuer,
      Credential credential,
      int sequence,
      Content content) {
    int late = content instanceof Revoke revoke && revoke.isReport() ? 1 : 0;
    Encoder out = new Encoder().varint(late).varint(sequence).bytes(credential.encode());
    encode(content, out);
    Hash id = idOf(organization.recovery().id(), out.toBytes(), out.size());
    return new RevocationEntry(organization, out.raw(issuer.sign(id)).toBytes());
  }

  /** Throws {@link FormatException} unless an administrator of the organization signed it. */
  public void verify(Organization organization, Verifier verifier) {
    organization.authenticate(credential.encode(), verifier);
    byte[] signature =
        Arrays.copyOfRange(encoded, encoded.length - PublicKey.SIGNATURE_BYTES, encoded.length);
    check(verifier.signed(issuer, id, signature), "a revocation has a bad signature");
  }

  /** The first byte says whether it is late, which is not for its issuer to sign. */
  private static Hash idOf(PublicKey root, byte[] encoded, int end) {
    return Domain.REVOCATION.begin().id(root).raw(encoded, 1, end - 1).hash();
  }

  @SuppressWarnings("EnumOrdinal") // The order is fixed by the format.
  private static void encode(Content content, Encoder out) {
    if (content instanceof Revoke revoke) {
      out.u8(REVOKE).id(revoke.device).varint(revoke.erase.ordinal());
      out.varint(revoke.part).varint(revoke.parts).ids(revoke.kept);
    } else if (content instanceof Vouch vouch) {
      out.u8(VOUCH).id(vouch.subject);
    } else if (content instanceof Reinstate reinstate) {
      out.u8(REINSTATE).id(reinstate.device).ids(reinstate.revocations);
    } else {
      encode(RelocationCodec.wrap(content), out);
    }
  }

  private static Content decode(Decoder in) {
    return switch (in.u8()) {
      case REVOKE -> decodeRevoke(in);
      case VOUCH -> new Vouch(in.hash());
      case REINSTATE -> RelocationCodec.unwrap(new Reinstate(in.publicKey(), in.hashes()));
      default ->
          throw new FormatException("a revocation is of an unknown kind; is this build old?");
    };
  }

  private static Revoke decodeRevoke(Decoder in) {
    PublicKey device = in.publicKey();
    Erase erase = Erase.values()[in.varint(Erase.values().length - 1)];
    int part = in.varint(Integer.MAX_VALUE);
    int parts = in.varint(Integer.MAX_VALUE);
    check(part < parts, "a revocation's part is out of range");
    return new Revoke(device, erase, part, parts, in.sortedHashes());
  }

  RevocationEntry asLate(Organization organization) {
    byte[] marked = encoded.clone();
    marked[0] = 1;
    return new RevocationEntry(organization, marked);
  }

  /** Whether it arrived after its issuer was shut out. It is then not in force. */
  public boolean isLate() {
    return late;
  }

  /** If so it cannot be late, and anyone may bring it. */
  public boolean takesRecoveryKey() {
    return content instanceof Reinstate || content instanceof Relocate || content instanceof Seeds;
  }

  public Hash id() {
    return id;
  }

  public byte[] encoded() {
    return encoded;
  }

  public PublicKey issuer() {
    return issuer;
  }

  public Content content() {
    return content;
  }

  int sequence() {
    return sequence;
  }

  Credential credential() {
    return credential;
  }
}
