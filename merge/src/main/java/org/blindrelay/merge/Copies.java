package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which characters and list items at one place are copies of which.
 *
 * <p>What was removed cannot show again, so a reversal brings back a copy. An original and its
 * copies are a <i>family</i>, and count as one element. A copied item's place is its original's.
 */
final class Copies {
  private static final class Member {
    final long id;

    /** The original comes first. */
    final List<Member> family;

    /** The changes that removed it, or made a newer copy. */
    final List<Integer> removers = new ArrayList<>(1);

    Member(long id, List<Member> family) {
      this.id = id;
      this.family = family;
      family.add(this);
    }

    boolean showedTo(Context change) {
      return change.saw(Ids.node(id)) && removers.stream().noneMatch(change::saw);
    }
  }

  /** With each item on the way replaced by its original. */
  final Path path;

  private final Map<Object, Copies> children = new HashMap<>();
  private final NavigableMap<Long, Member> members = new TreeMap<>();
  private final Map<Long, Long> positions = new HashMap<>();

  private final @Nullable Copies parent;

  /** Whether there is a family here or below. */
  private boolean hasFamilies;

  /** The changes that have overwritten this place since. */
  private final List<Integer> overwriters = new ArrayList<>(0);

  Copies(Path path, @Nullable Copies parent) {
    this.path = path;
    this.parent = parent;
  }

  Copies key(String key) {
    return children.computeIfAbsent(key, unused -> new Copies(path.key(key), this));
  }

  Copies item(long id) {
    long original = original(id);
    return children.computeIfAbsent(original, unused -> new Copies(path.item(original), this));
  }

  /** The place that a path leads to from here. */
  Copies at(Path steps) {
    if (steps.length == 0) {
      return this;
    }
    Copies parent = at(steps.prefix(steps.length - 1));
    return steps.key == null ? parent.item(steps.item) : parent.key(steps.key);
  }

  boolean isEmpty() {
    return members.isEmpty() && positions.isEmpty();
  }

  long original(long id) {
    Member member = members.get(id);
    return member == null ? id : member.family.get(0).id;
  }

  /** The original of a character, or of a position in a list. */
  long originalPosition(long id) {
    return positions.getOrDefault(id, original(id));
  }

  List<Long> family(long id) {
    List<Long> ids = new ArrayList<>();
    (members.containsKey(id) ? members.get(id).family : List.<Member>of())
        .forEach(member -> ids.add(member.id));
    return ids.isEmpty() ? List.of(id) : ids;
  }

  /** The ids in this range that have a family. */
  Collection<Long> related(long first, long last) {
    return members.subMap(first, true, last, true).keySet();
  }

  void add(long copy, long of, Context reversal) {
    List<Member> family =
        members.computeIfAbsent(of, id -> new Member(id, new ArrayList<>())).family;
    family.stream()
        .filter(member -> member.showedTo(reversal))
        .forEach(member -> member.removers.add(reversal.node));
    members.putIfAbsent(copy, new Member(copy, family));
    for (Copies place = this; place != null && !place.hasFamilies; place = place.parent) {
      place.hasFamilies = true;
    }
  }

  void overwritten(int node) {
    if (hasFamilies) {
      overwriters.add(node);
    }
  }

  /** Whether a change saw an overwrite that took this element away. */
  private boolean isOverwritten(long id, Context change) {
    int maker = Ids.node(id);
    return overwriters.stream()
            .anyMatch(node -> node != maker && change.saw(node) && change.history.saw(node, maker))
        || (parent != null && parent.isOverwritten(id, change));
  }

  void addPosition(long copy, long of) {
    positions.put(copy, originalPosition(of));
  }

  /**
   * Notes a removal, and returns whether its author then saw none of the family. If two devices
   * brought it back at once, removing one of the two does not remove the element.
   *
   * @param in the text or list from which it was removed, if that is still there
   */
  boolean remove(long id, @Nullable Sequence in, Context change) {
    Member member = members.get(id);
    if (member == null) {
      return true;
    }
    member.removers.add(change.node);
    return member.family.stream()
        .noneMatch(
            each ->
                each.showedTo(change)
                    && in != null
                    && in.contains(each.id)
                    && !isOverwritten(each.id, change));
  }
}
