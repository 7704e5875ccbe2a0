package org.blindrelay.client.auth;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.Roster;
import org.blindrelay.format.Hash;

/**
 * Finds the people to whom rosters that were applied apart would together give more than any of
 * them gave. Facts merge one by one, so two moves would put a person in both teams.
 *
 * <p>A person's <em>roles</em> are values of facts, by space or for every space.
 */
final class RivalRosters {
  private static final BinaryOperator<String> HIGHER = BinaryOperator.maxBy(String::compareTo);
  private static final BinaryOperator<String> LOWER = BinaryOperator.minBy(String::compareTo);

  private final Facts stored;
  private final SpaceAccess access;
  private final Map<String, List<Fact>> byPerson = new HashMap<>();
  private final Map<String, List<Fact>> byTeam = new HashMap<>();
  private final Map<String, List<Hash>> lastNotesByTeam = new HashMap<>();

  private RivalRosters(Facts stored, SpaceAccess access) {
    this.stored = stored;
    this.access = access;
  }

  /** By name, those people, each with the roles that all of the rival rosters gave. */
  static Map<String, Map<String, String>> clashes(
      Facts stored, SpaceAccess access, UnaryOperator<String> nameOfKey) {
    Map<String, Map<String, String>> clashes = new TreeMap<>();
    if (stored.hasRivalRosters()) {
      RivalRosters rivals = new RivalRosters(stored, access);
      stored.everStated().forEach(fact -> rivals.index(fact, nameOfKey));
      rivals.byPerson.forEach((person, own) -> rivals.compare(person, own, clashes));
    }
    return clashes;
  }

  private void index(Fact fact, UnaryOperator<String> nameOfKey) {
    if (fact.kind() == Fact.Kind.TEAM_ROLE) {
      byTeam.computeIfAbsent(fact.subject(), team -> new ArrayList<>()).add(fact);
    } else if (fact.isPersonal() && !fact.isPlaceholder()) {
      byPerson
          .computeIfAbsent(nameOfKey.apply(fact.subject()), name -> new ArrayList<>())
          .add(fact);
    }
  }

  private void compare(String person, List<Fact> own, Map<String, Map<String, String>> clashes) {
    List<Hash> notes = lastNotesOf(own);
    for (Fact fact : own) {
      if (fact.kind() == Fact.Kind.MEMBER) {
        lastNotesByTeam
            .computeIfAbsent(fact.object(), team -> lastNotesOf(rolesOfTeam(team)))
            .forEach(note -> keepIfLast(note, notes));
      }
    }
    if (notes.size() < 2) {
      return;
    }
    Map<String, String> merged = roles(own, stored::get);
    List<Map<String, String>> rivals =
        notes.stream()
            .map(note -> roles(own, fact -> stored.asOf(access, fact, note)))
            .collect(toList());
    if (rivals.stream().noneMatch(rival -> covers(rival, merged))) {
      clashes.put(person, common(merged, rivals));
    }
  }

  /** The notes that have these facts' values, and that no other of them follows. */
  private List<Hash> lastNotesOf(List<Fact> facts) {
    List<Hash> notes = new ArrayList<>();
    facts.forEach(fact -> stored.rivals(fact).forEach(each -> keepIfLast(each.note(), notes)));
    return notes;
  }

  private void keepIfLast(Hash note, List<Hash> last) {
    if (last.stream().noneMatch(other -> access.follows(other, note))) {
      last.removeIf(other -> access.follows(note, other));
      last.add(note);
    }
  }

  private List<Fact> rolesOfTeam(String team) {
    return byTeam.getOrDefault(team, List.of());
  }

  private Map<String, String> roles(List<Fact> own, Function<Fact, String> values) {
    Map<String, String> roles = new HashMap<>();
    for (Fact fact : own) {
      if (!values.apply(fact).isEmpty()) {
        (fact.kind() == Fact.Kind.MEMBER ? rolesOfTeam(fact.object()) : List.of(fact))
            .forEach(role -> roles.merge(role.object(), values.apply(role), HIGHER));
      }
    }
    roles.values().removeIf(String::isEmpty);
    return roles;
  }

  private boolean covers(Map<String, String> rival, Map<String, String> merged) {
    return merged.entrySet().stream()
        .allMatch(role -> role.getValue().compareTo(meant(rival, role.getKey())) <= 0);
  }

  private Map<String, String> common(Map<String, String> merged, List<Map<String, String>> rivals) {
    Set<String> spaces = new HashSet<>(merged.keySet());
    rivals.forEach(rival -> spaces.addAll(rival.keySet()));
    Map<String, String> common = new HashMap<>();
    for (String space : spaces) {
      String role =
          rivals.stream().map(rival -> meant(rival, space)).reduce(given(merged, space), LOWER);
      if (!role.isEmpty()) {
        common.put(space, role);
      }
    }
    return common;
  }

  private static String given(Map<String, String> roles, String space) {
    return HIGHER.apply(roles.getOrDefault(space, ""), roles.getOrDefault(Roster.EVERY_SPACE, ""));
  }

  /** A roster names spaces, so what it gives in one it means for a namesake that it knew not of. */
  private String meant(Map<String, String> roles, String space) {
    String name = roles.containsKey(space) ? "" : nameOf(space);
    return roles.keySet().stream()
        .filter(other -> !name.isEmpty() && name.equals(nameOf(other)))
        .map(roles::get)
        .reduce(given(roles, space), HIGHER);
  }

  private String nameOf(String space) {
    return stored.get(new Fact(Fact.Kind.SPACE, space, ""));
  }
}
