package org.blindrelay.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.wire.Frame;

/** Numbers requests, and routes each reply to whoever asked. */
public final class Calls {
  private final Map<Long, Consumer<Frame>> open = new HashMap<>();
  private long last;

  /** Requests that are forgotten together. */
  public final class Group implements Source {
    private final Consumer<Frame.Builder> send;
    private final List<Long> requests = new ArrayList<>();

    private Group(Consumer<Frame.Builder> send) {
      this.send = send;
    }

    @Override
    public void ask(Frame.Builder request, Consumer<Frame> replies) {
      open.put(++last, replies);
      requests.add(last);
      send.accept(request.setRequest(last));
    }

    /** Ignores all further replies to the requests made so far. */
    public void forget() {
      requests.forEach(open::remove);
      requests.clear();
    }
  }

  public Group group(Consumer<Frame.Builder> send) {
    return new Group(send);
  }

  public boolean awaits(Frame reply) {
    return open.containsKey(reply.getRequest());
  }

  /** Hands a reply on, and returns whether anyone was waiting for it. */
  public boolean deliver(Frame reply) {
    Consumer<Frame> waiting = open.get(reply.getRequest());
    if (waiting != null) {
      waiting.accept(reply);
    }
    return waiting != null;
  }
}
