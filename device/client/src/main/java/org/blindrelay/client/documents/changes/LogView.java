package org.blindrelay.client.documents.changes;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/**
 * All that decides what a space's documents show, but for which files are here. A document shows
 * the same under two views unless they differ in something that concerns it. Sets are of positions
 * in the log.
 *
 * @param unsaved the items in effect that are not saved, or that the saved records alone hold
 * @param lackedKeys the epochs whose keys have not arrived
 * @param lastUnsealed the newest unsealed change
 * @param besideLog a digest of each preview, and of each document that came ahead of the log
 * @param standing a digest of whose sign-offs count, of which documents a salvage keeps files, and
 *     of the rules for conflicts
 */
public record LogView(
    int end,
    BitSet unsaved,
    BitSet held,
    BitSet damaged,
    List<Hash> lackedKeys,
    @Nullable Hash lastUnsealed,
    Map<Topic, Hash> besideLog,
    Hash standing) {

  private static final int HAS_UNSEALED = 1;
  private static final int HAS_STANDING = 2;

  public static LogView empty() {
    return new LogView(
        0, new BitSet(), new BitSet(), new BitSet(), List.of(), null, Map.of(), Hash.ZERO);
  }

  public LogView withUnsaved(BitSet others) {
    return new LogView(end, others, held, damaged, lackedKeys, lastUnsealed, besideLog, standing);
  }

  /** The items that are new, or whose effect or status may have changed. */
  public BitSet changedSince(LogView earlier) {
    BitSet changed = new BitSet();
    boolean readsAlike =
        lackedKeys.containsAll(earlier.lackedKeys) && standing.equals(earlier.standing);
    changed.set(readsAlike ? earlier.end + 1 : 1, end + 1);
    addDifference(changed, unsaved, earlier.unsaved);
    addDifference(changed, held, earlier.held);
    addDifference(changed, damaged, earlier.damaged);
    return changed;
  }

  /** Adds the positions that are in only one of two sets. */
  public static void addDifference(BitSet sum, BitSet a, BitSet b) {
    BitSet difference = (BitSet) a.clone();
    difference.xor(b);
    sum.or(difference);
  }

  public Encoder encode(Encoder out) {
    out.varint(end);
    List.of(unsaved, held, damaged).forEach(set -> writeRuns(out, set));
    boolean hasStanding = !standing.equals(Hash.ZERO);
    out.ids(lackedKeys)
        .u8((lastUnsealed == null ? 0 : HAS_UNSEALED) | (hasStanding ? HAS_STANDING : 0));
    if (lastUnsealed != null) {
      out.id(lastUnsealed);
    }
    out.varint(besideLog.size());
    besideLog.forEach((document, digest) -> out.id(document).id(digest));
    return hasStanding ? out.id(standing) : out;
  }

  public static LogView decode(Decoder in) {
    int end = in.varint(Integer.MAX_VALUE);
    BitSet unsaved = readRuns(in);
    BitSet held = readRuns(in);
    BitSet damaged = readRuns(in);
    List<Hash> lackedKeys = in.hashes();
    int flags = in.u8();
    return new LogView(
        end,
        unsaved,
        held,
        damaged,
        lackedKeys,
        (flags & HAS_UNSEALED) == 0 ? null : in.hash(),
        readDigests(in),
        (flags & HAS_STANDING) == 0 ? Hash.ZERO : in.hash());
  }

  /** Writes a set as the length and start of each run, and then a zero. */
  public static void writeRuns(Encoder out, BitSet set) {
    for (int start = set.nextSetBit(0); start >= 0; ) {
      int after = set.nextClearBit(start);
      out.varint(after - start).varint(start);
      start = set.nextSetBit(after);
    }
    out.varint(0);
  }

  public static BitSet readRuns(Decoder in) {
    BitSet set = new BitSet();
    for (int length; (length = in.varint(Integer.MAX_VALUE)) > 0; ) {
      int start = in.varint(Integer.MAX_VALUE);
      set.set(start, start + length);
    }
    return set;
  }

  private static Map<Topic, Hash> readDigests(Decoder in) {
    Map<Topic, Hash> besideLog = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      besideLog.put(in.topic(), in.hash());
    }
    return besideLog;
  }
}
