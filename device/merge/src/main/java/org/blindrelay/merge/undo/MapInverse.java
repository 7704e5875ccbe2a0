package org.blindrelay.merge.undo;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.undo.Excerpt.Members;
import org.jspecify.annotations.Nullable;

/** Takes back what an edit did to some members of an object. */
record MapInverse(Map<String, Inverse> byKey) implements Inverse {
  static @Nullable MapInverse between(Members before, Members after) {
    Set<String> keys = new TreeSet<>(before.byKey().keySet());
    keys.addAll(after.byKey().keySet());
    Map<String, Inverse> changed = new LinkedHashMap<>();
    for (String key : keys) {
      Inverse member = Inverse.between(before.byKey().get(key), after.byKey().get(key));
      if (member != null) {
        changed.put(key, member);
      }
    }
    return changed.isEmpty() ? null : new MapInverse(changed);
  }

  @Override
  public boolean wasMadeIn(ConflictedPlaces conflicts, Path route) {
    return byKey.entrySet().stream()
        .anyMatch(member -> member.getValue().wasMadeIn(conflicts, route.key(member.getKey())));
  }

  @Override
  public Members apply(@Nullable Excerpt now, UndoTarget target) {
    if (!(now instanceof Members map)) {
      throw target.changed();
    }
    Map<String, Excerpt> members = new LinkedHashMap<>(map.byKey());
    byKey.forEach(
        (key, inverse) ->
            members.compute(key, (same, member) -> inverse.apply(member, target.member(key))));
    return new Members(map.writes(), members);
  }

  @Override
  public boolean standsBesideRivals(@Nullable Excerpt now, Predicate<Slot.Write> isOwn) {
    return now instanceof Members map
        && byKey.entrySet().stream()
            .allMatch(
                each -> each.getValue().standsBesideRivals(map.byKey().get(each.getKey()), isOwn));
  }
}
