package org.blindrelay.client;

import com.google.gson.JsonObject;
import java.io.InputStream;
import java.util.List;
import org.blindrelay.access.Organization;
import org.blindrelay.access.PublicFile;
import org.blindrelay.client.documents.history.ExportReader;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * An exported history that has been checked, with no device and no key but those in the file.
 *
 * <p>Each revision was signed by a device that the organization let write to the space, and the
 * value is what they merge to. That the history is the latest, which changes are held, the
 * replicas' times and the devices' names rest on the word of the exporter, a member who signed the
 * file.
 *
 * @param organization the root of trust that it was checked against
 * @param disputed the pointers of its conflicts. A text or list there may be a mix that nobody
 *     wrote.
 */
public record VerifiedHistory(
    Organization organization,
    Hash space,
    String document,
    PublicKey exporter,
    List<Revision> revisions,
    List<Hash> heads,
    JsonObject value,
    boolean deleted,
    List<String> disputed) {

  /**
   * Checks what {@link Document#exportHistory} wrote. It throws unless all of it is sound and of
   * this organization, or if a revoked device could have forged any of it.
   */
  public static VerifiedHistory read(InputStream export, PublicFile organization) {
    return new ExportReader(export, organization).read();
  }
}
