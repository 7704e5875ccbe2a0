package org.blindrelay.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.blindrelay.access.Organization;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.RightsCache.Rights;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ErasureRows;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * A store with the one rule for what may enter it, the same on servers and devices: a correctly
 * signed item whose author had the right to make it. Not thread-safe.
 */
public final class VerifiedStore {
  private static final int MAX_VAIN_RETRIES = 4;

  private final Store store;
  private final Organization organization;
  private final Verifier verifier;
  private final RightsCache rights;
  private final List<Consumer<Item>> observers = new ArrayList<>();
  private final Eraser eraser;
  private long accessVersion;

  /** Names this store's entries in the cache. A new one disowns them all. */
  private Object owner = new Object();

  public VerifiedStore(Store store, Organization organization) {
    this(store, organization, new Verifier());
  }

  public VerifiedStore(Store store, Organization organization, Verifier verifier) {
    this(store, organization, verifier, RightsCache.ofHeap());
  }

  public VerifiedStore(
      Store store, Organization organization, Verifier verifier, RightsCache rights) {
    this.rights = rights;
    this.verifier = verifier;
    this.store = store;
    this.organization = organization;
    this.eraser = new Eraser(this, store);
  }

  public Eraser eraser() {
    return eraser;
  }

  public Store store() {
    return store;
  }

  public Organization organization() {
    return organization;
  }

  public Verifier verifier() {
    return verifier;
  }

  /** Calls the observer after each item is added, before it is durable. */
  public void observe(Consumer<Item> observer) {
    observers.add(observer);
  }

  /** The same for one that must hear of an item even if another observer's write fails. */
  public void observeFirst(Consumer<Item> observer) {
    observers.add(0, observer);
  }

  /** Forgets everything that is cached in memory. */
  public void reload() {
    store.reload();
    owner = new Object();
    eraser.reload();
    accessVersion++;
  }

  /** Rises whenever a notice or an access record may have been added, or found damaged. */
  public long accessVersion() {
    return accessVersion;
  }

  /** The rights that the space's stored access records give. Do not keep it. */
  public SpaceAccess access(Hash space) {
    return rightsOf(space).access();
  }

  /** Whether damage keeps some access record from counting. */
  public boolean isAccessDamaged(Hash space) {
    return !rightsOf(space).whole();
  }

  private Rights rightsOf(Hash space) {
    Rights known = rights.get(owner, space);
    if (known == null) {
      known = loadRights(space);
      rights.put(owner, space, known);
    }
    return known;
  }

  /** Records that an access record belongs here but is unreadable. The rights then have a hole. */
  public void markRecordDamaged(Hash space, Hash record) {
    SpaceStore stored = store.space(space);
    if (!stored.isDamaged(record) || !stored.isRecord(stored.position(record))) {
      stored.markRecordDamaged(record);
      reloadAccess(space);
    }
  }

  /** Has a space's records read again, with their sheets of keys. */
  public void reloadAccess(Hash space) {
    accessVersion++;
    rights.remove(owner, space);
  }

  /** Whether a device is a member, and no damage could hide its removal. */
  public boolean isSurelyMember(Hash space, PublicKey device) {
    Rights known = rightsOf(space);
    return known.whole() && known.access().isMember(device);
  }

  /** Throws {@link Refused} unless it {@link #isSurelyMember}. */
  public void requireMember(Hash space, PublicKey device) {
    if (isAccessDamaged(space)) {
      throw Refused.accessDamaged();
    } else if (!access(space).isMember(device)) {
      throw Refused.notAMember();
    }
  }

  private Rights loadRights(Hash space) {
    SpaceAccess access = new SpaceAccess(organization, space, new ErasureRows(store, space)::under);
    Set<Hash> loaded = new HashSet<>();
    List<Long> positions = store.space(space).positions(Topic.ACCESS, 0, Integer.MAX_VALUE);
    for (long position : positions) {
      Item item = item(space, position);
      if (item instanceof Statement record && loaded.containsAll(record.needs())) {
        access.add(record);
        loaded.add(record.id());
      } else if (item instanceof Notice) {
        loaded.add(item.id());
      }
    }
    boolean whole = loaded.size() == positions.size();
    accessVersion += whole ? 0 : 1;
    return new Rights(access, whole);
  }

