package org.blindrelay.client.auth;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * The directory's {@link Facts} at one moment, with people under their present names.
 *
 * <p>Stored facts know a person by a <em>key</em>, which is usually their first name here and never
 * changes. A rename is one more fact, so it merges with whatever others state meanwhile. Keys that
 * come to have one name are one person.
 */
final class Personnel {
  /** All that holds, by name. */
  final Map<Fact, String> facts = new HashMap<>();

  final Entitlements entitlements;

  /** The devices that were given to someone while another administrator revoked that person. */
  final Map<PublicKey, String> missed = new TreeMap<>();

  /** The people on whom {@link RivalRosters} clash, with the roles that are left to them. */
  final Map<String, Map<String, String>> clashes;

  final Facts stored;
  final SpaceAccess access;
  private final Object version;
  private final Map<String, Set<String>> keysByName = new HashMap<>();
  private final Map<String, Set<PublicKey>> devicesByName = new HashMap<>();
  private final Map<String, List<Fact>> awaitedByName = new HashMap<>();

  Personnel(Facts stored, SpaceAccess access) {
    this.stored = stored;
    this.access = access;
    this.version = stored.version();
    stored.all().forEach(this::take);
    missed.keySet().forEach(device -> facts.put(Fact.owner(device).unlisted(), Fact.YES));
    this.clashes = RivalRosters.clashes(stored, access, this::nameOf);
    this.entitlements = new Entitlements(clashes.isEmpty() ? facts : withoutClashes());
  }

  private Map<Fact, String> withoutClashes() {
    Map<Fact, String> lesser = new HashMap<>(facts);
    lesser.keySet().removeIf(this::isInClash);
    clashes.forEach(
        (person, roles) ->
            roles.forEach(
                (space, role) -> lesser.put(new Fact(Fact.Kind.PERSON_ROLE, person, space), role)));
    return lesser;
  }

  /** Whether it is a team or a role of such a person. Stating those again ends the clash. */
  boolean isInClash(Fact fact) {
    return fact.isPersonal() && clashes.containsKey(fact.subject());
  }

  boolean isOf(Facts now) {
    return version.equals(now.version());
  }

  private void take(Fact fact, String value) {
    switch (fact.kind()) {
      case OWNER -> stored.rivals(fact).forEach(each -> takeOwner(fact, each, value));
      case MEMBER, PERSON_ROLE -> {
        if (!fact.isPlaceholder()) {
          facts.merge(fact.about(enter(fact.subject())), value, fact::lesser);
        }
      }
      case UNLISTED, TEAM_ROLE -> facts.put(fact, value);
      case NAME, DISMISSED -> enter(fact.subject());
      case AWAITED -> {
        if (!notesAwaiting(fact.subject()).isEmpty()) {
          facts.put(fact, enter(value));
          awaitedByName.computeIfAbsent(enter(value), unused -> new ArrayList<>(1)).add(fact);
        }
      }
      case INVITATION, USE, WITHDRAWN, FORM, FORM_PIECE, SPACE, HEIR, GENERATION -> {}
    }
  }

  /**
   * The notes by which a device is awaited. None counts against a revocation of its person that it
   * does not follow, which may be by a release that knows of no such device. Nor does one outlast
   * its {@linkplain Fact#placeholder placeholder}.
   */
  List<Hash> notesAwaiting(String device) {
    String key = stored.get(Fact.awaited(device));
    List<Facts.Stated> dismissals = stored.rivals(Fact.dismissed(key));
    Fact placeholder = Fact.placeholder(key, device);
    List<Facts.Stated> held =
        stored.get(placeholder).isEmpty() ? List.of() : stored.rivals(placeholder);
    return stored.rivals(Fact.awaited(device)).stream()
        .filter(each -> !key.isEmpty() && each.value().equals(key))
        .map(Facts.Stated::note)
        .filter(note -> dismissals.stream().allMatch(each -> access.follows(note, each.note())))
        .filter(note -> held.stream().anyMatch(each -> access.follows(note, each.note())))
        .collect(toList());
  }

  /** The notes by which 0.5.0 dropped a device of this person. It withdraws no invitation. */
  List<Facts.Stated> dropsByEarlierRelease(String name, String device) {
    List<Facts.Stated> own = stored.rivals(Fact.awaited(device));
    return keysOf(name).stream()
        .flatMap(key -> stored.rivals(Fact.placeholder(key, device)).stream())
        .filter(drop -> drop.value().isEmpty())
        .filter(drop -> own.stream().noneMatch(each -> access.follows(each.note(), drop.note())))
        .collect(toList());
  }

