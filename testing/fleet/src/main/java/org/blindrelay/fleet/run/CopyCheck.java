package org.blindrelay.fleet.run;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.record.Violation;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;

/** Asks this worker's servers whether they hold every acked bundle of their spaces. */
final class CopyCheck {
  private static final long POLL_NANOS = 50_000_000;

  /** Says which of a space's items a server lacks, or throws if the server does not answer. */
  interface Inspection {
    List<Hash> missing(int node, Hash space, List<Hash> ids);
  }

  /** Bundles that a server must hold. */
  record Owed(int node, int space, Hash spaceId, List<Hash> bundles) {}

  private final Inspection servers;
  private final Consumer<Violation> violations;

  CopyCheck(Inspection servers, Consumer<Violation> violations) {
    this.servers = servers;
    this.violations = violations;
  }

  /** Asks until nothing is missing, and reports what still is at the deadline. */
  void await(List<Owed> owed, long deadline) {
    List<Owed> left = stillOwed(owed);
    while (!left.isEmpty() && Clock.now() + POLL_NANOS < deadline) {
      Clock.sleepUntil(Clock.now() + POLL_NANOS);
      left = stillOwed(left);
    }
    Set<Integer> reported = new HashSet<>();
    for (Owed debt : left) {
      if (reported.add(debt.node)) {
        violations.accept(
            new Violation(
                Violation.Kind.MISSING_COPY,
                "server %d does not answer, or lacks acked bundles: %d of space %d, and perhaps more"
                    .formatted(debt.node, debt.bundles.size(), debt.space)));
      }
    }
  }

  /** Asks each server only as far as its first gap, so that waiting costs it little. */
  private List<Owed> stillOwed(List<Owed> owed) {
    List<Owed> left = new ArrayList<>();
    Set<Integer> behind = new HashSet<>();
    for (Owed debt : owed) {
      List<Hash> missing = behind.contains(debt.node) ? debt.bundles : missing(debt);
      if (!missing.isEmpty()) {
        behind.add(debt.node);
        left.add(new Owed(debt.node, debt.space, debt.spaceId, missing));
      }
    }
    return left;
  }

  private List<Hash> missing(Owed debt) {
    try {
      return servers.missing(debt.node, debt.spaceId, debt.bundles);
    } catch (BlindrelayException silent) {
      return debt.bundles;
    }
  }
}
