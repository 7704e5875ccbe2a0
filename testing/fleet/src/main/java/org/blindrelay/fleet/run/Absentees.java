package org.blindrelay.fleet.run;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Works out, from the names of the workers that have joined, which shares nobody has taken. */
public final class Absentees {
  private static final Pattern SHARE = Pattern.compile("(servers|ships) (\\d+/\\d+)");
  private static final int MAX_RANGES = 20;

  private Absentees() {}

  /** Such as "--ships 5, 17-20 of 988". A kind that no worker has yet is left out. */
  public static String describe(Collection<String> workers) {
    Map<String, BitSet> free = new TreeMap<>();
    for (String name : workers) {
      for (Matcher found = SHARE.matcher(name); found.find(); ) {
        Share share = Share.parse(found.group(2));
        String form = "--" + found.group(1) + " %s of " + share.count();
        free.computeIfAbsent(form, unused -> all(share.count())).clear(share.index());
      }
    }
    free.values().removeIf(BitSet::isEmpty);
    List<String> kinds = new ArrayList<>();
    free.forEach((form, indices) -> kinds.add(form.formatted(ranges(indices))));
    return String.join(" and ", kinds);
  }

  private static BitSet all(int count) {
    BitSet indices = new BitSet();
    indices.set(0, count);
    return indices;
  }

  private static String ranges(BitSet indices) {
    List<String> ranges = new ArrayList<>();
    int first = indices.nextSetBit(0);
    while (first >= 0 && ranges.size() < MAX_RANGES) {
      int last = indices.nextClearBit(first) - 1;
      ranges.add(first == last ? "" + first : first + "-" + last);
      first = indices.nextSetBit(last + 1);
    }
    return String.join(", ", ranges) + (first >= 0 ? " and more" : "");
  }
}
