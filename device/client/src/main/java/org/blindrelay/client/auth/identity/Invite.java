package org.blindrelay.client.auth.identity;

import static org.blindrelay.format.FormatException.check;

import org.blindrelay.access.Credential;
import org.blindrelay.access.JsonForm;
import org.blindrelay.access.Organization;
import org.blindrelay.client.names.Fingerprint;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Verifier;

/**
 * An administrator's signed answer to an enrolment request. It holds no secret.
 *
 * @param clusterJson empty if the administrator had pinned no cluster yet
 * @param foundingLevel the format level at which the organization was founded
 */
public record Invite(
    Organization organization,
    Credential credential,
    String clusterJson,
    FormatLevel foundingLevel) {
  private static final String KIND = "invite";

  /** Reads an invite, and checks that the administrator who issued its credential signed it. */
  public static Invite fromJson(String json) {
    JsonForm form = JsonForm.parse(KIND, json);
    Invite invite =
        new Invite(
            Organization.fromJson(form.text("organization")),
            Credential.decode(form.bytes("credential")),
            form.text("cluster"),
            form.level());
    PublicKey issuer = invite.credential.issuer(invite.organization.recovery().id());
    check(
        issuer.signed(invite.digest(), form.bytes("signature")),
        "the invite was changed after it was made. Ask the administrator for another.");
    return invite;
  }

  public String toJson(Signer issuer) {
    return JsonForm.of(KIND)
        .at(foundingLevel)
        .with("organization", organization.toJson())
        .with("credential", credential.encode())
        .with("cluster", clusterJson)
        .with("signature", issuer.sign(digest()))
        .print();
  }

  /** The device that is invited. */
  public PublicKey device() {
    return organization.authenticate(credential.encode(), new Verifier());
  }

  /** Covers the organization, the cluster, the invited device and who vouches for it. */
  public String fingerprint() {
    return Fingerprint.of(digest());
  }

  private Hash digest() {
    Encoder out = organization.encode(Domain.ENROLMENT.begin().string(KIND));
    out.bytes(credential.encode()).string(clusterJson);
    return (foundingLevel == FormatLevel.OLDEST ? out : out.u8(foundingLevel.number())).hash();
  }
}
