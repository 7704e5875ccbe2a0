package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Relocations.Era;
import org.blindrelay.access.Role;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.store.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * Compares what a device's receipts can prove with the servers' disks. Call it in a transaction,
 * once all devices have converged.
 */
final class ProofClaims {
  private final Tablet.Run run;
  private final World world;
  private final Hash space;
  private final List<Hash> items;

  private ProofClaims(Tablet.Run run, Hash space) {
    this.run = run;
    this.world = run.tablet().world;
    this.space = space;
    this.items =
        run.core.verifiedStore().store().space(space).log(0, Integer.MAX_VALUE).stream()
            .map(LogEntry::id)
            .toList();
  }

  static void checkAll(Tablet.Run run, Runnable done) {
    World world = run.tablet().world;
    if (world.scenario.host() != Scenario.Host.LYING_CLUSTER && !run.image.disk().hasRot()) {
      for (Hash space : world.spaces) {
        ProofClaims claims = new ProofClaims(run, space);
        claims.checkNothingLateIsProved();
        claims.checkAllSavedIsProved();
      }
    }
    done.run();
  }

  private void checkNothingLateIsProved() {
    for (AccessRecord record : run.core.verifiedStore().access(space).records()) {
      boolean takesRights =
          record.action() instanceof Action.Remove
              || record.grants().stream().anyMatch(grant -> grant.role() == Role.READER);
      if (takesRights) {
        Ledger.Entry decision = entry(record.id());
        List<Hash> late = items.stream().filter(id -> isLate(entry(id), decision)).toList();
        for (Hash id : proved(record.id(), late)) {
          if (late.contains(id)) {
            throw new Violation(
                "saved in time: %s proves that %s came before %s"
                    .formatted(run.tablet(), entry(id).name(), decision.name()));
          }
        }
        world.note("nothing late is proved", run.tablet());
      }
    }
  }

  private boolean isLate(Ledger.Entry item, Ledger.Entry decision) {
    return Stream.concat(world.servers.stream(), world.otherServers.stream())
            .filter(server -> server.fsyncedBefore(item.body(), decision.body()))
            .count()
        < 2;
  }

  private void checkAllSavedIsProved() {
    if (!Reader.isMember(run, space)) {
      return;
    }
    BitSet unsaved = run.core.outbox().saved().unsavedPositions(space);
    Set<Hash> proved = proved(null, items);
    // No decision takes the effect from these, so no proof names them.
    run.core.verifiedStore().access(space).records().stream()
        .filter(record -> record.action().requires() != Role.ADMIN)
        .forEach(record -> proved.add(record.id()));
    items.stream().filter(id -> entry(id).item() instanceof AttachmentHeader).forEach(proved::add);
    for (int index = 0; index < items.size(); index++) {
      if (!unsaved.get(index + 1) && !proved.contains(items.get(index))) {
        throw new Violation(
            "saved in time: %s cannot prove %s"
                .formatted(run.tablet(), entry(items.get(index)).name()));
      }
    }
  }

  /** With no record, the decision is the administrator's revocation, which never comes. */
  private Set<Hash> proved(@Nullable Hash decision, List<Hash> wanted) {
    ClusterMap map = requireNonNull(run.core.mapForProofs());
    PublicKey admin = world.tablets.get(0).id;
    Deque<Hash> next = new ArrayDeque<>();
    for (Era era : run.core.revocations().list().relocations().eras(map)) {
      for (Action.Proof proof :
          run.core
              .outbox()
              .receipts()
              .prove(space, admin, Hash.ZERO, decision, wanted, era.map())) {
        next.addAll(proof.bundles());
        next.addAll(proof.records());
      }
    }
    Set<Hash> proved = new LinkedHashSet<>();
    while (!next.isEmpty()) {
      Hash id = next.remove();
      if (proved.add(id)) {
        next.addAll(entry(id).item().needs());
      }
    }
    return proved;
  }

  private Ledger.Entry entry(Hash item) {
    return requireNonNull(world.ledger.get(item));
  }
}
