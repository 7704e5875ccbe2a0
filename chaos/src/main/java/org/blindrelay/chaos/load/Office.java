package org.blindrelay.chaos.load;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.access.Role;
import org.blindrelay.chaos.load.Reports.Copy;
import org.blindrelay.chaos.record.Event.Access;
import org.blindrelay.chaos.record.Event.Founded;
import org.blindrelay.chaos.record.Event.Wrote;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.Space;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Item;
import org.blindrelay.format.Statement;

/** The administrator's work: spaces, new reports, grants, removals and admitting held edits. */
final class Office {
  private static final List<String> SPACES = List.of("aurora", "borealis", "corvus");

  private record Seat(String space, String device) {}

  final Tablet admin;
  private final RecordFile record;
  private final Reports reports;
  private final Set<Seat> members = new HashSet<>();
  private final AtomicInteger reportCount;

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
      recordAccess(at, new Seat(name, admin.name), true);
      Homes.CREW.forEach(device -> setMember(new Seat(name, device), true));
      extras.forEach(device -> setMember(new Seat(name, device), true));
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
    Seat seat =
        new Seat(
            SPACES.get(random.nextInt(SPACES.size())),
            Homes.GUESTS.get(random.nextInt(Homes.GUESTS.size())));
    setMember(seat, !members.contains(seat));
  }

  void grantEveryone() {
    List<String> devices = new ArrayList<>(Homes.GUESTS);
    devices.add(Homes.AUDITOR);
    for (String space : SPACES) {
      devices.stream()
          .map(device -> new Seat(space, device))
          .filter(seat -> !members.contains(seat))
          .forEach(seat -> setMember(seat, true));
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

  private void setMember(Seat seat, boolean member) {
    Space space = admin.device().space(seat.space);
    long at = record.now();
    if (member) {
      space.add(seat.device, Role.WRITER);
    } else {
      space.remove(seat.device);
    }
    recordAccess(at, seat, member);
  }

  private void recordAccess(long at, Seat seat, boolean member) {
    List<String> records =
        admin.takeStock().stream()
            .filter(item -> item instanceof Statement statement && statement.isAccessRecord())
            .map(Item::id)
            .map(Object::toString)
            .toList();
    Access access = new Access(at, seat.space, seat.device, member, records);
    record.add(access);
    note(access);
  }

  private void note(Access access) {
    Seat seat = new Seat(access.space(), access.device());
    if (access.member()) {
      members.add(seat);
    } else {
      members.remove(seat);
    }
  }
}
