package org.blindrelay.chaos.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.load.Reports.Copy;
import org.blindrelay.chaos.record.Event.Access;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.Event.Viewed;
import org.blindrelay.chaos.record.Event.Wrote;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.People;
import org.blindrelay.client.Roster;
import org.blindrelay.client.RosterPlan;
import org.blindrelay.client.Space;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;
import org.jspecify.annotations.Nullable;

/**
 * The administrator's work: spaces, new reports, grants, demotions, removals and admitting held
 * edits.
 */
final class Office {
  private static final List<String> SPACES = List.of("aurora", "borealis", "corvus");

  private record Seat(String space, String device) {}

  final Tablet admin;
  private final RecordFile record;
  private final Reports reports;
  private final Map<Seat, Role> roles = new HashMap<>();
  private final AtomicInteger reportCount;
  private int guestChanges;

  Office(Tablet admin, Reports reports) {
    this.admin = admin;
    this.record = admin.record;
    this.reports = reports;
    record.events(Access.class).forEach(this::note);
    long made = record.events(Wrote.class).stream().map(Wrote::document).distinct().count();
    reportCount = new AtomicInteger((int) made);
  }

  /** Each space has this many reports, numbered from 0. Thread-safe. */
  int reportCount() {
    return reportCount.get();
  }

  void found(Observer observer, ClusterMap map, List<String> extras) {
    for (String name : SPACES) {
      Space space = admin.device().createSpace(name);
      observer.name(space.id(), name);
      long at = record.now();
      record.add(
          new Founded(at, name, space.id().toString(), map.partitionOf(space.id()).replicas()));
      recordAccess(at, new Seat(name, admin.name), Role.ADMIN);
      Homes.CREW.forEach(device -> makeWriter(name, device));
      extras.forEach(device -> makeWriter(name, device));
    }
    startReports();
  }

  /** Work moves on to new reports, so that reading one stays cheap however long the run. */
  void startReports() {
    for (String name : SPACES) {
      reports.create(Copy.of(admin, name, admin.device().space(name), reportCount()));
    }
    reportCount.incrementAndGet();
  }

  /** Grants or removes one guest. It does not sync first, so the guest's last edits are held. */
  void changeCrew(Random random) {
    Seat seat = pickGuest(random);
    setRole(seat, roles.containsKey(seat) ? null : Role.WRITER);
  }

  /** Makes a guest who writes a reader, without syncing first, or one who reads a writer. */
  void demote(Random random) {
    Seat seat = pickGuest(random);
    setRole(seat, roles.get(seat) == Role.WRITER ? Role.READER : Role.WRITER);
  }

  String pickSpace(Random random) {
    return SPACES.get(random.nextInt(SPACES.size()));
  }

  private Seat pickGuest(Random random) {
    return new Seat(pickSpace(random), Homes.GUESTS.get(random.nextInt(Homes.GUESTS.size())));
  }

  void makeWriter(String space, String device) {
    Seat seat = new Seat(space, device);
    if (roles.get(seat) != Role.WRITER) {
      setRole(seat, Role.WRITER);
    }
  }

  void makeReader(String space, String device) {
    setRole(new Seat(space, device), Role.READER);
  }

  void remove(String space, String device) {
    setRole(new Seat(space, device), null);
  }

  void grantEveryone() {
    for (String space : SPACES) {
      Homes.GUESTS.forEach(guest -> makeWriter(space, guest));
      makeWriter(space, Homes.AUDITOR);
    }
  }

  void admitHeldEdits() {
    for (Space space : admin.device().spaces()) {
      List<HeldEdits> held = space.held();
      if (!held.isEmpty()) {
        space.admit(held.stream().map(HeldEdits::bundle).toList());
      }
    }
    admin.takeStock();
  }

  private void setRole(Seat seat, @Nullable Role role) {
    Space space = admin.device().space(seat.space);
    long at = record.now();
    if (Homes.GUESTS.contains(seat.device) && guestChanges++ % 2 == 0) {
      applyRoster(seat, role);
    } else if (role != null) {
      space.add(seat.device, role);
    } else {
      space.withoutSync().remove(seat.device);
    }
    recordAccess(at, seat, role);
  }

  /** States every guest's roles. That must change this seat, and no other. */
  private void applyRoster(Seat changed, @Nullable Role role) {
    List<Roster.Row> rows = new ArrayList<>();
    for (String guest : Homes.GUESTS) {
      rows.add(Roster.device(personOf(guest), guest));
      for (String space : SPACES) {
        Seat seat = new Seat(space, guest);
        Role wanted = seat.equals(changed) ? role : roles.get(seat);
        if (wanted != null) {
          rows.add(Roster.member(personOf(guest), wanted + " of " + space));
          rows.add(Roster.teamRole(wanted + " of " + space, space, wanted));
        }
      }
    }
    Roster roster = new Roster(rows);
    People people = admin.device().organization().people();
    List<String> wrong = new ArrayList<>();
    for (RosterPlan.Step step :
        people.withoutSync().apply(roster, people.plan(roster).code()).plan().steps()) {
      if (Set.of(RosterPlan.Kind.GRANT, RosterPlan.Kind.REMOVE).contains(step.kind())
          && !new Seat(step.space(), step.device()).equals(changed)) {
        wrong.add("it did " + step);
      }
    }
    people.plan(roster).steps().forEach(step -> wrong.add("it left out " + step));
    record.add(new Viewed(record.now(), admin.name, changed.space, "roster", wrong));
  }

  static String personOf(String guest) {
    return "owner of " + guest;
  }

  private void recordAccess(long at, Seat seat, @Nullable Role role) {
    List<String> records =
        admin.takeStock().stream()
            .filter(item -> item instanceof Statement statement && statement.isAccessRecord())
            .map(Item::id)
            .map(Object::toString)
            .toList();
    Access access =
        new Access(
            at, admin.name, seat.space, seat.device, role != null, role == Role.READER, records);
    record.add(access);
    note(access);
  }

  private void note(Access access) {
    Seat seat = new Seat(access.space(), access.device());
    if (access.member()) {
      roles.put(seat, access.demoted() ? Role.READER : Role.WRITER);
    } else {
      roles.remove(seat);
    }
  }
}
