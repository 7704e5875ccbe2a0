package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;

import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.sync.Moved;
import org.blindrelay.sync.SyncRequest;
import org.blindrelay.sync.shipmates.PeerSync;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** One device's side of a sync with a shipmate. */
final class Meeting implements PeerSync.Events, Link.Listener {
  private final Tablet.Run run;
  private final TaskLoop loop;
  private @Nullable PeerSync sync;

  Meeting(Tablet.Run run) {
    this.run = run;
    this.loop = run.newSyncLoop(() -> end("abandoned", ""));
    loop.execute(() -> sync = new PeerSync(run.core, loop, SyncRequest.defaults(), this));
  }

  Link.Listener listener() {
    return new LoopListener(loop, this);
  }

  void dial(Tablet shipmate) {
    run.tablet().world.network.dialer(run.program).dial(shipmate + ":1", null, listener());
  }

  @Override
  public void opened(Link link, Hash tlsPin) {
    requireNonNull(sync).opened(link, tlsPin);
  }

  @Override
  public void received(Link link, Frame frame) {
    requireNonNull(sync).received(link, frame);
  }

  @Override
  public void closed(Link link, String reason) {
    requireNonNull(sync).closed(link, reason);
  }

  @Override
  public void done(Moved result) {
    end("done", "");
  }

  @Override
  public void failed(String cause) {
    end("failed", cause);
  }

  private void end(String how, String cause) {
    run.tablet().world.note("peer sync " + how, run.tablet() + " " + cause);
    requireNonNull(sync).abandon();
    loop.stop();
    run.act(Reader::readAll);
  }
}
