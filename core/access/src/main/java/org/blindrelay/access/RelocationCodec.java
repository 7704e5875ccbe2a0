package org.blindrelay.access;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.access.RevocationEntry.Content;
import org.blindrelay.access.RevocationEntry.Reinstate;
import org.blindrelay.access.RevocationEntry.Relocate;
import org.blindrelay.access.RevocationEntry.Seeds;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.PublicKey;

/**
 * Stores a notice of moving, or the organization's seeds, as the reinstatement of an id that is no
 * device's, with the content in place of the annulled ids. So a release that knows neither still
 * checks that the recovery key signed it, and passes it on.
 */
final class RelocationCodec {
  private static final PublicKey RELOCATE = reserved("blindrelay: the fleet has moved");
  private static final PublicKey SEEDS = reserved("blindrelay: the fleet's seeds");

  private RelocationCodec() {}

  private static PublicKey reserved(String text) {
    return new Decoder(Arrays.copyOf(text.getBytes(US_ASCII), Hash.BYTES)).publicKey();
  }

  static Reinstate wrap(Content content) {
    Encoder out = new Encoder();
    if (content instanceof Relocate notice) {
      out.varint(notice.number());
      out.bytes(MapCodec.encode(notice.from().withoutFences()));
      out.bytes(MapCodec.encode(notice.to().withoutFences()));
      out.u8(notice.endsWord() ? 1 : 0); // Version 0.6.0 takes it for padding.
    } else if (content instanceof Seeds seeds) {
      out.varint(seeds.number()).varint(seeds.addresses().size());
      seeds.addresses().forEach(out::string);
    }
    byte[] bytes = out.toBytes();
    List<Hash> pieces = new ArrayList<>();
    for (int at = 0; at < bytes.length; at += Hash.BYTES) {
      pieces.add(Hash.fromBytes(Arrays.copyOfRange(bytes, at, at + Hash.BYTES)));
    }
    return new Reinstate(content instanceof Relocate ? RELOCATE : SEEDS, pieces);
  }

  /** Returns a true reinstatement as it is. */
  static Content unwrap(Reinstate entry) {
    if (!entry.device().equals(RELOCATE) && !entry.device().equals(SEEDS)) {
      return entry;
    }
    Encoder joined = new Encoder();
    entry.revocations().forEach(joined::id);
    Decoder in = new Decoder(joined.toBytes());
    int number = in.varint(Integer.MAX_VALUE);
    if (entry.device().equals(RELOCATE)) {
      ClusterMap from = MapCodec.decode(in.bytes());
      ClusterMap to = MapCodec.decode(in.bytes());
      return new Relocate(number, from, to, in.remaining() > 0 && in.u8() == 1);
    }
    List<String> addresses = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      addresses.add(in.string());
    }
    return new Seeds(number, addresses);
  }
}
