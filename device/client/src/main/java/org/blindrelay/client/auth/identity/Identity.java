package org.blindrelay.client.auth.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import org.blindrelay.access.Credential;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/** Who this device is and whom it trusts. Reads come from the engine, so nothing goes stale. */
public final class Identity {
  public static final byte[] SELF = PrivateRow.SELF.key();
  public static final byte[] ORGANIZATION = PrivateRow.ORGANIZATION.key();
  public static final byte[] CREDENTIAL = PrivateRow.CREDENTIAL.key();
  public static final byte[] CLUSTER = PrivateRow.CLUSTER.key();
  public static final byte[] RECOVERY = PrivateRow.RECOVERY_KEY.key();

  private final Engine engine;
  private final DeviceSecrets secrets;
  private final String name;

  public Identity(Engine engine, DeviceSecrets secrets, String name) {
    this.engine = engine;
    this.secrets = secrets;
    this.name = name;
  }

  public static @Nullable Identity load(Engine engine) {
    byte[] row = engine.get(PRIVATE, SELF);
    if (row == null) {
      return null;
    }
    Decoder in = new Decoder(row);
    return new Identity(engine, new DeviceSecrets(ContentKey.fromSecret(in.bytes())), in.string());
  }

  public Batch putSelf(Batch batch) {
    byte[] row = new Encoder().bytes(secrets.seed().exportSecret()).string(name).toBytes();
    return batch.put(PRIVATE, SELF, row);
  }

  public DeviceSecrets secrets() {
    return secrets;
  }

  /** The first call copies it, so that it stays the same if either row rots. */
  public byte[] applicationKey() {
    byte[] row = PrivateRow.APPLICATION_KEY.key();
    byte[] key = engine.getUnlessDamaged(PRIVATE, row);
    if (key == null) {
      key = secrets.draftKey();
      if (engine.hasRoom()) {
        engine.write(new Batch().put(PRIVATE, row, key));
      }
    }
    return key;
  }

  public Signer signer() {
    return secrets.signer();
  }

  public PublicKey id() {
    return secrets.signer().publicKey();
  }

  public DeviceKeys keys() {
    return keysOf(secrets);
  }

  public static DeviceKeys keysOf(DeviceSecrets secrets) {
    return new DeviceKeys(secrets.signer().publicKey(), secrets.encryptionKey());
  }

  public String name() {
    return name;
  }

  /** Null until the device has joined. */
  public @Nullable Organization organization() {
    byte[] row = engine.get(PRIVATE, ORGANIZATION);
    return row == null ? null : Organization.decode(new Decoder(row));
  }

  public static Batch putMembership(Batch batch, Organization organization, Credential credential) {
    return batch
        .put(PRIVATE, ORGANIZATION, organization.encode(new Encoder()).toBytes())
        .put(PRIVATE, CREDENTIAL, credential.encode());
  }

  /** The level that the organization began at. Raises are in the revocation list. */
  public FormatLevel foundingLevel() {
    byte[] row = engine.get(PRIVATE, PrivateRow.FOUNDING_LEVEL.key());
    return row == null ? FormatLevel.OLDEST : FormatLevel.upTo(new Decoder(row).u8());
  }

  /** It never lowers the level. */
  public Batch putFoundingLevel(Batch batch, FormatLevel level) {
    byte[] row = new Encoder().u8(level.number()).toBytes();
    return foundingLevel().isBelow(level)
        ? batch.put(PRIVATE, PrivateRow.FOUNDING_LEVEL.key(), row)
        : batch;
  }

  /** Only for a device that has joined. */
  public Credential credential() {
    return Credential.decode(requireNonNull(engine.get(PRIVATE, CREDENTIAL)));
  }

  /** The pinned cluster's description, or empty if there is none. */
  public String clusterJson() {
    byte[] row = engine.get(PRIVATE, CLUSTER);
    return row == null ? "" : new String(row, UTF_8);
  }

  public static Batch putCluster(Batch batch, String json) {
    return json.isEmpty() ? batch : batch.put(PRIVATE, CLUSTER, json.getBytes(UTF_8));
  }

  /** The invitation with which it is asking to join, if any. */
  public @Nullable InvitationLink invitation() {
    byte[] row = engine.get(PRIVATE, PrivateRow.INVITATION.key());
    return row == null ? null : InvitationLink.parse(new String(row, UTF_8));
  }

  public void setInvitation(@Nullable InvitationLink link) {
    byte[] key = PrivateRow.INVITATION.key();
    engine.write(
        link == null
            ? new Batch().delete(PRIVATE, key)
            : new Batch().put(PRIVATE, key, link.text().getBytes(UTF_8)));
  }

  /** The organization's recovery key, which its founder holds until it is taken offline. */
  public @Nullable ContentKey recoveryKey() {
    byte[] row = engine.get(PRIVATE, RECOVERY);
    return row == null ? null : ContentKey.fromSecret(row);
  }

  public static Batch putRecoveryKey(Batch batch, @Nullable ContentKey key) {
    return key == null
        ? batch.delete(PRIVATE, RECOVERY)
        : batch.put(PRIVATE, RECOVERY, key.exportSecret());
  }
}