  /** The stored item at a position, or null after marking it damaged if it is not what it was. */
  public @Nullable Item item(Hash space, long position) {
    return store.space(space).item(position);
  }

  /** As {@link #item}, but also checks the signature, which the id does not cover. */
  public @Nullable Item recheckedItem(Hash space, long position) {
    Item item = item(space, position);
    if (item != null && verifyOrNull(item) == null) {
      store.space(space).markDamaged(item.id());
      return null;
    }
    return item;
  }

  /** Reads again all that is marked damaged, and takes the mark off what proves sound. */
  public void mendFromOwnCopies() {
    store.damage(Integer.MAX_VALUE).forEach(this::mendFromOwnCopy);
  }

  /**
   * The same for what could not be read lately, as far as that is quick. Cheap if nothing failed.
   */
  public void retryFailedReads() {
    List<Store.Damage> unreadable = new ArrayList<>();
    Store.Damage next;
    while (unreadable.size() < MAX_VAIN_RETRIES && (next = store.takeFailedRead()) != null) {
      if (!mendFromOwnCopy(next)) {
        unreadable.add(next);
      }
    }
    unreadable.forEach(store::failedToRead);
  }

  /** The same for one object. Returns whether it is no longer marked. */
  public boolean mendFromOwnCopy(Store.Damage damage) {
    SpaceStore space = store.space(damage.space());
    if (!space.isDamaged(damage.id())) {
      return true;
    } else if (damage.isPart()) {
      boolean sound = space.part(damage.id()) != null;
      if (sound) {
        reloadAccess(space.id()); // It may be a sheet of keys.
      }
      return sound;
    }
    byte[] body = space.doubtedBody(damage.id());
    Item item = body == null ? null : parseOrNull(space.id(), body);
    Verified verified = item != null && item.id().equals(damage.id()) ? verifyOrNull(item) : null;
    if (verified != null) {
      store.engine().write(eraser.unexamined(verified.item(), new Batch()));
      space.unmark(verified);
      tookOnTrust(verified.item());
    }
    return verified != null;
  }

  private @Nullable Verified verifyOrNull(Item item) {
    try {
      return verifier.verify(item);
    } catch (FormatException e) {
      return null;
    }
  }

  private static @Nullable Item parseOrNull(Hash space, byte[] body) {
    try {
      return Item.parseStored(space, body);
    } catch (FormatException e) {
      return null;
    }
  }

  /** Stores an item whose needs and parts must all be here. */
  public void add(Verified verified, Batch alsoWrite) {
    Item item = verified.item();
    FormatException.check(missingNeeds(item).isEmpty(), "an item needs one that is not stored");
    FormatException.check(missingParts(item).isEmpty(), "an item has a part that is not stored");
    admit(verified, alsoWrite);
  }

  /**
   * Stores an item that this device made. What it needs and is not here counts as damaged, and does
   * not stop it, since a sync must seal before it can repair anything.
   */
  public void addOwn(Item item, Batch alsoWrite) {
    SpaceStore space = store.space(item.space());
    missingNeeds(item).forEach(space::markDamaged);
    missingParts(item).forEach(space::markPartDamaged);
    admitTrusted(verifier.verify(item), alsoWrite);
  }

  /**
   * As {@link #admit}, for an item that this device made or a fellow replica admitted. While damage
   * keeps the space's rights from being known here, their word is taken.
   */
  public void admitTrusted(Verified verified, Batch alsoWrite) {
    Item item = verified.item();
    SpaceStore space = store.space(item.space());
    if (!space.holds(item.id()) && isAccessDamaged(item.space())) {
      space.add(verified, eraser.unexamined(item, alsoWrite));
      tookOnTrust(item);
    } else {
      admit(verified, alsoWrite);
    }
  }

