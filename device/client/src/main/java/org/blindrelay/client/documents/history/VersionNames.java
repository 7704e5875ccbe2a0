package org.blindrelay.client.documents.history;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.snapshots.LoadedDocument;
import org.blindrelay.client.storage.FolderCopy;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Gives callers names for a document's versions, and reads them back. Needs the lock.
 *
 * <p>Heads alone do not say what was shown: that also depends on which changes before them were
 * held. So a name is a list of heads and perhaps a <em>token</em>, which stands for the held
 * changes. Without one, none was held, unless a head is an edit that this device made while some
 * were. A name keeps its meaning, whatever is held or admitted later. Once a document has such
 * edits, no name is given out bare, so that a bare one can be checked against the history.
 *
 * <p>A restored device that has not synced also puts a <em>mark</em> of its folder into each name.
 * A write of such a version cannot have been sent before the restore.
 */
public final class VersionNames {
  /** A version's heads, the token of its held changes, and whether its name gave none. */
  public record Version(Set<Hash> heads, Hash held, boolean isBare) {}

  /** A token starts with so many zero bytes, and no change's id does. */
  private static final int TOKEN_ZEROS = 12;

  private static final Hash NONE_HELD = tokenOf(Set.of());

  /** Stands for held changes that cannot be told, so that an edit of the version is refused. */
  public static final Hash UNKNOWN = tokenOf(Set.of(Hash.ZERO));

  private final Engine engine;
  private final Address document;
  private final @Nullable Hash mark;

  /** This folder's mark, if another folder may have made writes that it has yet to read. */
  private final @Nullable Hash ownIfUnread;

  public VersionNames(DocumentSource source) {
    engine = source.shared.verifiedStore().store().engine();
    document = source.address;
    FolderCopy folder = source.shared.folder();
    Hash name = folder.name();
    ownIfUnread =
        name == null || folder.hasReadSinceOpening(document.space()) ? null : markOf(name);
    Hash copy = folder.ifBehindIn(document.space());
    mark = copy == null ? null : markOf(copy);
  }

  private static Hash markOf(Hash folder) {
    byte[] bytes = folder.toBytes();
    Arrays.fill(bytes, 0, TOKEN_ZEROS, (byte) -1);
    return Hash.fromBytes(bytes);
  }

  /** The same version's name, as every device gives it. */
  public static List<Hash> withoutMarks(List<Hash> name) {
    List<Hash> rest = new ArrayList<>(name);
    rest.removeIf(id -> markOf(id).equals(id));
    return rest;
  }

  /** Whether a write of this version may have been made, and lost here in a restore. */
  public boolean mayPrecedeRestore(List<Hash> name) {
    if (mark == null) {
      return ownIfUnread != null && !name.contains(ownIfUnread) && !withoutMarks(name).equals(name);
    }
    return !name.contains(mark)
        && name.stream().map(this::stored).noneMatch(ids -> ids != null && ids.contains(mark));
  }

  /** The same for a choice in a conflict with this id. */
  public boolean mayPrecedeRestore(String conflict) {
    Hash needed = mark == null && conflict.contains("+") ? ownIfUnread : mark;
    return needed != null && !conflict.startsWith(unmarkedConflict(conflict) + suffixOf(needed));
  }

  /** A name as it is given out now. The empty version, which a creation edits, has one too. */
  public List<Hash> marked(List<Hash> name) {
    if (mark != null && mayPrecedeRestore(name)) {
      name.add(mark);
    }
    return name;
  }

  /** The same for a conflict's id, whatever mark that had. */
  public String markedConflict(String id) {
    return unmarkedConflict(id) + (mark == null ? "" : suffixOf(mark));
  }

  private static String suffixOf(Hash mark) {
    return "+" + new Encoder().id(mark).hash().brief();
  }

  public static String unmarkedConflict(String id) {
    return id.split("\\+", -1)[0];
  }

