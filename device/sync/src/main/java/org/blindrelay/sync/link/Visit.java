package org.blindrelay.sync.link;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** One request, as this device, to any node of a cluster that it does not sync with. */
public final class Visit implements Link.Listener {
  /** With a node down, the ack of an entry waits for that node's lease to end. */
  private static final int PATIENCE_MILLIS = 20_000;

  private static final int MAX_NODES = 12;

  /** Looks at each frame. It may throw {@link FormatException}. */
  public interface Answer {
    boolean take(Frame frame);
  }

  private final List<Link> links = new ArrayList<>();
  private final Answer answer;
  private @Nullable String failure = "it is silent";
  private boolean wasRefused;
  private boolean hasOpened;

  /** Starts asking. Call it on the loop. */
  public Visit(
      SyncHost host,
      ClusterMap map,
      Frame.Builder request,
      Answer answer,
      Loop loop,
      Dialer dialer) {
    this.answer = answer;
    for (ClusterMap.Node node : map.nodes()) {
      if (!node.state().isGone() && links.size() < MAX_NODES) {
        Link link = dialer.dial(node.address(), node.tlsPin(), new LoopListener(loop, this));
        links.add(link);
        Frame.Builder hello =
            Hellos.ofDevice(host.credential(), host.signer(), node.tlsPin()).toBuilder();
        hello.setHello(hello.getHello().toBuilder().setInsist(true));
        link.send(hello.setMapVersion(map.version()).build());
        link.send(request.setRequest(1).build());
      }
    }
    loop.after(PATIENCE_MILLIS, this::end);
  }

  public void end() {
    List<Link> open = new ArrayList<>(links);
    links.clear();
    open.forEach(Link::abort);
  }

  void endUnlessOpen() {
    if (!hasOpened) {
      end();
    }
  }

  public boolean isOver() {
    return links.isEmpty();
  }

  /** Why no node has answered, or null if one has. */
  public @Nullable String failure() {
    return failure;
  }

  @Override
  public void opened(Link link, Hash tlsPin) {
    hasOpened = true;
  }

  @Override
  public void received(Link link, Frame frame) {
    try {
      if (links.contains(link) && answer.take(frame)) {
        failure = null;
        end();
      } else if (links.contains(link) && frame.hasRefusal()) {
        refused(link, Wire.detail(frame.getRefusal()));
      }
    } catch (FormatException e) {
      refused(link, String.valueOf(e.getMessage()));
    }
  }

  private void refused(Link link, String why) {
    closed(link, why);
    wasRefused = true;
    link.abort();
  }

  @Override
  public void closed(Link link, String reason) {
    if (links.remove(link) && !wasRefused) {
      failure = reason;
    }
  }
}
