package org.blindrelay.client.internal;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Carries on a writer's word for {@link LostWork} once that device can no longer write. No record
 * shows whether the word came before that, so it lapses. Another writer asks the replicas, and
 * repeats a word that they had before every decision that took the role away.
 */
final class LapsedWords {
  /** A word that this device is to repeat, if it came before all of those decisions. */
  private record Lapsed(AccessRecord word, List<OpenCase> decisions) {}

  private final Workspace workspace;
  private final Quarantine holds;
  private final Hash space;
  private final SpaceAccess access;

  LapsedWords(Workspace workspace, Hash space) {
    this.workspace = workspace;
    this.holds = workspace.holds;
    this.space = space;
    this.access = workspace.verifiedStore.access(space);
  }

  /** Whether any word has lapsed, though it may not matter any more. */
  boolean exist() {
    return access.records().stream().anyMatch(this::hasLapsed);
  }

  private boolean hasLapsed(AccessRecord record) {
    return record.action() instanceof Action.Witness word
        && word.lost()
        && !counts(record.author(), word);
  }

  private boolean counts(PublicKey author, Action.Witness word) {
    return holds.attestations.mayWitness(access, OpenCase.revoked(word.device()), author, true);
  }

  /** The decisions against which a word has yet to be dated. */
  Set<OpenCase> undated() {
    Set<OpenCase> undated = new LinkedHashSet<>();
    for (Lapsed lapsed : all()) {
      lapsed.decisions.stream().filter(open -> isUndated(lapsed, open)).forEach(undated::add);
    }
    return undated;
  }

  /** Whether asking the replicas about that decision now would date a word. */
  boolean isRipe(OpenCase open, BitSet unsaved) {
    return all().stream().anyMatch(lapsed -> isRipe(lapsed, open, unsaved));
  }

  /** A replica calls nothing late that it lacks, nor anything while it lacks the decision. */
  private boolean isRipe(Lapsed lapsed, OpenCase open, BitSet unsaved) {
    Hash record = open.record();
    return lapsed.decisions.contains(open)
        && isUndated(lapsed, open)
        && !unsaved.get(position(lapsed.word.id()))
        && (record == null || !unsaved.get(position(record)));
  }

  private int position(Hash item) {
    SpaceStore store = workspace.verifiedStore.store().space(space);
    return Math.toIntExact(store.position(item));
  }

  private boolean isUndated(Lapsed lapsed, OpenCase open) {
    return holds.late.dateOf(space, open, lapsed.word.id()) == LateBundles.Date.UNKNOWN;
  }

  /** Takes the replicas' answer about one decision, and repeats the words that came in time. */
  void dated(OpenCase open, Collection<Hash> late, BitSet unsaved) {
    for (Lapsed lapsed : all()) {
      if (isRipe(lapsed, open, unsaved)) {
        holds.late.noteDate(space, open, lapsed.word.id(), late.contains(lapsed.word.id()));
      }
    }
    repeat();
  }

  private void repeat() {
    for (Lapsed lapsed : all()) {
      Hash id = lapsed.word.id();
      if (!isRepeated((Action.Witness) lapsed.word.action())
          && lapsed.decisions.stream()
              .allMatch(open -> holds.late.dateOf(space, open, id) == LateBundles.Date.EARLY)) {
        workspace.recorder.record(space, lapsed.word.action(), Wrapping.NONE, new Batch());
      }
    }
  }

  private List<Lapsed> all() {
    List<Lapsed> all = new ArrayList<>();
    if (holds.attestations.isRestored() && !workspace.verifiedStore.isAccessDamaged(space)) {
      for (AccessRecord record : access.records()) {
        if (hasLapsed(record) && isWanted(record, (Action.Witness) record.action())) {
          all.add(new Lapsed(record, decisionsAgainst(record.author())));
        }
      }
      all.removeIf(lapsed -> lapsed.decisions.isEmpty());
    }
    return all;
  }

  private boolean isWanted(AccessRecord record, Action.Witness word) {
    return !record.author().equals(word.device())
        && counts(workspace.identity.id(), word)
        && !isRepeated(word)
        && (holds.hasOpenCase(access, word.device())
            || holds.held(space).stream().anyMatch(word.bundles()::contains));
  }

  private boolean isRepeated(Action.Witness word) {
    return access.testimonyOn(word.device()).stream()
        .anyMatch(other -> other.action().equals(word) && counts(other.author(), word));
  }

  /** All that ends the device's last time as a writer. None, if that cannot be relied on. */
  private List<OpenCase> decisionsAgainst(PublicKey device) {
    List<OpenCase> decisions = new ArrayList<>();
    RevocationList list = workspace.trust.list();
    AccessRecord grant = lastWritersGrant(device);
    if (grant == null
        || workspace.trust.strangers(access).contains(device)
        || (list.withholdsKeysFrom(device) && !list.isRevoked(device))) {
      return decisions;
    }
    if (list.isRevoked(device)) {
      decisions.add(OpenCase.revoked(device));
    }
    Rights rights = access.rights();
    for (AccessRecord other : rights.allGrants(device)) {
      if (!other.gives(device, Role.WRITER) && access.follows(other.id(), grant.id())) {
        decisions.add(OpenCase.demoted(device, other));
      }
    }
    for (AccessRecord removal : rights.removals()) {
      if (((Action.Remove) removal.action()).device().equals(device)
          && !access.follows(grant.id(), removal.id())) {
        decisions.add(OpenCase.suspended(device, removal));
      }
    }
    return decisions;
  }

  private @Nullable AccessRecord lastWritersGrant(PublicKey device) {
    AccessRecord last = null;
    for (AccessRecord grant : access.rights().allGrants(device)) {
      if (grant.gives(device, Role.WRITER) && isBeyondDoubt(grant)) {
        last = grant;
      }
    }
    return last;
  }

  /** A repeated word lasts, so it waits while any admin that the grant rests on is in question. */
  private boolean isBeyondDoubt(AccessRecord grant) {
    return access.rights().stands(grant.id())
        && access.lineOf(grant.id()).stream()
            .allMatch(link -> link.founds() || !holds.hasOpenCase(access, link.author()));
  }
}
