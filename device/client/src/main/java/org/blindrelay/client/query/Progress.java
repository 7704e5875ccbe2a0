package org.blindrelay.client.query;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.blindrelay.client.documents.LogView;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;

/**
 * How far a catalog has got. It is written with every step, and holds this invariant: each entry is
 * right for {@link #view} and {@link #indexes}, unless its document is among {@link #documents} or
 * is changed by one of {@link #items}. The first {@link #outdated} may have other indexes' terms.
 */
final class Progress {
  LogView view = LogView.empty();

  /** A digest of the declared indexes. */
  Hash indexes = Hash.ZERO;

  /** Positions in the space's log. */
  BitSet items = new BitSet();

  final Set<Topic> documents = new LinkedHashSet<>();

  /** Rises with each new view, so that no document is examined twice for one. */
  long round;

  int outdated;
  int documentCount;
  long feedEnd;

  /** The tree's root page, or 0 while it is empty. */
  int root;

  int lastPage;

  /** The least limit on memory that a document which is listed as too large has passed, or 0. */
  long passedLimit;

  /** The version of the merge that told the entries' conflicts. */
  int mergeVersion;

  boolean isDone() {
    return items.isEmpty() && documents.isEmpty() && outdated == 0;
  }

  byte[] encode() {
    Encoder out = view.encode(new Encoder()).id(indexes);
    LogView.writeRuns(out, items);
    out.ids(documents).varint(round).varint(documentCount).varint(feedEnd);
    out.varint(root).varint(lastPage).varint(outdated).varint(passedLimit);
    return out.varint(mergeVersion).toBytes();
  }

  static Progress decode(byte[] encoded) {
    Decoder in = new Decoder(encoded);
    Progress progress = new Progress();
    progress.view = LogView.decode(in);
    progress.indexes = in.hash();
    progress.items = LogView.readRuns(in);
    for (int left = in.count(); left > 0; left--) {
      progress.documents.add(in.topic());
    }
    progress.round = in.varint();
    progress.documentCount = in.varint(Integer.MAX_VALUE);
    progress.feedEnd = in.varint();
    progress.root = in.varint(Integer.MAX_VALUE);
    progress.lastPage = in.varint(Integer.MAX_VALUE);
    progress.outdated = in.remaining() == 0 ? 0 : in.varint(progress.documentCount);
    progress.passedLimit = in.remaining() == 0 ? 0 : in.varint();
    progress.mergeVersion = in.remaining() == 0 ? 0 : in.varint(Integer.MAX_VALUE);
    return progress;
  }
}
