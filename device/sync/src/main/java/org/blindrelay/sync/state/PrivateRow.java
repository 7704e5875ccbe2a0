package org.blindrelay.sync.state;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.blindrelay.store.Engine.Table.PRIVATE;
import static org.blindrelay.sync.state.PrivateRow.Event.LOG_REORDERED;
import static org.blindrelay.sync.state.PrivateRow.Event.NEVER;
import static org.blindrelay.sync.state.PrivateRow.Event.SPACE_ERASED;
import static org.blindrelay.sync.state.PrivateRow.Event.SPACE_FREED;
import static org.blindrelay.sync.state.PrivateRow.Event.UNSEALED_REBUILT;
import static org.blindrelay.sync.state.PrivateRow.Repair.BLANK;
import static org.blindrelay.sync.state.PrivateRow.Repair.DELETE;
import static org.blindrelay.sync.state.PrivateRow.Repair.DELETE_CATALOG;
import static org.blindrelay.sync.state.PrivateRow.Repair.FOLLOW_AGAIN;
import static org.blindrelay.sync.state.PrivateRow.Repair.REBUILD_UNSEALED;
import static org.blindrelay.sync.state.PrivateRow.Repair.RENEW_IDENTITY;
import static org.blindrelay.sync.state.PrivateRow.Repair.REQUEUE;
import static org.blindrelay.sync.state.PrivateRow.Repair.REREAD_DIRECTORY;
import static org.blindrelay.sync.state.PrivateRow.Repair.RESTORE_REVOCATION;
import static org.blindrelay.sync.state.PrivateRow.Scope.DEVICE;
import static org.blindrelay.sync.state.PrivateRow.Scope.DOCUMENT;
import static org.blindrelay.sync.state.PrivateRow.Scope.SPACE;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Invariant;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Deletion;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.blindrelay.store.Purge;
import org.jspecify.annotations.Nullable;

/**
 * The schema of a device's private table. Each kind of row declares how its keys start, what it
 * belongs to, the mildest event that deletes it, and what a salvage does if it is damaged. Each
 * comment gives what follows the {@link Scope}'s ids in the key, and then the value.
 *
 * <p>Stores of earlier releases hold these prefixes, so none may change or be used again.
 */
@SuppressWarnings("ImmutableEnumChecker") // A prefix is never handed out.
public enum PrivateRow {
  // Who the device is.

  /** The device's name and secret. */
  SELF(config("self"), DEVICE, NEVER, RENEW_IDENTITY),
  /** Its key for what applications keep outside the store, so that it outlives that secret. */
  APPLICATION_KEY(config("application key"), DEVICE, NEVER, DELETE),
  /** Its organization. A device that loses this or its credential must join again. */
  ORGANIZATION(config("organization"), DEVICE, NEVER, DELETE),
  /** The format level at which the organization was founded, unless that is the oldest. */
  FOUNDING_LEVEL(
      config("level"),
      DEVICE,
      NEVER,
      "the format level that the organization began at is lost; if a feature is refused, join again"
          + " with a new invite"),
  /** The proof that it was enrolled. */
  CREDENTIAL(config("credential"), DEVICE, NEVER, DELETE),
  /** Another, if it was enrolled more than once. */
  SPARE_CREDENTIAL(config("spare credential"), DEVICE, NEVER, DELETE),
  /** The link of its invitation, until it has joined by that. */
  INVITATION(config("invitation"), DEVICE, NEVER, DELETE),
  /** The pinned cluster's description. */
  CLUSTER(
      config("cluster"),
      DEVICE,
      NEVER,
      "the cluster's description is lost; run 'org connect' again"),
  /** The recovery key, until it is exported. */
  RECOVERY_KEY(
      config("recovery"),
      DEVICE,
      NEVER,
      "this device's copy of the organization's recovery key is lost"),
  /** Where the recovery file was written. */
  RECOVERY_FILE(config("recovery file"), DEVICE, NEVER, DELETE),
  /** The public keys that it has last validated. */
  VALID_KEYS(config("valid keys"), DEVICE, NEVER, DELETE),
  /** The name of the folder in which the store began. */
  FIRST_FOLDER(config("folder"), DEVICE, NEVER, DELETE),
  /** That of the last copy of it which has read the space from the cluster. */
  CAUGHT_UP_COPY(config("copy"), SPACE, SPACE_ERASED, DELETE),
  /** The digest of the key and grant that a change got when the space was last caught up. */
  SYNCED_CONTEXT(config("synced context"), SPACE, SPACE_FREED, DELETE),
  /** The key file's time when the device last rewrote it, and the name that the folder kept. */
  KEPT_FOLDER_NAME(config("relocked"), DEVICE, NEVER, DELETE),

