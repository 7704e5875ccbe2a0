package org.blindrelay.client;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.client.documents.history.VersionNames;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.ConflictedVersionException;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.secrets.ChangeCipher;

/**
 * A named JSON object in a space, which devices edit offline and which merges by itself.
 *
 * <p>This is only a handle: it is cheap, thread-safe, and always shows what the device holds now.
 * Each writing method makes one change, has fsynced it when it returns, and returns its id. If it
 * refuses, it has written nothing. Failures are {@code BlindrelayException}s. What does not fit in
 * the heap throws {@code TooLargeException}.
 *
 * <p>When two inspectors write one field without having seen each other, every device picks the
 * same winner, and the other entry stays readable:
 *
 * <pre>{@code
 * Document survey = device.space("aurora").document("survey-2027");
 * survey.edit(tx -> tx.set("/hull/frame12", "pitted"));
 * device.sync(SyncOptions.defaults());
 * for (Conflict conflict : survey.conflicts()) {
 *   conflict.values().forEach(v -> System.out.println(v.author() + " wrote " + v.value()));
 * }
 * }</pre>
 */
public interface Document {
  int MAX_NAME_BYTES = 512;

  /** The most that one change may hold, once encoded: just under 192 KiB. */
  int MAX_EDIT_BYTES = ChangeCipher.MAX_PLAINTEXT_BYTES;

  long MAX_ATTACHMENT_BYTES = 1_000_000_000;

  int MAX_PREVIEW_BYTES = 65_000;

  String name();

  /** Whether the document has been written and is not deleted. */
  boolean exists();

  /** Whether it is deleted, so that {@link #restore} can bring it back. */
  boolean isDeleted();

  /** Whether it was {@linkplain Erasures erased}. It can then never exist again. */
  boolean isErased();

  /** Returns a copy of the value. Fails unless the document {@link #exists}. */
  JsonObject read();

  /** The value as compact JSON. Equal states give equal text. */
  default String json() {
    return Json.print(read());
  }

  /** The value at a JSON Pointer, if the document has one there. */
  Optional<JsonElement> get(String pointer);

  /** Why {@link #read} may not be the whole story, such as held edits. Usually empty. */
  List<String> warnings();

  /**
   * Its edits that are stored but not shown, because their authors were removed or demoted. Every
   * member sees them, and an administrator restores them with {@link Space#admit}.
   */
  List<HeldEdits> held();

  /**
   * Creates or saves the document, writing only what differs, and brings it back if it was deleted.
   * If nothing differs it writes nothing, and returns an id that names the present version on this
   * device, for {@link #editAt} or {@link #readAt}.
   *
   * <p>It is refused if it would overwrite what has arrived since this handle or this thread last
   * called {@link #read}, or, if neither has, what any other device wrote. Where a user edits a
   * value for a while, or threads take turns, give the version instead.
   */
  Hash put(JsonObject value);

  default Hash put(String json) {
    return put(Json.parseObject(json));
  }

  /**
   * Saves a value that was made from a version, named as for {@link #editAt}. It writes what
   * differs from that version, and so merges with whatever has arrived since.
   */
  Hash put(List<Hash> seen, JsonObject value);

  /** Saves a value over whatever is there, even colleagues' edits that nobody here has read. */
  Hash overwrite(JsonObject value);

  default Hash overwrite(String json) {
    return overwrite(Json.parseObject(json));
  }

  /**
   * Applies a JSON Patch (RFC 6902, plus {@code splice} and {@code increment}) whole or not.
   * Positions count in the present version; for those of one that was read, use {@link #editAt}.
   */
  default Hash patch(JsonElement patch) {
    return edit(transaction -> transaction.patch(patch));
  }

  default Hash patch(String json) {
    return patch(Json.parse(json));
  }

  /**
   * Makes one change of all that the function does, creating the document if need be. The function
   * runs under the device's lock, must not call the device, and may be run a second time.
   */
  Hash edit(Consumer<Transaction> edit);

  /**
   * As {@link #edit}, but of the version that a user saw: its {@link #heads} then, or the id that
   * the user's previous edit returned. Positions count in that version as it showed then, whatever
   * has been held or admitted since, and the change merges with whatever has arrived. A version
   * from long ago costs a read of the whole history. An edit of a deleted version must undelete it.
   */
  Hash editAt(List<Hash> seen, Consumer<Transaction> edit);

