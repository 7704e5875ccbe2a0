package org.blindrelay.client.auth;

import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.blindrelay.access.Role;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.secrets.ContentKey;
import org.jspecify.annotations.Nullable;

/** What documents need to know of keys and rights. Call it only inside a transaction. */
public interface Keyring {
  /** The name of the document that has a space's forms. */
  String FORMS_DOCUMENT = "\0forms";

  /**
   * The context for this device's next change. It starts an epoch if none follows every known
   * removal, and throws a message for the user if the device may not write.
   */
  ChangeContext writeContext(Hash space);

  /** The same under a grant of at least this role, so that the change is held if that ends. */
  ChangeContext writeContext(Hash space, Role role);

  Approvals approvals();

  /** An epoch's key. Null means that it has not arrived yet. */
  @Nullable ContentKey key(Hash space, Hash epoch);

  /** The epochs whose keys should arrive. A former member gets none from after its removal. */
  List<Hash> lackedKeys(Hash space);

  /** A document's id, which is the same in all epochs. */
  default Topic topic(Hash space, String name) {
    return topics(space).apply(name);
  }

  /** The same for any name. The result needs no lock. */
  Function<String, Topic> topics(Hash space);

  /** Whether a stored bundle is without effect, because its author lost the right to write. */
  boolean isHeld(Hash bundleId, BundleHeader header);

  /**
   * Whether a stored bundle has effect, but may be held once a removal of its author is settled.
   */
  boolean isUnsettled(Hash bundleId, BundleHeader header);

  /** Whether that is this device, and it lacks a bundle that a removal of it keeps. */
  boolean lacksOwnKeptWork(Hash space, PublicKey author);

  /** False if no bundle of the space is {@linkplain #isUnsettled unsettled}, as is usual. */
  boolean hasUnsettled(Hash space);

  /**
   * Whether {@link #isHeld} says of such bundles what it would if its space's whole log were here.
   */
  boolean isDecidedWithoutLog(ChangeContext context);

  /** Whether the effect of a device's bundles depends on when the replicas got them. */
  boolean hasOpenCase(Hash space, PublicKey device);

  /** The stored bundles that are {@linkplain #isHeld held}, in order of arrival. */
  List<Hash> heldBundles(Hash space);

  /**
   * Includes the bundles that have effect only by access records at these positions of the log. Any
   * others among them are held.
   */
  List<Hash> heldWithout(Hash space, BitSet positions);

  /** The same as a test of any bundle. Null if those records make no difference. */
  @Nullable BiPredicate<Hash, BundleHeader> holdsWithout(Hash space, BitSet positions);

  /** Whether a sentence that a hold has mixed is a conflict. */
  boolean disputesMixes(Hash space);

  /**
   * Changes whenever {@link #isHeld} may have changed for a stored bundle. It is empty in a space
   * without removals or late bundles, and equal on devices that hold the same items and datings.
   */
  byte[] accessVersion(Hash space);

  /** What {@link #accessVersion} will be once every bundle that a removal keeps is stored. */
  byte[] settledAccessVersion(Hash space);

  /**
   * Why the space may lack documents that were saved long ago, as the rest of a sentence about it.
   * Null if it has been read in full, and followed since.
   */
  @Nullable String whyBehind(Hash space);

  /**
   * The name under which a device was granted access, or else the start of its id. Namesakes are
   * {@code name~id}.
   */
  String deviceName(Hash space, PublicKey device);

  /** Whose a device is, by the word of the space's admins, or null if they have not said. */
  @Nullable String personOf(Hash space, PublicKey device);
}
