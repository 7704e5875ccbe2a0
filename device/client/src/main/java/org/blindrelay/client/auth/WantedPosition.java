package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.blindrelay.access.Role;
import org.blindrelay.client.Roster;
import org.blindrelay.client.auth.identity.EnrolmentRequest;
import org.blindrelay.client.auth.keys.Founding;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/** A roster with its names looked up: the facts that are to hold, and what must be made first. */
final class WantedPosition {
  /** Starts what stands in a fact for the id of a space that is yet to be founded. */
  private static final String UNFOUNDED = "+";

  private static final Pattern SIGNS = Pattern.compile("[\\p{P}\\p{Z}]");

  final Map<Fact, String> facts = new HashMap<>();

  /** The directory, with those that are yet to be enrolled. */
  final Map<PublicKey, DirectoryEntry> devices = new HashMap<>();

  /** People's devices that are shut out. They keep their roles while listed, and get no others. */
  final Map<PublicKey, DirectoryEntry> shutOut;

  /** By name, whether they are enrolled or not. */
  final Map<String, EnrolmentRequest> requests = new TreeMap<>();

  final Set<String> newSpaces = new TreeSet<>();
  final Set<String> warnings = new LinkedHashSet<>();

  private final Map<String, List<DirectoryEntry>> devicesByName = new HashMap<>();
  private final RosterSpaces spaces;
  private final Set<String> invited = new HashSet<>();
  private final Map<Fact, String> present;

  WantedPosition(
      Roster roster, Map<Fact, String> present, Directory directory, RosterSpaces spaces) {
    this.present = present;
    this.spaces = spaces;
    directory.all().forEach(this::enter);
    shutOut = directory.shutOutEntries();
    shutOut
        .values()
        .removeIf(entry -> entry.revoked() || !present.containsKey(Fact.owner(entry.keys().id())));

    roster.rows().stream().filter(row -> !row.request().isEmpty()).forEach(this::takeRequest);
    roster.rows().forEach(this::take);
    requests.values().removeIf(request -> entry(request.keys().id()).revoked());
    present.forEach(this::keepOwner);
    warnOfSlips(roster);
  }

  /** A name that is spelt in two ways makes two teams, people or spaces, and so loses roles. */
  private void warnOfSlips(Roster roster) {
    Map<String, String> spellings = new HashMap<>();
    spaces.names().forEach(name -> spellings.put("space " + bare(name), name));
    for (Roster.Row row : roster.rows()) {
      compareSpelling("person", row.person(), spellings);
      compareSpelling("team", row.team(), spellings);
    }
    newSpaces.forEach(name -> compareSpelling("space", name, spellings));
  }

  private void compareSpelling(String kind, String name, Map<String, String> spellings) {
    String other = name.isEmpty() ? null : spellings.putIfAbsent(kind + " " + bare(name), name);
    if (other != null && !other.equals(name)) {
      warnings.add(
          ("The " + kind + " '" + name + "' is not the " + kind + " '" + other + "'.")
              + " If they are one, spell them alike.");
    }
  }

