package org.blindrelay.replica.cold;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.ColdParts.PackKey;
import org.blindrelay.store.ColdParts.Prefix;
import org.jspecify.annotations.Nullable;

/** One object in a bucket: some parts, each after its length. Its name vouches for every byte. */
public final class Pack {
  static final int MAX_BYTES = ColdParts.MAX_PER_PACK * (Part.MAX_BYTES + 3);

  private final Map<Hash, Part> parts = new LinkedHashMap<>();
  private int bytes;

  Pack(List<Part> members) {
    for (Part part : members) {
      parts.put(part.id(), part);
      bytes += part.encoded().length;
    }
  }

  public static String objectName(PackKey key) {
    return nameOf(key.prefix()) + key.pack();
  }

  static String nameOf(Prefix prefix) {
    return prefix.document() == null
        ? "packs/" + prefix.space() + "/" + prefix.header() + "/"
        : "headers/" + prefix.space() + "/" + prefix.document() + "/";
  }

  /** The packs in a listing. A name that no replica would give under that prefix is left out. */
  static List<PackKey> keysIn(Prefix prefix, List<String> names) {
    Pattern packName = Pattern.compile(nameOf(prefix) + "([0-9a-f]{64})");
    return names.stream()
        .map(packName::matcher)
        .filter(Matcher::matches)
        .map(name -> new PackKey(prefix.space(), prefix.header(), Hash.fromHex(name.group(1))))
        .toList();
  }

  /** Null unless these bytes are the pack with that id. It hashes them all. */
  public static @Nullable Pack decode(Hash id, byte[] encoded) {
    try {
      List<Part> members = new ArrayList<>();
      Decoder in = new Decoder(encoded);
      while (in.remaining() > 0 && members.size() <= ColdParts.MAX_PER_PACK) {
        members.add(Part.decode(in.bytes()));
      }
      return ColdParts.packId(members.stream().map(Part::id).toList()).equals(id)
          ? new Pack(members)
          : null;
    } catch (FormatException e) {
      return null;
    }
  }

  byte[] encode() {
    Encoder out = new Encoder(bytes + 3 * parts.size());
    parts.values().forEach(part -> out.bytes(part.encoded()));
    return out.toBytes();
  }

  public Collection<Part> parts() {
    return parts.values();
  }

  @Nullable Part part(Hash id) {
    return parts.get(id);
  }

  int bytes() {
    return bytes;
  }
}
