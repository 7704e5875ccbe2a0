package org.blindrelay.client;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.maintenance.ErasureOrders;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Destroys a space's documents for good, with their history, snapshots and attachments. An admin
 * can ask for that, but nothing goes until the organization's recovery key confirms. Sync before
 * and after. Thread-safe.
 *
 * <pre>{@code
 * ErasurePlan plan = space.erasures().plan(List.of("survey-2019")); // Show it to the user.
 * space.erasures().confirm(List.of("survey-2019"), plan.code(), recoveryJson, unlock);
 * }</pre>
 *
 * <p>Each call takes all of its names or none. It refuses an empty list, as from a query that found
 * nothing. What is <em>pending</em> is all that is requested, and all that has come for documents
 * since they were erased.
 */
public final class Erasures {
  private final Core core;
  private final Hash space;

  Erasures(Core core, Hash space) {
    this.core = core;
    this.space = space;
  }

  /** Asks for an erasure, which changes nothing yet. This needs the admin role. */
  public void request(Collection<String> names) {
    core.run(() -> core.workspace().erasures(space).request(names));
  }

  /** Takes documents out of every request so far. This needs the admin role. */
  public void withdraw(Collection<String> names) {
    core.run(() -> core.workspace().erasures(space).withdraw(some(names)));
  }

  /** The same for all that is requested. */
  public void withdrawAll() {
    core.run(() -> core.workspace().erasures(space).withdraw(List.of()));
  }

  /** Says what {@link #confirm} would destroy. */
  public ErasurePlan plan(Collection<String> names) {
    return core.with(parts -> parts.erasures(space).plan(some(names)));
  }

  /**
   * The same for documents that were chosen by what they say. Throws if one is at another version
   * now, or has an open conflict, or edits that do not show.
   *
   * @param judged by name, the {@linkplain Document#heads heads} of the version that was read
   */
  public ErasurePlan plan(Map<String, List<Hash>> judged) {
    return core.with(
        parts -> {
          ErasureOrders orders = parts.erasures(space);
          orders.requireAsJudged(judged);
          return orders.plan(some(judged.keySet()));
        });
  }

  /** Whether this device knows of anything pending, even in a space that it does not follow. */
  public boolean isAnyPending() {
    return core.with(parts -> parts.erasures(space).isAnyPending());
  }

  /** Says what {@link #confirmPending} would destroy. A stolen tablet may have requested it. */
  public ErasurePlan planPending() {
    return core.with(parts -> parts.erasures(space).plan(List.of()));
  }

  /**
   * Destroys it here at once, and elsewhere as syncs bring the news. This needs the admin role. The
   * recovery key is not stored.
   *
   * @param code that of the plan which was shown. If more has come since, it throws.
   * @param unlock opens the recovery file: its {@link RecoveryCode#unlock code}, or the passphrase
   *     of one from before 0.6.0. It may be null if the file has no lock.
   */
  public ErasurePlan confirm(
      Collection<String> names, String code, String recoveryJson, @Nullable Unlock unlock) {
    return erase(some(names), code, recoveryJson, unlock);
  }

  /** The same for all that is pending, once a person has read {@link #planPending}. */
  public ErasurePlan confirmPending(String code, String recoveryJson, @Nullable Unlock unlock) {
    return erase(List.of(), code, recoveryJson, unlock);
  }

  private static Collection<String> some(Collection<String> names) {
    if (names.isEmpty()) {
      throw new BlindrelayException("No document was named, so nothing was done.");
    }
    return names;
  }

  private ErasurePlan erase(
      Collection<String> names, String code, String recoveryJson, @Nullable Unlock unlock) {
    String kit = RecoveryKit.unlocked(recoveryJson, unlock == null ? null : unlock.lock);
    return core.with(
        parts -> {
          ErasurePlan plan = parts.erasures(space).confirm(names, code, kit);
          parts.carryOutErasures();
          return plan;
        });
  }
}
