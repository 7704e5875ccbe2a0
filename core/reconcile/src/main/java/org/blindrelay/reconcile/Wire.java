package org.blindrelay.reconcile;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Cursor;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.MapRequest;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Refusal;

/** Converts between our types and the wire's. Bad input throws {@link FormatException}. */
public final class Wire {
  /** How long a gateway may keep the push of a backlog. */
  public static final int BACKLOG_PUSH_MILLIS = 200;

  /** The longest that a gateway is silent to a device that has long stood in its line. */
  public static final int MAX_PULSE_GAP_IN_LINE_MILLIS = 5000;

  /** How many spaces one Read may name. */
  public static final int MAX_ASKS = 256;

  /** How many ids one node lists for one Read, in all its spaces. */
  public static final int MAX_IDS_PER_READ = 16_384;

  /** How many ids an ask may name for its receipts. */
  public static final int MAX_UNPROVED_IDS = 128;

  /** What to pack into one frame. It leaves room for all that is wrapped around it. */
  public static final int MAX_BATCH_BYTES = Link.MAX_FRAME_BYTES * 3 / 4;

  /** A live edit's frame is no larger. */
  public static final int MAX_LIGHT_BYTES = 16 * 1024;

  /** A gateway keeps no longer status of a device. */
  public static final int MAX_STATUS_BYTES = 5 * 1024;

  private Wire() {}

  /** Wraps an array that nobody will change. */
  public static ByteString bytes(byte[] bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  public static ByteString bytes(FixedBytes<?> id) {
    return bytes(id.toBytes());
  }

  public static ByteString bytes(Collection<Hash> ids) {
    Encoder out = new Encoder(ids.size() * Hash.BYTES);
    ids.forEach(out::id);
    return bytes(out.toBytes());
  }

  /** Parses a frame, whose byte strings are views of the array. */
  public static Frame frame(byte[] bytes) {
    CodedInputStream in = input(bytes(bytes));
    try {
      Frame frame = Frame.parseFrom(in);
      in.checkLastTagWas(0);
      return frame;
    } catch (IOException e) {
      throw new FormatException("a frame is malformed", e);
    }
  }

  /** A stream whose byte strings are views, not copies. */
  public static CodedInputStream input(ByteString bytes) {
    CodedInputStream in = bytes.newCodedInput();
    in.enableAliasing(true);
    return in;
  }

  public static Hash hash(ByteString bytes) {
    return Hash.fromBytes(bytes.toByteArray());
  }

  public static List<Hash> hashes(ByteString bytes) {
    Decoder in = new Decoder(bytes.toByteArray());
    List<Hash> ids = new ArrayList<>(bytes.size() / Hash.BYTES);
    while (in.remaining() > 0) {
      ids.add(in.hash());
    }
    return ids;
  }

  /** A listing's ids. A malformed one has none here, and fails when it is pulled. */
  public static List<Hash> listed(Listing listing) {
    return listing.getIds().size() % Hash.BYTES == 0 ? hashes(listing.getIds()) : List.of();
  }

  public static Place place(Cursor cursor) {
    return Place.newBuilder().setPosition(cursor.position()).setHash(bytes(cursor.hash())).build();
  }

  public static Cursor cursor(Place place) {
    FormatException.check(place.getPosition() >= 0, "a log position is out of range");
    return new Cursor(place.getPosition(), hash(place.getHash()));
  }

  public static Frame.Builder refusal(Refusal.Reason reason, String detail) {
    return Frame.newBuilder().setRefusal(Refusal.newBuilder().setReason(reason).setDetail(detail));
  }

  public static Frame.Builder mapRequest(ClusterMap map, long since) {
    MapRequest.Builder request = MapRequest.newBuilder().setCluster(bytes(map.cluster()));
    return Frame.newBuilder()
        .setMapRequest(
            request
                .setSince(since)
                .setReadsGeneration(true)
                .setReadsFences(true)
                .setReadsNoticesInRefusals(true));
  }

  public static Frame.Builder busy(String detail, long retryAfterMillis) {
    Refusal.Builder busy = Refusal.newBuilder().setReason(Refusal.Reason.BUSY).setDetail(detail);
    return Frame.newBuilder().setRefusal(busy.setRetryAfterMs((int) retryAfterMillis));
  }

  /** Whether sending the same work again would be refused again. */
  public static boolean isFinal(Refusal.Reason reason) {
    return reason == Refusal.Reason.NOT_A_MEMBER
        || reason == Refusal.Reason.OVER_QUOTA
        || reason == Refusal.Reason.INVALID_ITEM;
  }

  /** Another party's words, made safe to show. */
  public static String detail(Refusal refusal) {
    return printable(refusal.getDetail());
  }

  /** Another party's words, made safe to show. */
  public static String printable(String words) {
    String text = words.replaceAll("[^\\x20-\\x7e]", "?");
    return text.substring(0, Math.min(text.length(), 300));
  }

  /** Whether a request waits in no line. */
  public static boolean isLiveEdit(Frame request) {
    return request.getPut().getLive() && request.getSerializedSize() <= MAX_LIGHT_BYTES;
  }
}
