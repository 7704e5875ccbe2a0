package org.blindrelay.access;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * Keys wrapped to each of many devices, laid out so that a device fetches little but its own.
 *
 * <p>A few wraps lie in their record. More are sorted by recipient into sheets, which are the
 * leaves of a tree of parts. A node of that tree lists, for each child, the lowest tag under it.
 * The record holds the root.
 */
public final class Wraps {
  static final int MAX_INLINE_WRAPS = 64;
  static final int SHEET_WRAPS = 32;
  static final int FAN_OUT = 48;
  private static final int MAX_DEPTH = 4;

  private final byte[] root;
  private final List<Part> parts;
  private final List<Hash> top;

  private Wraps(byte[] root, List<Hash> top, List<Part> parts) {
    this.root = root;
    this.top = top;
    this.parts = parts;
  }

  /** Lays out one wrap for each device. */
  public static Wraps of(Map<PublicKey, byte[]> wraps) {
    List<Map.Entry<PublicKey, byte[]>> sorted = new ArrayList<>(new TreeMap<>(wraps).entrySet());
    if (sorted.size() <= MAX_INLINE_WRAPS) {
      return new Wraps(sheet(sorted), List.of(), List.of());
    }
    List<Part> parts = new ArrayList<>();
    List<Child> level = new ArrayList<>();
    for (List<Map.Entry<PublicKey, byte[]>> group : Chunks.of(sorted, SHEET_WRAPS)) {
      level.add(keep(Part.of(List.of(), sheet(group)), tag(group.get(0).getKey()), parts));
    }
    while (level.size() > FAN_OUT) {
      List<Child> parents = new ArrayList<>();
      for (List<Child> group : Chunks.of(level, FAN_OUT)) {
        parents.add(keep(Part.of(ids(group), index(group)), group.get(0).lowest, parts));
      }
      level = parents;
    }
    level.sort(Comparator.comparing(Child::id)); // The order in which a record lists its parts.
    return new Wraps(index(level), ids(level), parts);
  }

  /** The parts to store before the record, children first. */
  public List<Part> parts() {
    return parts;
  }

  byte[] root() {
    return root;
  }

  List<Hash> top() {
    return top;
  }

  /** Whether a part has the form of a sheet, or of a node above some. Ciphertext never has. */
  public static boolean couldInclude(Part part) {
    int children = part.children().size();
    if (children > 0) {
      return children <= FAN_OUT && part.payload().length == children * Long.BYTES;
    }
    try {
      Decoder in = new Decoder(part.payload());
      long last = -1;
      for (int wraps = 0; wraps < SHEET_WRAPS && in.remaining() > 0; wraps++) {
        long tag = in.fixed(Long.BYTES);
        FormatException.check(tag >= Math.max(0, last), "the wraps are out of order");
        last = tag;
        in.skip(in.count());
      }
      return last >= 0 && in.remaining() == 0;
    } catch (FormatException e) {
      return false;
    }
  }

  /** Which of a node's children leads to the device's wrap: one, or none if it has no place. */
  static List<Hash> route(PublicKey device, List<Hash> children, byte[] node) {
    if (node.length != children.size() * Long.BYTES) {
      return List.of();
    }
    Decoder in = new Decoder(node);
    long tag = tag(device);
    List<Hash> best = List.of();
    long bestLowest = 0;
    for (Hash child : children) {
      long lowest = in.fixed(Long.BYTES);
      if (lowest <= tag && lowest >= bestLowest) {
        best = List.of(child);
        bestLowest = lowest;
      }
    }
    return best;
  }

  /** The sheet on which the device's wrap would be, or null if a part on the way is missing. */
  static byte @Nullable [] sheetFor(
      PublicKey device, List<Hash> top, byte[] root, Function<Hash, @Nullable Part> parts) {
    List<Hash> children = top;
    byte[] node = root;
    for (int depth = 0; !children.isEmpty(); depth++) {
      List<Hash> next = route(device, children, node);
      if (next.isEmpty() || depth == MAX_DEPTH) {
        return new byte[0];
      }
      Part part = parts.apply(next.get(0));
      if (part == null) {
        return null;
      }
      children = part.children();
      node = part.payload();
    }
    return node;
  }

  /** The device's wrap on a sheet, or null if it has none or the sheet is malformed. */
  static byte @Nullable [] find(PublicKey device, byte[] sheet) {
    try {
      for (Decoder in = new Decoder(sheet); in.remaining() > 0; in.skip(in.count())) {
        if (in.fixed(Long.BYTES) == tag(device)) {
          return in.bytes();
        }
      }
      return null;
    } catch (FormatException e) {
      return null; // Like any other bad wrap: the device asks for a repair.
    }
  }

  private record Child(Hash id, long lowest) {}

  private static Child keep(Part part, long lowest, List<Part> parts) {
    parts.add(part);
    return new Child(part.id(), lowest);
  }

  private static List<Hash> ids(List<Child> children) {
    return children.stream().map(Child::id).collect(toList());
  }

  private static byte[] index(List<Child> children) {
    Encoder out = new Encoder();
    children.forEach(child -> out.fixed(child.lowest, Long.BYTES));
    return out.toBytes();
  }

  private static byte[] sheet(List<Map.Entry<PublicKey, byte[]>> wraps) {
    Encoder out = new Encoder();
    wraps.forEach(wrap -> out.fixed(tag(wrap.getKey()), Long.BYTES).bytes(wrap.getValue()));
    return out.toBytes();
  }

  /** The first 63 bits of a device's id. */
  private static long tag(PublicKey device) {
    return device.longAt(0) >>> 1;
  }
}
