package org.blindrelay.client.issue;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Verifier;
import org.jspecify.annotations.Nullable;

/**
 * The data from which an issued file is drawn.
 *
 * @param grants the space's founding record, and each grant on the way to the seal's authority
 * @param appointment what that authority holds sealed, unless it is an admin's grant
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Evidence(
    List<byte[]> grants,
    @Nullable Appointment appointment,
    byte[] signedSeal,
    Content content,
    List<Other> others) {
  /** Another grant of the signer's, with those on the way to it. */
  public record Other(OtherGrant word, List<byte[]> grants) {}

  /** Throws {@link FormatException} unless an approver of the organization signed the content. */
  Seal verify() {
    Seal seal = Seal.verify(signedSeal);
    check(seal.content().equals(content.digest()), "it is not what was signed");
    AccessRecord cited = lastOf(grants, seal);
    check(
        cited.id().equals(seal.authority()) && entitles(cited, seal), "its signer was no approver");
    for (Other other : others) {
      other.word.verify(seal);
      AccessRecord last = lastOf(other.grants, seal);
      check(
          appointment == null
              && last.id().equals(other.word.grant())
              && last.gives(seal.device(), Role.ADMIN),
          "its signer was no admin");
    }
    return seal;
  }

  /** Throws unless each of these was made by right of the one before it. */
  private AccessRecord lastOf(List<byte[]> line, Seal seal) {
    Verifier verifier = new Verifier();
    AccessRecord last = null;
    for (byte[] encoded : line) {
      if (!(verifier.verify(seal.space(), encoded).item() instanceof Statement statement)) {
        throw new FormatException("a grant is none");
      }
      AccessRecord grant = new AccessRecord(statement);
      if (last == null) {
        check(grant.founds(), "the founding record is missing");
        new SpaceAccess(content.organization(), seal.space()).check(statement, verifier);
      } else {
        check(
            grant.authority().equals(last.id()) && last.gives(grant.author(), Role.ADMIN),
            "a grant was not made by an admin");
      }
      last = grant;
    }
    if (last == null) {
      throw new FormatException("the founding record is missing");
    }
    return last;
  }

  /** Those of the cited grant, and then of each other. Call it once it is verified. */
  List<Map<Hash, PublicKey>> grantors(Hash space) {
    List<Map<Hash, PublicKey>> all = new ArrayList<>(List.of(authorsOf(grants, space)));
    others.forEach(other -> all.add(authorsOf(other.grants, space)));
    return all;
  }

  private static Map<Hash, PublicKey> authorsOf(List<byte[]> line, Hash space) {
    Map<Hash, PublicKey> authors = new LinkedHashMap<>();
    for (byte[] encoded : line) {
      Statement grant = (Statement) Item.parseStored(space, encoded);
      authors.put(grant.id(), grant.author());
    }
    return authors;
  }

  /** Call it once it is verified. */
  Map<Hash, PublicKey> certifiers(Hash space) {
    AccessRecord founding = new AccessRecord((Statement) Item.parseStored(space, grants.get(0)));
    return Credential.decode(((Action.Found) founding.action()).credential())
        .issuers(content.organization().recovery().id());
  }

  private boolean entitles(AccessRecord authority, Seal seal) {
    return appointment == null
        ? authority.gives(seal.device(), Role.ADMIN)
        : appointment.isIn(authority)
            && !appointment.withdrawn()
            && appointment.device().equals(seal.device())
            && appointment.name().equals(seal.signer());
  }

  byte[] encode() {
    Encoder out = writeLine(grants, new Encoder());
    out.u8(appointment == null ? 0 : 1)
        .raw(appointment == null ? new byte[0] : appointment.encode());
    content.write(out.bytes(signedSeal));
    others.forEach(other -> writeLine(other.grants, other.word.write(out)));
    return out.toBytes();
  }

  static Evidence decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    List<byte[]> grants = readLine(in);
    Appointment appointment = in.varint(1) == 0 ? null : Appointment.decode(in);
    byte[] seal = in.bytes();
    Content content = Content.read(in);
    List<Other> others = new ArrayList<>();
    while (in.remaining() > 0) {
      others.add(new Other(OtherGrant.read(in), readLine(in)));
    }
    return new Evidence(grants, appointment, seal, content, others);
  }

  private static Encoder writeLine(List<byte[]> line, Encoder out) {
    out.varint(line.size());
    line.forEach(out::bytes);
    return out;
  }

  private static List<byte[]> readLine(Decoder in) {
    List<byte[]> line = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      line.add(in.bytes());
    }
    return line;
  }
}
