package org.blindrelay.gateway;

import java.util.function.Consumer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.Read;

/**
 * Puts off what one online device costs between the syncs that someone waits for: its renewals, its
 * confirmations, its standby link, and the pushes of others' backlogs. None of that stands in line,
 * so each device that was served would otherwise slow the line for the rest.
 */
final class Upkeep implements Admission.Waiter {
  private final Admission admission;
  private final boolean staysOnline;
  private final Consumer<Frame.Builder> device;
  private final Runnable keepPlace;
  private boolean isPutOff;

  /** {@code keepPlace} is for the sync with which the device then catches up. */
  Upkeep(
      Admission admission,
      boolean staysOnline,
      Consumer<Frame.Builder> device,
      Runnable keepPlace) {
    this.admission = admission;
    this.staysOnline = staysOnline;
    this.device = device;
    this.keepPlace = keepPlace;
  }

  void putOffIfCrowded() {
    if (staysOnline && !isPutOff && admission.isCrowded()) {
      tell(true);
    }
  }

  /** Call it for each request before it goes on. */
  Frame.Builder fit(Frame.Builder request) {
    if (isOfWholeSync(request.getRead())) {
      putOffIfCrowded();
      return request.setRead(request.getRead().toBuilder().setWithoutBacklogs(isPutOff));
    }
    return request;
  }

  /** Whether this request would fetch all that has not been pushed. */
  boolean catchesUp(Frame request) {
    return isPutOff && isOfWholeSync(request.getRead());
  }

  private static boolean isOfWholeSync(Read read) {
    return read.getWatch() && !read.hasStandbyFor();
  }

  /** Only a device that rests waits for its turn to catch up. */
  void setResting(boolean now) {
    if (isPutOff && now) {
      admission.joinAfterCrowd(this);
    } else if (isPutOff) {
      admission.leave(this);
    }
  }

  @Override
  public void admit() {
    tell(false);
    keepPlace.run();
  }

  private void tell(boolean crowded) {
    isPutOff = crowded;
    device.accept(Frame.newBuilder().setPulse(Pulse.newBuilder().setCrowded(crowded)));
  }
}
