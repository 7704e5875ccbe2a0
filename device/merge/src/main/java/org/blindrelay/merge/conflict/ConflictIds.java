package org.blindrelay.merge.conflict;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.conflict.ConflictFinder.Finding;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.TextConflict;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;

/**
 * Names conflicts. An id covers all that a choice would settle, so that a choice which was made
 * before more arrived is refused.
 */
final class ConflictIds {
  private static final int DIGITS = 16;

  private record Site(Path path, boolean isOfFile) {}

  private ConflictIds() {}

  /** From a conflict's place and all its outcomes. */
  static Encoder of(Conflict.Kind kind, Path path, List<Conflict.Value> values, History history) {
    Encoder name = new Encoder().string(kind.name()).id(path.digest(history));
    for (Conflict.Value value : values) {
      Hash content = Domain.SNAPSHOT.begin().string(Json.print(value.value())).hash();
      name.id(value.change()).u8(value.removed() ? 1 : 0).id(content);
    }
    return name;
  }

  /** A choice changes only one passage, so typing elsewhere leaves the id alone. */
  static Encoder ofText(Path path, TextConflict conflict, History history) {
    Encoder name = of(Conflict.Kind.TEXT, path, List.of(), history);
    long anchor = conflict.anchor();
    name.id(history.ids.id(Ids.node(anchor))).varint(Ids.code(anchor));
    conflict.wordings.forEach(each -> name.id(history.ids.id(each.node())).string(each.text()));
    return name;
  }

  static String print(Encoder name) {
    return Domain.SNAPSHOT.begin().raw(name.toBytes()).hash().toString().substring(0, DIGITS);
  }

  /** Makes each id cover the other conflicts at or below its place, which a write there ends. */
  static List<Finding> nest(List<Finding> findings) {
    Map<Site, List<String>> inside = new HashMap<>();
    findings.forEach(each -> inside.put(new Site(each.path(), each.isOfFile()), new ArrayList<>()));
    for (Finding each : findings) {
      for (int steps = 0; steps <= each.path().length; steps++) {
        List<String> ids = inside.get(new Site(each.path().prefix(steps), each.isOfFile()));
        if (ids != null) {
          ids.add(each.conflict().id());
        }
      }
    }
    List<Finding> named = new ArrayList<>();
    for (Finding each : findings) {
      Conflict old = each.conflict();
      List<String> ids = requireNonNull(inside.get(new Site(each.path(), each.isOfFile())));
      boolean isAlone = ids.size() == 1 || old.kind() == Conflict.Kind.TEXT;
      String id = isAlone ? old.id() : print(new Encoder().string(old.id() + ids));
      Conflict conflict = new Conflict(id, old.kind(), old.pointer(), old.index(), old.values());
      named.add(each.with(conflict));
    }
    return named;
  }
}
