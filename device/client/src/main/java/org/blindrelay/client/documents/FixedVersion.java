package org.blindrelay.client.documents;

import com.google.gson.JsonObject;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.Form;
import org.blindrelay.client.NoSuchAttachmentException;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Seals;
import org.blindrelay.client.issue.Content;
import org.blindrelay.client.issue.Evidence;
import org.blindrelay.client.issue.IssuedPage;
import org.blindrelay.client.issue.OtherKeys;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.sync.SyncHost;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.io.DigestOutputStream;

/**
 * A version that is signed, or about to be. It needs no lock.
 *
 * @param files its attachments' references, in order of name
 */
record FixedVersion(
    JsonObject value, Map<String, byte[]> files, Documents documents, SyncHost host, Hash space) {

  Hash digest() {
    return Seals.versionOf(Json.print(value), files);
  }

  List<Form.Problem> problems() {
    return forms().of(value).map(form -> form.check(value, files.keySet())).orElse(List.of());
  }

  List<String> otherKeys() {
    return forms().of(value).map(form -> OtherKeys.in(value, form)).orElse(List.of());
  }

  /** Reads every attachment. */
  Content content() {
    List<Content.Attached> attached = new ArrayList<>();
    for (String name : files.keySet()) {
      DigestOutputStream digest = new DigestOutputStream(new SHA256Digest());
      long size = attachment(name, digest);
      attached.add(new Content.Attached(name, size, Hash.fromBytes(digest.getDigest())));
    }
    String schema = forms().of(value).map(Form::schema).orElse("");
    return new Content(host.verifiedStore().organization(), Json.print(value), schema, attached);
  }

  long attachment(String name, OutputStream out) {
    byte[] reference = files.get(Attachments.listed(name));
    if (reference == null) {
      throw new NoSuchAttachmentException(
          "the signed version has no attachment '" + name + "'; it has " + files.keySet());
    }
    return new AttachmentStore(documents, host, space)
        .read(name, Attachment.decode(reference), out);
  }

  private Evidence evidence(Seals.Entry signOff, Content content) {
    Hash authority = signOff.seal().authority();
    return new Evidence(
        lineOf(authority),
        documents.shared.keyring().approvals().appointmentIn(space, authority),
        signOff.signed(),
        content,
        signOff.others().stream()
            .map(other -> new Evidence.Other(other, lineOf(other.grant())))
            .collect(Collectors.toList()));
  }

  /** From the founding record on. */
  private List<byte[]> lineOf(Hash grant) {
    SpaceAccess access = host.verifiedStore().access(space);
    if (!access.has(grant)) {
      throw new BlindrelayException("a grant of the signer's has not arrived; sync to get it");
    }
    List<byte[]> line = new ArrayList<>();
    for (AccessRecord record : access.lineOf(grant)) {
      byte[] body = host.verifiedStore().store().space(space).body(record.id());
      if (body == null) {
        throw new BlindrelayException("an access record is damaged here; sync to repair it");
      }
      line.add(0, body);
    }
    return line;
  }

  void issue(Seals.Entry signOff, SignOffs.Layout layout, OutputStream target) throws IOException {
    Content content = content();
    Evidence evidence = documents.locked(host, () -> evidence(signOff, content));
    OutputStream out =
        new BufferedOutputStream(target) {
          /** Only closing the Base64 stream writes its last bytes. */
          @Override
          public void close() {}
        };
    IssuedPage.Embedder embedder =
        file -> {
          try (OutputStream base64 = Base64.getEncoder().wrap(out)) {
            attachment(file.name(), base64);
          }
        };
    IssuedPage.draw(evidence, layout, out, embedder);
    out.flush();
  }

  private StoredForms forms() {
    return new StoredForms(documents, host, space);
  }
}