  private static String bare(String name) {
    String folded = Normalizer.normalize(name, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    return SIGNS.matcher(folded).replaceAll("");
  }

  static String unfounded(String name) {
    return UNFOUNDED + name;
  }

  private DirectoryEntry entry(PublicKey device) {
    return requireNonNull(devices.get(device));
  }

  private void enter(DirectoryEntry entry) {
    devices.put(entry.keys().id(), entry);
    devicesByName.computeIfAbsent(entry.name(), name -> new ArrayList<>(1)).add(entry);
  }

  private void takeRequest(Roster.Row row) {
    if (row.request().equals(Roster.BY_INVITATION)) {
      invited.add(Names.checked("device", row.device()));
      return;
    }
    EnrolmentRequest request = EnrolmentRequest.fromJson(row.request());
    String name = request.name();
    if (!name.equals(Names.normalized(row.device()))) {
      throw new BlindrelayException(
          "The request of " + Names.shown(row.device()) + " is from " + name + ".");
    } else if (!requests.computeIfAbsent(name, unused -> request).equals(request)) {
      throw new BlindrelayException("The roster has two requests for " + name + ". Keep one.");
    } else if (!devices.containsKey(request.keys().id())) {
      enter(new DirectoryEntry(name, request.keys(), null, false));
    }
  }

  private void take(Roster.Row row) {
    String device = Names.normalized(row.device());
    boolean isEnrolled =
        !devicesByName.getOrDefault(Names.base(device), List.of()).stream()
            .allMatch(DirectoryEntry::revoked);
    boolean isShutOut = !isEnrolled && keepShutOut(device, row.person());
    if (invited.contains(device) && !isEnrolled) {
      await(device, row.person());
    } else if (!device.isEmpty() && !isShutOut) {
      assign(meant(row.device()), row.person());
    }
    Role role = row.role();
    if (role != null) {
      Fact.Kind kind = row.team().isEmpty() ? Fact.Kind.PERSON_ROLE : Fact.Kind.TEAM_ROLE;
      String value = row.approves() ? Fact.APPROVER : Fact.valueOf(role);
      for (String space : spacesCalled(Names.normalized(row.space()))) {
        Fact fact = new Fact(kind, row.person() + row.team(), space);
        String earlier = facts.put(fact, value);
        if (earlier != null && !earlier.equals(value)) {
          throw new BlindrelayException(
              "The roster gives "
                  + fact.subject()
                  + " two roles in "
                  + row.space()
                  + ". Keep one.");
        }
      }
    } else if (!row.team().isEmpty()) {
      Fact member = new Fact(Fact.Kind.MEMBER, row.person(), row.team());
      if (member.isPlaceholder()) {
        throw new BlindrelayException("No team can be called " + row.team() + ".");
      }
      facts.put(member, Fact.YES);
    }
  }

  /** Returns whether the person has such a device. */
  private boolean keepShutOut(String reference, String person) {
    boolean found = false;
    for (DirectoryEntry entry : shutOut.values()) {
      Fact owner = Fact.owner(entry.keys().id());
      if (entry.name().equals(Names.base(reference))
          && Names.fits(reference, entry.keys().id())
          && person.equals(present.get(owner))) {
        facts.put(owner, person);
        warnings.add(
            entry.name()
                + " is shut out, since its enroller was revoked. Invite or enrol it again, or revoke it.");
        found = true;
      }
    }
    return found;
  }

  private void await(String device, String person) {
    String earlier = facts.put(Fact.awaited(device), person);
    if (earlier != null && !earlier.equals(person)) {
      throw new BlindrelayException(
          "The roster gives " + device + " to both " + earlier + " and " + person + ". Keep one.");
    } else if (device.equals(Founding.RECOVERY_NAME)) {
      throw new BlindrelayException("No device can be called " + device + ".");
    } else if (devicesByName.containsKey(device) && !present.containsKey(Fact.awaited(device))) {
      warnings.add(
          device
              + " was revoked, so this awaits a replacement. If none is due, take it off the roster.");
    }
  }

  /** A replacement may have a revoked device's name, and is then the one that is meant. */
  private DirectoryEntry meant(String reference) {
    EnrolmentRequest request = requests.get(Names.normalized(reference));
    if (request != null) {
      return entry(request.keys().id());
    }
    List<DirectoryEntry> namesakes = devicesByName.getOrDefault(Names.base(reference), List.of());
    PublicKey active =
        Names.pick(
            reference,
            namesakes.stream()
                .filter(each -> !each.revoked())
                .map(each -> each.keys().id())
                .collect(toList()));
    return active != null
        ? entry(active)
        : namesakes.stream()
            .filter(each -> Names.fits(reference, each.keys().id()))
            .findFirst()
            .orElseThrow(() -> Administration.notEnrolled(Names.shown(reference)));
  }

  /** History names a device's person, so a device never passes to another. */
  private void assign(DirectoryEntry device, String person) {
    if (device.revoked()) {
      warnings.add(device.name() + " was revoked, and gets no role. Take it off the roster.");
      return;
    }
    Fact fact = Fact.owner(device.keys().id());
    String owner = facts.getOrDefault(fact, present.getOrDefault(fact, person));
    if (!owner.equals(person)) {
      throw new BlindrelayException(
          (device.name() + " belongs to " + owner + ", and cannot also be given to " + person)
              + ". If they are one person, use 'people rename'. Otherwise revoke the device, and enrol it afresh.");
    }
    facts.put(fact, person);
  }

  private List<String> spacesCalled(String name) {
    boolean exists = spaces.names().contains(name);
    if (name.equals(Roster.EVERY_SPACE)) {
      if (exists) {
        throw new BlindrelayException(
            "A space is called *, so a roster cannot use that for every space.");
      }
      return List.of(name);
    } else if (!exists) {
      newSpaces.add(Names.checked("space", name));
      return List.of(unfounded(name));
    }
    List<String> ids = spaces.idsOf(name).stream().map(Hash::toString).collect(toList());
    if (ids.size() > 1) {
      warnings.add(
          ("Several spaces are called " + name + ", and its rows hold for each. To give one")
              + " other members, name it as 'space list' does.");
    }
    return ids;
  }

  /** A device that the roster leaves out stays its person's, so that it can still be revoked. */
  private void keepOwner(Fact fact, String person) {
    if (fact.kind() == Fact.Kind.OWNER && facts.putIfAbsent(fact, person) == null) {
      facts.put(fact.unlisted(), Fact.YES);
      DirectoryEntry device = devices.get(fact.device());
      if (device != null && device.administers()) {
        warnings.add(
            (device.name() + " of " + person + " is not on the roster, but administers the")
                + " organization, and so keeps every space until it is revoked.");
      }
    }
  }
}
