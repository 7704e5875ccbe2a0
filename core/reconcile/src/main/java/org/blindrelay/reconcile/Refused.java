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
  private final int retryAfterMillis;
  private final boolean atQuota;

  public Refused(Refusal.Reason reason, String detail) {
    this(reason, detail, 0, false);
  }

  private Refused(Refusal.Reason reason, String detail, int retryAfterMillis, boolean atQuota) {
    super(detail);
    this.atQuota = atQuota;
    this.reason = reason;
    this.detail = detail;
    this.retryAfterMillis = retryAfterMillis;
  }

  public static Refused busy(String detail, int retryAfterMillis) {
    return new Refused(Refusal.Reason.BUSY, detail, retryAfterMillis, false);
  }

  public static Refused slowedByQuota(String detail, int retryAfterMillis) {
    return new Refused(Refusal.Reason.BUSY, detail, retryAfterMillis, true);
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
    Frame.Builder frame =
        retryAfterMillis > 0 ? Wire.busy(detail, retryAfterMillis) : Wire.refusal(reason, detail);
    return frame.setRefusal(frame.getRefusal().toBuilder().setAtQuota(atQuota));
  }
}
