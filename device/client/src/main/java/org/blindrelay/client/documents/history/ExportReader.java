package org.blindrelay.client.documents.history;

import static org.blindrelay.format.FormatException.check;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.blindrelay.access.Organization;
import org.blindrelay.access.PublicFile;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.Revision;
import org.blindrelay.client.VerifiedHistory;
import org.blindrelay.client.documents.changes.DocumentKeys;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.issue.Verification;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.SignedChange;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verifier;
import org.blindrelay.merge.crdt.PieceMark;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.DocumentKey;
import org.jspecify.annotations.Nullable;

/** Verifies one exported history. It trusts nothing in the file but the organization it names. */
public final class ExportReader {
  private final DataInputStream in;
  private final @Nullable PublicFile trusted;
  private final Set<ChangeContext> inEffect = new HashSet<>();
  private final Verifier verifier = new Verifier();
  private final Set<Hash> records = new HashSet<>();
  private final Map<Hash, DocumentKey> keys = new HashMap<>();
  private final Map<PublicKey, String> names = new HashMap<>();
  private final Map<Hash, Instant> bundleTimes = new HashMap<>();
  private final Map<Hash, Instant> changeTimes = new HashMap<>();
  private final History history = new History();
  private final DocumentKeys decryptor =
      new DocumentKeys(new ChangeCipher(new SecureRandom()), keys::get);
  private @Nullable SignedChange lastChange;
  private Hash chain = Hash.ZERO;
  private Hash chainBeforeLast = Hash.ZERO;

  public ExportReader(InputStream in, @Nullable PublicFile trusted) {
    this.trusted = trusted;
    this.in = new DataInputStream(new BufferedInputStream(in));
  }

  public VerifiedHistory read() {
    return Verification.run("history", "; ask for it to be exported again", this::verify);
  }

  private VerifiedHistory verify() throws IOException {
    byte[] magic = new byte[ExportEntry.MAGIC.length()];
    in.readFully(magic);
    check(Arrays.equals(magic, ExportEntry.magic()), "the file is not an exported history");
    Decoder entry = next();
    check(entry.u8() == ExportEntry.START.tag, "the first entry is missing");
    Organization organization = Organization.decode(entry);
    SpaceAccess access = new SpaceAccess(organization, entry.hash());
    Topic topic = entry.topic();
    String name = entry.string();
    PublicKey exporter = entry.publicKey();
    entry.finish();
    for (entry = next(); take(entry, access, topic); entry = next()) {
      entry.finish();
    }
    check(
        verifier.signed(exporter, chainBeforeLast, entry.raw(entry.remaining())),
        "the file was changed after its exporter signed it");
    check(in.read() < 0, "there are bytes after the last entry");
    check(access.isMember(exporter), "the exporter is no member of the space");
    if (trusted != null) {
      checkAgainst(trusted, organization, access, exporter);
    }
    Document document = new Document(name::equals);
    var changes = PieceMark.finished(history.inOrder());
    changes.forEach(document::apply);
    check(document.name().equals(Optional.of(name)), "the changes are not of that document");
    return new VerifiedHistory(
        organization,
        access.space(),
        name,
        exporter,
        revisions(),
        document.heads(),
        document.value(),
        document.isDeleted(),
        PastVersions.disputed(document, changes::forEach));
  }

  private void checkAgainst(
      PublicFile file, Organization named, SpaceAccess access, PublicKey exporter) {
    if (!file.organization().toJson().equals(named.toJson())) {
      throw new BlindrelayException(
          "the file belongs to another organization than the public file describes");
    }
    Set<PublicKey> revoked = new ExportTrust(access, file).disowned(exporter, inEffect);
    if (!revoked.isEmpty()) {
      throw new BlindrelayException(
          "the history is unaltered, but the organization has revoked "
              + (revoked.contains(exporter)
                  ? "the device that exported it"
                  : "device " + revoked.iterator().next().brief() + ", on whose word it rests")
              + ". Ask them for their newest public file, and a new export from a synced device");
    }
  }

  private List<Revision> revisions() {
    Revisions revisions =
        new Revisions(
            device -> names.getOrDefault(device, device.brief()), device -> Optional.empty());
    List<Revision> all = new ArrayList<>();
    history.inOrder().forEach(each -> all.add(revisions.next(each, changeTimes.get(each.id()))));
    return all;
  }

  /** Returns false for the last entry. */
  private boolean take(Decoder entry, SpaceAccess access, Topic topic) {
    int tag = entry.u8();
    if (tag == ExportEntry.RECORD.tag) {
      takeRecord(verifier.verify(access.space(), entry.raw(entry.remaining())).item(), access);
    } else if (tag == ExportEntry.KEY.tag) {
      keys.put(entry.hash(), DocumentKey.fromSecretBytes(entry.bytes()));
    } else if (tag == ExportEntry.NAME.tag) {
      names.put(entry.publicKey(), entry.string());
    } else if (tag == ExportEntry.STORED.tag) {
      Hash bundle = entry.hash();
      long seconds = entry.varint();
      check(seconds >= 0 && seconds <= Instant.MAX.getEpochSecond(), "a time is impossible");
      bundleTimes.put(bundle, Instant.ofEpochSecond(seconds));
    } else if (tag == ExportEntry.CHANGE.tag) {
      boolean held = entry.varint(1) == 1;
      lastChange = SignedChange.verify(entry.raw(entry.remaining()), verifier, lastChange);
      Change change = lastChange.change();
      check(change.document().equals(topic), "a change is of another document");
      checkRights(change.context(), access);
      if (!held) {
        inEffect.add(change.context());
      }
      history.add(decryptor, List.of(change), held);
      Instant stored = bundleTimes.get(lastChange.bundleId());
      if (stored != null) {
        changeTimes.putIfAbsent(change.id(), stored);
      }
    } else {
      check(tag == ExportEntry.END.tag, "an entry is of an unknown kind");
    }
    return tag != ExportEntry.END.tag;
  }

  private void takeRecord(Item item, SpaceAccess access) {
    if (!(item instanceof Statement record) || !record.isAccessRecord()) {
      throw new FormatException("an access record is none");
    }
    check(records.containsAll(record.needs()), "an access record is missing");
    access.check(record, verifier);
    access.add(record);
    records.add(record.id());
  }

  private void checkRights(ChangeContext context, SpaceAccess access) {
    check(context.space().equals(access.space()), "a change is of another space");
    check(keys.containsKey(context.epoch()), "a key is missing");
    check(
        records.contains(context.grant())
            && access.record(context.grant()).gives(context.author(), Role.WRITER),
        "a change's author had no right to write");
  }

  private Decoder next() throws IOException {
    int length = in.readInt();
    check(length > 0 && length <= ExportEntry.MAX_BYTES, "an entry has an impossible length");
    byte[] entry = new byte[length];
    in.readFully(entry);
    chainBeforeLast = chain;
    chain = ExportEntry.chain(chain, entry);
    return new Decoder(entry);
  }
}
