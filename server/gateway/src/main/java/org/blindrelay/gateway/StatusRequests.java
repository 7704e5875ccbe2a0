package org.blindrelay.gateway;

import java.util.function.Consumer;
import org.blindrelay.access.Credential;
import org.blindrelay.access.StatusKey;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.Refusal;

/** What one device's link may do at the {@link StatusBoard}. A courier's may do nothing. */
final class StatusRequests {
  private final Gateway gateway;
  private final PublicKey device;
  private final Consumer<Frame.Builder> send;
  private final boolean isCourier;
  private final boolean isAdministrator;
  private final boolean wantsKey;

  /** Of the key that the device has, or has been sent. */
  private long keyTag;

  StatusRequests(
      Gateway gateway,
      PublicKey device,
      Credential credential,
      Hello hello,
      Consumer<Frame.Builder> send) {
    this.gateway = gateway;
    this.device = device;
    this.send = send;
    this.isCourier = hello.getCourier();
    this.isAdministrator = credential.isAdministrator() && !isCourier;
    this.wantsKey = hello.hasStatusKeyTag();
    this.keyTag = hello.getStatusKeyTag();
  }

  /** Sends the key if the device lacks it, and returns whether that frame needs nothing more. */
  boolean serve(Frame frame) {
    StatusBoard board = gateway.statuses;
    if (frame.hasAskStatuses()) {
      Consumer<Frame.Builder> reply =
          out -> send.accept(out.setRequest(frame.getRequest()).setNode(gateway.self));
      if (isAdministrator) {
        board.list(frame.getAskStatuses().getAfter(), reply);
      } else {
        reply.accept(
            Wire.refusal(Refusal.Reason.NOT_A_MEMBER, "only administrators read statuses"));
      }
      return true;
    } else if (!frame.getStatus().isEmpty()) {
      if (isAdministrator && !frame.getStatusKey().isEmpty()) {
        board.spreadKey(frame.getStatusKey());
      }
      if (!isCourier) {
        board.leave(device, frame.getStatus());
      }
      return true;
    }
    StatusKey key = board.key();
    if (wantsKey && key != null && key.tag() != keyTag && frame.hasRead()) {
      keyTag = key.tag();
      send.accept(Frame.newBuilder().setStatusKey(Wire.bytes(key.encode())));
    }
    return false;
  }
}
