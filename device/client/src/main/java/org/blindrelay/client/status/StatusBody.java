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
 * @param erasedAfter for the spaces that it has erased, the prefix of the last removal that it had
 */
record StatusBody(
    String version,
    boolean synced,
    boolean isCopy,
    long unsentChanges,
    long unsentItems,
    IdSummary revocations,
    IdSummary allErasures,
    @Nullable List<Space> spaces,
    List<Integer> erasedAfter) {
  static final int MAX_SPACES = 256;
  static final int MAX_ERASED = 128;

  /** Two spaces with one prefix can only make a device seem to lack an erasure. */
  record Space(int prefix, IdSummary erasures) {
    static Space of(SpaceState state) {
      return new Space(prefixOf(state.id()), state.erasures());
    }
  }

  static int prefixOf(Hash id) {
    return (int) id.longAt(0);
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
    out.varint(erasedAfter.size());
    erasedAfter.forEach(prefix -> out.fixed(prefix, Integer.BYTES));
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
        decodeSpaces(in),
        decodeErased(in));
  }

  /** 0.6.0 names none. */
  private static List<Integer> decodeErased(Decoder in) {
    List<Integer> prefixes = new ArrayList<>();
    for (int left = in.remaining() == 0 ? 0 : in.varint(MAX_ERASED); left > 0; left--) {
      prefixes.add((int) in.fixed(Integer.BYTES));
    }
    return prefixes;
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
