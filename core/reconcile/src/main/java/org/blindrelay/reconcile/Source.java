package org.blindrelay.reconcile;

import java.util.function.Consumer;
import org.blindrelay.wire.Frame;

/** Another store that can be asked. Noticing that it has gone silent is its owner's job. */
public interface Source {
  /** Sends a request. Its replies may come late, twice or never, but not during this call. */
  void ask(Frame.Builder request, Consumer<Frame> replies);
}
