package org.blindrelay.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Verifier;

/** A space in which named devices sign records, each after the records that the test names. */
final class Scene {
  static final byte[] NOTHING = {};
  static final Wraps NO_WRAPS = Wraps.of(Map.of());

  final Organization organization;
  final Statement founding;
  final List<Statement> records = new ArrayList<>();
  private final Map<String, Signer> signers = new HashMap<>();
  private final Random random = new Random(7);

  /** Founded by "ann", who with "root" is its administrator. */
  Scene() {
    organization = new Organization("Tidewater", keys("root"), Hash.ZERO);
    founding = found("ann", credential("ann", true));
    records.add(founding);
  }

  Signer signer(String name) {
    return signers.computeIfAbsent(name, unused -> Signer.generate(random));
  }

  PublicKey id(String name) {
    return signer(name).publicKey();
  }

  DeviceKeys keys(String name) {
    return new DeviceKeys(id(name), Hash.ZERO);
  }

  Credential credential(String name, boolean administrator) {
    return Credential.OF_RECOVERY_KEY.issue(signer("root"), id("root"), id(name), administrator);
  }

  byte[] revocation(String device) {
    return revocation("ann", device);
  }

  byte[] revocation(String by, String device) {
    Credential issuer = by.equals("root") ? Credential.OF_RECOVERY_KEY : credential(by, true);
    RevocationEntry.Revoke revoke = RevocationEntry.Revoke.brief(id(device));
    return RevocationEntry.sign(organization, signer(by), issuer, 0, revoke).encoded();
  }

  Statement found(String founder, Credential credential) {
    List<Grant> grants =
        Stream.of(founder, "root")
            .map(name -> new Grant(keys(name), Role.ADMIN))
            .sorted(Comparator.comparing(grant -> grant.device().id()))
            .toList();
    Action.Found found = new Action.Found(credential.encode(), Hash.ZERO, NOTHING, grants, NOTHING);
    return AccessRecord.found(signer(founder), found, NO_WRAPS);
  }

  Statement add(String by, Statement authority, String device, Role role, Statement... after) {
    List<Grant> grants = List.of(new Grant(keys(device), role));
    return sign(by, authority, new Action.Add(List.of(founding.id()), grants, NOTHING), after);
  }

  Statement remove(String by, Statement authority, String device, Statement... after) {
    return sign(by, authority, new Action.Remove(id(device), List.of(), List.of(), false), after);
  }

  Statement sign(String by, Statement authority, Action action, Statement... after) {
    List<Hash> parents = Stream.of(after).map(Statement::id).toList();
    Statement record =
        AccessRecord.sign(founding.id(), signer(by), authority.id(), parents, action, NO_WRAPS);
    records.add(record);
    return record;
  }

  /** Checks and adds these records, in this order. */
  SpaceAccess load(List<Statement> order) {
    SpaceAccess access = new SpaceAccess(organization, founding.id());
    Verifier verifier = new Verifier();
    for (Statement record : order) {
      access.check(record, verifier);
      access.add(record);
      access.isMember(record.author()); // Questions between arrivals must not change later answers.
    }
    return access;
  }

  /** The records in a random order in which each follows its needs. */
  List<Statement> shuffled(Random draws) {
    List<Statement> left = new ArrayList<>(records);
    List<Statement> order = new ArrayList<>();
    Set<Hash> placed = new HashSet<>();
    while (!left.isEmpty()) {
      int pick = draws.nextInt(left.size());
      if (placed.containsAll(left.get(pick).needs())) {
        placed.add(left.get(pick).id());
        order.add(left.remove(pick));
      }
    }
    return order;
  }

  /** Each member's role, but for the recovery key's. */
  Map<String, Role> roles(SpaceAccess access) {
    Map<String, Role> roles = new TreeMap<>();
    signers.forEach((name, signer) -> roles.put(name, access.rights().role(signer.publicKey())));
    roles.values().removeIf(Objects::isNull);
    roles.remove("root");
    return roles;
  }

  /** The devices that an undone removal keeps out. */
  Set<String> suspended() {
    Set<String> names = new HashSet<>(signers.keySet());
    Set<PublicKey> suspended = load(records).rights().suspended();
    names.removeIf(name -> !suspended.contains(id(name)));
    return names;
  }

  /** The members, which must be the same in every order tried. */
  Set<String> members() {
    Map<String, Role> roles = roles(load(records));
    for (int seed = 0; seed < 10; seed++) {
      assertThat(roles(load(shuffled(new Random(seed))))).isEqualTo(roles);
    }
    return roles.keySet();
  }
}
