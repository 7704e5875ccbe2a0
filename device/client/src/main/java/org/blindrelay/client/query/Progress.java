package org.blindrelay.client.query;

import org.blindrelay.format.Decoder;

/** A catalog's counters, and how far it has got. It is written with every step. */
final class Progress {
  /** In the space that the catalog is working on. */
  SpaceProgress space = new SpaceProgress();

  /** Rises with each new view, so that no document is examined twice for one. */
  long round;

  int documentCount;
  long feedEnd;

  /** The tree's root page, or 0 while it is empty. */
  int root;

  int lastPage;

  byte[] encode() {
    return space.encode(
        out ->
            out.varint(round).varint(documentCount).varint(feedEnd).varint(root).varint(lastPage));
  }

  static Progress decode(byte[] encoded) {
    Progress progress = new Progress();
    progress.space = SpaceProgress.decode(encoded, progress::readCounters);
    return progress;
  }

  private void readCounters(Decoder in) {
    round = in.varint();
    documentCount = in.varint(Integer.MAX_VALUE);
    feedEnd = in.varint();
    root = in.varint(Integer.MAX_VALUE);
    lastPage = in.varint(Integer.MAX_VALUE);
  }
}
