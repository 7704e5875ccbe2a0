package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.client.NoSuchAttachmentException;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.attachments.Originals;
import org.blindrelay.client.documents.changes.Seals;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.client.issue.Content;
import org.blindrelay.client.issue.CopyOutline;
import org.blindrelay.client.issue.Disclosure;
import org.blindrelay.client.issue.Evidence;
import org.blindrelay.client.issue.IssuedPage;
import org.blindrelay.client.issue.KeptOpen;
import org.blindrelay.client.issue.Shown;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.sync.SyncHost;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.io.DigestOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A version that is signed, or about to be. It needs no lock.
 *
 * @param files its attachments' references, in order of name
 */
record FixedVersion(
    JsonObject value, Map<String, byte[]> files, Documents documents, SyncHost host, Hash space) {

  /** In Base64, and then again in a mail, they stay under 25 MB. */
  private static final long MAX_WHOLE_BYTES = 12_000_000;

  Hash digest() {
    return Seals.versionOf(Json.print(value), files);
  }

  List<Form.Problem> problems() {
    return forms().of(value).map(form -> form.check(value, files.keySet())).orElse(List.of());
  }

  @Nullable Form form() {
    return forms().of(value).orElse(null);
  }

  Disclosure disclosure() {
    return new Disclosure(value, form(), files.keySet());
  }

  List<String> otherKeys() {
    return disclosure().withheld();
  }

  /** Whether the whole file would show what its form withholds, or be too large to mail. */
  boolean needsCopy() {
    Form form = form();
    return (form != null
            && FormParser.all(form.fields())
                .anyMatch(field -> field.marks().internal() || field.marks().finding()))
        || !otherKeys().isEmpty()
        || files.keySet().stream().mapToLong(name -> file(name).content().bytes()).sum()
            > MAX_WHOLE_BYTES;
  }

  /** The attachments that are not on this device. */
  List<String> absent() {
    return files.keySet().stream()
        .filter(name -> !store().isDownloaded(file(name)))
        .collect(toList());
  }

  /** Whether all that the customer's copy shows is on this device. */
  boolean hasCopy(Shown copy) {
    return inCopy(copy).values().stream().allMatch(store()::isDownloaded);
  }

  /** Reads every attachment. */
  Content content() {
    Map<String, Attachment> all = new LinkedHashMap<>();
    files.keySet().forEach(name -> all.put(name, file(name)));
    Form form = form();
    return contentOf(value, form == null ? "" : form.schema(), all);
  }

  /** That of the customer's copy. It reads only previews and small files. */
  Content copy(Shown copy) {
    List<IssuedReport.Original> originals = new ArrayList<>();
    filesOf(copy).forEach((name, reference) -> originals.add(Originals.describe(name, reference)));
    return contentOf(
        copy.value(),
        new CopyOutline(copy.form(), originals, copy.hasPaths()).encode(),
        inCopy(copy));
  }

  private Content contentOf(JsonObject shown, String schema, Map<String, Attachment> embedded) {
    List<Content.Attached> attached = new ArrayList<>();
    embedded.forEach(
        (name, file) -> {
          DigestOutputStream digest = new DigestOutputStream(new SHA256Digest());
          long size = store().read(name, file, digest);
          attached.add(new Content.Attached(name, size, Hash.fromBytes(digest.getDigest())));
        });
    return new Content(host.verifiedStore().organization(), Json.print(shown), schema, attached);
  }

  private Map<String, byte[]> filesOf(Shown copy) {
    Map<String, byte[]> disclosed = new LinkedHashMap<>(files);
    disclosed.keySet().retainAll(copy.files());
    return disclosed;
  }

  /** What stands for each attachment in the customer's copy: a small one itself, or its preview. */
  Map<String, Attachment> inCopy(Shown copy) {
    Map<String, Attachment> shown = new LinkedHashMap<>();
    for (String name : filesOf(copy).keySet()) {
      Attachment file = file(name);
      if (file.preview() != null) {
        shown.put(name, file.preview());
      } else if (file.content().bytes() <= Document.MAX_PREVIEW_BYTES) {
        shown.put(name, file);
      }
    }
    return shown;
  }

  void issueOriginals(Shown copy, OutputStream out) throws IOException {
    Map<String, byte[]> disclosed = filesOf(copy);
    disclosed.keySet().forEach(name -> store().requireDownloaded(name, file(name)));
    Originals.write(disclosed, this::attachment, out);
  }

  Attachment file(String name) {
    try {
      return Attachment.decode(requireNonNull(files.get(name)));
    } catch (FormatException e) {
      throw AttachmentStore.malformed(name, e);
    }
  }

  private AttachmentStore store() {
    return new AttachmentStore(documents, host, space);
  }

  long attachment(String name, OutputStream out) {
    byte[] reference = files.get(Attachments.listed(name));
    if (reference == null) {
      throw new NoSuchAttachmentException(
          "the signed version has no attachment '" + name + "'; it has " + files.keySet());
    }
    return store().read(name, Attachment.decode(reference), out);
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

  /** Takes a sign-off, or its {@link Seals.Entry#copy} and what that seals. */
  void issue(Seals.Entry signOff, @Nullable Shown copy, SignOffs.Layout layout, OutputStream target)
      throws IOException {
    Content content = copy != null ? copy(copy) : content();
    Function<String, @Nullable Attachment> embedded = copy != null ? inCopy(copy)::get : this::file;
    Evidence evidence = documents.locked(host, () -> evidence(signOff, content));
    OutputStream out = new KeptOpen(target);
    IssuedPage.Embedder embedder =
        file -> {
          try (OutputStream base64 = Base64.getEncoder().wrap(out)) {
            store().read(file.name(), requireNonNull(embedded.apply(file.name())), base64);
          }
        };
    IssuedPage.draw(evidence, layout, out, embedder);
    out.flush();
  }

  private StoredForms forms() {
    return new StoredForms(documents, host, space);
  }
}
