package org.blindrelay.sync.link;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Fragments;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Fragment;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Objects;
import org.blindrelay.wire.Read;

/**
 * Keeps downloads moving on links that break before a large frame is across. It makes requests ask
 * for short listings and for fragments, and reassembles those, so whoever asked sees whole objects.
 */
final class ShortLinks {
  /** One break is more likely a node's restart. */
  private static final int MIN_BREAKS = 2;

  /** For all the spaces of one request. */
  private static final int LISTED_IDS = 256;

  private final Fragments<Hash> fragments = new Fragments<>();
  private int breaksInARow;

  /**
   * Counts a link that broke after carrying so much. Smaller frames help none that carried none.
   */
  void broke(long carriedBytes) {
    if (carriedBytes >= Link.MAX_FRAME_BYTES) {
      breaksInARow = 0;
    } else if (carriedBytes > Fragments.BYTES) {
      breaksInARow++;
    }
  }

  /** Whether a link that has carried so much is likely to break as early as the last ones. */
  boolean isLikelyShort(long carriedBytes) {
    return breaksInARow >= MIN_BREAKS && carriedBytes < Link.MAX_FRAME_BYTES;
  }

  Frame.Builder askingForSmallReplies(Frame.Builder request) {
    if (request.hasGet()) {
      Get.Builder get = request.getGet().toBuilder();
      Wire.hashes(get.getItems().concat(get.getParts()))
          .forEach(id -> get.addOffsets(fragments.offset(id)));
      request.setGet(get);
    } else if (request.hasList()) {
      request.setList(request.getList().toBuilder().setMaxIds(LISTED_IDS));
    } else if (request.hasRead()) {
      Read.Builder read = request.getRead().toBuilder();
      for (int i = 0; i < read.getAsksCount(); i++) {
        int share = Math.max(1, LISTED_IDS / read.getAsksCount());
        read.setAsks(i, read.getAsks(i).toBuilder().setMaxIds(share));
      }
      request.setRead(read);
    }
    return request;
  }

  /**
   * Adds the objects that a reply's fragments complete. One that ends with a gap is passed on as a
   * bad copy, and so is asked for again.
   */
  Frame reassembled(Frame reply) {
    Objects objects = reply.getObjects();
    if (objects.getFragmentsCount() == 0) {
      return reply;
    }
    List<Objects.Body> bodies = new ArrayList<>(objects.getBodiesList());
    for (Fragment fragment : objects.getFragmentsList()) {
      byte[] whole = fragments.add(Wire.hash(fragment.getId()), fragment);
      if (whole != null || Fragments.end(fragment) == fragment.getTotal()) {
        ByteString body = whole != null ? Wire.bytes(whole) : fragment.getData();
        bodies.add(
            Objects.Body.newBuilder().setIndex(fragment.getIndex()).setEncoded(body).build());
      }
    }
    bodies.sort(Comparator.comparingInt(Objects.Body::getIndex));
    return reply.toBuilder()
        .setObjects(objects.toBuilder().clearBodies().addAllBodies(bodies))
        .build();
  }
}
