package org.blindrelay.client.documents.attachments;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.Document;
import org.blindrelay.client.documents.changes.Blob;
import org.blindrelay.client.documents.changes.UnsealedAttachment;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.secrets.ChunkCipher;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.jspecify.annotations.Nullable;

/**
 * What a document holds of an attached file: a key of its own, and where its chunks are.
 *
 * @param hasHeader false if it was attached before 0.4.0, and so is saved with its change
 */
public record Attachment(
    ChunkCipher cipher, Blob content, boolean hasHeader, @Nullable Attachment preview) {
  public Attachment(ChunkCipher cipher, Blob content) {
    this(cipher, content, true, null);
  }

  public Attachment withPreview(Attachment small) {
    return new Attachment(cipher, content, true, small);
  }

  /** The preview comes first. Each is stored, sent and evicted by itself. */
  public List<Attachment> withItsPreview() {
    return preview == null ? List.of(this) : List.of(preview, this);
  }

  /** Its roots, as {@link UnsealedAttachment#of} reads them. */
  public List<Hash> parts() {
    List<Hash> parts = new ArrayList<>(content.roots());
    if (preview != null) {
      parts.add(UnsealedAttachment.PREVIEW_FOLLOWS);
      parts.addAll(preview.content.roots());
    }
    return parts;
  }

  public Hash contentId() {
    return AttachmentIndex.contentOf(content.roots());
  }

  public byte[] encode() {
    Encoder out = encodeFile(new Encoder()).u8(preview == null ? 0 : 1);
    return (preview == null ? out : preview.encodeFile(out)).toBytes();
  }

  private Encoder encodeFile(Encoder out) {
    return content.encode(out.raw(cipher.exportSecretBytes()));
  }

  public static Attachment decode(byte[] reference) {
    Decoder in = new Decoder(reference);
    Attachment file = decodeFile(in);
    boolean hasHeader = in.remaining() > 0;
    Attachment preview = hasHeader && in.varint(1) == 1 ? decodeFile(in) : null;
    in.finish();
    FormatException.check(
        preview == null || preview.content.bytes() <= Document.MAX_PREVIEW_BYTES,
        "its preview is too large");
    return new Attachment(file.cipher, file.content, hasHeader, preview);
  }

  public static @Nullable Attachment decodeOrNull(byte[] reference) {
    try {
      return decode(reference);
    } catch (FormatException e) {
      return null; // Reading it says so.
    }
  }

  private static Attachment decodeFile(Decoder in) {
    return new Attachment(
        ChunkCipher.fromSecretBytes(in.raw(ChunkCipher.KEY_BYTES)), Blob.decode(in));
  }
}
