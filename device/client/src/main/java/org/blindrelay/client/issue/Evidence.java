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
    List<byte[]> grants, @Nullable Appointment appointment, byte[] signedSeal, Content content) {

  /** Throws {@link FormatException} unless an approver of the organization signed the content. */
  Seal verify() {
    Seal seal = Seal.verify(signedSeal);
    check(seal.content().equals(content.digest()), "it is not what was signed");
    Verifier verifier = new Verifier();
    AccessRecord last = null;
    for (byte[] encoded : grants) {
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
    check(
        last != null && last.id().equals(seal.authority()) && entitles(last, seal),
        "its signer was no approver");
    return seal;
  }

  /** Call it once it is verified. */
  Map<Hash, PublicKey> grantors(Hash space) {
    Map<Hash, PublicKey> authors = new LinkedHashMap<>();
    for (byte[] encoded : grants) {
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
    Encoder out = new Encoder().varint(grants.size());
    grants.forEach(out::bytes);
    out.u8(appointment == null ? 0 : 1)
        .raw(appointment == null ? new byte[0] : appointment.encode());
    return content.write(out.bytes(signedSeal)).toBytes();
  }

  static Evidence decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);

    List<byte[]> grants = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      grants.add(in.bytes());
    }
    Appointment appointment = in.varint(1) == 0 ? null : Appointment.decode(in);
    Evidence evidence = new Evidence(grants, appointment, in.bytes(), Content.read(in));
    in.finish();
    return evidence;
  }
}
