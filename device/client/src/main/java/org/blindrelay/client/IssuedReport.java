package org.blindrelay.client;

import com.google.gson.JsonObject;
import java.io.InputStream;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.Organization;
import org.blindrelay.access.PublicFile;
import org.blindrelay.client.issue.IssuedReader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * An issued file that has been checked, with no device. All that it shows was signed by a device
 * that the organization had made an approver or admin of the space.
 *
 * <p>The signer's name and the time are the signer's word. A file cannot tell whether the report
 * was amended afterwards, or whether its signer had lost the right, so ask {@link #disownedBy} too.
 *
 * @param organization the root of trust that the file names; compare it with your own
 * @param seal names the sign-off, as the file prints it
 * @param grantors the records on which the signer's right rests, in order from the founding, each
 *     with its author
 * @param certifiers the certificates that made the space's founder an administrator, each with its
 *     issuer
 */
public record IssuedReport(
    Organization organization,
    Hash space,
    String document,
    Hash seal,
    String signer,
    PublicKey device,
    Map<Hash, PublicKey> grantors,
    Map<Hash, PublicKey> certifiers,
    Instant signedAt,
    String reason,
    JsonObject value,
    List<String> attachments) {
  /** Checks what {@link SignOffs#issue} wrote, and throws if any byte of it was changed. */
  public static IssuedReport verify(InputStream file) {
    return new IssuedReader(file).read();
  }

  /**
   * Those of its signer, grantors and certifiers that the organization has revoked, without
   * upholding their part in this report. With any, a thief could have made it.
   */
  public List<PublicKey> disownedBy(PublicFile file) {
    Set<PublicKey> disowned = new TreeSet<>();
    Map<Hash, PublicKey> chain = new LinkedHashMap<>(grantors);
    chain.put(seal, device);
    Hash authority = Hash.ZERO;
    for (Map.Entry<Hash, PublicKey> signed : chain.entrySet()) {
      PublicKey author = signed.getValue();
      if (file.disowns(author, signed.getKey(), authority)
          && file.disowns(author, PublicFile.partOf(author, seal))) {
        disowned.add(author);
      }
      authority = signed.getKey();
    }
    disowned.addAll(file.disownedCertifiers(space, certifiers));
    return List.copyOf(disowned);
  }
}
