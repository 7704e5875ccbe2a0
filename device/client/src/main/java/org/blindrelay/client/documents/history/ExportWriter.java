package org.blindrelay.client.documents.history;

import static java.util.stream.Collectors.toList;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.SignedChange;
import org.blindrelay.format.Topic;
import org.blindrelay.secrets.DocumentKey;
import org.blindrelay.sync.SyncHost;

/** Exports one document's history. It takes the lock to read each item, and not to write it. */
public final class ExportWriter {
  private final SyncHost host;
  private final DocumentSource source;
  private final Address address;
  private final DataOutputStream out;
  private final Set<Hash> epochs = new HashSet<>();
  private final Set<PublicKey> authors = new HashSet<>();
  private Map<Hash, Instant> storedBy = Map.of();
  private Hash chain = Hash.ZERO;

  public ExportWriter(SyncHost host, DocumentSource source, OutputStream out) {
    this.host = host;
    this.source = source;
    this.address = source.address;
    this.out = new DataOutputStream(new BufferedOutputStream(out));
  }

  public void write(String name) throws IOException {
    List<Hash> items = host.transact(this::sealAndList);
    storedBy = host.transact(source::storedBy);
    out.write(ExportEntry.magic());
    Encoder start = host.verifiedStore().organization().encode(ExportEntry.START.begin());
    put(start.id(address.space()).id(address.topic()).string(name).id(host.signer().publicKey()));
    for (Hash item : items) {
      for (Encoder entry : host.transact(() -> entries(item))) {
        put(entry);
      }
    }
    put(ExportEntry.END.begin().raw(host.signer().sign(chain)));
    out.flush();
  }

  private List<Hash> sealAndList() {
    if (!host.verifiedStore().access(address.space()).isMember(host.signer().publicKey())) {
      throw new BlindrelayException("only a member of the space can vouch for an export");
    }
    if (!source.unsealed().isEmpty()) {
      source.shared.backlog().seal(address.space());
    }
    List<Long> positions = source.store().positions(Topic.ACCESS, 0, Integer.MAX_VALUE);
    positions.addAll(source.places());
    return positions.stream().map(source::idAt).collect(toList());
  }

  private List<Encoder> entries(Hash id) {
    Item item = source.item(id);
    if (item == null) {
      throw new BlindrelayException("part of the history is damaged here; sync, and export again");
    }
    if (item instanceof Bundle bundle) {
      return entries(bundle);
    }
    return item.isCache() ? List.of() : List.of(ExportEntry.RECORD.begin().raw(item.encoded()));
  }

  private List<Encoder> entries(Bundle bundle) {
    List<Encoder> entries = new ArrayList<>();
    ChangeContext context = bundle.context();
    DocumentKey key = source.keys.key(context.epoch());
    if (key == null) {
      if (host.missingKeys(address.space()).isEmpty()) {
        return entries; // It is held, and no edit in effect waits for it.
      }
      throw new BlindrelayException("part of the history waits for a key; sync, and export again");
    }
    if (epochs.add(context.epoch())) {
      entries.add(ExportEntry.KEY.begin().id(context.epoch()).bytes(key.exportSecretBytes()));
    }
    if (authors.add(context.author())) {
      String name = source.nameOf(context.author());
      entries.add(ExportEntry.NAME.begin().id(context.author()).string(name));
    }
    Instant stored = storedBy.get(bundle.id());
    if (stored != null) {
      entries.add(ExportEntry.STORED.begin().id(bundle.id()).varint(stored.getEpochSecond()));
    }
    boolean held = source.shared.keyring().isHeld(bundle.id(), bundle.header());
    for (SignedChange signed : bundle.signedChanges()) {
      if (signed.change().document().equals(address.topic())) {
        entries.add(ExportEntry.CHANGE.begin().u8(held ? 1 : 0).raw(signed.encode()));
      }
    }
    return entries;
  }

  private void put(Encoder entry) throws IOException {
    byte[] bytes = entry.toBytes();
    out.writeInt(bytes.length);
    out.write(bytes);
    chain = ExportEntry.chain(chain, bytes);
  }
}
