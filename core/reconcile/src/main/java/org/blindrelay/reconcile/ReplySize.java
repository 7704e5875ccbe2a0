package org.blindrelay.reconcile;

import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Read;

/** How much room to keep for the replies to a request, before it is sent. */
public final class ReplySize {
  /** An id and its weight. */
  private static final long LISTED_BYTES = Hash.BYTES + 4;

  private static final int TREE_NODE_BYTES = 1200;

  private ReplySize() {}

  /** Zero for a request whose replies are always small. */
  public static long of(Frame request) {
    if (request.hasRead()) {
      int ids = 0;
      for (Ask ask : request.getRead().getAsksList()) {
        ids += Briefs.isBrief(ask) ? ask.getPrefixesCount() : Responder.MAX_LISTED_IDS;
      }
      return Math.min(ids, Wire.MAX_IDS_PER_READ) * LISTED_BYTES + ofStreams(request);
    } else if (request.hasList()) {
      return Responder.MAX_LISTED_IDS * LISTED_BYTES + ofStream(request.getList());
    } else if (request.hasLocate()) {
      return SnapshotIndex.MAX_LISTED_IDS * LISTED_BYTES;
    } else if (request.hasDescend()) {
      int paths = Math.min(request.getDescend().getPathsCount(), Responder.MAX_DESCENDED_PATHS);
      return (long) paths * TREE_NODE_BYTES;
    }
    return of(request.getGet());
  }

  /** The most that follows all of a request's listings. */
  public static long ofStreams(Frame request) {
    long bytes = ofStream(request.getList());
    Read read = request.getRead();
    for (int i = 0; i < read.getAsksCount(); i++) {
      bytes += ofStream(read.getAsks(i));
    }
    return bytes;
  }

  /** The most that follows the listing. */
  public static int ofStream(Ask ask) {
    return Math.max(0, Math.min(ask.getStreamBytes(), ItemBatch.MAX_STREAM_BYTES));
  }

  /** A pull, which asks for parts to ride along, stops adding to a Get once it is full. */
  private static long of(Get get) {
    long items = get.getItems().size() / Hash.BYTES;
    long parts = get.getParts().size() / Hash.BYTES;
    long bytes = parts * Part.MAX_BYTES;
    bytes +=
        get.getWithParts()
            ? Math.min(items * ItemBatch.MAX_WEIGHT, Fetcher.GET_BYTES + ItemBatch.MAX_WEIGHT)
            : items * Item.MAX_BYTES;
    return Math.min(bytes, ItemBatch.MAX_BYTES);
  }
}
