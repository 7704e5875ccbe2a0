package org.blindrelay.client.auth;

import org.blindrelay.access.IdSummary;
import org.blindrelay.access.Role;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * What this device last found in a space's access records, so that most questions need not load
 * them.
 *
 * @param examined the length of the space's log at that time
 * @param name unique on this device; empty until the space's first key arrives
 * @param role null if this device is no member
 * @param closesDemotions whether any {@link Demotions} may be due here
 * @param awaitsUpgrade whether this member is to publish the space's {@link Upgrades upgrade}
 */
public record SpaceState(
    Hash id,
    long examined,
    String name,
    @Nullable Role role,
    boolean lacksKeys,
    boolean hasRemovals,
    boolean closesDemotions,
    boolean awaitsUpgrade,
    IdSummary erasures) {

  static SpaceState decode(byte[] row) {
    Decoder in = new Decoder(row);
    Hash id = in.hash();
    long examined = in.varint();
    String name = in.string();
    String role = in.string();
    boolean lacksKeys = in.u8() == 1;
    boolean hasRemovals = in.u8() == 1;
    boolean closesDemotions = in.remaining() > 0 && in.u8() == 1;
    // Earlier releases wrote no more, and worked rights out by other rules.
    boolean isOld = in.remaining() == 0;
    return new SpaceState(
        id,
        isOld ? 0 : examined,
        name,
        role.isEmpty() ? null : Role.parse(role),
        lacksKeys,
        hasRemovals,
        closesDemotions,
        !isOld && in.u8() == 1,
        in.remaining() > 0 ? IdSummary.decode(in) : IdSummary.EMPTY);
  }

  public byte[] encode() {
    Encoder out =
        new Encoder()
            .id(id)
            .varint(examined)
            .string(name)
            .string(role == null ? "" : role.toString())
            .u8(lacksKeys ? 1 : 0)
            .u8(hasRemovals ? 1 : 0)
            .u8(closesDemotions ? 1 : 0)
            .u8(awaitsUpgrade ? 1 : 0);
    return (erasures.count() == 0 ? out : erasures.encode(out)).toBytes();
  }

  /** The same, for a log that is about to be written anew. */
  public SpaceState unexamined() {
    return new SpaceState(
        id, 0, name, role, lacksKeys, hasRemovals, closesDemotions, awaitsUpgrade, erasures);
  }

  SpaceState named(String other) {
    return new SpaceState(
        id,
        examined,
        other,
        role,
        lacksKeys,
        hasRemovals,
        closesDemotions,
        awaitsUpgrade,
        erasures);
  }

  /** The name, or the start of the id while that is unknown. */
  public String label() {
    return name.isEmpty() ? id.brief() : name;
  }
}
