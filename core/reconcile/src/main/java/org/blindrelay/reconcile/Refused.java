package org.blindrelay.reconcile;

import org.blindrelay.format.BlindrelayException;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;

/** A request will not be served. Whoever dispatched it sends {@link #frame} back. */
public final class Refused extends BlindrelayException {
  public static final String ACCESS_DAMAGED = "an access record is damaged, awaiting repair";

  private static final long serialVersionUID = 1;

  private final Refusal.Reason reason;
  private final String detail;

  public Refused(Refusal.Reason reason, String detail) {
    super(detail);
    this.reason = reason;
    this.detail = detail;
  }

  public static Refused wrongEpoch() {
    return new Refused(Refusal.Reason.WRONG_EPOCH, "it has another version of the cluster map");
  }

  public static Refused accessDamaged() {
    return new Refused(Refusal.Reason.NOT_READY, ACCESS_DAMAGED);
  }

  public static Refused notAMember() {
    return new Refused(Refusal.Reason.NOT_A_MEMBER, "this device is not a member of the space");
  }

  public Frame.Builder frame() {
    return Wire.refusal(reason, detail);
  }
}
