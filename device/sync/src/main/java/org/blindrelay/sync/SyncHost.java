package org.blindrelay.sync;

import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.sync.link.Sites;
import org.blindrelay.sync.revocation.Removals;
import org.blindrelay.sync.revocation.RevocationStore;
import org.blindrelay.sync.state.Following;
import org.blindrelay.sync.state.Outbox;
import org.jspecify.annotations.Nullable;

/** What a sync needs from its device. The other methods are called inside {@link #transact}. */
public interface SyncHost {
  /**
   * Runs work under the device's lock, then syncs the engine if anything was written. If the work
   * throws, what it has not synced is dropped.
   */
  <T> T transact(Supplier<T> work);

  VerifiedStore verifiedStore();

  Outbox outbox();

  Following following();

  RevocationStore revocations();

  Removals removals();

  OwnStatus ownStatus();

  /**
   * The format level above which nothing may be written in a space. After a raise it is the earlier
   * one until the space has the record that stops earlier releases, which would misread the rest.
   */
  FormatLevel levelIn(Hash space);

  /** This one needs no transaction. */
  SyncActivity syncActivity();

  Sites sites();

  Signer signer();

  /** The proof that the organization enrolled this device. */
  byte[] credential();

  ClusterMap map();

  /** The map under which old signatures are checked, or null if the device knows no cluster. */
  @Nullable ClusterMap mapForProofs();

  /** Stores a map that has been checked, in place of the present one. */
  void adopt(ClusterMap other);

  Random random();

  /** Puts every unsealed change in a bundle, and so in the outbox. */
  default void seal() {
    seal(space -> true);
  }

  /** Does so in some spaces. The changes of the others go on gathering in their open bundles. */
  void seal(Predicate<Hash> spaces);

  boolean hasUnsealed();

  /** The latest bundle that this device is known to have made in a space. */
  @Nullable Hash lastOwnBundle(Hash space);

  /** Called when downloads have paused. It may publish key repairs. */
  void afterDownload();

  /**
   * Called when the device holds all that a quorum listed of the space, in a read that began after
   * its own items were acked. Returns whether it published anything, which this sync then uploads.
   */
  boolean caughtUp(Hash space);

  /** The same for a space of which it reads only the access records. */
  boolean caughtUpOnAccess(Hash space);

  /** Whether it may have uploaded changes to the space that it lost in a restore. */
  boolean mayLackOwnChanges(Hash space);

  /** Called for such a space when the device holds all that each of its replicas listed. */
  void readEveryReplica(Hash space);

  /**
   * Called when an access record is about to go up without some sheets of keys, which the cluster
   * lacks too. Returns whether it published anything in their place.
   */
  boolean replaceSheets(Hash space, Hash record);

  /** Which attachments a document may show, by {@code AttachmentIndex.contentOf}. */
  Predicate<Hash> shownAttachments(Hash space, Topic document);

  /** The documents without which others cannot be worked on, such as that of the forms. */
  List<Topic> alwaysNeeded(Hash space);

  /** A message for each key that this device lacks in a space. */
  List<String> missingKeys(Hash space);

  /** A space's name if it is known, for messages. */
  String describe(Hash space);
}
