package org.blindrelay.access;

import java.util.List;
import java.util.SortedSet;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/** What an access record does. Fields named "sealed" are ciphertext that only members can open. */
@SuppressWarnings("ArrayRecordComponent") // Actions are never compared.
public sealed interface Action {
  int MAX_GRANTS = 1000;
  int MAX_EPOCHS = 16;

  /** The role that the record's author needs. */
  default Role requires() {
    return Role.ADMIN;
  }

  /** The epochs that the record mentions, all of which it must need. */
  default List<Hash> epochs() {
    return List.of();
  }

  /** An action that names a new key. The record's id names the epoch. */
  sealed interface StartsEpoch extends Action {
    Hash commitment();
  }

  /** An action that gives roles. */
  sealed interface GivesRoles extends Action {
    List<Grant> grants();

    /** The devices' names, under the key of the first epoch that the record delivers. */
    byte[] sealedNames();
  }

  /**
   * Founds a space, with its first epoch and members.
   *
   * @param version the founder's rules. Under later ones, the space needs an {@link Upgrade}.
   */
  record Found(
      byte[] credential,
      Hash commitment,
      byte[] sealedName,
      List<Grant> grants,
      byte[] sealedNames,
      FormatVersion version)
      implements StartsEpoch, GivesRoles {
    public Found(
        byte[] credential,
        Hash commitment,
        byte[] sealedName,
        List<Grant> grants,
        byte[] sealedNames) {
      this(credential, commitment, sealedName, grants, sealedNames, FormatVersion.CURRENT);
    }
  }

  /**
   * Says that a member reads the space by later rules than its founder. It changes nothing, but an
   * earlier release cannot store it, and so asks for an upgrade instead of showing something else.
   */
  record Upgrade(FormatVersion version) implements Action {
    @Override
    public Role requires() {
      return Role.READER;
    }
  }

  /**
   * Says that the organization's format level was raised. It changes nothing either, and no other
   * record needs it, so a release that does not know the level still hears of removals.
   */
  record Level(FormatLevel level) implements Action {
    @Override
    public Role requires() {
      return Role.READER;
    }
  }

  /** Gives roles, and wraps the keys of some epochs to the devices that get them. */
  record Add(List<Hash> epochs, List<Grant> grants, byte[] sealedNames) implements GivesRoles {}

  /** A grant that lowered a role. Closing it ends neither lower grants nor those that follow it. */
  record Demotion(Hash grant, Role role) {}

  /**
   * Ends every grant of a device that does not follow this record.
   *
   * @param kept the heads of the device's bundles that stay in effect
   * @param overruled records by the device that lose effect although this record follows them. The
   *     founding record among them stands for every removal that this one has not seen.
   * @param erase whether the device is asked to erase the space
   * @param closes the demotion that this closes, if any
   * @param revocation the entry of the revocation list that this carries out, or nothing
   */
  record Remove(
      PublicKey device,
      List<Hash> kept,
      List<Hash> overruled,
      boolean erase,
      @Nullable Demotion closes,
      byte[] revocation)
      implements Action {
    public static final int MAX_REVOCATION_BYTES = 4096;

    public Remove(PublicKey device, List<Hash> kept, List<Hash> overruled, boolean erase) {
      this(device, kept, overruled, erase, null, new byte[0]);
    }

    public static Remove closing(
        PublicKey device, List<Hash> kept, List<Hash> overruled, Demotion demotion) {
      return new Remove(device, kept, overruled, false, demotion, new byte[0]);
    }

    public static Remove ofRevoked(
        PublicKey device, List<Hash> kept, List<Hash> overruled, byte[] revocation) {
      return new Remove(device, kept, overruled, false, null, revocation);
    }

    public boolean citesRevocation() {
      return revocation.length > 0;
    }

    /** Whether a grant of the device's is high enough to be ended. */
    boolean reaches(AccessRecord grant) {
      return closes == null || !closes.role.includes(grant.roleOf(device));
    }
  }

