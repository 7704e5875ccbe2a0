package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;
import static org.blindrelay.sync.state.PrivateRow.RESCUED;
import static org.blindrelay.sync.state.PrivateRow.WAITING_FILE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.client.documents.attachments.Attachment;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.UnsealedAttachment;
import org.blindrelay.client.legacy.StrandedFiles;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.edit.Leftover;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * The files that a salvage attaches again only after a complete sync. Until then the device cannot
 * know whether the first edit was saved and its file detached, or its document erased. Needs the
 * lock.
 */
public final class WaitingFiles {
  static final String STAND_IN_PREFIX = "salvaged-";

  private static final String NAME_IS_LOST = "";

  private final Documents documents;
  private final DocumentSource.Shared shared;
  private final Engine engine;

  public WaitingFiles(Documents documents) {
    this.documents = documents;
    this.shared = documents.shared;
    this.engine = shared.verifiedStore().store().engine();
  }

  /** The document that gets the files of one whose name is lost. */
  static String standInFor(Topic document) {
    return STAND_IN_PREFIX + document.brief();
  }

  /** A shipmate's row ends with its key. */
  void add(
      Change edit,
      @Nullable String name,
      byte[] plaintext,
      List<Hash> parts,
      boolean isAShipmates) {
    Hash space = edit.context().space();
    Topic topic = edit.document();
    int earlier = BacklogSalvage.keys(engine, WAITING_FILE.key(space, topic)).size();
    Encoder key = WAITING_FILE.begin(space, topic).fixed(earlier, Integer.BYTES);
    Encoder row = new Encoder().string(name == null ? NAME_IS_LOST : name);
    row.bytes(plaintext).ids(parts);
    if (isAShipmates) {
      row.id(edit.context().author());
    }
    engine.write(new Batch().put(PRIVATE, key.id(edit.id()).toBytes(), row.toBytes()));
  }

  public int count() {
    return BacklogSalvage.keys(engine, WAITING_FILE.key()).size()
        + BacklogSalvage.keys(engine, RESCUED.key()).size();
  }

  /** The documents of a space that lack a file which a salvage keeps, for a sync or a salvage. */
  SortedSet<Topic> documents(Hash space) {
    SortedSet<Topic> topics = new TreeSet<>();
    for (byte[] key : BacklogSalvage.keys(engine, WAITING_FILE.key(space))) {
      Decoder ids = WAITING_FILE.parse(key);
      topics.add(new Address(ids.hash(), ids.topic()).topic());
    }
    for (byte[] key : BacklogSalvage.keys(engine, RESCUED.key(space))) {
      byte[] row = engine.getUnlessDamaged(PRIVATE, key);
      if (row != null && !shared.keyring().lackedKeys(space).contains(space)) {
        topics.add(shared.keyring().topic(space, new Decoder(row).string()));
      }
    }
    return topics;
  }

  /** Call it after a complete sync. Returns a line for each file that there now is to send. */
  public List<String> attach(Predicate<Hash> isReadInFull, Signer self) {
    List<String> notes = new ArrayList<>();
    List<byte[]> keys = BacklogSalvage.keys(engine, WAITING_FILE.key());
    Collections.reverse(keys); // So that the latest of a name gets that name.
    for (byte[] key : keys) {
      Decoder ids = WAITING_FILE.parse(key);
      DocumentSource source = new DocumentSource(shared, new Address(ids.hash(), ids.topic()));
      ids.skip(Integer.BYTES);
      byte[] row = engine.getUnlessDamaged(PRIVATE, key);
      if (row != null
          && isReadInFull.test(source.address.space())
          && settle(source, ids.hash(), new Decoder(row), self, notes)) {
        engine.write(new Batch().delete(PRIVATE, key));
      }
    }
    BacklogSalvage.keys(engine, RESCUED.key()).stream()
        .map(key -> RESCUED.parse(key).hash())
        .distinct()
        .filter(isReadInFull)
        .forEach(space -> new RescuedFiles(documents, space).attach(self.publicKey(), notes::add));
    return notes;
  }