  /**
   * The same for a write that may have to be sent again, as after a crash. Of all calls with this
   * id and version, one makes the change, and each returns it. Another edit under them is refused.
   * So is one that a restored device may have made before, until that has synced.
   *
   * @param id from {@link WriteIds#next}, which gives the change its time; or any text that no
   *     other write of this version has
   */
  Hash editAt(List<Hash> seen, String id, Consumer<Transaction> edit);

  /**
   * Repeats an {@link #editAt} that had no id. If this device has made an equal edit of that
   * version without one, this returns that change and writes nothing. Otherwise it makes it, and a
   * first try that comes late is refused. Callers that may make equal edits need ids.
   */
  Hash repeatEditAt(List<Hash> seen, Consumer<Transaction> edit);

  /**
   * Where a caret in a text of a version that a user saw belongs now: behind the same character.
   * Empty if the text was since removed or overwritten.
   */
  OptionalInt follow(List<Hash> seen, String pointer, int position);

  /** The index that a list's item of such a version has now. Empty if it was since removed. */
  OptionalInt followItem(List<Hash> seen, String pointer);

  /**
   * Whether an edit that such a version lacks has written the same value at a place, or erased what
   * that version erased there. Though nothing may look changed, a user who is still correcting it
   * should go on from their own version, so that the two corrections can conflict.
   */
  boolean isWrittenAgain(List<Hash> seen, String pointer);

  /** Hides the document. This wins over concurrent edits, which {@link #restore} brings back. */
  Hash delete();

  /** Undoes a deletion. */
  Hash restore();

  /**
   * Whether it is saved. A deleted document has a status too; one that was never written has none.
   */
  DocumentStatus status();

  /**
   * Takes back this device's latest edit of the document that is not yet undone. It is an ordinary
   * edit, which puts back what that edit's fields, rows, sentences and attachments held. It works
   * across restarts, and after the edit has been synced.
   *
   * @throws UndoRefusedException if one of those places has been changed since, or has or had a
   *     conflict. The document stays as it is, and the next call goes on to the edit before.
   */
  Hash undo();

  /** Takes back any of this device's changes, such as a burst of keystrokes, as one change. */
  Hash undo(Collection<Hash> changes);

  /** The same for an undo that may be sent again: each call with this id returns its one change. */
  Hash undo(Collection<Hash> changes, String id);

  /**
   * The same, as an edit of the version with the {@link #heads} {@code seen}. So it counts once
   * even after a rollback of the device's disk. It is still refused if its places have changed
   * since.
   */
  Hash undoAt(List<Hash> seen, String id, Collection<Hash> changes);

  /** Takes back the latest undo. Any other edit by this device ends the chance to. */
  Hash redo();

  /** Whether an edit is left to undo. Its undo may still be refused. */
  boolean canUndo();

  boolean canRedo();

  /**
   * The places where concurrent edits do not add up, each with the outcomes to choose from. A
   * deleted document has one if its deletion had not seen some edit, and otherwise none.
   */
  List<Conflict> conflicts();

  /** The pointers of those, and of any mixed text that is only among its {@link #problems}. */
  List<String> disputed();

  /**
   * Settles a conflict, by its id, in favour of the value with this index; 0 keeps what shows. It
   * is refused if the conflict has been settled, or has changed, since it was listed.
   */
  Hash resolve(String conflict, int choice);

  /**
   * The same for a choice that may be sent again: each call with this id returns its one change.
   */
  Hash resolve(String conflict, int choice, String id);

  /** The same, as an edit of the version in which it was listed; see {@link #undoAt}. */
  Hash resolveAt(List<Hash> seen, String id, String conflict, int choice);

  /**
   * Names the present version: the changes that no other follows and, if edits before them are or
   * were held, perhaps one more id that says which. Pass the list on whole. Devices with equal
   * heads hold equal histories.
   */
  List<Hash> heads();

  /**
   * Those {@link #heads} without the mark that a restored device adds until a sync has read every
   * replica.
   */
  static List<Hash> withoutMarks(List<Hash> heads) {
    return VersionNames.withoutMarks(heads);
  }

  /** Every change that this device can read, each after those that it depends on. */
  List<Revision> history();

