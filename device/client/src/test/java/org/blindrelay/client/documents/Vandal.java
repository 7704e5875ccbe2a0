package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.Role;
import org.blindrelay.access.Wraps;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.client.documents.snapshots.SnapshotBody;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Draft;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.secrets.ChangeCipher;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DocumentKey;
import org.blindrelay.store.Batch;
import org.jspecify.annotations.Nullable;

/** An enrolled writer that signs whatever it likes, and the honest crew that it works among. */
final class Vandal {
  final Office office;
  final Random random;
  final Hash space;
  final Tablet honest;
  final Tablet own;
  final Tablet demoted;
  final ChangeContext context;
  final Topic report;

  /** What it has signed, in order. Some of it no store will take. */
  final List<Item> signed = new ArrayList<>();

  private final ChangeCipher cipher;

  Vandal(long seed) {
    office = new Office(seed);
    random = office.fork();
    space = office.space;
    cipher = new ChangeCipher(office.fork());
    demoted = Tablet.join(office, "demoted");
    office.admin.grant(space, Map.of("demoted", Role.READER));
    office.admin.caughtUp(space);
    honest = Tablet.join(office, "honest");
    own = Tablet.join(office, "vandal");
    honest.report().put("{\"n\": 0, \"text\": \"hull\", \"list\": [1, 2]}");
    own.pullFrom(honest);
    context = office.context(own.core);
    report = topic("report");
  }

  Topic topic(String name) {
    return own.core.transact(() -> own.core.keyring().topic(space, name));
  }

  ContentKey key() {
    return requireNonNull(own.core.transact(() -> own.core.keyring().key(space, context.epoch())));
  }

  byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  Hash anyId() {
    return Hash.fromBytes(noise(Hash.BYTES));
  }

  List<Hash> heads() {
    return own.report().heads();
  }

  /** The plaintext of an edit to the report as it stands. */
  byte[] plaintext(Consumer<Transaction> edit) {
    Draft draft =
        own.core.transact(
            () ->
                own.core
                    .documents()
                    .show(new Address(space, report), false, merged -> merged.edit(edit)));
    List<org.blindrelay.merge.Change> sealed =
        draft.seal(context.author(), (after, bytes) -> anyId());
    return sealed.get(sealed.size() - 1).plaintext();
  }

  /** An edit that shows how often it took effect. */
  byte[] tally() {
    return plaintext(edit -> edit.increment("/n", 1_000_000));
  }

  Change change(Collection<Hash> dependencies, byte[] plaintext) {
    return change(context, report, dependencies, plaintext);
  }

  Change change(ChangeContext as, Topic document, Collection<Hash> dependencies, byte[] plaintext) {
    DocumentKey key = DocumentKey.of(key(), document);
    return cipher.encrypt(key, as, document, List.copyOf(new TreeSet<>(dependencies)), plaintext);
  }

  /** Signs a bundle whose header names no other. */
  Bundle bundle(Change... changes) {
    return bundle(null, List.of(), changes);
  }

  Bundle bundle(@Nullable Hash previous, List<Hash> sources, Change... changes) {
    BundleBuilder builder = new BundleBuilder(changes[0].context(), previous);
    for (Change change : changes) {
      assertThat(builder.add(change, sources, List.of())).isTrue();
    }
    boolean mine = changes[0].context().author().equals(context.author());
    return publish(builder.seal((mine ? own : demoted).core.signer()));
  }

  Statement record(Action action, Wraps wraps) {
    List<Hash> parents = List.of(context.grant());
    return publish(
        AccessRecord.sign(space, own.core.signer(), context.grant(), parents, action, wraps));
  }

  /** The header of a true snapshot of what it holds, yet to be signed. */
  SnapshotHeader snapshot(Consumer<Part> parts) {
    Address address = new Address(space, report);
    SnapshotBody.Setting setting =
        new SnapshotBody.Setting(
            report,
            context.epoch(),
            key(),
            own.core.transact(() -> own.core.keyring().accessVersion(space)));
    return own.core.transact(
        () ->
            own.core
                .documents()
                .cache
                .with(
                    address,
                    loaded ->
                        SnapshotBody.write(
                                loaded.replay(), loaded.merged().snapshot(), setting, parts)
                            .header()));
  }

  Statement snapshotHeader(Topic topic, List<Hash> needs, byte[] payload) {
    List<Hash> all = new ArrayList<>(needs);
    all.add(context.grant());
    return publish(Statement.snapshot(space, own.core.signer(), topic, all, List.of(), payload));
  }

  <T extends Item> T publish(T item) {
    signed.add(item);
    offer(item, own.core);
    return item;
  }

  /** Hands a device an item's bytes, as a shipmate would. Returns whether it took them. */
  boolean offer(Item item, Core to) {
    return to.transact(
        () -> {
          VerifiedStore verifiedStore = to.verifiedStore();
          try {
            Verified verified = verifiedStore.verifier().verify(space, item.encoded());
            FormatException.check(
                verifiedStore.missingNeeds(verified.item()).isEmpty(), "it lacks a need");
            verifiedStore.admit(verified, new Batch());
            return true;
          } catch (FormatException e) {
            return false;
          }
        });
  }
}
