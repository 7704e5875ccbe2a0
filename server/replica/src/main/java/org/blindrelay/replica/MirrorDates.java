package org.blindrelay.replica;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.access.RevocationList;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Source;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Locate;

/**
 * Copies the replicas' dates for what a mirror gets of a revoked device, until a removal has
 * settled that. Otherwise a thief's late edits would count in a cluster that is founded from it. As
 * in {@link Redating}, an item is early if any replica had it in time.
 */
final class MirrorDates {
  private static final String OPEN = "mirror's open dates";
  private static final int PAGE_ENTRIES = 256;

  private record Case(Hash space, PublicKey device) {}

  private final VerifiedStore verifiedStore;
  private final Store store;
  private final Supplier<RevocationList> revocations;
  private final Consumer<Hash> onEarly;
  private final Set<Case> open = new LinkedHashSet<>();

  /** {@code onEarly} is given each space in which a replica has called something early. */
  MirrorDates(
      VerifiedStore verifiedStore, Supplier<RevocationList> revocations, Consumer<Hash> onEarly) {
    this.onEarly = onEarly;
    this.verifiedStore = verifiedStore;
    this.store = verifiedStore.store();
    this.revocations = revocations;
    byte[] row = store.meta(OPEN);
    for (Decoder in = new Decoder(row == null ? new byte[0] : row); in.remaining() > 0; ) {
      open.add(new Case(in.hash(), in.publicKey()));
    }
  }

  void added(Item item) {
    PublicKey author = Cutoffs.authorOf(item);
    SpaceStore space = store.space(item.space());
    if (author != null
        && revocations.get().isRevoked(author)
        && space.position(item.id()) == space.end().position()) {
      Case one = new Case(item.space(), author);
      if (open.add(one)) {
        save();
      }
      marks(one).lastIsUndated();
    }
  }

  /**
   * After a salvage, makes all that is here of these revoked devices late, until a replica says
   * that it came early. Doing it again changes no date that a replica has given.
   */
  void holdUndated(Predicate<PublicKey> devices, Consumer<String> warn) {
    for (Hash space : store.spaces()) {
      for (PublicKey device : verifiedStore.access(space).rights().everGranted()) {
        Case one = new Case(space, device);
        if (devices.test(device) && !isSettled(one) && hold(one)) {
          warn.accept(
              ("the dates of revoked device " + device + " in space " + space + " are lost;")
                  + " a cluster founded from here holds whatever of its work no host dates again");
        }
      }
    }
  }

  private boolean hold(Case one) {
    SpaceStore space = store.space(one.space);
    CutoffMarks marks = marks(one);
    boolean any = false;
    for (long at = 0; at < space.end().position(); at += PAGE_ENTRIES) {
      for (LogEntry entry : space.log(at, PAGE_ENTRIES)) {
        if (mayBeOf(one, entry)) {
          marks.lateUnlessEarly(entry.id(), entry.after());
          any = true;
        }
      }
    }
    if (any && open.add(one)) {
      save();
    }
    return any;
  }

  private boolean mayBeOf(Case one, LogEntry entry) {
    Item item = verifiedStore.item(one.space, entry.position());
    return item == null || one.device.equals(Cutoffs.authorOf(item));
  }

  private void save() {
    Encoder row = new Encoder();
    open.forEach(each -> row.id(each.space).id(each.device));
    store.engine().write(store.putMeta(new Batch(), OPEN, row.toBytes()));
  }

  private CutoffMarks marks(Case one) {
    return new CutoffMarks(store.space(one.space), revocations.get().term(one.device));
  }

  Dates of(Hash space, PublicKey device) {
    return marks(new Case(space, device));
  }

  private boolean isSettled(Case one) {
    return !revocations.get().isRevoked(one.device)
        || Redating.isRemoved(verifiedStore.access(one.space).rights(), one.device);
  }

  /** Asks a replica about all that it has not been asked about, and then runs {@code done}. */
  void ask(PublicKey node, Source source, Loop loop, BooleanSupplier abandoned, Runnable done) {
    if (open.removeIf(this::isSettled)) {
      save();
    }
    Case due =
        open.stream()
            .filter(one -> askedUpTo(node, one) < store.space(one.space).end().position())
            .findFirst()
            .orElse(null);
    if (due == null) {
      done.run();
    } else if (!abandoned.getAsBoolean()) {
      askPage(
          node, source, due, () -> loop.execute(() -> ask(node, source, loop, abandoned, done)));
    }
  }

  private long askedUpTo(PublicKey node, Case one) {
    Cursor asked = store.space(one.space).cursor(progress(node, one));
    return asked == null ? marks(one).early() : asked.position();
  }

  private Hash progress(PublicKey node, Case one) {
    return Domain.MIRROR.begin().id(node).id(revocations.get().term(one.device)).hash();
  }

  private void askPage(PublicKey node, Source source, Case one, Runnable next) {
    List<LogEntry> page = store.space(one.space).log(askedUpTo(node, one), PAGE_ENTRIES);
    List<Hash> ids = new ArrayList<>();
    for (LogEntry entry : page) {
      if (mayBeOf(one, entry)) {
        ids.add(entry.id());
      }
    }
    Runnable passed =
        () -> {
          store.space(one.space).saveCursor(progress(node, one), page.get(page.size() - 1).after());
          next.run();
        };
    if (ids.isEmpty()) {
      passed.run();
      return;
    }
    Locate.Builder question =
        Locate.newBuilder()
            .setSpace(Wire.bytes(one.space))
            .setRevoked(Wire.bytes(one.device))
            .setDisputed(Wire.bytes(ids));
    source.ask(
        Frame.newBuilder().setLocate(question),
        reply -> {
          check(reply.hasCutoff(), "the reply is not the dates asked for");
          Set<Hash> late = new HashSet<>(Wire.hashes(reply.getCutoff().getLate()));
          ids.removeAll(Wire.hashes(reply.getCutoff().getMissed()));
          ids.forEach(
              id -> marks(one).date(id, late.contains(id) ? Dates.Age.LATE : Dates.Age.EARLY));
          if (!late.containsAll(ids)) {
            onEarly.accept(one.space);
          }
          passed.run();
        });
  }
}
