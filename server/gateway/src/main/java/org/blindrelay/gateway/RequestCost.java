package org.blindrelay.gateway;

import org.blindrelay.format.Hash;
import org.blindrelay.host.TokenBucket;
import org.blindrelay.reconcile.Briefs;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Read;

/**
 * How fast one device may use a gateway. Cost is counted in objects: a request, a space read, an
 * item sent. A device that goes faster is slowed down, and loses nothing.
 */
final class RequestCost {
  private static final double OBJECTS_PER_SECOND = 10_000;
  private static final double BURST_OBJECTS = 40_000;
  private static final double BYTES_PER_OBJECT = 16 * 1024;
  private static final double IDS_PER_OBJECT = 32;

  private static final double BRIEF_SPACES_PER_OBJECT = 8;

  private RequestCost() {}

  static TokenBucket allowance(long now) {
    return new TokenBucket(OBJECTS_PER_SECOND / 1000, BURST_OBJECTS, now);
  }

  static double ofRequest(Frame frame) {
    int idBytes =
        frame.getPut().getOfferedItems().size()
            + frame.getPut().getOfferedParts().size()
            + frame.getGet().getItems().size()
            + frame.getGet().getParts().size();
    Read read = frame.getRead();
    for (int i = 0; i < read.getAsksCount(); i++) {
      idBytes += read.getAsks(i).getUnproved().size();
    }
    return 1
        + frame.getRead().getAsksCount()
        + Briefs.spacesIn(read) / BRIEF_SPACES_PER_OBJECT
        + frame.getPut().getItemsCount()
        + frame.getPut().getPartsCount()
        + frame.getRevocations().getEntriesCount()
        + frame.getDescend().getPathsCount()
        + idBytes / (Hash.BYTES * IDS_PER_OBJECT)
        + ofBytes(frame.getSerializedSize());
  }

  static double ofBytes(int bytes) {
    return bytes / BYTES_PER_OBJECT;
  }
}
