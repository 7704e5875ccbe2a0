package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * The item that stands for one attachment in a space's log. A replica holds it only together with
 * all its parts, so its receipts are the attachment's. No item needs it, so none waits for it.
 */
public final class AttachmentHeader implements Item {
  static final byte TAG = 9;

  private static final int MAX_ROOTS = 16;
  private static final int MAX_CONTENT_BYTES = 1 << 30;

  /** The tag, the author, the grant, the document, a flag, the size, a count and the signature. */
  private static final int FIXED_BYTES =
      2 + 2 * Hash.BYTES + Topic.BYTES + Integer.BYTES + 1 + PublicKey.SIGNATURE_BYTES;

  private final Hash space;
  private final Hash id;
  private final PublicKey author;
  private final Hash grant;
  private final Topic document;
  private final boolean isPreview;
  private final int contentBytes;
  private final List<Hash> roots;
  private final byte[] encoded;
  final boolean signedHere;

  private AttachmentHeader(Hash space, byte[] encoded, boolean signedHere) {
    Decoder in = new Decoder(encoded);
    in.skip(1);
    this.author = in.publicKey();
    this.grant = in.hash();
    this.document = in.topic();
    this.isPreview = in.varint(1) == 1;
    this.contentBytes = (int) in.fixed(Integer.BYTES);
    this.roots = in.sortedHashes();
    int signedBytes = in.skip(PublicKey.SIGNATURE_BYTES);
    in.finish();
    check(
        !roots.isEmpty()
            && roots.size() <= MAX_ROOTS
            && contentBytes > 0
            && contentBytes <= MAX_CONTENT_BYTES,
        "an attachment's header has an impossible size");
    check(!document.equals(Topic.ACCESS), "an attachment names a reserved document id");
    this.space = space;
    this.id = idOf(space, encoded, signedBytes);
    this.encoded = encoded;
    this.signedHere = signedHere;
  }

  static AttachmentHeader decode(Hash space, byte[] encoded) {
    return new AttachmentHeader(space, encoded, false);
  }

  public static AttachmentHeader sign(
      ChangeContext context,
      Signer author,
      Topic document,
      boolean isPreview,
      int contentBytes,
      Collection<Hash> roots) {
    Unsigned header =
        new Unsigned(author.publicKey(), context.grant(), document, isPreview, contentBytes, roots);
    byte[] encoded = header.encode().raw(author.sign(header.id(context.space()))).toBytes();
    return new AttachmentHeader(context.space(), encoded, true);
  }

  /** All that a header's id depends on, so that a device that has a file can ask for its header. */
  public record Unsigned(
      PublicKey author,
      Hash grant,
      Topic document,
      boolean isPreview,
      int contentBytes,
      Collection<Hash> roots) {
    public Hash id(Hash space) {
      byte[] signed = encode().toBytes();
      return idOf(space, signed, signed.length);
    }

    private Encoder encode() {
      Encoder out = new Encoder().u8(TAG).id(author).id(grant).id(document).u8(isPreview ? 1 : 0);
      return out.fixed(contentBytes, Integer.BYTES).ids(new TreeSet<>(roots));
    }
  }

  /** Tells a header by its entry in a log. Every bundle or record with as many parts is longer. */
  public static boolean hasSize(int bytes, int partCount) {
    return partCount > 0 && bytes == FIXED_BYTES + partCount * Hash.BYTES;
  }

  /** Whether some header is of that size. Other items may be too. */
  public static boolean mayHaveSize(int bytes) {
    int roots = (bytes - FIXED_BYTES) / Hash.BYTES;
    return roots <= MAX_ROOTS && hasSize(bytes, roots);
  }

  private static Hash idOf(Hash space, byte[] encoded, int length) {
    return Domain.ATTACHMENT.begin().id(space).raw(encoded, 0, length).hash();
  }

  public PublicKey author() {
    return author;
  }

  public Hash grant() {
    return grant;
  }

  public Topic document() {
    return document;
  }

  /** Whether it is a small stand-in for another attachment, and so travels first. */
  public boolean isPreview() {
    return isPreview;
  }

  /** What its author says that its parts come to. */
  public int contentBytes() {
    return contentBytes;
  }

  @Override
  public boolean isContent() {
    return true;
  }

  @Override
  public int attachmentCount() {
    return isPreview ? 0 : 1;
  }

  @Override
  public Hash space() {
    return space;
  }

  @Override
  public Hash id() {
    return id;
  }

  @Override
  public byte[] encoded() {
    return encoded;
  }

  @Override
  public List<Hash> needs() {
    return List.of(grant);
  }

  @Override
  public List<Hash> parts() {
    return roots;
  }

  /** None, since no document's history includes it. */
  @Override
  public List<Topic> topics() {
    return List.of();
  }
}