  // The organization's directory.

  /** How much of the directory has been read into the next rows. */
  DIRECTORY_POSITION(config("directory"), DEVICE, NEVER, REREAD_DIRECTORY),
  /** The devices whose entries are cut. */
  DIRECTORY_CUT(config("cut"), DEVICE, NEVER, REREAD_DIRECTORY),
  /** A device, to its entry. */
  DIRECTORY_ENTRY(tag("i"), DEVICE, NEVER, REREAD_DIRECTORY),
  /** A blinded name and a device that has it. */
  DEVICE_NAME(tag("e"), DEVICE, NEVER, REREAD_DIRECTORY),
  /** A device that was appointed to administer the organization. */
  ADMINISTRATOR(tag("a"), DEVICE, NEVER, REREAD_DIRECTORY),
  /** A device that was revoked. */
  REVOKED(tag("v"), DEVICE, NEVER, REREAD_DIRECTORY),
  /** A device, to an entry that has not been shared yet. */
  UNSHARED(
      tag("p"),
      DEVICE,
      NEVER,
      "an enrolment, promotion or revocation since the last sync is lost; repeat it"),

  // The revocation list.

  /** An entry's id, to the entry. Servers keep the same row. */
  REVOCATION(RevocationRows.prefix(), DEVICE, NEVER, RESTORE_REVOCATION),
  /** An entry that is not saved yet. */
  REVOCATION_UNACKED(tag("Vu"), DEVICE, NEVER, RESTORE_REVOCATION),
  /** An entry that has come since this list and the cluster's were last the same. */
  REVOCATION_RECENT(tag("Vn"), DEVICE, NEVER, RESTORE_REVOCATION),
  /** There once they have been. An earlier release noted neither, so all its entries are recent. */
  REVOCATIONS_WERE_LEVEL(tag("Vw"), DEVICE, NEVER, DELETE),
  /** An entry that this device takes as late. */
  REVOCATION_LATE(tag("Vl"), DEVICE, NEVER, RESTORE_REVOCATION),
  /** An entry that it takes as made in time. */
  REVOCATION_TIMELY(tag("Vt"), DEVICE, NEVER, RESTORE_REVOCATION),
  /** The cluster's generation at the last complete sync, unless it was 0. */
  GENERATION_SYNCED(tag("Vg"), DEVICE, NEVER, DELETE),
  /** The newest generation of a courier's receipt, or a gateway that turned it away, unless 0. */
  GENERATION_HEARD(tag("Vh"), DEVICE, NEVER, DELETE),
  /** The map's version at the last complete sync, unless it was 1. */
  MAP_SYNCED(tag("Vm"), DEVICE, NEVER, DELETE),
  /** 1 if the gateway that last turned this device away could not rule out a loss since then. */
  RESTORE_HEARD(tag("Vr"), DEVICE, NEVER, DELETE),
  /** 1 if it has followed a notice of moving since its last complete sync, or 2 if before. */
  RELOCATED(tag("Vo"), DEVICE, NEVER, DELETE),
  /** A cluster that this device has signed a notice from or to, and may have to close. */
  NOTICE_OWED(tag("Vf"), DEVICE, NEVER, "if a move to another host was unfinished, repeat it"),
  /** The list and the rules under which the spaces were last examined. */
  REVOCATIONS_SEEN(config("revocations"), DEVICE, NEVER, DELETE),

  // Keys and rights.

