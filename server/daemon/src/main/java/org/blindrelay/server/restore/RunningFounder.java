package org.blindrelay.server.restore;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Build;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.trust.Restoration.Candidate;
import org.blindrelay.server.Enquiries;
import org.blindrelay.wire.control.Condition;
import org.blindrelay.wire.control.Keys;
import org.blindrelay.wire.control.Note;

/** A node that has answered over these links, under a certificate that the operator endorsed. */
record RunningFounder(Candidate candidate, Condition condition, Enquiries links)
    implements Founder {
  @Override
  public boolean lacksStore() {
    return condition.getLacksStore();
  }

  @Override
  public Keys makeKeys() {
    Note reply = ask(Note.newBuilder().setMakeUnusedKeys(true));
    if (!reply.hasKeys()) {
      throw new BlindrelayException(
          ("node " + candidate.node() + " made no keys (" + reply.getFailure() + reply.getRefusal())
              + ("); see that it runs blindrelay " + Build.VERSION + ", and run this again"));
    }
    return reply.getKeys();
  }

  /** Its answer may be lost, since it restarts at once. */
  @Override
  public void join(ClusterConfig first) {
    ask(Note.newBuilder().setFounding(first.whole()));
  }

  private Note ask(Note.Builder request) {
    return requireNonNull(links.ask(List.of(candidate.node()), request).get(candidate.node()));
  }
}