  /**
   * Starts an epoch, wraps its key to all members, and seals earlier epochs' keys under it.
   *
   * @param withheld whether suspended devices were left out. Such a record has a tag of its own,
   *     since version 0.1.0 takes them for members, and would pass the key on to them.
   */
  record Rotate(Hash commitment, List<Hash> epochs, byte[] sealedKeys, boolean withheld)
      implements StartsEpoch {
    public Rotate(Hash commitment, List<Hash> epochs, byte[] sealedKeys) {
      this(commitment, epochs, sealedKeys, false);
    }

    @Override
    public Role requires() {
      return Role.WRITER;
    }
  }

  /** Asks for keys that the author lacks. */
  record Request(List<Hash> epochs, Hash encryptionKey) implements Action {
    @Override
    public Role requires() {
      return Role.READER;
    }
  }

  /** Wraps keys to the author of a request, or to the devices that a record gave roles. */
  record Repair(List<Hash> epochs, Hash repaired) implements Action {
    @Override
    public Role requires() {
      return Role.READER;
    }
  }

  /**
   * Says which of a device's items came before a decision about it that no removal has settled. It
   * changes no role.
   */
  sealed interface Testifies extends Action {
    PublicKey device();

    /** The revocation's {@linkplain RevocationList#term term}, or the id of the deciding record. */
    Hash decision();

    @Override
    default Role requires() {
      return Role.READER;
    }
  }

  /** Passes on the signed word of a quorum of the space's replicas. Devices check that. */
  record Dating(PublicKey device, Hash decision, List<byte[]> cutoffs) implements Testifies {
    public static final int MAX_CUTOFFS = 3;
  }

  /**
   * A member's own word.
   *
   * @param decision for a revocation its entry, or for lost work its term; else a record
   * @param bundles the heads of the device's bundles that it takes to have come in time
   * @param records those of its records
   * @param lost whether it knew them to be saved, and a restore has since made them look late. Only
   *     0.3.0 wrote such a word.
   */
  record Witness(
      PublicKey device, Hash decision, List<Hash> bundles, List<Hash> records, boolean lost)
      implements Testifies {}

  /**
   * Shows by a quorum's receipts that items were saved before a decision. Devices check that.
   *
   * @param bundles the heads of the device's bundles that were
   * @param records those of its records
   */
  record Proof(
      PublicKey device, Hash decision, List<Hash> bundles, List<Hash> records, byte[] receipts)
      implements Testifies {}

  /**
   * Asks the recovery key to erase documents. By itself it changes nothing.
   *
   * @param withdraws if not empty, it takes the documents out of these requests instead
   */
  record RequestErasure(SortedSet<Topic> documents, List<Hash> withdraws) implements Action {}

  /**
   * Erases documents for good. Only the recovery key signs one. It needs only the founding record,
   * so a store can fetch it ahead of any item that it has emptied, and no other record undoes it.
   *
   * @param requests those that it answers, for its documents
   * @param items what goes, in order of id
   */
  record Erase(SortedSet<Topic> documents, List<Hash> requests, List<Erased> items)
      implements Action {
    @Override
    public Role requires() {
      return Role.READER;
    }
  }

  /**
   * What an erasure takes from one item.
   *
   * @param changes a bundle's digest for the erasure's documents, or zero for a whole header
   * @param parts the top parts that go: all of a header's, or some of a bundle's from before 0.4.0
   */
  record Erased(Hash item, Hash changes, List<Hash> parts) {
    public static Erased header(Item header) {
      return new Erased(header.id(), Hash.ZERO, header.parts());
    }

    public boolean isHeader() {
      return changes.equals(Hash.ZERO);
    }
  }

  /** Gives effect to held bundles, and to {@linkplain AdmittedRecords undercut records}. */
  record Admit(List<Hash> bundles) implements Action {}

  /**
   * Shares entries of the organization's directory, under the key of its one epoch. In any other
   * space it names, unsealed, the bundles that a demotion's author had seen.
   */
  record Note(List<Hash> epochs, byte[] sealedEntries) implements Action {}
}