  /** How many changes of access records have been examined. */
  FEED_POSITION(config("feed"), DEVICE, NEVER, DELETE),
  /** An epoch, to its key. */
  KEY(tag("k"), SPACE, SPACE_ERASED, DELETE),
  /** What the device last found in the access records. */
  SPACE_STATE(tag("m"), SPACE, SPACE_ERASED, DELETE),
  /** A blinded name, to the space that has it here. It is deleted with that space's state. */
  SPACE_NAME(tag("n"), DEVICE, NEVER, DELETE),
  /** A removal and a bundle that it keeps. */
  KEPT(tag("w"), SPACE, SPACE_FREED, BLANK),
  /** The held bundles as of the last search, and those that the saved records alone hold. */
  HELD(tag("h"), SPACE, LOG_REORDERED, DELETE),
  /** An open case, to what is known of its late bundles. */
  LATE(tag("L"), SPACE, SPACE_ERASED, DELETE),
  /** The removals that the space had when it was erased here. */
  ERASED(tag("x"), SPACE, NEVER, DELETE),
  /** The revoked devices that are yet to be removed; none if it has only suspects. */
  REVOKED_MEMBERS(tag("M"), SPACE, SPACE_ERASED, DELETE),
  /** The space's id, while a revocation may have made a new key due. */
  KEY_TO_CHECK(tag("N"), SPACE, SPACE_ERASED, DELETE),
  /** There if an approver whom this device appointed may have got another name. */
  APPROVER_RENAMED(tag("An"), SPACE, SPACE_ERASED, BLANK),

  // Edits.

  /** This device's latest bundle. */
  LAST_BUNDLE(tag("dl"), SPACE, SPACE_FREED, DELETE),
  /** The unsealed changes' grant, epoch and number of pages. */
  OPEN_BUNDLE(tag("uh"), SPACE, SPACE_FREED, REBUILD_UNSEALED),
  /** A page number, to some unsealed changes. */
  OPEN_PAGE(tag("up"), SPACE, SPACE_FREED, REBUILD_UNSEALED),
  /** A document, or up to 0.4.0 none, to what a salvage could only spell out of its changes. */
  LEFTOVERS(tag("ul"), SPACE, SPACE_ERASED, "some of what an earlier salvage kept is lost"),
  /** An id, to a file that a salvage could not yet attach again. */
  RESCUED(tag("ur"), SPACE, SPACE_FREED, "some of what an earlier salvage kept is lost"),
  /** A document, a number and a change, to the same for a file that waits for a complete sync. */
  WAITING_FILE(tag("uw"), SPACE, SPACE_FREED, "some of what an earlier salvage kept is lost"),
  /** A chunk, to the batch that it starts of an attachment not yet made. */
  UPLOAD(tag("da"), SPACE, SPACE_FREED, DELETE),
  /** An undo or redo of this device's, to the changes that it took back. */
  REVERSAL(tag("du"), DOCUMENT, SPACE_ERASED, DELETE),
  /** The hash of an undo or a choice that came with an id, to its change. */
  REQUEST(tag("dq"), DOCUMENT, SPACE_FREED, DELETE),
  /** A change of this device's whose undo was refused. */
  REFUSED_UNDO(tag("dz"), DOCUMENT, SPACE_FREED, DELETE),
  /** One of this device's latest undos, to its links from copies to originals. */
  UNDO_LINKS(tag("dm"), DOCUMENT, SPACE_FREED, DELETE),
  /** The undos that have such a row, oldest first, each with its size. */
  LINKED_UNDOS(tag("dk"), DOCUMENT, SPACE_FREED, DELETE),
  /** An id that was given out for a version, to the ids that it stands for. */
  VERSION_NAME(tag("dn"), DOCUMENT, SPACE_ERASED, DELETE),
  /** There if something has come for an erased document that no erasure lists. */
  AFTER_ERASURE(tag("de"), DOCUMENT, SPACE_FREED, DELETE),
  /** There once all that an earlier release stored has been searched for such work. */
  AFTER_ERASURE_FOUND(config("after erasure"), DEVICE, NEVER, DELETE),

  // Snapshots and indexes.

