package org.blindrelay.client.runtime;

import static org.blindrelay.format.FormatException.check;

import java.util.List;
import org.blindrelay.access.Organization;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationList;
import org.blindrelay.client.JoinProgress;
import org.blindrelay.client.JoinProgress.State;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.client.auth.identity.InvitationLink;
import org.blindrelay.client.auth.identity.Invite;
import org.blindrelay.client.auth.identity.JoinLetters;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.RevocationWire;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.JoinRequest;
import org.blindrelay.wire.Refusal;

/** A new device's side of joining by invitation: what it sends, and what it makes of a reply. */
public final class Applying {
  private final Core core;
  private final InvitationLink link;
  private final JoinRequest request;

  public Applying(Core core, InvitationLink link) {
    this.core = core;
    this.link = link;
    this.request = link.requestOf(core.identity());
  }

  /** Keeps an invitation in place of any earlier one, unless it is not for this device. */
  public static void accept(Core core, InvitationLink link) {
    core.run(
        () -> {
          Identity self = core.identity();
          Organization joined = self.organization();
          if (!link.device.equals(self.name())) {
            throw new BlindrelayException(
                "That invitation is for " + link.device + ", and this is " + self.name() + ".");
          } else if (joined != null && !joined.toJson().equals(link.organization.toJson())) {
            throw new BlindrelayException(
                "This device already belongs to another organization, " + joined.name() + ".");
          }
          self.setInvitation(link);
        });
  }

  public Frame frame() {
    return Frame.newBuilder().setJoinRequest(request).build();
  }

  /** Joins, if the reply allows it. Nothing but a sealed and signed invite changes the device. */
  public JoinProgress take(Frame reply) {
    Refusal refusal = reply.getRefusal();
    if (showsMove(reply)) {
      return new JoinProgress(
          State.WITHDRAWN,
          "The organization has moved to another host since this invitation was made. Ask your"
              + " administrator for a new one.");
    } else if (!reply.hasJoinReply()) {
      return switch (refusal.getReason()) {
        case NOT_A_MEMBER -> new JoinProgress(State.MAKER_REVOKED);
        case UNAUTHENTICATED -> unreachable("its node must be upgraded to take invitations");
        default -> unreachable(Wire.detail(refusal));
      };
    } else if (reply.getJoinReply().getSealed().isEmpty()) {
      return new JoinProgress(State.WAITING);
    }
    JoinLetters.Answer answer;
    try {
      answer =
          new JoinLetters(link.letterKey()).openAnswer(request, reply.getJoinReply().getSealed());
      if (answer.state() == State.JOINED) {
        Invite invite = Invite.fromJson(answer.invite());
        check(
            link.pins(invite) && invite.device().equals(core.identity().id()),
            "the answer is for another organization, cluster or device");
      }
    } catch (FormatException e) {
      return unreachable(String.valueOf(e.getMessage()));
    }
    if (answer.state() == State.JOINED) {
      core.run(
          () -> {
            core.join(answer.invite());
            core.identity().setInvitation(null);
          });
    }
    return new JoinProgress(answer.state());
  }

  private boolean showsMove(Frame reply) {
    RevocationList none = new RevocationList(link.organization);
    try {
      List<RevocationEntry> shown = RevocationWire.entries(reply.getKnownRevocations(), none);
      return none.with(RevocationWire.reinstatements(shown, none, new Verifier()))
          .relocations()
          .hasLeft(link.cluster);
    } catch (FormatException e) {
      return false;
    }
  }

  private static JoinProgress unreachable(String why) {
    return new JoinProgress(State.UNREACHABLE, "The cluster cannot be reached yet: " + why + ".");
  }
}
