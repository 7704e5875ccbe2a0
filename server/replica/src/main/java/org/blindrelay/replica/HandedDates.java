package org.blindrelay.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.access.Relocations;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Cutoff;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Locate;

/**
 * Asks a mirror that has handed over a space which of the items that are late here the former
 * cluster had in time. That is the word which a cluster that is founded from it takes. It counts
 * only against a revocation that was signed before the move, and that no removal has settled.
 */
final class HandedDates {
  private final Replica replica;
  private final SpaceStore space;
  private final Calls.Group calls;
  private final Consumer<Boolean> done;
  private final Deque<PublicKey> devices = new ArrayDeque<>();

  /** {@code done} is told whether the mirror answered. It is told nothing if the link breaks. */
  HandedDates(Replica replica, Hash space, Calls.Group calls, Consumer<Boolean> done) {
    this.replica = replica;
    this.space = replica.verifiedStore.store().space(space);
    this.calls = calls;
    this.done = done;
  }

  void start() {
    RevocationList list = replica.shard.host.revocations().list();
    Rights rights = replica.verifiedStore.access(space.id()).rights();
    rights.everGranted().stream()
        .filter(device -> wasRevokedBeforeMove(list, device) && !Redating.isRemoved(rights, device))
        .sorted()
        .forEach(devices::add);
    askFrom(0);
  }

  private static boolean wasRevokedBeforeMove(RevocationList list, PublicKey device) {
    Relocations moves = list.relocations();
    return list.isRevoked(device)
        && moves.latest() != null
        && Relocations.Era.numberOf(moves.firstToKnowOf(list.revocationsOf(device)))
            < moves.latest().number();
  }

  private void askFrom(long position) {
    PublicKey device = devices.peek();
    if (device == null) {
      done.accept(true);
      return;
    }
    Locate.Builder question =
        Locate.newBuilder().setSpace(Wire.bytes(space.id())).setRevoked(Wire.bytes(device));
    Dates marks = replica.cutoffs.dates(question.build());
    Cutoff.Builder page;
    try {
      page = replica.cutoffs.scan(space, device, marks, Math.max(position, marks.early()));
    } catch (Refused damaged) {
      passTo(0); // Nobody can date what follows a damaged item.
      return;
    }
    if (page.getLate().isEmpty()) {
      passTo(page.getResume());
      return;
    }
    calls.ask(
        Frame.newBuilder().setLocate(question.setDisputed(page.getLate())),
        reply -> {
          calls.forget();
          if (take(reply, Wire.hashes(page.getLate()), marks)) {
            passTo(page.getResume());
          } else {
            done.accept(false);
          }
        });
  }

  private boolean take(Frame reply, List<Hash> asked, Dates marks) {
    if (!reply.hasCutoff() || !replica.isRunning()) {
      return false;
    }
    try {
      Set<Hash> notEarly = new HashSet<>(Wire.hashes(reply.getCutoff().getLate()));
      notEarly.addAll(Wire.hashes(reply.getCutoff().getMissed()));
      asked.stream()
          .filter(id -> !notEarly.contains(id))
          .forEach(id -> marks.date(id, Dates.Age.EARLY));
      return true;
    } catch (FormatException e) {
      return false;
    }
  }

  /** Zero stands for the next device. */
  private void passTo(long position) {
    if (position == 0) {
      devices.remove();
    }
    replica.after(0, () -> askFrom(position));
  }
}
