package org.blindrelay.client.issue;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;

/**
 * All that a signed version shows, with nothing of its past.
 *
 * @param schema that of its form, or nothing if it names none
 */
public record Content(
    Organization organization, String json, String schema, List<Attached> attachments) {
  /** A file, by the SHA-256 of its bytes. */
  public record Attached(String name, long size, Hash digest) {}

  public Hash digest() {
    return write(Domain.SEALED_CONTENT.begin()).hash();
  }

  Encoder write(Encoder out) {
    organization.encode(out).string(json).string(schema).varint(attachments.size());
    attachments.forEach(file -> out.string(file.name).varint(file.size).id(file.digest));
    return out;
  }

  static Content read(Decoder in) {
    Content content =
        new Content(Organization.decode(in), in.string(), in.string(), new ArrayList<>());
    for (int left = in.count(); left > 0; left--) {
      content.attachments.add(new Attached(in.string(), in.varint(), in.hash()));
    }
    return content;
  }
}
