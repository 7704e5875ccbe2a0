package org.blindrelay.client.issue;

import java.util.Arrays;
import java.util.List;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * An admin's word that a device may sign reports off, or no longer may. Its note has its {@link
 * #commitment} and then its ciphertext, so it can be disclosed without a key.
 *
 * @param salt random, so that the host cannot try each member against the commitment
 * @param kept for a withdrawal, the heads of the device's bundles whose sign-offs still count
 */
public record Appointment(
    Hash salt, PublicKey device, String name, boolean withdrawn, List<Hash> kept) {
  /** Hides from the host whether a note appoints or withdraws. */
  private static final int PADDING_BYTES = 2048;

  public Hash commitment() {
    return Domain.APPOINTMENT.begin().raw(encode()).hash();
  }

  public boolean isIn(AccessRecord record) {
    return record.action() instanceof Action.Note note
        && Arrays.equals(Arrays.copyOf(note.sealedEntries(), Hash.BYTES), commitment().toBytes());
  }

  public byte[] encode() {
    return new Encoder().id(salt).id(device).string(name).u8(withdrawn ? 1 : 0).ids(kept).toBytes();
  }

  public byte[] padded() {
    byte[] bytes = encode();
    return Arrays.copyOf(bytes, bytes.length + Math.floorMod(-bytes.length, PADDING_BYTES));
  }

  public static Appointment decode(Decoder in) {
    return new Appointment(in.hash(), in.publicKey(), in.string(), in.varint(1) == 1, in.hashes());
  }
}
