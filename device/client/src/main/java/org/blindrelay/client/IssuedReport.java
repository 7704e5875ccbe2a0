package org.blindrelay.client;

import com.google.gson.JsonObject;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import org.blindrelay.access.Organization;
import org.blindrelay.client.issue.IssuedReader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * An issued file that has been checked, with no device. All that it shows was signed by a device
 * that the organization had made an approver or admin of the space.
 *
 * <p>The signer's name and the time are the signer's word. A file cannot tell whether the report
 * was amended afterwards, or whether its signer had lost the right, so ask {@link #revokedIn} too.
 *
 * @param organization the root of trust that the file names; compare it with your own
 * @param seal names the sign-off, as the file prints it
 * @param grantors the admins on whose word the signer's right rests, from the space's founder on
 */
public record IssuedReport(
    Organization organization,
    Hash space,
    String document,
    Hash seal,
    String signer,
    PublicKey device,
    List<PublicKey> grantors,
    Instant signedAt,
    String reason,
    JsonObject value,
    List<String> attachments) {
  /** Checks what {@link SignOffs#issue} wrote, and throws if any byte of it was changed. */
  public static IssuedReport verify(InputStream file) {
    return new IssuedReader(file).read();
  }

  /**
   * Those of its signer and grantors that the organization's {@linkplain Device#organizationJson
   * public file} calls revoked. With any, a thief could have made it: have it issued again, and
   * compare.
   */
  public List<PublicKey> revokedIn(String organizationJson) {
    List<PublicKey> revoked = Organization.revokedIn(organizationJson);
    revoked.removeIf(each -> !each.equals(device) && !grantors.contains(each));
    return revoked;
  }
}
