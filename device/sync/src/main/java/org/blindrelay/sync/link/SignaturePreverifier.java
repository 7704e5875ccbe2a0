package org.blindrelay.sync.link;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Verified;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Mailbox;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes links' events to the loop, and verifies fetched items on the link's own thread. So one
 * core checks signatures, without the device's lock, while another stores. The link's thread starts
 * from a frame's last item, and a loop that has nothing to store starts from its first.
 */
public final class SignaturePreverifier implements Link.Listener {
  private final Loop loop;
  private final Verifier verifier;
  private final Link.Listener listener;
  private final Mailbox mailbox;

  /** The checks of the frame that the loop is handling, by their bytes in that frame. */
  private IdentityHashMap<ByteString, Check> checks = new IdentityHashMap<>();

  SignaturePreverifier(Loop loop, Verifier verifier, Link.Listener listener) {
    this.loop = loop;
    this.verifier = verifier;
    this.listener = listener;
    this.mailbox = new Mailbox(loop, Link.MAX_QUEUED_BYTES);
  }

  /** As {@link Verifier#verify}. Call it from the loop. */
  public Verified verify(Hash space, ByteString encoded) {
    Check check = checks.remove(encoded);
    Verified sound = check == null ? null : check.soundItem();
    return sound != null && sound.item().space().equals(space)
        ? sound
        : verifier.verify(space, encoded.toByteArray());
  }

  @Override
  public void opened(Link link, Hash tlsPin) {
    loop.execute(() -> listener.opened(link, tlsPin));
  }

  @Override
  public void received(Link link, Frame frame) {
    List<Check> due = checksOf(frame.getObjects());
    Runnable task =
        () -> {
          checks = new IdentityHashMap<>(due.size());
          due.forEach(check -> checks.put(check.encoded, check));
          listener.received(link, frame);
        };
    if (!mailbox.offer(frame, task)) {
      link.abort();
      return;
    }
    for (int i = due.size() - 1; i >= 0; i--) {
      due.get(i).soundItem();
    }
  }

  private List<Check> checksOf(Objects objects) {
    List<Check> due = new ArrayList<>();
    if (objects.getItemsOf().size() == Hash.BYTES) {
      Hash space = Wire.hash(objects.getItemsOf());
      objects.getBodiesList().forEach(body -> due.add(new Check(space, body.getEncoded())));
    }
    return due;
  }

  /** One item's check, which is made once, by the first thread to ask. */
  private final class Check {
    final Hash space;
    final ByteString encoded;
    private @Nullable Verified item;
    private boolean made;

    Check(Hash space, ByteString encoded) {
      this.space = space;
      this.encoded = encoded;
    }

    synchronized @Nullable Verified soundItem() {
      if (!made) {
        made = true;
        try {
          item = verifier.verify(space, encoded.toByteArray());
        } catch (FormatException e) {
          // Whoever asked for it checks it again, and knows what to do.
        }
      }
      return item;
    }
  }

  @Override
  public void closed(Link link, String reason) {
    loop.execute(() -> listener.closed(link, reason));
  }
}
