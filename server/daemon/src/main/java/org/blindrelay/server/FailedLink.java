package org.blindrelay.server;

import java.util.concurrent.Executor;
import org.blindrelay.transport.FramedLink;

/** A link that could not even be dialled. Its listener hears only that it has closed. */
final class FailedLink extends FramedLink {
  private final Executor calls;

  FailedLink(Executor calls, Listener listener, String reason) {
    super(listener);
    this.calls = calls;
    drop(reason);
  }

  @Override
  protected void startWriting() {}

  @Override
  protected void later(Runnable task) {
    calls.execute(task);
  }

  @Override
  protected void closeSocket() {}
}