  /** A local snapshot. */
  SNAPSHOT(tag("sl"), DOCUMENT, UNSEALED_REBUILT, DELETE),
  /** A digest, to a section of a local snapshot. */
  SECTION(tag("ss"), DOCUMENT, UNSEALED_REBUILT, DELETE),
  /** A sampled count of the changes that arrived since the last upkeep. */
  GROWTH(tag("sg"), DOCUMENT, SPACE_FREED, DELETE),
  /** There if it may need a new published snapshot. */
  DUE(tag("sd"), DOCUMENT, SPACE_FREED, DELETE),
  /** The access version for which the snapshots were last renewed. */
  ACCESS_VERSION(tag("sa"), SPACE, SPACE_FREED, DELETE),
  /** A published snapshot's id, to whether an audit found it true. */
  VERDICT(tag("sv"), DOCUMENT, LOG_REORDERED, DELETE),
  /** The limit that it outgrew, and the access version and end of the log then. */
  OVERSIZE(tag("so"), DOCUMENT, LOG_REORDERED, DELETE),
  /** There if it has a preview. */
  HAS_PREVIEW(tag("sh"), DOCUMENT, SPACE_FREED, DELETE),
  /** That preview. */
  PREVIEW(tag("sp"), DOCUMENT, SPACE_FREED, DELETE),
  /** The keys of a catalog, to its indexes' contents and its feed. */
  CATALOG(tag("qc"), SPACE, UNSEALED_REBUILT, DELETE_CATALOG),
  /** The declared indexes. */
  INDEXES(tag("qi"), SPACE, SPACE_ERASED, "a space's list of indexes is lost; declare them again"),

  // Syncing.

  /** An item that awaits the cluster, to its kind and state. */
  OUTBOX(tag("o"), SPACE, SPACE_FREED, REQUEUE),
  /** An acked item, to the name of its receipts. */
  RECEIPT_OF_ITEM(numbered(0), DEVICE, NEVER, DELETE),
  /** Such a name, to the receipts. */
  RECEIPT_PAIR(numbered(1), DEVICE, NEVER, DELETE),
  /** How far the rotation of reminders has got. */
  REMINDER(numbered(3), DEVICE, NEVER, DELETE),
  /** An item that a shipmate says the cluster has. */
  HEARSAY(numbered(4), DEVICE, NEVER, DELETE),
  /** The space by whose replicas the device chooses its gateway. */
  BUSIEST_SPACE(numbered(5), DEVICE, NEVER, DELETE),
  /** There if the host has lost some of what this device had freed. */
  LOSS_OF_FREED(numbered(6), SPACE, NEVER, DELETE),
  /** How far the sweep of all reminders has got. */
  REMINDER_SWEEP(numbered(7), DEVICE, NEVER, DELETE),
  /** The incarnations of the inbox's replicas, as last heard. */
  INBOX_INCARNATIONS(numbered(8), DEVICE, NEVER, DELETE),
  /** A node's number and a key that it once had, to its entry in that map. */
  NODE_KEY(numbered(12), DEVICE, NEVER, DELETE),
  /** A position in the log and a name, to the receipts that first proved it saved. */
  KEPT_RECEIPTS(numbered(13), SPACE, SPACE_ERASED, DELETE),
  /** A cluster and its generation, to receipts that it went back on then. */
  LOSS_PROOF(tag("Xp"), SPACE, SPACE_ERASED, "a proof that the host lost work is lost"),
  /** Which zones are far from which, and which was nearest. */
  SITES(numbered(14), DEVICE, NEVER, DELETE),
  /** The key that the device's statuses are for, its own key for them, and the wrap of that. */
  STATUS_KEY(config("status key"), DEVICE, NEVER, DELETE),
  /** Why the space has not been read in full. */
  BEHIND(
      tag("Fs"),
      SPACE,
      SPACE_ERASED,
      FOLLOW_AGAIN,
      "a space is followed again, and behind until a sync; unfollow it if it was unfollowed"),
  /** A bundle whose attachments may not all be here. */
  BARE_BUNDLE(tag("Fa"), SPACE, SPACE_FREED, BLANK),
  /** This device's latest bundle when it freed the space. */
  FREED_OWN_BUNDLE(tag("Fo"), SPACE, SPACE_ERASED, BLANK),
  /** The newest bundles then, and the attachments. */
  FREED_HEADS(tag("Fh"), SPACE, SPACE_ERASED, BLANK),
  /** The end of the log whose heads the outbox has. */
  HEADS_OFFERED(tag("Fk"), SPACE, SPACE_ERASED, BLANK),

  // Documents that come ahead of their space's log.

  /** All its bundles, as a quorum listed them, and in which generation. */
  AHEAD_DOCUMENT(tag("Ja"), DOCUMENT, SPACE_FREED, DELETE),
  /** An id, to one of those bundles. */
  AHEAD_BUNDLE(tag("Jb"), SPACE, SPACE_FREED, DELETE),
  /** How far the replicas have been asked what a space has. */
  JOINING(tag("Jd"), SPACE, SPACE_FREED, DELETE),
  /** There if they have named the document. */
  JOINING_DOCUMENT(tag("Jn"), DOCUMENT, SPACE_FREED, BLANK),

