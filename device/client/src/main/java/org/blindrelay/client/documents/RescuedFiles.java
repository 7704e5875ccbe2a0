package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.store.Engine.Table.PRIVATE;
import static org.blindrelay.sync.state.PrivateRow.RESCUED;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Timestamp;
import org.blindrelay.merge.edit.Leftover;
import org.blindrelay.merge.edit.StandingFiles;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.jspecify.annotations.Nullable;

/**
 * The files of one space that a salvage keeps for the next, or for a complete sync, since the
 * device may not write. Needs the lock.
 *
 * <p>A row has one file, under the row's hash. Up to 0.4.0 it had a whole edit, under the id of its
 * change and with nothing to say what that followed.
 */
public final class RescuedFiles {
  /** Its parts are those of the last file that its plaintext attaches. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Row(Hash id, String name, byte[] plaintext, List<Hash> parts) {
    byte[] encode() {
      return new Encoder().string(name).bytes(plaintext).ids(parts).toBytes();
    }

    Hash hash() {
      return new Encoder().raw(encode()).hash();
    }

    Attachments.@Nullable File file() {
      return ChangeSummary.attachedFile(plaintext).orElse(null);
    }

    Instant time() {
      Instant time = Timestamp.of(plaintext);
      return time == null ? Instant.EPOCH : time;
    }
  }

  private final Documents documents;
  private final WaitingFiles waiting;
  private final Engine engine;
  private final Hash space;

  public RescuedFiles(Documents documents, Hash space) {
    this.documents = documents;
    this.waiting = new WaitingFiles(documents);
    this.engine = documents.shared.verifiedStore().store().engine();
    this.space = space;
  }

  void add(String name, Attachments.File file, List<Hash> parts) {
    Row row = new Row(Hash.ZERO, name, Leftover.attaching(file), parts);
    engine.write(new Batch().put(PRIVATE, keyOf(row.hash()), row.encode()));
  }

  /** Attaches those that it can. Returns how many rows it has dealt with. */
  public int attach(PublicKey self, Consumer<String> notes) {
    Map<String, List<Row>> wholeEdits = new TreeMap<>();
    for (Row row : rows()) {
      if (!row.id.equals(row.hash()) && row.file() != null && canTakeApart(row)) {
        wholeEdits.computeIfAbsent(row.name, unused -> new ArrayList<>()).add(row);
      }
    }
    wholeEdits.forEach((name, edits) -> takeApart(name, edits, self));
    int attached = 0;
    for (Row row : rows()) {
      Attachments.File file = row.file();
      if (file != null
          && row.id.equals(row.hash())
          && waiting.attachNow(space, row.name, file, row.parts)) {
        delete(row);
        notes.accept("a file that a salvage kept is attached to " + Names.shown(row.name));
        attached++;
      }
    }
    return Math.max(attached, wholeEdits.values().stream().mapToInt(List::size).sum());
  }

  /** {@link SalvagedRemains} deletes an erased document's. */
  private boolean canTakeApart(Row edit) {
    return !documents.shared.verifiedStore().isAccessDamaged(space)
        && !documents.shared.keyring().lackedKeys(space).contains(space)
        && !new DocumentSource(documents.shared, addressOf(edit.name)).isErased();
  }

  private Address addressOf(String name) {
    return new Address(space, documents.shared.keyring().topic(space, name));
  }

  /** Gives each file a row, and spells out the rest. No file gets a name that another may have. */
  private void takeApart(String name, List<Row> edits, PublicKey self) {
    edits.forEach(this::delete);
    edits.sort(Comparator.comparing(Row::time));
    StandingFiles files = new StandingFiles();
    edits.forEach(edit -> files.add(new Change(edit.id, self, List.of(), edit.plaintext, false)));
    List<Attachments.File> all = new ArrayList<>();
    edits.forEach(edit -> all.addAll(files.attachedBy(edit.id)));
    Address address = addressOf(name);
    Map<String, byte[]> listed =
        documents.cache.with(address, loaded -> loaded.merged().attachments());
    List<Leftover.Orphan> orphans = new ArrayList<>();
    for (Row edit : edits) {
      List<String> lines = files.spellOutRemovals(edit.plaintext);
      for (Attachments.File file : files.attachedBy(edit.id)) {
        List<Hash> parts =
            file.value().equals(requireNonNull(edit.file()).value())
                ? edit.parts
                : waiting.partsIfWhole(space, file);
        String listedAs = Attachments.nameAmong(listed, file);
        if (listed.containsKey(listedAs)) {
          lines.add(Leftover.spellOutAttaching(file, listedAs));
        } else if (parts == null) {
          lines.add(Leftover.spellOutAttaching(file, null));
        } else if (listed.containsKey(file.name()) || hasRival(file, all)) {
          add(name, file.aside(), parts);
          lines.add(Leftover.spellOutUnordered(file, file.aside().name()));
        } else {
          add(name, file, parts);
        }
      }
      orphans.add(new Leftover.Orphan(orphans.size() + 1, 0, edit.plaintext, lines));
    }
    List<String> lines = Leftover.spellOut(orphans);
    if (edits.size() > 1 && !lines.isEmpty()) {
      lines.add(0, "check the order of what follows: it is known only to the minute");
    }
    new SpelledOutEdits(engine, address, name).add(lines);
  }

  private static boolean hasRival(Attachments.File file, List<Attachments.File> all) {
    return all.stream()
        .anyMatch(other -> other.name().equals(file.name()) && !other.value().equals(file.value()));
  }

  private List<Row> rows() {
    List<Row> rows = new ArrayList<>();
    for (byte[] key : BacklogSalvage.keys(engine, RESCUED.key(space))) {
      Decoder ids = RESCUED.parse(key);
      ids.skip(Hash.BYTES);
      byte[] row = engine.getUnlessDamaged(PRIVATE, key);
      if (row != null) {
        Decoder in = new Decoder(row);
        rows.add(new Row(ids.hash(), in.string(), in.bytes(), in.hashes()));
      }
    }
    return rows;
  }

  private void delete(Row row) {
    engine.write(new Batch().delete(PRIVATE, keyOf(row.id)));
  }

  private byte[] keyOf(Hash id) {
    return RESCUED.begin(space).id(id).toBytes();
  }
}
