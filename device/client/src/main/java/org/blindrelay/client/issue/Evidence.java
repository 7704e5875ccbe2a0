package org.blindrelay.client.issue;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Verifier;

/**
 * The data from which an issued file is drawn.
 *
 * @param grants the space's founding record, and each grant on the way to the signer's
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Evidence(List<byte[]> grants, byte[] signedSeal, Content content) {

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
    check(last != null && last.gives(seal.device(), Role.APPROVER), "its signer was no approver");
    return seal;
  }

  byte[] encode() {
    Encoder out = new Encoder().varint(grants.size());
    grants.forEach(out::bytes);
    return content.write(out.bytes(signedSeal)).toBytes();
  }

  static Evidence decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);

    List<byte[]> grants = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      grants.add(in.bytes());
    }
    Evidence evidence = new Evidence(grants, in.bytes(), Content.read(in));
    in.finish();
    return evidence;
  }
}
