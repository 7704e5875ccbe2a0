package org.blindrelay.client.query;

import java.util.Locale;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A catalog's documents in the order of their latest changes. Each is listed once, so the feed is
 * no longer than the catalog.
 *
 * <p>A device that is restored from a backup gives out the same places again, for other changes. So
 * each opening starts a run with a random id, and a token names its place's run as well. One from
 * before the end names the end too: its page passed over documents that had moved there.
 */
final class Feed {
  private static final int PLACE_TAG = 'f';
  private static final int RUN_TAG = 'r';
  private static final int ERASED = 2;
  private static final int PLACE_BYTES = 6;
  private static final Pattern TOKEN =
      Pattern.compile("([0-9]{1,14})-[0-9a-f]{16}(?:-([0-9]{1,14})-[0-9a-f]{16})?");

  private final Tree tree;
  private final Progress progress;
  private final Random random;
  private boolean runStarted;

  Feed(Tree tree, Progress progress, Random random) {
    this.tree = tree;
    this.progress = progress;
    this.random = random;
  }

  /** Moves a document from its old place, or from 0, to the end. Returns its new place. */
  long append(long oldPlace, DocumentChange change, int document) {
    long place = ++progress.feedEnd;
    if (!runStarted) {
      tree.put(key(RUN_TAG, place), new Encoder().varint(random.nextLong()).toBytes());
      runStarted = true;
    }
    if (oldPlace != 0) {
      tree.put(key(PLACE_TAG, oldPlace), null);
    }
    Encoder value =
        new Encoder().string(change.name()).u8(change.erased() ? ERASED : change.exists() ? 1 : 0);
    tree.put(
        key(PLACE_TAG, place), value.string(change.status().name()).varint(document).toBytes());
    return place;
  }

  /** Returns a token's place. Refuses text that no feed can have given. */
  static long placeOf(@Nullable String token) {
    return token == null ? 0 : Long.parseLong(parse(token).group(1));
  }

  private boolean gaveOut(String token) {
    long place = placeOf(token);
    String later = parse(token).group(2);
    long end = later == null ? place : Long.parseLong(later);
    return place <= end && end <= progress.feedEnd && token.equals(token(place, end));
  }

  private static Matcher parse(String token) {
    Matcher parts = TOKEN.matcher(token);
    if (!parts.matches()) {
      throw new BlindrelayException(
          "That is no token of a change feed. Give one back exactly as it came, or none to start"
              + " from the beginning.");
    }
    return parts;
  }

  Reader after(@Nullable String token) {
    return new Reader(token);
  }

  /** Stands before the first document until {@link #next} is called. An append spoils it. */
  final class Reader {
    final boolean restarted;
    private final Tree.Range range;
    private long place;

    private Reader(@Nullable String token) {
      restarted = token != null && !gaveOut(token);
      place = restarted ? 0 : placeOf(token);
      range = tree.range(key(PLACE_TAG, place + 1), key(PLACE_TAG, progress.feedEnd + 1), false);
    }

    boolean next() {
      boolean found = range.next();
      if (found) {
        place = new Decoder(range.key(), 1, PLACE_BYTES).fixed(PLACE_BYTES);
      }
      return found;
    }

    DocumentChange change() {
      return readChange(new Decoder(range.value()));
    }

    /** The document's number. Places from before version 0.4.0 have none. */
    int document() {
      Decoder in = new Decoder(range.value());
      DocumentChange unused = readChange(in);
      return in.varint(Integer.MAX_VALUE);
    }

    String token() {
      return Feed.this.token(place, progress.feedEnd);
    }

    boolean hasMore() {
      return place < progress.feedEnd;
    }
  }

  private static DocumentChange readChange(Decoder in) {
    String name = in.string();
    int state = in.u8();
    return new DocumentChange(
        name, state == 1, DocumentStatus.valueOf(in.string()), state == ERASED);
  }

  String endToken() {
    return token(progress.feedEnd);
  }

  private String token(long place, long end) {
    return place == end ? token(place) : token(place) + "-" + token(end);
  }

  private String token(long place) {
    Tree.Range runs = tree.range(key(RUN_TAG, 0), key(RUN_TAG, place + 1), true);
    long run = runs.next() ? new Decoder(runs.value()).varint() : 0;
    return String.format(Locale.ROOT, "%d-%016x", place, run);
  }

  private static byte[] key(int tag, long place) {
    return new Encoder(1 + PLACE_BYTES).u8(tag).fixed(place, PLACE_BYTES).toBytes();
  }
}
