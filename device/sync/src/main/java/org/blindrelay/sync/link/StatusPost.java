package org.blindrelay.sync.link;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Arrays;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.OwnStatus;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/** Decides whether a link is to carry the device's status. Nothing waits for one or answers it. */
final class StatusPost {
  /** How often a link that lasts repeats a status in which nothing has changed. */
  private static final int REPEAT_MILLIS = 10 * 60_000;

  private final SyncHost host;
  private final Loop loop;
  private @Nullable ByteString offeredKey;
  private byte[] lastSent = {};
  private long repeatAt;

  StatusPost(SyncHost host, Loop loop) {
    this.host = host;
    this.loop = loop;
  }

  void connected() {
    lastSent = new byte[0];
  }

  /** It is judged later, since the revocations that it was made for may be on their way. */
  void offered(ByteString key) {
    offeredKey = key;
  }

  /** Null if none is due. It rides on an empty release. */
  Frame.@Nullable Builder due(boolean synced, Instant now) {
    OwnStatus own = host.ownStatus();
    if (offeredKey != null) {
      own.offerKey(offeredKey.toByteArray());
    }
    byte[] description = own.describe(synced);
    if (description == null
        || (Arrays.equals(description, lastSent) && loop.nowMillis() < repeatAt)) {
      return null;
    }
    lastSent = description;
    repeatAt = loop.nowMillis() + REPEAT_MILLIS;
    Frame.Builder frame = Frame.newBuilder().setRelease(Release.getDefaultInstance());
    byte[] key = synced ? own.keyToSpread() : null;
    if (key != null) {
      frame.setStatusKey(Wire.bytes(key));
    }
    return frame.setStatus(Wire.bytes(own.encrypt(description, now)));
  }
}