  /** The same one at a time, and not under the device's lock, for a history of any length. */
  void history(Consumer<Revision> reader);

  /** The same, with what each change did to the version that it was made in. */
  void historyWithValues(BiConsumer<Revision, List<Difference>> reader);

  /** The same, and which of those values were in conflict. */
  void historyWithDisputes(Consumer<RevisionValues> reader);

  /**
   * At most {@code limit} of those changes, the latest first, after skipping so many. Unless some
   * are held or unreadable, it reads the log only as far back as the page reaches.
   */
  HistoryPage historyPage(int skip, int limit);

  /**
   * The value as it was with these changes and all before them, even if it was deleted. Like {@link
   * #read}, it does not say what is disputed.
   */
  JsonObject readAt(List<Hash> changes);

  /** The same with its attachments' names, and the places that were in conflict. */
  Version versionAt(List<Hash> changes);

  /** What it would be if all its {@link #held} edits were admitted. It reads the whole history. */
  Version versionIfAdmitted();

  /**
   * Gives the reader several versions, each named as for {@link #readAt}, from one read of the
   * history. It is quickest with the oldest first.
   */
  void readVersions(List<List<Hash>> versions, Consumer<Version> reader);

  /**
   * An edit, for {@link #edit} or {@link #editAt}, that makes the value and the attachments what
   * they were with these changes. It sets each field that differs, or that has a conflict which it
   * lacked then, and so settles that.
   *
   * <p>If it would write text that was in conflict then, and so may be a mix that nobody wrote, it
   * is refused with {@link ConflictedVersionException}.
   */
  Consumer<Transaction> backTo(List<Hash> changes);

  /** The same once the user has confirmed it. Such text is written as it read, with no conflict. */
  Consumer<Transaction> backToDespiteConflicts(List<Hash> changes);

  /**
   * Writes the whole history with its signatures, for {@link VerifiedHistory#read}. Whoever has the
   * file can read this document, its later changes under the same keys too, but no other.
   */
  void exportHistory(OutputStream out);

  /** Signing it off, reading what was signed, and issuing that. */
  SignOffs signOffs();

  /** Submitting it, commenting on it, and returning it. */
  Review review();

  /** The form that its value names under {@link Form#KEY}. Throws if that is not on this device. */
  Optional<Form> form();

  /**
   * Where it breaks that form, or has a text that a hold has mixed and no conflict marks. No edit
   * or merge is refused for this, but a sign-off is.
   */
  List<Form.Problem> problems();

  /** The latest published snapshots, newest first, with what this device's audits found. */
  List<SnapshotInfo> snapshots();

  /** Adds or replaces an attachment. Reads the stream to its end, and does not close it. */
  Hash attach(String name, InputStream content);

  /**
   * The same with a preview, such as a thumbnail, unless that is empty. Previews travel after the
   * text and before the files, and are evicted last.
   */
  Hash attach(String name, InputStream content, byte[] preview);

  Hash attach(String name, Path file);

  default Hash attach(String name, byte[] content) {
    return attach(name, new ByteArrayInputStream(content));
  }

  /** The attachments' names, in order. Of files that share a name, each is listed under its own. */
  List<String> attachments();

  /** For each attachment's name, an id that changes whenever another file takes that name. */
  Map<String, Hash> attachmentIds();

  /** For each attachment in order, whether it is saved and whether it is on this device. */
  List<AttachmentInfo> attachmentInfo();

  /** An attachment's preview, if it has one and that is on this device. */
  Optional<byte[]> preview(String name);

  /**
   * Has this document's attachments go up before any others, also in a sync that is running. It
   * lasts until another document is chosen or the device is closed.
   */
  void sendFirst();

  AttachmentPolicy attachmentPolicy();

  /** Overrides the space's policy on this device, from the next sync on. */
  void setAttachmentPolicy(AttachmentPolicy policy);

  /** The changes that ever attached a file under this name, even one that was removed since. */
  List<Hash> attachmentHistory(String name);

  /** Whether an attachment is on this device. If not, {@link Device#fetchAttachment} gets it. */
  boolean isDownloaded(String name);

  /**
   * Writes out an attachment as it was when the call began, and returns its size in bytes.
   *
   * @throws NoSuchAttachmentException before anything is written; {@link #isDownloaded} does too
   */
  long attachment(String name, OutputStream out);
}
