package org.blindrelay.client.sync;

import com.google.protobuf.ByteString;
import java.util.IdentityHashMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Mailbox;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;

/**
 * Passes links' events to the loop, and first verifies fetched items on the link's own thread. So
 * one core checks signatures, without the device's lock, while another stores.
 */
final class Forecheck implements Link.Listener {
  private final Loop loop;
  private final Verifier verifier;
  private final Link.Listener listener;
  private final Mailbox mailbox;

  /** The sound items of the frame that the loop is handling, by their bytes in that frame. */
  private IdentityHashMap<ByteString, Item> verified = new IdentityHashMap<>();

  Forecheck(Loop loop, Verifier verifier, Link.Listener listener) {
    this.loop = loop;
    this.verifier = verifier;
    this.listener = listener;
    this.mailbox = new Mailbox(loop, Link.MAX_QUEUED_BYTES);
  }

  /** As {@link Verifier#verify}. Call it from the loop. */
  Item verify(Hash space, ByteString encoded) {
    Item item = verified.remove(encoded);
    return item != null && item.space().equals(space)
        ? item
        : verifier.verify(space, encoded.toByteArray());
  }

  @Override
  public void opened(Link link, Hash tlsPin) {
    loop.execute(() -> listener.opened(link, tlsPin));
  }

  @Override
  public void received(Link link, Frame frame) {
    IdentityHashMap<ByteString, Item> sound = soundItems(frame.getObjects());
    Runnable task =
        () -> {
          verified = sound;
          listener.received(link, frame);
        };
    if (!mailbox.offer(frame, task)) {
      link.abort();
    }
  }

  private IdentityHashMap<ByteString, Item> soundItems(Objects objects) {
    IdentityHashMap<ByteString, Item> sound = new IdentityHashMap<>(objects.getBodiesCount());
    try {
      Hash space = objects.getItemsOf().isEmpty() ? null : Wire.hash(objects.getItemsOf());
      for (int i = 0; space != null && i < objects.getBodiesCount(); i++) {
        ByteString encoded = objects.getBodies(i).getEncoded();
        sound.put(encoded, verifier.verify(space, encoded.toByteArray()));
      }
    } catch (FormatException e) {
      // Whoever asked for it checks it again, and knows what to do.
    }
    return sound;
  }

  @Override
  public void closed(Link link, String reason) {
    loop.execute(() -> listener.closed(link, reason));
  }
}
