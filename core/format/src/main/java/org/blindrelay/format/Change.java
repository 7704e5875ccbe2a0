package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.List;

/** One encrypted edit to one document. Its id is the hash of everything here. */
public final class Change {
  public static final int NONCE_BYTES = 12;
  public static final int MAX_DEPENDENCIES = 64;

  /** Leaves room in a bundle for its header and for the ids of an attachment's parts. */
  public static final int MAX_CIPHERTEXT_BYTES = 192 * 1024;

  /** What {@link #start} writes. */
  static final int START_BYTES = 1 + Hash.BYTES + Topic.BYTES;

  static final String OUT_OF_ORDER = "a change's dependencies are not in order";

  private final ChangeContext context;
  private final Topic document;
  private final List<Hash> dependencies;
  private final byte[] nonce;
  private final byte[] ciphertext;
  private final Hash id;

  /** Takes ownership of the arrays. The dependencies must be in ascending order. */
  public Change(
      ChangeContext context,
      Topic document,
      List<Hash> dependencies,
      byte[] nonce,
      byte[] ciphertext) {
    this(
        context,
        document,
        dependencies,
        nonce,
        ciphertext,
        header(new Encoder(256 + ciphertext.length), context, document, dependencies)
            .raw(nonce)
            .raw(ciphertext)
            .hash());
    checkDocument(document);
    checkLimits(dependencies.size(), ciphertext.length);
    for (int i = 1; i < dependencies.size(); i++) {
      check(dependencies.get(i - 1).compareTo(dependencies.get(i)) < 0, OUT_OF_ORDER);
    }
    check(nonce.length == NONCE_BYTES, "a nonce must have 12 bytes");
  }

  /** For a change that the parser has checked and hashed. */
  Change(
      ChangeContext context,
      Topic document,
      List<Hash> dependencies,
      byte[] nonce,
      byte[] ciphertext,
      Hash id) {
    this.context = context;
    this.document = document;
    this.dependencies = dependencies;
    this.nonce = nonce;
    this.ciphertext = ciphertext;
    this.id = id;
  }

  static void checkDocument(Topic document) {
    check(!document.equals(Topic.ACCESS), "a change names a reserved document id");
  }

  static void checkLimits(int dependencyCount, int ciphertextBytes) {
    check(dependencyCount <= MAX_DEPENDENCIES, "a change has more than 64 dependencies");
    check(ciphertextBytes <= MAX_CIPHERTEXT_BYTES, "a change is larger than 192 KiB");
  }

  /** The bytes that a change's encryption must authenticate. */
  public static byte[] associatedData(
      ChangeContext context, Topic document, List<Hash> dependencies) {
    return header(new Encoder(), context, document, dependencies).toBytes();
  }

  private static Encoder header(
      Encoder out, ChangeContext context, Topic document, List<Hash> dependencies) {
    start(out, context, document).varint(dependencies.size());
    for (int i = 0; i < dependencies.size(); i++) {
      out.id(dependencies.get(i));
    }
    return out;
  }

  /** Writes what an id covers before the dependencies, the nonce and the ciphertext. */
  static Encoder start(Encoder out, ChangeContext context, Topic document) {
    return out.u8(Domain.CHANGE.tag).id(context.digest()).id(document);
  }

  public Hash id() {
    return id;
  }

  public ChangeContext context() {
    return context;
  }

  public Topic document() {
    return document;
  }

  public List<Hash> dependencies() {
    return dependencies;
  }

  /** Callers must not change the array. */
  public byte[] nonce() {
    return nonce;
  }

  /** Callers must not change the array. */
  public byte[] ciphertext() {
    return ciphertext;
  }
}
