package org.blindrelay.sync;

import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Item;

/** Lets tests of other packages hand an item over as a shipmate does. */
public final class Relaying {
  private Relaying() {}

  public static void withoutParts(Item item, Core to) {
    to.run(() -> to.outbox().relay(to.verifiedStore().verifier().verify(item)));
  }
}