  static Hash tokenOf(Set<Hash> held) {
    byte[] digest = new Encoder().ids(new TreeSet<>(held)).hash().toBytes();
    Arrays.fill(digest, 0, TOKEN_ZEROS, (byte) 0);
    return Hash.fromBytes(digest);
  }

  private static boolean isToken(Hash id) {
    return !id.equals(Hash.ZERO)
        && Arrays.equals(Arrays.copyOf(id.toBytes(), TOKEN_ZEROS), new byte[TOKEN_ZEROS]);
  }

  /** The name of what a document shows now. */
  public List<Hash> of(LoadedDocument loaded) {
    List<Hash> name = loaded.merged().heads();
    Hash token = keep(loaded.held());
    Version implied = read(name);
    if (!implied.held.equals(token) || (implied.isBare && loaded.merged().hasBlindEdits())) {
      name.add(token);
    }
    return marked(name);
  }

  /** The same as one id, which is that of a change only if that alone names the version. */
  public Hash oneFor(LoadedDocument loaded) {
    List<Hash> name = of(loaded);
    if (name.size() == 1) {
      return name.get(0);
    }
    Set<Hash> meaning = new TreeSet<>(name);
    meaning.add(tokenOf(loaded.held()));
    Hash alias = new Encoder().ids(meaning).hash();
    if (stored(alias) == null) {
      engine.write(put(new Batch(), alias, meaning));
    }
    return alias;
  }

  /** Lets a new change's id name the version that its author saw, with that change. */
  public void noteEdit(Hash change, Set<Hash> held, LoadedDocument document) {
    List<Hash> meaning = new ArrayList<>(List.of(change));
    if (!held.isEmpty() || document.replay().merged().hasBlindEdits()) {
      meaning.add(keep(held));
    }
    if (mark != null) {
      meaning.add(mark);
    }
    if (meaning.size() > 1) {
      engine.write(put(new Batch(), change, meaning));
    }
  }

  public Version read(List<Hash> name) {
    Set<Hash> heads = new TreeSet<>();
    Set<Hash> given = new TreeSet<>();
    Set<Hash> implied = new TreeSet<>();
    for (Hash id : withoutMarks(name)) {
      if (isToken(id)) {
        given.add(id);
      } else {
        byte[] row = engine.get(PRIVATE, key(id));
        List<Hash> meaning = row == null ? List.of(id) : new Decoder(row).hashes();
        withoutMarks(meaning).forEach(part -> (isToken(part) ? implied : heads).add(part));
      }
    }
    List<Hash> tokens = new ArrayList<>(given.isEmpty() ? implied : given);
    return new Version(
        heads,
        tokens.isEmpty() ? NONE_HELD : tokens.size() == 1 ? tokens.get(0) : UNKNOWN,
        tokens.isEmpty());
  }

  /** The changes that a token stands for, or null if this device has no note of it. */
  public @Nullable Set<Hash> heldBy(Hash token) {
    List<Hash> held = token.equals(NONE_HELD) ? List.of() : stored(token);
    return held == null ? null : new TreeSet<>(held);
  }

  /**
   * Reading must work on a full disk. An edit is then refused if other changes are held by then.
   */
  private Hash keep(Set<Hash> held) {
    if (held.isEmpty()) {
      return NONE_HELD;
    }
    Hash token = tokenOf(held);
    if (stored(token) == null && engine.hasRoom()) {
      engine.write(put(Batch.recomputable(), token, held));
    }
    return token;
  }

  private @Nullable List<Hash> stored(Hash id) {
    byte[] row = engine.getUnlessDamaged(PRIVATE, key(id));
    return row == null ? null : new Decoder(row).hashes();
  }

  private Batch put(Batch batch, Hash id, Collection<Hash> meaning) {
    return batch.put(PRIVATE, key(id), new Encoder().ids(meaning).toBytes());
  }

  private byte[] key(Hash id) {
    return document.begin(PrivateRow.VERSION_NAME).id(id).toBytes();
  }
}
