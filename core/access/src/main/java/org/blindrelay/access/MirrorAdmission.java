package org.blindrelay.access;

import org.blindrelay.format.Domain;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;

/**
 * An administrator's word that a mirror may copy all of the organization's ciphertext.
 *
 * <p>The credential is an ordinary one, so the revocation list withdraws it. But its holder is a
 * hash of the mirror's key, for which nobody can sign. So a mirror cannot act as a device, and no
 * device's credential opens a mirror's link.
 *
 * @param clusterJson the cluster that the administrator had pinned
 */
public record MirrorAdmission(
    Organization organization, Credential credential, String clusterJson) {
  private static final String KIND = "mirror admission";

  /** What stands for the mirror with this key, in its credential and in a revocation. */
  public static PublicKey idOf(PublicKey key) {
    return PublicKey.fromBytes(Domain.MIRROR.begin().id(key).hash().toBytes());
  }

  /** Throws {@link FormatException} unless the organization that it names has issued it. */
  public static MirrorAdmission fromJson(String json) {
    JsonForm form = JsonForm.parse(KIND, json);
    Organization organization = Organization.fromJson(form.text("organization"));
    organization.authenticate(form.bytes("credential"), new Verifier());
    return new MirrorAdmission(
        organization, Credential.decode(form.bytes("credential")), form.text("cluster"));
  }

  public String toJson() {
    return JsonForm.of(KIND)
        .with("organization", organization.toJson())
        .with("credential", credential.encode())
        .with("cluster", clusterJson)
        .print();
  }

  public boolean isFor(PublicKey key) {
    return credential.holder(organization.recovery().id()).equals(idOf(key));
  }
}
