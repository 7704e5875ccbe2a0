package org.blindrelay.client.query;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.client.documents.changes.LogView;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;

/**
 * How far a catalog has got in one space. It holds this invariant: each of the space's entries is
 * right for {@link #view}, {@link #lackingFiles} and {@link #indexes}, unless its document is among
 * {@link #documents} or is changed by one of {@link #items}. Those numbered below {@link #outdated}
 * may have other indexes' terms.
 */
final class SpaceProgress {
  LogView view = LogView.empty();
  BitSet lackingFiles = new BitSet();

  /** A digest of all but the documents that decides their terms. */
  Hash indexes = Hash.ZERO;

  /** Positions in the space's log. */
  BitSet items = new BitSet();

  final Set<Topic> documents = new LinkedHashSet<>();
  int outdated;

  /** The least limit on memory that a document which is listed as too large has passed, or 0. */
  long passedLimit;

  /** The version of the merge that told the entries' conflicts. */
  int mergeVersion;

  /** False until it has read all documents under 0.7.0's rules for edits that wait. */
  boolean knowsWhatWaits;

  /** The documents that the feed gave without their values, under {@link #passedLimit}. */
  final Set<Topic> leftOut = new LinkedHashSet<>();

  /** A digest of what the space's {@link ShownNames} were worked out from. */
  Hash names = Hash.ZERO;

  /** Some of the {@link #items}, whose documents must be listed though they show the same. */
  BitSet news = new BitSet();

  /** The documents with edits that wait for earlier ones. Some have no entry, nor a name. */
  final Set<Topic> waiting = new LinkedHashSet<>();

  boolean isDone() {
    return items.isEmpty() && documents.isEmpty() && outdated == 0;
  }

  /** A catalog of one space has its own counters in the middle of the same row. */
  byte[] encode(Consumer<Encoder> middle) {
    Encoder out = view.encode(new Encoder()).id(indexes);
    LogView.writeRuns(out, items);
    middle.accept(out.ids(documents));
    LogView.writeRuns(out.varint(outdated).varint(passedLimit).varint(mergeVersion), lackingFiles);
    LogView.writeRuns(out.ids(leftOut).id(names), news);
    return out.ids(waiting).u8(knowsWhatWaits ? 1 : 0).toBytes();
  }

  static SpaceProgress decode(byte[] encoded, Consumer<Decoder> middle) {
    Decoder in = new Decoder(encoded);
    SpaceProgress progress = new SpaceProgress();
    progress.view = LogView.decode(in);
    progress.indexes = in.hash();
    progress.items = LogView.readRuns(in);
    for (int left = in.count(); left > 0; left--) {
      progress.documents.add(in.topic());
    }
    middle.accept(in);
    progress.outdated = in.remaining() == 0 ? 0 : in.varint(Integer.MAX_VALUE);
    progress.passedLimit = in.remaining() == 0 ? 0 : in.varint();
    progress.mergeVersion = in.remaining() == 0 ? 0 : in.varint(Integer.MAX_VALUE);
    progress.lackingFiles = in.remaining() == 0 ? new BitSet() : LogView.readRuns(in);
    if (in.remaining() > 0) {
      for (int left = in.count(); left > 0; left--) {
        progress.leftOut.add(in.topic());
      }
      progress.names = in.hash();
      progress.news = LogView.readRuns(in);
    }
    if (in.remaining() > 0) {
      for (int left = in.count(); left > 0; left--) {
        progress.waiting.add(in.topic());
      }
    }
    progress.knowsWhatWaits = in.remaining() > 0 && in.u8() == 1;
    return progress;
  }
}
