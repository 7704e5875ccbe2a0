package org.blindrelay.client.status;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.IdSummary;
import org.blindrelay.access.StatusKey;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.auth.Credentials;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.client.storage.FolderCopy;
import org.blindrelay.format.Build;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.sync.OwnStatus;
import org.blindrelay.sync.state.Outbox;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/** Makes this device's status, and on an administrator's device the key for everyone's. */
public final class StatusWriter implements OwnStatus {
  private static final byte[] ROW = PrivateRow.STATUS_KEY.key();

  private final AuthContext auth;
  private final FolderCopy folder;
  private final LongSupplier changesBesideOutbox;

  /** One wrap serves for as long as the key does, so that a sync needs no key agreement. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Kept(StatusKey key, ContentKey own, byte[] wrap) {}

  public StatusWriter(AuthContext auth, FolderCopy folder, LongSupplier changesBesideOutbox) {
    this.auth = auth;
    this.folder = folder;
    this.changesBesideOutbox = changesBesideOutbox;
  }

  /** Null unless it fits the revocations that this device has. */
  private @Nullable Kept kept() {
    byte[] row = auth.engine.getUnlessDamaged(PRIVATE, ROW);
    if (row == null) {
      return null;
    }
    Decoder in = new Decoder(row);
    Kept kept =
        new Kept(StatusKey.decode(in.bytes()), ContentKey.fromSecret(in.bytes()), in.bytes());
    return kept.key.fits(auth.revocations.list()) ? kept : null;
  }

  private void keep(StatusKey key) {
    ContentKey own = ContentKey.generate(auth.random);
    byte[] wrap = Envelope.wrap(own, key.encryptionKey(), auth.identity.id(), auth.random);
    if (wrap != null) {
      byte[] row =
          new Encoder().bytes(key.encode()).bytes(own.exportSecret()).bytes(wrap).toBytes();
      auth.engine.write(Batch.recomputable().put(PRIVATE, ROW, row));
    }
  }

  @Override
  public long keyTag() {
    Kept kept = kept();
    return kept == null ? 0 : kept.key.tag();
  }

  @Override
  public void offerKey(byte[] encoded) {
    try {
      StatusKey key = StatusKey.decode(encoded);
      if (kept() == null && key.fits(auth.revocations.list())) {
        key.verify(auth.revocations.list(), auth.verifiedStore.verifier());
        keep(key);
      }
    } catch (FormatException e) {
      // A host that hands out a false key only keeps this device unknown, as it could anyway.
    }
  }

  /**
   * Call it once the device has all of the directory. An administrator that has no key that fits
   * makes one, but first the epoch for it. Returns whether it has published that.
   */
  public boolean renewKey() {
    Hash directory = auth.organization.directory();
    if (kept() != null || !auth.directory.mayStartEpoch()) {
      return false;
    }
    Hash epoch = auth.keyring.currentEpoch(auth.verifiedStore.access(directory));
    if (epoch == null) {
      auth.keyring.writeContext(directory);
      return auth.keyring.currentEpoch(auth.verifiedStore.access(directory)) != null;
    }
    ContentKey secret = requireNonNull(auth.keys.key(directory, epoch));
    keep(
        StatusKey.sign(
            auth.revocations.list(),
            epoch,
            Envelope.readersOf(secret).encryptionKey(),
            new Credentials(auth).best(),
            auth.identity.signer()));
    return false;
  }

  @Override
  public byte @Nullable [] keyToSpread() {
    Kept kept = auth.identity.credential().isAdministrator() ? kept() : null;
    return kept == null ? null : kept.key.encode();
  }

  @Override
  public byte @Nullable [] describe(boolean synced) {
    try {
      return kept() == null ? null : body(synced).encode();
    } catch (DamagedException e) {
      return null;
    }
  }

  private StatusBody body(boolean synced) {
    long changes = changesBesideOutbox.getAsLong();
    long items = (long) auth.revocations.unacked().size() + auth.directory.unsharedCount();
    for (Outbox.Entry entry : auth.outbox.entries()) {
      if (entry.isToBeSent()
          && entry.kind() != Outbox.Kind.CACHE
          && !auth.outbox.saved().isSaved(entry)) {
        changes += entry.changes();
        items++;
      }
    }
    List<SpaceState> spaces = auth.spaces.all();
    return new StatusBody(
        Build.VERSION,
        synced,
        folder.isCopy(),
        changes,
        items,
        IdSummary.of(StatusKey.revocationsIn(auth.revocations.list())),
        StatusBody.erasuresOf(spaces),
        spaces.size() > StatusBody.MAX_SPACES
            ? null
            : spaces.stream().map(StatusBody.Space::of).collect(toList()),
        erasedAfter());
  }

  private List<Integer> erasedAfter() {
    List<Integer> prefixes = new ArrayList<>();
    auth.engine.scan(
        PRIVATE,
        PrivateRow.ERASED.key(),
        (key, row) -> {
          Chunks.last(new Decoder(row).hashes(), 1)
              .forEach(removal -> prefixes.add(StatusBody.prefixOf(removal)));
          return prefixes.size() < StatusBody.MAX_ERASED;
        });
    return prefixes;
  }

  @Override
  public byte[] encrypt(byte[] description, Instant now) {
    Kept kept = requireNonNull(kept());
    Hash epoch = kept.key.epoch();
    long millis = Math.max(0, now.toEpochMilli());
    byte[] ciphertext =
        Envelope.encrypt(kept.own, epoch, millis, description, auth.identity.signer(), auth.random);
    return new Envelope(epoch, millis, kept.wrap, ciphertext).encode();
  }
}