  // Attachments. Their index deletes its own rows of an erased document.

  /** A document and an attachment, to its state and size. */
  ATTACHMENT(tag("Pd"), SPACE, SPACE_FREED, DELETE),
  /** This and the next three have a copy of that row, by its state. */
  ATTACHMENT_HELD(tag("Ph"), SPACE, SPACE_FREED, DELETE),
  ATTACHMENT_WANTED(tag("Pw"), SPACE, SPACE_FREED, DELETE),
  ATTACHMENT_LEFT(tag("Pl"), SPACE, SPACE_FREED, DELETE),
  ATTACHMENT_UNUSED(tag("Pu"), SPACE, SPACE_FREED, DELETE),
  /** The content of a file that came without its header, to arrival, size, roots and generation. */
  LOOSE_FILE(tag("Pf"), DOCUMENT, SPACE_FREED, DELETE),
  /** There once the files that an earlier release fetched have such rows. */
  LOOSE_FILES_FOUND(tag("Pc"), SPACE, SPACE_ERASED, DELETE),
  /** An attachment that a quorum had and then lacked, while only its header was here. */
  LOST_ATTACHMENT(tag("Px"), SPACE, SPACE_ERASED, BLANK),
  /** The content of a file that a salvage found lost. */
  LOST_FILE(tag("Pg"), DOCUMENT, SPACE_ERASED, DELETE),
  /** A document or the whole space, to its policy. */
  ATTACHMENT_POLICY(
      tag("Pp"),
      SPACE,
      SPACE_ERASED,
      "a policy for attachments, such as a pin, is lost; set it again"),
  /** The number of the attachment that came last. */
  LAST_ARRIVAL(tag("Pn"), DEVICE, NEVER, DELETE),
  /** The budget, if one was set. */
  BUDGET(tag("Pb"), DEVICE, NEVER, "the budget for attachments is lost; set it again"),
  /** The budget that last left something out. The default grows with a move to a larger disk. */
  TIGHT_BUDGET(tag("Pt"), DEVICE, NEVER, DELETE),

  // The store.

  /** There while erased bodies may still lie in the store's files. */
  PURGE(Purge.SOON.key(), DEVICE, NEVER, DELETE),
  /** What a salvage has set aside while it writes a log anew. */
  SET_ASIDE(config("aside"), SPACE, NEVER, DELETE),

  // Only releases before 0.4.0 wrote these.

  CHOICE(tag("dr"), DOCUMENT, SPACE_FREED, DELETE),
  CROSSED(tag("dx"), DOCUMENT, SPACE_FREED, DELETE),
  CROSSED_ACCESS(tag("dv"), DOCUMENT, SPACE_FREED, DELETE),
  STRAY_CACHES(numbered(2), DEVICE, NEVER, DELETE);

  /** Which ids follow the prefix. */
  public enum Scope {
    DEVICE,
    SPACE,
    /** A space's and a document's. Such a row is also deleted when its document is erased. */
    DOCUMENT
  }

  /** What happens to a space, mildest first. Each also deletes the rows of those before it. */
  public enum Event {
    /** A salvage has rebuilt its unsealed changes, and may have lost some. */
    UNSEALED_REBUILT,
    /** Its items have got other positions. A row that names a position must not outlast this. */
    LOG_REORDERED,
    /** Its documents have left the device, which stays a member. That renumbers the log too. */
    SPACE_FREED,
    /** A device that was removed has erased it. */
    SPACE_ERASED,
    /** For rows that outlast all of these. */
    NEVER
  }

  /** What a salvage does with a row that it cannot read. */
  public enum Repair {
    /** It is worked out or fetched again, or the device does without. */
    DELETE,
    /** Its key says enough, so it is written again with no value. */
    BLANK,
    /** The whole catalog goes, and the next query builds it again. */
    DELETE_CATALOG,
    /** The space counts as followed and behind, so that a sync leaves nothing out. */
    FOLLOW_AGAIN,
    /** The space's unsealed changes are made again from the pages that can be read. */
    REBUILD_UNSEALED,
    /** The device gets new keys, and must join again. */
    RENEW_IDENTITY,
    /** Its item counts as unsent. */
    REQUEUE,
    /** All such rows go, and are read again from the directory's records. */
    REREAD_DIRECTORY,
    /** See {@code RevocationStore.mend}. */
    RESTORE_REVOCATION
  }

