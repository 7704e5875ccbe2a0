package org.blindrelay.client.documents.changes;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * One space's unsealed changes: committed, but not yet signed.
 *
 * <p>They always fit in one bundle, which bounds the cost of loading and of sealing them. Each is
 * in the engine once {@link #append} returns, and leaves in the write that stores its bundle.
 */
public final class OpenBundle {
  /** A commit rewrites the last page, so that sealing has few rows to read and delete. */
  private static final int PAGE_BYTES = 3000;

  /** Bounds what a sync has to sign before it can send any text. */
  private static final int MAX_ATTACHMENTS = 64;

  private final Engine engine;
  private final Hash space;
  private final Signer signer;
  private final Map<Topic, List<Change>> byDocument = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final Encoder page = new Encoder();
  private final List<UnsealedAttachment> attachments = new ArrayList<>();
  private final List<Integer> attachmentBytes = new ArrayList<>();
  private final FormatVersion version;
  private int pageCount;
  private @Nullable BundleBuilder builder;

  OpenBundle(Engine engine, Hash space, Signer signer) {
    this.engine = engine;
    this.space = space;
    this.signer = signer;
    byte[] head = engine.get(PRIVATE, PrivateRow.OPEN_BUNDLE.key(space));
    version = head == null ? FormatVersion.CURRENT : versionOf(head);
    if (head != null) {
      Decoder in = new Decoder(head);
      ChangeContext context = ChangeContext.of(space, signer.publicKey(), in.hash(), in.hash());
      engine.scan(
          PRIVATE,
          PrivateRow.OPEN_PAGE.key(space),
          (key, value) -> {
            loadPage(context, value);
            return true;
          });
    }
    if (head == null ? engine.get(PRIVATE, pageKey(0)) != null : pageCount < pagesNamedBy(head)) {
      throw new DamagedException(
          "Some unsynced edits are missing from this device's store. Run 'device salvage' to keep"
              + " all that can still be read.",
          new FormatException("the pages do not match their head"));
    }
  }

  /** How many pages there should be. A head from before 0.3.0 says only that there is one. */
  public static int pagesNamedBy(byte[] head) {
    Decoder in = new Decoder(head);
    in.skip(2 * Hash.BYTES);
    return in.remaining() > 0 ? in.varint(Integer.MAX_VALUE) : 1;
  }

  /** Since 0.3.0 a head counts the pages, and since 0.4.0 it then names the bundle's kind. */
  private static FormatVersion versionOf(byte[] head) {
    Decoder in = new Decoder(head);
    in.skip(2 * Hash.BYTES);
    if (in.remaining() == 0) {
      return FormatVersion.V0_1;
    }
    in.varint();
    return in.remaining() == 0 ? FormatVersion.V0_3 : FormatVersion.decode(in);
  }

  /** The latest bundle that this device is known to have made in a space. */
  public static @Nullable Hash lastSealed(Engine engine, Hash space) {
    byte[] row = engine.get(PRIVATE, PrivateRow.LAST_BUNDLE.key(space));
    return row == null ? null : Hash.fromBytes(row);
  }

  static Batch putLastSealed(Batch batch, Bundle bundle) {
    byte[] key = PrivateRow.LAST_BUNDLE.key(bundle.space());
    return batch.put(PRIVATE, key, bundle.id().toBytes());
  }

  /** If an earlier release left it, it takes no more, and is sealed as that release would. */
  FormatVersion version() {
    return version;
  }

  int changeCount() {
    return builder == null ? 0 : builder.changeCount();
  }

  boolean hasAttachments() {
    return !attachments.isEmpty();
  }

  /** All changes, oldest first. */
  List<Change> changes() {
    return changes;
  }

  /** One document's changes, oldest first. */
  List<Change> changes(Topic document) {
    return byDocument.getOrDefault(document, List.of());
  }

  /** Commits a change, unless it does not fit with those already here. */
  boolean append(Change change, List<Hash> sources, List<Hash> parts) {
    if (version != FormatVersion.CURRENT
        || attachments.size() >= MAX_ATTACHMENTS
        || !add(change, sources, parts)) {
      return false;
    }
    Batch batch = new Batch();
    if (pageCount == 0 || page.size() + change.ciphertext().length > PAGE_BYTES) {
      pageCount++;
      page.truncate(0);
      Encoder head = new Encoder().id(change.context().grant()).id(change.context().epoch());
      head.varint(pageCount).u8(version.bundleKind());
      batch.put(PRIVATE, PrivateRow.OPEN_BUNDLE.key(space), head.toBytes());
    }
    page.id(change.document()).ids(change.dependencies());
    page.raw(change.nonce()).bytes(change.ciphertext()).ids(sources).ids(parts);
    engine.write(batch.put(PRIVATE, pageKey(pageCount - 1), page.toBytes()));
    return true;
  }

  /** Signs and publishes the changes, if there are any. This object is then spent. */
  void seal(Outbox outbox, VerifiedStore verifiedStore) {
    if (hasHeaders()) {
      // First, so that no crash leaves a change without them. Signing again gives the same ones.
      attachments.forEach(each -> outbox.publish(each.sign(signer, verifiedStore), new Batch()));
    }
    if (builder != null) {
      Bundle bundle = builder.seal(signer, version);
      Batch batch = new Batch().delete(PRIVATE, PrivateRow.OPEN_BUNDLE.key(space));
      for (int i = 0; i < pageCount; i++) {
        batch.delete(PRIVATE, pageKey(i));
      }
      outbox.publish(bundle, putLastSealed(batch, bundle));
    }
  }

  /** A change as a page holds it. */
  public record Stored(Change change, List<Hash> sources, List<Hash> parts) {}

  public static List<Stored> decodePage(ChangeContext context, byte[] page) {
    List<Stored> changes = new ArrayList<>();
    for (Decoder in = new Decoder(page); in.remaining() > 0; ) {
      Change change =
          new Change(context, in.topic(), in.hashes(), in.raw(Change.NONCE_BYTES), in.bytes());
      changes.add(new Stored(change, in.hashes(), in.hashes()));
    }
    return changes;
  }

  private void loadPage(ChangeContext context, byte[] stored) {
    for (Stored each : decodePage(context, stored)) {
      FormatException.check(
          add(each.change, each.sources, each.parts),
          "the unsealed changes do not fit in a bundle");
    }
    pageCount++;
    page.truncate(0).raw(stored);
  }

  /** The parts that its changes name. */
  List<Hash> roots() {
    List<Hash> roots = new ArrayList<>();
    attachments.forEach(each -> roots.addAll(each.roots()));
    return roots;
  }

  void forEachAttachment(VerifiedStore verifiedStore, Outbox.AttachmentVisitor visitor) {
    for (int i = 0; i < attachments.size(); i++) {
      if (i == attachmentBytes.size()) {
        attachmentBytes.add(attachments.get(i).bytes(verifiedStore));
      }
      visitor.visit(attachmentBytes.get(i), attachments.get(i).isPreview(), false);
    }
  }

  private boolean hasHeaders() {
    return version.compareTo(FormatVersion.V0_4) >= 0;
  }

  private boolean add(Change change, List<Hash> sources, List<Hash> parts) {
    BundleBuilder next =
        builder != null ? builder : new BundleBuilder(change.context(), lastSealed(engine, space));
    if (!next.add(change, sources, hasHeaders() ? List.of() : parts)) {
      return false;
    }
    builder = next;
    changes.add(change);
    if (!parts.isEmpty()) {
      attachments.addAll(UnsealedAttachment.of(change, parts));
    }
    byDocument.computeIfAbsent(change.document(), unused -> new ArrayList<>()).add(change);
    return true;
  }

  private byte[] pageKey(int number) {
    return PrivateRow.OPEN_PAGE.begin(space).fixed(number, 4).toBytes();
  }
}
