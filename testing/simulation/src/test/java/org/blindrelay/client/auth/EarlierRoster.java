package org.blindrelay.client.auth;

import java.util.HashMap;
import java.util.Map;

/** States what 0.5.0 would, which passes over every note about an awaited device. */
public final class EarlierRoster {
  private EarlierRoster() {}

  /** Its 'people revoke' of someone who has no device yet. */
  public static void revoke(AuthContext auth, String person) {
    Personnel known = auth.staffing.whole();
    Map<Fact, String> changes = new HashMap<>();
    known.stored.all().keySet().stream()
        .filter(fact -> fact.isPersonal() && known.keysOf(person).contains(fact.subject()))
        .forEach(fact -> changes.put(fact, ""));
    known.keysOf(person).forEach(key -> changes.put(Fact.dismissed(key), Fact.YES));
    auth.staffing.state(changes);
  }

  /** Its roster that keeps every role and this team, and can list no awaited device. */
  public static void apply(AuthContext auth, String team) {
    Map<Fact, String> changes = new HashMap<>();
    auth.staffing.whole().stored.all().keySet().stream()
        .filter(fact -> fact.kind() == Fact.Kind.MEMBER && !fact.object().equals(team))
        .forEach(fact -> changes.put(fact, ""));
    auth.staffing.state(changes);
  }
}