  /** Returns false if it must wait. {@link SalvagedRemains} deletes an erased document's. */
  private boolean settle(
      DocumentSource source, Hash change, Decoder row, Signer self, List<String> notes) {
    Hash space = source.address.space();
    if (shared.verifiedStore().isAccessDamaged(space) || source.isErased()) {
      return false;
    }
    for (long position : source.store().positions(source.address.topic(), 0, Integer.MAX_VALUE)) {
      if (!(shared.verifiedStore().item(space, position) instanceof Bundle bundle)) {
        return false;
      } else if (bundle.changes().stream().anyMatch(each -> each.id().equals(change))) {
        for (UnsealedAttachment file :
            StrandedFiles.in(documents.shared, space, self.publicKey())) {
          shared.outbox().publish(file.sign(self, shared.verifiedStore()), new Batch());
          notes.add("A file that a salvage kept had lost its header, and has a new one.");
        }
        return true;
      }
    }
    String known = row.string();
    Attachments.File file = ChangeSummary.attachedFile(row.bytes()).orElse(null);
    List<Hash> parts = row.hashes();
    PublicKey shipmate = row.remaining() > 0 ? row.publicKey() : null;
    String name = destination(source, known, shipmate);
    if (file == null || !attachNow(space, name, file, parts)) {
      return false;
    }
    Address address = new Address(space, shared.keyring().topic(space, name));
    notes.add(
        ("A file that a salvage kept is now attached to " + Names.shown(name) + ".")
            + (shipmate == null
                ? ""
                : " It is from "
                    + Names.shown(shared.keyring().deviceName(space, shipmate))
                    + ", which may have detached it since.")
            + (new LostFiles(documents, space).among(address, file).isEmpty()
                ? ""
                : " Some of it is lost: check '"
                    + Names.shown(file.name())
                    + "', and attach it again."));
    return true;
  }

  /** A file that may be held gets a document of its own, since only an admin may give it effect. */
  private String destination(DocumentSource source, String known, @Nullable PublicKey shipmate) {
    String standIn = standInFor(source.address.topic());
    if (shipmate != null && mayBeHeld(source.address.space(), shipmate)) {
      return standIn;
    }
    return known.equals(NAME_IS_LOST) ? source.firstName().orElse(standIn) : known;
  }

  private boolean mayBeHeld(Hash space, PublicKey author) {
    return shared.verifiedStore().access(space).lastEnding(author) != null
        || shared.keyring().hasOpenCase(space, author);
  }

  /**
   * Attaches the file that a change brought. It replaces none, and spells that out if another has
   * the name. The edit goes without a file or preview that lacks chunks, since no sync could finish
   * sending that. Returns false if this device may not write.
   */
  boolean attachNow(Hash space, String name, Attachments.File file, List<Hash> parts) {
    LostFiles lostFiles = new LostFiles(documents, space);
    List<Hash> toSend = lostFiles.sendable(parts);
    long before = documents.committer.written();
    try {
      Address address = new Address(space, shared.keyring().topic(space, name));
      String[] listedAs = {file.name()};
      Consumer<Transaction> attach =
          edit -> {
            listedAs[0] = Attachments.attachBeside(edit, file);
            edit.name(name);
          };
      List<Attachment> lost = lostFiles.among(address, file);
      documents.committer.commit(new Committer.Request(address, attach, toSend, true, null));
      if (!lost.isEmpty()) {
        for (Attachment each : lost) {
          lostFiles.note(address, each);
          discard(space, each.content().roots());
        }
        new SpelledOutEdits(engine, address, name)
            .addIfNew(Leftover.spellOutIncomplete(file, listedAs[0]));
      } else if (!listedAs[0].equals(file.name())) {
        new SpelledOutEdits(engine, address, name)
            .addIfNew(Leftover.spellOutAttaching(file, listedAs[0]));
      }
      return true;
    } catch (BlindrelayException e) {
      if (e instanceof StoreException || documents.committer.written() != before) {
        throw e;
      }
      return false;
    }
  }

  @Nullable List<Hash> partsIfWhole(Hash space, Attachments.File file) {
    Attachment decoded = Attachment.decodeOrNull(file.reference());
    return decoded != null
            && shared.verifiedStore().missingParts(space, decoded.content().roots()).isEmpty()
        ? decoded.parts()
        : null;
  }

  /** The eraser spares what an item needs, but knows nothing of unsealed changes. */
  void discard(Hash space, List<Hash> roots) {
    if (Collections.disjoint(roots, shared.backlog().roots(space))) {
      shared.verifiedStore().eraser().discard(space, roots);
    }
  }
}
