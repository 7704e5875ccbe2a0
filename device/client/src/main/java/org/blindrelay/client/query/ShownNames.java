package org.blindrelay.client.query;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.blindrelay.client.AllSpaces.Author;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * The names that the feed of all spaces gives with one space's documents.
 *
 * @param devices a digest of each one's name and person
 */
record ShownNames(String space, Map<PublicKey, Hash> devices) {
  static ShownNames of(String space, List<Author> members) {
    Map<PublicKey, Hash> devices = new TreeMap<>();
    for (Author member : members) {
      String person = member.person() == null ? "" : member.person();
      devices.put(member.device(), new Encoder().string(member.name()).string(person).hash());
    }
    return new ShownNames(space, devices);
  }

  Set<PublicKey> renamedIn(ShownNames later) {
    Set<PublicKey> renamed = new TreeSet<>(devices.keySet());
    renamed.removeIf(device -> Objects.equals(devices.get(device), later.devices.get(device)));
    return renamed;
  }

  byte[] encode() {
    Encoder out = new Encoder().string(space);
    devices.forEach((device, digest) -> out.id(device).id(digest));
    return out.toBytes();
  }

  static ShownNames decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    ShownNames names = new ShownNames(in.string(), new TreeMap<>());
    while (in.remaining() > 0) {
      names.devices.put(in.publicKey(), in.hash());
    }
    return names;
  }
}