  private static final List<PrivateRow> ALL = List.of(values());

  private final byte[] prefix;
  final Scope scope;
  final Event deletedBy;
  public final Repair repair;

  /** What a salvage tells the user, if nothing brings the row back. */
  public final @Nullable String loss;

  PrivateRow(byte[] prefix, Scope scope, Event deletedBy, Repair repair) {
    this(prefix, scope, deletedBy, repair, null);
  }

  PrivateRow(byte[] prefix, Scope scope, Event deletedBy, String loss) {
    this(prefix, scope, deletedBy, DELETE, loss);
  }

  PrivateRow(byte[] prefix, Scope scope, Event deletedBy, Repair repair, @Nullable String loss) {
    this.prefix = prefix;
    this.scope = scope;
    this.deletedBy = deletedBy;
    this.repair = repair;
    this.loss = loss;
  }

  private static byte[] tag(String letters) {
    return letters.getBytes(US_ASCII);
  }

  private static byte[] numbered(int number) {
    return new byte[] {'r', (byte) number};
  }

  private static byte[] config(String name) {
    return new Encoder().u8('c').string(name).toBytes();
  }

  /** Null if the key is of no declared kind, as a damaged one may be. */
  public static @Nullable PrivateRow of(byte[] key) {
    for (PrivateRow row : ALL) {
      if (row.isKindOf(key)) {
        return row;
      }
    }
    return null;
  }

  /** Whether the user must hear if the row with this key is gone. */
  public static boolean isIrreplaceable(byte[] key) {
    PrivateRow row = of(key);
    return row != null && (row.loss != null || row.repair == RESTORE_REVOCATION);
  }

  public boolean isKindOf(byte[] key) {
    return Keys.startsWith(key, prefix);
  }

  /** A key, or the start of some. */
  public byte[] key(FixedBytes<?>... ids) {
    return begin(ids).toBytes();
  }

  /** The same, for a caller that adds more. */
  public Encoder begin(FixedBytes<?>... ids) {
    Encoder out = new Encoder(128).raw(prefix);
    for (FixedBytes<?> id : ids) {
      out.id(id);
    }
    return out;
  }

  /** Reads what follows the prefix. */
  public Decoder parse(byte[] key) {
    return new Decoder(key, prefix.length, key.length - prefix.length);
  }

  /** The values of the rows whose keys start with these ids. */
  public List<byte[]> values(Engine engine, FixedBytes<?>... ids) {
    List<byte[]> values = new ArrayList<>();
    engine.scan(PRIVATE, key(ids), (key, value) -> values.add(value));
    return values;
  }

  /** Adds to the batch the deletion of the rows whose keys start with these ids. */
  public void deleteAll(Engine engine, Batch batch, FixedBytes<?>... ids) {
    batch.deleteAll(engine, PRIVATE, key(ids));
  }

  /**
   * Deletes a space's rows that do not outlast the event. Caches and documents' rows can be any
   * number, and go at once, in pages. The others join the batch that carries the event out.
   */
  public static void delete(Engine engine, Hash space, Event event, Batch batch) {
    Invariant.hold(event != NEVER, "some rows outlast their space");
    for (PrivateRow row : ALL) {
      if (row.outlasts(event)) {
        continue;
      }
      if (row.scope == DOCUMENT || !row.outlasts(LOG_REORDERED)) {
        Deletion.inPages(engine, PRIVATE, row.key(space));
      } else {
        row.deleteAll(engine, batch, space);
      }
    }
  }

  /** Deletes an erased document's sections. On a full disk it commits as it goes. */
  public static void deleteSections(Engine engine, Hash space, Topic document) {
    Deletion.inSteps(engine, PRIVATE, SECTION.key(space, document));
  }

  /** Deletes an erased document's rows, but for its sections, which may not fit in one commit. */
  public static void delete(Engine engine, Hash space, Topic document) {
    for (PrivateRow row : ALL) {
      if (row.scope == DOCUMENT && row != SECTION) {
        Deletion.inPages(engine, PRIVATE, row.key(space, document));
      }
    }
  }

  private boolean outlasts(Event event) {
    return deletedBy.compareTo(event) > 0;
  }
}
