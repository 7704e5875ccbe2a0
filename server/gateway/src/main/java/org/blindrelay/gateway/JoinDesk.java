package org.blindrelay.gateway;

import static org.blindrelay.format.FormatException.check;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.Credential;
import org.blindrelay.access.Organization;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.host.TokenBucket;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.JoinWire;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.JoinDuty;
import org.blindrelay.wire.JoinReply;
import org.blindrelay.wire.JoinRequest;
import org.blindrelay.wire.JoinRequests;
import org.blindrelay.wire.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Where invited devices leave sealed requests, and administrators' devices leave sealed answers. It
 * decides nothing, and touches no disk, replica or place in the gateway's line.
 */
public final class JoinDesk {
  /** Of new requests, whose signatures must be checked. */
  static final int CHECKS_PER_SECOND = 200;

  /** They fit in one frame. */
  private static final int MAX_PER_CALL = 200;

  private static final int ATTENDED_MILLIS = JoinWire.MAX_CALL_MILLIS + 10_000;

  private final Loop loop;
  private final Organization organization;
  private final Verifier verifier;
  private final RevocationService revocations;
  private final JoinSlots slots = new JoinSlots();
  private final TokenBucket checks;
  private final Map<PublicKey, Duty> calling = new LinkedHashMap<>();
  private long attendedUntil = Long.MIN_VALUE;

  JoinDesk(Loop loop, Organization organization, Verifier verifier, RevocationService revocations) {
    this.loop = loop;
    this.organization = organization;
    this.verifier = verifier;
    this.revocations = revocations;
    this.checks = new TokenBucket(CHECKS_PER_SECOND / 1000.0, CHECKS_PER_SECOND, loop.nowMillis());
  }

  /** Replies to a request, and ends its link. Any thread may call. */
  public void serve(JoinRequest request, Link link) {
    if (request.getSerializedSize() > JoinWire.MAX_REQUEST_BYTES) {
      end(link, Wire.refusal(Refusal.Reason.MALFORMED, "the request is too large"));
    } else {
      loop.execute(() -> end(link, replyTo(request)));
    }
  }

  private Frame.Builder replyTo(JoinRequest request) {
    long now = loop.nowMillis();
    Hash id = JoinWire.id(request);
    ByteString answer = slots.takeAnswer(id);
    if (answer == null) {
      Frame.Builder refusal = refusalOf(request, now);
      if (refusal != null) {
        return refusal;
      }
      slots.add(id, request);
    }
    if (slots.isFree(id, now)) {
      calling.values().stream().findFirst().ifPresent(Duty::reply);
    }
    return Frame.newBuilder()
        .setJoinReply(
            JoinReply.newBuilder()
                .setSealed(answer == null ? ByteString.EMPTY : answer)
                .setAttended(now < attendedUntil));
  }

  private Frame.@Nullable Builder refusalOf(JoinRequest request, long now) {
    if (revocations.isClosed()) {
      Frame.Builder closed = Wire.refusal(Refusal.Reason.GO_ELSEWHERE, RevocationService.CLOSED);
      return RevocationWire.withRelocations(closed, revocations.list());
    } else if (checks.waitMillis(now) > 0) {
      return Wire.busy("too many devices are asking to join", 1000);
    }
    checks.spend(1, now);
    try {
      Credential maker = JoinWire.maker(request, organization, verifier);
      check(JoinWire.isSigned(request, verifier), "the request is not signed by its invitation");
      return revocations.list().shutOutBy(maker) == null
          ? null
          : Wire.refusal(Refusal.Reason.NOT_A_MEMBER, "the invitation's maker was revoked");
    } catch (FormatException e) {
      return Wire.refusal(Refusal.Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns the listener for an administrator's further frames. Throws {@link FormatException}
   * unless the hello proves one. Any thread may call.
   */
  public Link.Listener open(Hello hello, Link link, Hash tlsPin) {
    PublicKey device = Hellos.device(hello, organization, tlsPin, verifier);
    Credential credential = Credential.decode(hello.getDeviceCredential().toByteArray());
    check(credential.isAdministrator(), "only an administrator answers requests to join");
    return new LoopListener(loop, new Duty(device, credential, link));
  }

  private static void end(Link link, Frame.Builder last) {
    link.send(last.build());
    link.finish();
  }

  /** One link of an administrator's device. */
  private final class Duty implements Link.Listener {
    private final PublicKey device;
    private final Credential credential;
    private final Link link;
    private Loop.@Nullable Timer timer;
    private boolean isOver;

    Duty(PublicKey device, Credential credential, Link link) {
      this.device = device;
      this.credential = credential;
      this.link = link;
    }

    @Override
    public void opened(Link unused, Hash tlsPin) {}

    @Override
    public void received(Link unused, Frame frame) {
      JoinDuty step = frame.getJoinDuty();
      JoinDuty.Answer answer = step.getAnswer();
      if (isOver || timer != null || turnsAway()) {
        return;
      } else if (step.hasCall()) {
        call(Integer.toUnsignedLong(step.getCall().getWaitMs()));
      } else if (answer.getRequest().size() == Hash.BYTES
          && answer.getSealed().size() <= JoinWire.MAX_ANSWER_BYTES) {
        slots.answer(Wire.hash(answer.getRequest()), answer.getSealed());
      } else {
        finish(Wire.refusal(Refusal.Reason.MALFORMED, "that is no answer to a request to join"));
      }
    }

    private boolean turnsAway() {
      String hindrance = revocations.hindrance();
      if (hindrance != null) {
        finish(Wire.refusal(Refusal.Reason.NOT_READY, hindrance));
      } else if (revocations.list().shutOutBy(credential) != null) {
        finish(Wire.refusal(Refusal.Reason.UNAUTHENTICATED, "this device was revoked"));
      }
      return isOver;
    }

    private void call(long waitMillis) {
      List<JoinRequest> waiting = slots.lend(MAX_PER_CALL, loop.nowMillis(), waitMillis == 0);
      if (waitMillis > 0) {
        attendedUntil = loop.nowMillis() + ATTENDED_MILLIS;
      }
      if (!waiting.isEmpty() || waitMillis == 0) {
        hand(waiting);
        return;
      }
      timer = loop.after(Math.min(waitMillis, JoinWire.MAX_CALL_MILLIS), this::reply);
      Duty earlier = calling.put(device, this);
      if (earlier != null) {
        earlier.finish(Wire.busy("another call of this device has taken its place", 0));
      }
    }

    void reply() {
      if (!turnsAway()) {
        hand(slots.lend(MAX_PER_CALL, loop.nowMillis(), false));
      }
    }

    private void hand(List<JoinRequest> requests) {
      finish(
          Frame.newBuilder().setJoinRequests(JoinRequests.newBuilder().addAllRequests(requests)));
    }

    private void finish(Frame.Builder last) {
      closed(link, "");
      end(link, last);
    }

    @Override
    public void closed(Link unused, String reason) {
      isOver = true;
      calling.remove(device, this);
      if (timer != null) {
        timer.cancel();
      }
    }
  }
}
