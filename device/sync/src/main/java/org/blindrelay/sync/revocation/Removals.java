package org.blindrelay.sync.revocation;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.Action;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Locate;
import org.jspecify.annotations.Nullable;

/** What revocations, suspensions and demotions leave for this device to do, once it is in port. */
public interface Removals {
  /**
   * A device whose items in a space are to be dated, since no removal has settled them yet.
   *
   * @param record the access record against which to date them, or null for its revocation
   */
  record Due(Hash space, PublicKey device, @Nullable Hash record) {
    Locate.Builder request() {
      Locate.Builder request = Locate.newBuilder().setSpace(Wire.bytes(space));
      return record == null
          ? request.setRevoked(Wire.bytes(device))
          : request.setAuthor(Wire.bytes(device)).setRecord(Wire.bytes(record));
    }

    String toDo() {
      return "date a " + (record == null ? "revocation" : "change of role") + " in";
    }
  }

  /** Whether there is a device that only the directory says is revoked. */
  boolean hasUnlisted();

  /**
   * Lists any such device, and mends what else the list and the directory disagree on. Every space
   * must have just been read.
   */
  void matchDirectory();

  /** Revocations come last, since a removal makes lasting whatever the other cases hold. */
  List<Due> due();

  /** Whether a device's new items in a space have to be dated before they can be relied on. */
  boolean isInQuestion(Hash space, PublicKey device);

  /** Whether asking about it now would date something that the last answer could not. */
  boolean isRipe(Due due);

  /**
   * Notes the late items and, as an admin, records a removal that keeps all others. The space's
   * records must have just been read.
   *
   * @param heads of the bundles to keep, for a device that does not hold the space in full
   */
  void complete(Due due, Collection<Hash> late, Collection<Hash> heads);

  /** Whether something is to be held or kept, and no record has the replicas' word for that. */
  boolean lacksProof(Due due);

  /** Records their word. */
  void proved(Due due, Action.Dating dating);

  /** Call it when a quorum lacks a bundle or an access record that the cluster had. */
  void lost(Hash space, Hash item);

  /** Call it as a shipmate's item is stored. Returns whether it recorded anything. */
  boolean carriedIn(Item item);

  /**
   * Records this device's receipts or its own word, wherever something has to be held or kept until
   * the replicas' can be had. Returns those spaces.
   */
  List<Hash> bearWitness();

  /**
   * The same, but only to keep what others' words would hold. Call it as a crew's records are
   * stored, and once the replicas have answered: their word decides nothing on a device that lacks
   * what it names.
   */
  void answerWitnesses();

  /** Starts the new keys that are too slow to leave to an edit, in spaces that were just read. */
  void renewKeys(Set<Hash> read);
}
