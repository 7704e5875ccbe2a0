package org.blindrelay.sync.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Which spaces a device syncs, as its inbox and the access records that it holds say. The list is
 * worked out again only when one of those has changed.
 */
public final class Following {
  /** Asking about this many in full takes 10 KB. */
  private static final int MANY_SPACES = 64;

  /** So many bundles of one change take 12 s at 2 Mbit/s. */
  private static final int LONG_HISTORY_ITEMS = 8192;

  private final VerifiedStore verifiedStore;
  private final Ahead ahead;
  private final Coverage coverage;
  private final PublicKey self;
  private final Predicate<Hash> knownMember;
  private Set<Hash> spaces = Set.of();
  private long listedAtVersion = -1;
  private final Set<Hash> memberOf = new HashSet<>();
  private long memberAtVersion = -1;
  private int manySpaces = MANY_SPACES;
  private int longHistory = LONG_HISTORY_ITEMS;

  /** {@code knownMember} may say no when it cannot tell without loading the access records. */
  public Following(
      VerifiedStore verifiedStore, PublicKey self, Predicate<Hash> knownMember, Ahead ahead) {
    this.coverage = new Coverage(verifiedStore.store().engine());
    this.verifiedStore = verifiedStore;
    this.ahead = ahead;
    this.self = self;
    this.knownMember = knownMember;
  }

  /** For tests, which cannot afford that many. */
  public void setManySpaces(int count) {
    manySpaces = count;
  }

  /** For tests likewise. */
  public void setLongHistory(int items) {
    longHistory = items;
  }

  /** With more unread items than this, a space's newest documents come first. Zero is no limit. */
  public int maxBacklog(Hash space) {
    boolean hasDocuments =
        !space.equals(Notice.inboxOf(self))
            && !space.equals(verifiedStore.organization().directory());
    return hasDocuments && coverage.isNew(verifiedStore.store().space(space)) ? longHistory : 0;
  }

  public Ahead ahead() {
    return ahead;
  }

  /** See {@link Coverage#readFromShipmate}. */
  public void readFromShipmate(Hash space) {
    coverage.readFromShipmate(space, verifiedStore, ahead);
  }

  /** Whether so many spaces are worth a {@code BriefRead}. */
  public boolean areMany(int count) {
    return count >= manySpaces;
  }

  /** Whether its spaces are that many. It counts the inbox, as a read does. */
  public boolean hasManySpaces() {
    return areMany(current().size() + 1);
  }

  public Coverage coverage() {
    return coverage;
  }

  /**
   * What to read of a space: everything, or if it is not followed its access records. A bundle that
   * gets no ack may need one that the host has lost, which only reading in full finds out. Each
   * sync decides for itself when to read more of a space that is joining.
   */
  public @Nullable Topic topic(Hash space, Outbox outbox) {
    boolean inFull = isFollowed(space) || outbox.holdsUnackedBundles(space);
    return inFull && !coverage.isJoining(space) ? null : Topic.ACCESS;
  }

  /**
   * Those it is a member of, or may be: the grant has yet to come or may stand again, or a record
   * is damaged.
   */
  public Set<Hash> spaces() {
    return new LinkedHashSet<>(current());
  }

  /** Those, and the ones that it was removed from. It may know what a shipmate does not of any. */
  public Set<Hash> spacesToPassOn() {
    Set<Hash> all = spaces();
    all.addAll(everGranted(verifiedStore, self));
    return all;
  }

  private Set<Hash> current() {
    if (listedAtVersion != verifiedStore.accessVersion()) {
      spaces = list();
      listedAtVersion = verifiedStore.accessVersion();
    }
    return spaces;
  }

  private Set<Hash> list() {
    Set<Hash> listed = new LinkedHashSet<>();
    for (Notice notice : inbox(verifiedStore, self)) {
      Hash space = notice.grantedSpace();
      if (isMember(space)
          || !verifiedStore.store().space(space).holds(notice.grant())
          || verifiedStore.isAccessDamaged(space)
          || !verifiedStore.access(space).isRemoved(self)) {
        listed.add(space);
      }
    }
    if (hasDamagedNotice(verifiedStore, self)) {
      verifiedStore.store().spaces().stream().filter(this::isMember).forEach(listed::add);
    }
    return listed;
  }

  /** All the spaces that a device can have read from the cluster. */
  static Set<Hash> everGranted(VerifiedStore verifiedStore, PublicKey device) {
    Set<Hash> granted = new LinkedHashSet<>();
    inbox(verifiedStore, device).forEach(notice -> granted.add(notice.grantedSpace()));
    if (hasDamagedNotice(verifiedStore, device)) {
      verifiedStore.store().spaces().stream()
          .filter(space -> !verifiedStore.access(space).rights().allGrants(device).isEmpty())
          .forEach(granted::add);
    }
    return granted;
  }

  /** Only then do the stored spaces have to speak for themselves. */
  private static boolean hasDamagedNotice(VerifiedStore verifiedStore, PublicKey device) {
    return !verifiedStore.store().space(Notice.inboxOf(device)).damage(1).isEmpty();
  }

  /** A device's notices, newest first. */
  private static List<Notice> inbox(VerifiedStore verifiedStore, PublicKey device) {
    Hash inbox = Notice.inboxOf(device);
    List<Notice> notices = new ArrayList<>();
    for (long position = verifiedStore.store().space(inbox).end().position();
        position > 0;
        position--) {
      if (verifiedStore.item(inbox, position) instanceof Notice notice) {
        notices.add(notice);
      }
    }
    return notices;
  }

  public boolean isMember(Hash space) {
    if (memberAtVersion != verifiedStore.accessVersion()) {
      memberAtVersion = verifiedStore.accessVersion();
      memberOf.clear();
    }
    if (!memberOf.contains(space)
        && (knownMember.test(space) || verifiedStore.access(space).isMember(self))) {
      memberOf.add(space);
    }
    return memberOf.contains(space);
  }

  /** Whether to take a space's documents from a shipmate, and not only its access records. */
  public boolean wantsDocuments(Hash space) {
    return isMember(space) && isFollowed(space);
  }

  /**
   * Such a device's edits would take effect, where a removed device's are held. So only access
   * records are taken from it, as by the servers. They may show that it is back in.
   */
  public boolean isSuspended(PublicKey shipmate, Hash space) {
    return verifiedStore.access(space).rights().suspension(shipmate) != null;
  }

  private boolean isFollowed(Hash space) {
    return coverage.isFollowed(space) && !isErased(verifiedStore, self, space);
  }

  /**
   * Whether a device has erased a space, and has not become a member again. A source that lacks the
   * removal still shows it as one.
   */
  public static boolean isErased(VerifiedStore verifiedStore, PublicKey device, Hash space) {
    Store store = verifiedStore.store();
    byte[] row = store.engine().get(Engine.Table.PRIVATE, PrivateRow.ERASED.key(space));
    return row != null
        && !(new Decoder(row).hashes().stream().allMatch(store.space(space)::holds)
            && verifiedStore.access(space).isMember(device));
  }
}
