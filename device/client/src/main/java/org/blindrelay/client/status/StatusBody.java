package org.blindrelay.client.status;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.IdSummary;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.format.Build;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * What a status says.
 *
 * @param allErasures covers the erasures of all its spaces
 * @param spaces null if they are too many
 */
record StatusBody(
    String version,
    boolean synced,
    boolean isCopy,
    long unsentChanges,
    long unsentItems,
    IdSummary revocations,
    IdSummary allErasures,
    @Nullable List<Space> spaces) {
  static final int MAX_SPACES = 256;

  /** Two spaces with one prefix can only make a device seem to lack an erasure. */
  record Space(int prefix, IdSummary erasures) {
    static Space of(SpaceState state) {
      return new Space((int) state.id().longAt(0), state.erasures());
    }
  }

  static IdSummary erasuresOf(List<SpaceState> spaces) {
    List<Hash> ids = new ArrayList<>();
    for (SpaceState space : spaces) {
      if (space.erasures().count() > 0) {
        ids.add(space.erasures().encode(new Encoder().id(space.id())).hash());
      }
    }
    return IdSummary.of(ids);
  }

  byte[] encode() {
    Encoder out = new Encoder().string(version).u8(synced ? 1 : 0).u8(isCopy ? 1 : 0);
    allErasures.encode(revocations.encode(out.varint(unsentChanges).varint(unsentItems)));
    out.varint(spaces == null ? 0 : spaces.size() + 1L);
    if (spaces != null) {
      spaces.forEach(space -> space.erasures.encode(out.fixed(space.prefix, Integer.BYTES)));
    }
    return out.toBytes();
  }

  /** It passes over what a later release has added. */
  static StatusBody decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    return new StatusBody(
        Build.claimed(in.string()),
        in.u8() == 1,
        in.u8() == 1,
        in.varint(Integer.MAX_VALUE),
        in.varint(Integer.MAX_VALUE),
        IdSummary.decode(in),
        IdSummary.decode(in),
        decodeSpaces(in));
  }

  private static @Nullable List<Space> decodeSpaces(Decoder in) {
    int count = in.varint(MAX_SPACES + 1) - 1;
    List<Space> spaces = new ArrayList<>();
    while (spaces.size() < count) {
      spaces.add(new Space((int) in.fixed(Integer.BYTES), IdSummary.decode(in)));
    }
    return count < 0 ? null : spaces;
  }
}
