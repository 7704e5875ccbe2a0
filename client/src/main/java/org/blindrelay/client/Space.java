package org.blindrelay.client;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.blindrelay.access.Role;
import org.blindrelay.client.internal.Core;
import org.blindrelay.client.internal.Freeing;
import org.blindrelay.client.internal.Membership;
import org.blindrelay.client.internal.SpaceState;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.jspecify.annotations.Nullable;

/**
 * Documents shared by the same devices. Every call works offline, and is durable on this device
 * when it returns; other devices learn of it through syncs. Thread-safe.
 */
public final class Space {
  private final Core core;
  private final Hash id;
  private final String name;

  Space(Core core, SpaceState state) {
    this.core = core;
    this.id = state.id();
    this.name = state.label();
  }

  public Hash id() {
    return id;
  }

  /** Unique on this device: a second space of the same name is called {@code name~id} here. */
  public String name() {
    return name;
  }

  /** This device's role, or null if it was removed. */
  public @Nullable Role role() {
    return core.with(
            parts -> {
              SpaceState state = parts.spaces().current(id);
              return Optional.ofNullable(state == null ? null : state.role());
            })
        .orElse(null);
  }

  /** The document with that name, which need not exist yet. */
  public Document document(String documentName) {
    return core.documents().document(core, id, documentName);
  }

  /** The names of the documents. */
  public List<String> documents() {
    return core.transact(() -> core.documents().names(id));
  }

  /** Gives an enrolled device a role, or changes its role. It can then read the whole history. */
  public void add(String deviceName, Role role) {
    add(Map.of(deviceName, role));
  }

  /** The same for many devices, at a fraction of the cost. A wrong name refuses them all. */
  public void add(Map<String, Role> roles) {
    core.grant(id, roles);
  }

  /**
   * Removes a device and starts a key epoch that it cannot read. Sync first: those of its edits
   * that this device has not seen become {@linkplain #held held}.
   */
  public void remove(String deviceName) {
    core.remove(id, deviceName);
  }

  /**
   * Removes several devices under one new epoch.
   *
   * @param erase whether to ask them to erase the space when they learn of it
   */
  public void remove(Collection<String> deviceNames, boolean erase) {
    core.run(() -> membership().remove(deviceNames, erase));
  }

  /** The current members, in order of name. The recovery key is not listed. */
  public List<Member> members() {
    return core.transact(() -> membership().members());
  }

  /** The edits that are without effect because their authors were removed, oldest first. */
  public List<HeldEdits> held() {
    core.seal();
    return core.transact(() -> membership().held());
  }

  /** What a held bundle would do: one line for each change, with its document and its edits. */
  public List<String> inspect(Hash bundle) {
    return core.with(parts -> parts.describe(id, bundle));
  }

  /**
   * Deletes this device's copy of a space from which it was removed.
   *
   * @param force whether to go ahead even if that destroys changes that were never saved
   */
  public void erase(boolean force) {
    core.run(() -> core.workspace().erasure().erase(id, force));
  }

  public boolean isFollowed() {
    return core.transact(() -> core.following().coverage().isFollowed(id));
  }

  /**
   * Stops downloading this space's documents. What is here can still be read, but not edited. Work
   * that waits is still uploaded, and grants, removals and keys still arrive.
   */
  public void unfollow() {
    core.run(() -> core.keyring().setFollowed(id, false));
  }

  /** Undoes {@link #unfollow} and {@link #freeStorage}: the next sync brings everything back. */
  public void follow() {
    core.run(() -> core.keyring().setFollowed(id, true));
  }

  /**
   * Unfollows the space, and deletes this device's copy of its documents. Refuses while it holds
   * work, this device's or a shipmate's, that no complete sync has covered.
   */
  public void freeStorage() {
    core.run(() -> new Freeing(core.workspace(), id).run());
  }

  /** Gives effect to held bundles, on every device. Needs the admin role. */
  public void admit(Collection<Hash> bundles) {
    core.run(() -> membership().admit(bundles));
  }

  /** How many bundles, access records and snapshots have arrived on this device. */
  public long itemCount() {
    return core.transact(() -> core.holdings().store().space(id).end().position());
  }

  /** Visits those items in order of arrival, for audits. The visitor must not edit. */
  public void inventory(Consumer<Item> visitor) {
    inventory(0, visitor);
  }

  /** The same, leaving out the first {@code skipped}, as counted by {@link #itemCount}. */
  public void inventory(long skipped, Consumer<Item> visitor) {
    core.run(() -> core.workspace().inventory(id, skipped, visitor));
  }

  private Membership membership() {
    return core.workspace().membership(id);
  }
}
