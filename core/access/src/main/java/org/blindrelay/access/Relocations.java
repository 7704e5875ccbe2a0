package org.blindrelay.access;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.RevocationEntry.Relocate;
import org.blindrelay.access.RevocationEntry.Seeds;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * Which cluster the organization uses, as a function of its notices of moving. The one with the
 * highest number counts, and of two with the same the one with the higher id. A number counts only
 * if there are that many entries, so that no notice can have one that none could exceed.
 */
public final class Relocations {
  /**
   * One of the clusters that the organization has used.
   *
   * @param number that of the last notice that led to it, or zero
   */
  public record Era(ClusterMap map, int number) {
    /** Orders the versions, epochs and generations of all its clusters. */
    public long order(long version) {
      return 2L * number * ClusterMap.MAX_VERSION + Math.min(version, ClusterMap.MAX_VERSION);
    }

    /** The number of the era that has this place in that order. */
    public static long numberOf(long order) {
      return order / (2L * ClusterMap.MAX_VERSION);
    }
  }

  private final List<RevocationEntry> entries = new ArrayList<>();
  private final Map<PublicKey, Era> eras = new LinkedHashMap<>();
  private @Nullable Relocate latest;
  private int wordEndsBefore;
  private List<String> seeds = List.of();

  Relocations(List<RevocationEntry> all) {
    all.stream().filter(entry -> numberOf(entry) > 0).forEach(entries::add);
    entries.sort(Comparator.comparingInt(Relocations::numberOf).thenComparing(RevocationEntry::id));
    for (RevocationEntry entry : entries) {
      if (numberOf(entry) > entries.size()) {
        break;
      } else if (entry.content() instanceof Relocate notice) {
        Era left = eras.get(notice.from().cluster());
        eras.put(notice.from().cluster(), new Era(notice.from(), left == null ? 0 : left.number));
        eras.put(notice.to().cluster(), new Era(notice.to(), notice.number()));
        latest = notice;
        wordEndsBefore = notice.endsWord() ? notice.number() : wordEndsBefore;
      } else if (entry.content() instanceof Seeds newer) {
        seeds = newer.addresses();
      }
    }
  }

  private static int numberOf(RevocationEntry entry) {
    if (entry.content() instanceof Relocate notice) {
      return notice.number();
    }
    return entry.content() instanceof Seeds named ? named.number() : 0;
  }

  /** The number with which a new notice, or new seeds, outrank all that are here. */
  public int nextNumber() {
    return entries.size() + 1;
  }

  /** The notices, and the entries that name seeds. */
  public List<RevocationEntry> entries() {
    return List.copyOf(entries);
  }

  /** The notice that counts, unless the organization has never moved. */
  public @Nullable Relocate latest() {
    return latest;
  }

  public List<String> seeds() {
    return seeds;
  }

  public boolean hasLeft(PublicKey cluster) {
    return latest != null && eras.containsKey(cluster) && !cluster.equals(latest.to().cluster());
  }

  /** Whether a notice leads away from a cluster, and is later than the last that led to it. */
  public boolean hasNoticeLeaving(ClusterMap former) {
    int arrival = eraOf(former).number;
    for (RevocationEntry entry : entries) {
      if (entry.content() instanceof Relocate notice
          && notice.number() > arrival
          && notice.from().cluster().equals(former.cluster())) {
        return true;
      }
    }
    return false;
  }

  /** Whether a notice has {@linkplain Relocate#endsWord ended the word} of an era's cluster. */
  public boolean hasEndedWordOf(long era) {
    return era < wordEndsBefore;
  }

  public List<ClusterMap> formerClusters() {
    List<ClusterMap> left = new ArrayList<>();
    eras.values().stream().map(Era::map).filter(map -> hasLeft(map.cluster())).forEach(left::add);
    return left;
  }

  /** A cluster that no notice names may be that of one which has yet to come. */
  public Era eraOf(ClusterMap present) {
    Era known = eras.get(present.cluster());
    return new Era(present, known != null ? known.number : latest == null ? 0 : nextNumber());
  }

  /**
   * In the common {@linkplain Era#order order}, the first generation that can know of these
   * revocations. A cluster that was left before they were signed would sign for a thief for ever.
   */
  public long firstToKnowOf(List<RevocationEntry> revocations) {
    int first = revocations.stream().mapToInt(RevocationEntry::sequence).min().orElse(0);
    long order = 0;
    for (RevocationEntry entry : entries) {
      if (entry.content() instanceof Relocate notice
          && notice.number() <= entries.size()
          && entry.sequence() < first) {
        order = new Era(notice.to(), notice.number()).order(0);
      }
    }
    return order;
  }

  /** The present cluster, and then the former ones, whose signatures still date earlier work. */
  public List<Era> eras(ClusterMap present) {
    List<Era> all = new ArrayList<>(List.of(eraOf(present)));
    eras.values().stream()
        .filter(era -> !era.map.cluster().equals(present.cluster()))
        .forEach(all::add);
    return all;
  }
}