  private void tookOnTrust(Item item) {
    if (item.topics().contains(Topic.ACCESS)) {
      reloadAccess(item.space());
    }
    observers.forEach(observer -> observer.accept(item));
  }

  /**
   * Stores an item whose needs and parts the caller has seen to. Throws {@link FormatException},
   * and stores nothing, if its author had no right to make it.
   */
  public void admit(Verified verified, Batch alsoWrite) {
    Item item = verified.item();
    SpaceStore space = store.space(item.space());
    if (space.holds(item.id())) {
      store.engine().write(alsoWrite);
      return;
    }
    Verified stored = verified;
    if (item instanceof Notice) {
      accessVersion++;
      space.add(verified, alsoWrite);
    } else {
      Rights known = rightsOf(item.space());
      SpaceAccess access = known.access();
      access.check(item, verifier);
      requireNoCache(
          space, item instanceof Bundle bundle ? bundle.header().earlierBundles() : item.needs());
      boolean mends = space.knows(item.id());
      stored = eraser.arriving(access, verified, alsoWrite);
      space.add(stored, alsoWrite);
      if (item instanceof Statement record && record.isAccessRecord()) {
        accessVersion++;
        if (mends) {
          rights.remove(owner, item.space());
        } else {
          access.add(record);
          rights.put(owner, item.space(), known);
        }
      }
    }
    for (Consumer<Item> observer : observers) {
      observer.accept(stored.item());
    }
  }

  /** Devices do not relay caches, so what needed one might never be acked, nor work built on it. */
  private static void requireNoCache(SpaceStore space, List<Hash> needs) {
    for (Hash need : needs) {
      FormatException.check(!space.isCache(need), "an item needs a snapshot");
    }
  }

  public List<Hash> missingNeeds(Item item) {
    SpaceStore space = store.space(item.space());
    List<Hash> missing = new ArrayList<>();
    for (Hash need : item.needs()) {
      if (!space.holds(need)) {
        missing.add(need);
      }
    }
    missing.addAll(missingErasures(item));
    return missing;
  }

  /** The erasures that an item names, and that are not here. They may follow it in any log. */
  List<Hash> missingErasures(Item item) {
    if (item.erasures().isEmpty()) {
      return List.of();
    }
    List<Hash> missing = new ArrayList<>(item.erasures());
    missing.removeIf(store.space(item.space())::holds);
    return missing;
  }

  public List<Hash> missingParts(Item item) {
    return item.parts().isEmpty() ? new ArrayList<>() : missingParts(item.space(), item.parts());
  }

  /** The parts that are not here, among the roots and all that lies under them. */
  public List<Hash> missingParts(Hash space, List<Hash> roots) {
    return missingParts(space, roots, (part, children) -> children);
  }

  /** The parts that are not here, among the roots and those of their children that are wanted. */
  List<Hash> missingParts(
      Hash space, List<Hash> roots, BiFunction<Hash, List<Hash>, List<Hash>> wanted) {
    List<Hash> missing = reachableParts(space, roots, wanted);
    missing.removeIf(store.space(space)::holdsPart);
    return missing;
  }

  /** An item's parts and, as far as they are here, theirs. */
  public List<Hash> reachableParts(Item item) {
    return reachableParts(item.space(), item.parts());
  }

  public List<Hash> reachableParts(Hash space, List<Hash> roots) {
    return reachableParts(space, roots, (part, children) -> children);
  }

  private List<Hash> reachableParts(
      Hash space, List<Hash> roots, BiFunction<Hash, List<Hash>, List<Hash>> wanted) {
    List<Hash> reached = new ArrayList<>();
    Set<Hash> seen = new HashSet<>();
    Deque<Hash> next = new ArrayDeque<>(roots);
    while (!next.isEmpty()) {
      Hash part = next.remove();
      if (seen.add(part)) {
        reached.add(part);
        List<Hash> children = store.space(space).partChildren(part);
        if (children != null && !children.isEmpty()) {
          next.addAll(wanted.apply(part, children));
        }
      }
    }
    return reached;
  }
}
