package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Cursor;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Read;

/**
 * A brief ask names many spaces of one partition, in about 11 bytes each, and asks only which have
 * changed. What is abbreviated decides nothing: the signed {@link Digest} covers the whole id and
 * the whole cursor of each space that has not.
 */
public final class Briefs {
  /** How many spaces all of one Read's brief asks may name. */
  public static final int MAX_SPACES = 8192;

  private static final int SLOTS = Quorums.NEWCOMER + 1;

  private Briefs() {}

  public static boolean isBrief(Ask ask) {
    return ask.getPrefixesCount() > 0;
  }

  public static int spacesIn(Read read) {
    int spaces = 0;
    for (int i = 0; i < read.getAsksCount(); i++) {
      spaces += read.getAsks(i).getPrefixesCount();
    }
    return spaces;
  }

  /** Adds a space whose log the reader has read up to a position, at a bit mask of slots. */
  public static void add(Ask.Builder ask, Hash space, long position, int slots) {
    ask.addPrefixes(space.longAt(0)).addEnds(position << SLOTS | slots);
  }

  /** How far the reader has read one of the ask's spaces at a slot, or 0 if it does not say. */
  public static long position(Ask ask, int index, int slot) {
    check(ask.getEndsCount() == ask.getPrefixesCount(), "a brief ask is malformed");
    long end = ask.getEnds(index);
    return (end >> slot & 1) == 0 ? 0 : end >>> SLOTS;
  }

  /** Of the spaces that have not changed, in the order of the ask. */
  public static final class Digest {
    private final Encoder spaces = Domain.UNCHANGED_SPACES.begin();

    public void add(Hash space, Cursor end) {
      spaces.id(space).varint(end.position()).id(end.hash());
    }

    public ByteString bytes() {
      return Wire.bytes(spaces.hash());
    }
  }
}
