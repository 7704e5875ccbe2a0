package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Which characters and list items at one place are copies of which.
 *
 * <p>What was removed cannot show again, so a reversal brings back a copy. An original and its
 * copies are a <i>family</i>, and count as one element. A copied item's place is its original's.
 */
final class Copies {
  private static final int MEMBER_BYTES = 128;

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
  private final CopyRuns untouched = new CopyRuns();
  private final Map<Long, Long> positions = new HashMap<>();

  private final @Nullable Copies parent;

  /** At the root: what the members of all places take. */
  private long bytes;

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
    return members.isEmpty() && untouched.isEmpty() && positions.isEmpty();
  }

  boolean hasFamilies() {
    return hasFamilies;
  }

  long original(long id) {
    Member member = members.get(id);
    CopyRuns.Run pair = untouched.pairOf(id);
    return member != null ? member.family.get(0).id : pair != null ? pair.original() : id;
  }

  /** The original of a character, or of a position in a list. */
  long originalPosition(long id) {
    return positions.getOrDefault(id, original(id));
  }

  List<Long> family(long id) {
    CopyRuns.Run pair = untouched.pairOf(id);
    if (pair != null) {
      return List.of(pair.original(), pair.copy());
    }
    List<Long> ids = new ArrayList<>();
    (members.containsKey(id) ? members.get(id).family : List.<Member>of())
        .forEach(member -> ids.add(member.id));
    return ids.isEmpty() ? List.of(id) : ids;
  }

  /** The ids in this range that have a family. */
  Collection<Long> related(long first, long last) {
    List<Long> ids = new ArrayList<>(members.subMap(first, true, last, true).keySet());
    untouched.addBetween(first, last, ids);
    Collections.sort(ids);
    return ids;
  }

  void add(long copy, long of, Context reversal) {
    Member original = member(of);
    if (member(copy) == null && original == null && copy != of) {
      untouched.add(copy, of, reversal);
    } else {
      join(copy, of, reversal);
    }
    for (Copies place = this; place != null && !place.hasFamilies; place = place.parent) {
      place.hasFamilies = true;
    }
  }

  /** Null if it has no family. */
  private @Nullable Member member(long id) {
    CopyRuns.Run pair = untouched.take(id);
    if (pair != null) {
      join(pair.copy(), pair.original(), pair.maker());
    }
    return members.get(id);
  }

  private void join(long copy, long of, Context reversal) {
    grow(members.containsKey(of) ? MEMBER_BYTES : 2 * MEMBER_BYTES);
    List<Member> family =
        members.computeIfAbsent(of, id -> new Member(id, new ArrayList<>())).family;
    family.stream()
        .filter(member -> member.showedTo(reversal))
        .forEach(member -> member.removers.add(reversal.node));
    members.putIfAbsent(copy, new Member(copy, family));
  }

  private void grow(int more) {
    if (parent != null) {
      parent.grow(more);
      return;
    }
    bytes += more;
    if (bytes > Footprint.LIMIT) {
      throw new TooLargeException("the history of this document's undos", "edit it back instead");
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

  /** Whether a change's author saw another of an element's family. */
  boolean showedAnother(long id, Context change) {
    Member member = member(id);
    return member != null
        && member.family.stream()
            .anyMatch(
                each -> each.id != id && each.showedTo(change) && !isOverwritten(each.id, change));
  }

  void addPosition(long copy, long of) {
    positions.put(copy, originalPosition(of));
  }

  /**
   * Notes a removal, and returns whether its author then saw none of the family. If two devices
   * brought it back at once, removing one of the two does not remove the element.
   *
   * @param isThere whether an element belongs to the text or list from which it was removed
   */
  boolean remove(long id, LongPredicate isThere, Context change) {
    Member member = member(id);
    if (member == null) {
      return true;
    }
    member.removers.add(change.node);
    return member.family.stream()
        .noneMatch(
            each ->
                each.showedTo(change) && isThere.test(each.id) && !isOverwritten(each.id, change));
  }
}
