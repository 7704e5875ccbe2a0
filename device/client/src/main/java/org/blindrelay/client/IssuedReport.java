package org.blindrelay.client;

import com.google.gson.JsonObject;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.access.Organization;
import org.blindrelay.access.PublicFile;
import org.blindrelay.client.documents.attachments.Originals;
import org.blindrelay.client.issue.IssuedReader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * An issued file that has been checked, with no device. All that it shows was signed by a device
 * that the organization had made an approver or admin of the space.
 *
 * <p>The signer's name and the time are the signer's word. A file cannot tell whether the report
 * was amended afterwards, or whether its signer had lost the right.
 *
 * @param organization the root of trust that it was checked against
 * @param seal names the sign-off, as the file prints it
 * @param grantors the records on which the signer's right rests, in order from the founding, each
 *     with its author
 * @param otherGrantors the same for each other grant that made the signer an admin. Any one will
 *     do.
 * @param certifiers the certificates that made the space's founder an administrator, each with its
 *     issuer
 * @param originals for a customer's copy, its attachments; otherwise none
 */
public record IssuedReport(
    Organization organization,
    Hash space,
    String document,
    Hash seal,
    String signer,
    PublicKey device,
    Map<Hash, PublicKey> grantors,
    List<Map<Hash, PublicKey>> otherGrantors,
    Map<Hash, PublicKey> certifiers,
    Instant signedAt,
    String reason,
    JsonObject value,
    List<String> attachments,
    List<Original> originals) {

  /** An attachment of which the file has at most a preview, by a hash of its reference. */
  public record Original(String name, long size, Hash commitment) {}

  /**
   * Checks a folder into which {@link SignOffs#issueOriginals} was unpacked. It throws unless that
   * has exactly the {@link #originals}.
   */
  public void verifyOriginals(Path folder) {
    if (originals.isEmpty()) {
      throw new BlindrelayException("this report has no originals apart; check it without any");
    }
    Originals.verify(originals, folder);
  }

  /**
   * Checks what {@link SignOffs#issue} wrote. It throws if any byte of it was changed, if it is of
   * another organization, or if a revoked device could have made it.
   *
   * @param organization as the organization itself gave it out, since anyone can found one of its
   *     name
   */
  public static IssuedReport verify(InputStream file, PublicFile organization) {
    IssuedReport report = new IssuedReader(file).read();
    if (!organization.organization().toJson().equals(report.organization.toJson())) {
      throw new BlindrelayException(
          "the report belongs to another organization than the public file describes");
    }
    List<PublicKey> revoked = report.disownedBy(organization);
    if (!revoked.isEmpty()) {
      throw new BlindrelayException(
          ("the report is unaltered, but the organization has revoked "
                  + (revoked.contains(report.device)
                      ? "the device that signed it"
                      : "an admin's device on which its signer's right rests"))
              + ", and its public file does not uphold this report. Ask them for their newest public file, or about the seal "
              + report.seal);
    }
    return report;
  }

  /**
   * Those of its signer, grantors and certifiers that the organization has revoked, without
   * upholding their part in this report. With any, a thief could have made it.
   */
  public List<PublicKey> disownedBy(PublicFile file) {
    return otherGrantors.stream().anyMatch(line -> disownedAmong(line, file).isEmpty())
        ? List.of()
        : disownedAmong(grantors, file);
  }

  private List<PublicKey> disownedAmong(Map<Hash, PublicKey> line, PublicFile file) {
    Set<PublicKey> disowned = new TreeSet<>();
    Map<Hash, PublicKey> chain = new LinkedHashMap<>(line);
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
