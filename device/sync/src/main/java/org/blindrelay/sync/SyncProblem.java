package org.blindrelay.sync;

import static java.util.stream.Collectors.toList;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * One reason why a sync with the cluster is not up to date.
 *
 * @param spaceId the space that it concerns, or null if it concerns no single one
 * @param space that space as the message calls it, which is by its name if the device knows that
 * @param message words for the user, which may change in any release
 */
public record SyncProblem(
    Kind kind, @Nullable Hash spaceId, @Nullable String space, String message) {
  private static final int MAX_NAMED_SPACES = 3;

  /** What a program can act on. A later release may add kinds. */
  public enum Kind {
    /** The sync's time ran out. Any further problems say what had held it up. */
    TIMED_OUT,
    /** No server could be reached, or the link broke. */
    NO_LINK,
    /** Answers take too long to prove that nothing newer has been saved. */
    TOO_SLOW,
    /** The cluster does not accept this device, as after its revocation. */
    NOT_ACCEPTED,
    /** Too few of a space's replicas answered, or they did not agree. */
    NO_QUORUM,
    /** A space's replicas will not take this device's work, as when it is over its quota. */
    REFUSED,
    /** The host has acked items, and leaves them out of its answers. */
    WITHHELD,
    /** No replica could supply a sound copy of an item or an attachment. */
    UNAVAILABLE,
    /** Work that the cluster lacks is damaged on this device, and may need a salvage. */
    DAMAGED,
    /** This device lacks one of a space's keys, which another member must send. */
    MISSING_KEY,
    /** A revocation is not saved, or the cluster's list of them differs from this device's. */
    REVOCATIONS_DIFFER,
    /** A background sync met an error on the device, which a direct call would have thrown. */
    DEVICE_ERROR
  }

  /** One that concerns no single space. */
  public static SyncProblem of(Kind kind, String message) {
    return new SyncProblem(kind, null, null, message);
  }

  public static SyncProblem in(SyncHost host, Hash space, Kind kind, String message) {
    return new SyncProblem(kind, space, host.describe(space), message);
  }

  public static SyncProblem noLink(String lastTried) {
    return of(Kind.NO_LINK, "no link to the cluster; last tried " + lastTried);
  }

  /** The spaces that they concern. */
  public static Set<Hash> spaces(Collection<SyncProblem> problems) {
    Set<Hash> spaces = new LinkedHashSet<>();
    for (SyncProblem problem : problems) {
      if (problem.spaceId != null) {
        spaces.add(problem.spaceId);
      }
    }
    return spaces;
  }

  /** The same in words. It names the first few. */
  public static String spaceNames(Collection<SyncProblem> problems) {
    List<String> names =
        problems.stream()
            .map(SyncProblem::space)
            .filter(Objects::nonNull)
            .distinct()
            .collect(toList());
    int more = names.size() - MAX_NAMED_SPACES;
    return more > 0
        ? String.join(", ", names.subList(0, MAX_NAMED_SPACES)) + " and " + more + " more"
        : String.join(", ", names);
  }

  /** Their messages, in order and each once. */
  public static List<String> messages(Collection<SyncProblem> problems) {
    return List.copyOf(problems.stream().map(SyncProblem::message).distinct().collect(toList()));
  }
}