  /** The notes by which a person was revoked. */
  List<Hash> dismissalsOf(String name) {
    return keysOf(name).stream()
        .flatMap(key -> stored.rivals(Fact.dismissed(key)).stream())
        .map(Facts.Stated::note)
        .collect(toList());
  }

  List<Fact> awaitedOf(String name) {
    return awaitedByName.getOrDefault(name, List.of());
  }

  private void takeOwner(Fact fact, Facts.Stated owner, String prevailing) {
    String key = keyOf(owner);
    String name = enter(key);
    devicesByName.computeIfAbsent(name, unused -> new TreeSet<>()).add(fact.device());
    if (owner.value().equals(prevailing)) {
      facts.put(fact, name);
    }
    List<Facts.Stated> dismissals = stored.rivals(Fact.dismissed(key));
    if (dismissals.stream().anyMatch(each -> areConcurrent(each.note(), owner.note()))) {
      missed.put(fact.device(), name);
    }
  }

  /** 0.4.0 renamed by giving a new key to the devices that it knew of. The others go with them. */
  private String keyOf(Facts.Stated owner) {
    List<Facts.Restated> unseen = new ArrayList<>(stored.restated());
    unseen.removeIf(each -> !areConcurrent(each.note(), owner.note()));
    unseen.sort(Comparator.comparing(Facts.Restated::after));
    String key = owner.value();
    for (int i = 0; i < unseen.size(); ) {
      if (unseen.get(i).before().equals(key)) {
        key = unseen.remove(i).after();
        i = 0;
      } else {
        i++;
      }
    }
    return key;
  }

  private boolean areConcurrent(Hash one, Hash other) {
    return !access.follows(one, other) && !access.follows(other, one);
  }

  private String nameOf(String key) {
    String given = stored.get(Fact.name(key));
    return given.isEmpty() ? key : given;
  }

  /** Returns the key's name. */
  private String enter(String key) {
    String name = nameOf(key);
    keysByName.computeIfAbsent(name, unused -> new TreeSet<>()).add(key);
    return name;
  }

  /** Empty if the device is nobody's. */
  String ownerOf(PublicKey device) {
    return facts.getOrDefault(Fact.owner(device), "");
  }

  /** With any that another administrator gave to someone else at the same time. */
  Set<PublicKey> devicesOf(String name) {
    return devicesByName.getOrDefault(name, Set.of());
  }

  List<Fact> teamsAndRolesOf(String name) {
    return facts.keySet().stream()
        .filter(fact -> fact.isPersonal() && fact.subject().equals(name))
        .collect(toList());
  }

  boolean has(String name) {
    return !devicesOf(name).isEmpty()
        || !awaitedOf(name).isEmpty()
        || !teamsAndRolesOf(name).isEmpty();
  }

  /** For a newcomer with another's former name, it is one that every administrator would choose. */
  Set<String> keysOf(String name) {
    String unused = name;
    while (!stored.get(Fact.name(unused)).isEmpty()) {
      unused = new Encoder().string(unused).hash().toString();
    }
    return keysByName.getOrDefault(name, Set.of(unused));
  }

  /** What to store for changes that are given by name. */
  Map<Fact, String> toStore(Map<Fact, String> changes) {
    Map<Fact, String> keyed = new HashMap<>();
    changes.forEach(
        (fact, value) -> {
          if (fact.isPersonal()) {
            introduce(fact.subject(), keyed).forEach(key -> keyed.put(fact.about(key), value));
          } else if (fact.kind() == Fact.Kind.OWNER) {
            keyed.put(fact, introduce(value, keyed).iterator().next());
          } else if (fact.kind() == Fact.Kind.AWAITED) {
            await(fact, value.isEmpty() ? "" : introduce(value, keyed).iterator().next(), keyed);
          } else {
            keyed.put(fact, value);
          }
        });
    return keyed;
  }

  /** An empty key stands for nobody. */
  private void await(Fact awaited, String key, Map<Fact, String> keyed) {
    keyed.put(awaited, key);
    stored.rivals(awaited).stream()
        .filter(before -> !before.value().isEmpty())
        .forEach(before -> keyed.put(Fact.placeholder(before.value(), awaited.subject()), ""));
    if (!key.isEmpty()) {
      keyed.put(Fact.placeholder(key, awaited.subject()), Fact.YES);
    }
  }

  private Set<String> introduce(String name, Map<Fact, String> keyed) {
    Set<String> keys = keysOf(name);
    if (!keysByName.containsKey(name) && !keys.contains(name)) {
      keys.forEach(key -> keyed.put(Fact.name(key), name));
    }
    return keys;
  }
}
