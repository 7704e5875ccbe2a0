package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The closing of a demotion that was taken back before any sync. */
class RoleGivenBackTest {
  private long reads;
  private final Office office =
      new Office(
          1,
          new ForwardingEngine(new MemoryEngine()) {
            @Override
            public byte[] get(Table table, byte[] key) {
              reads += table == Table.BODIES ? 1 : 0;
              return super.get(table, key);
            }
          });
  private final Core admin = office.admin;
  private final Hash space = office.space;

  @ParameterizedTest
  @EnumSource(names = {"WRITER", "ADMIN"})
  void earlierReleasesSeeTheRoleAfterTheClosing(Role role) {
    Core bob = office.member("bob", role);
    lowerAndGiveBack(role, "bob");

    assertThat(admin.caughtUp(space)).isTrue();

    assertThat(rolesAfterEveryRemoval(admin, bob)).containsExactly(role);
    assertThat(admin.caughtUp(space)).isFalse();
  }

  @Test
  void anotherAdminWhoClosesItRepeatsAWritersRoleAndLeavesAnAdminsToItsAuthor() {
    Core deputy = office.member("deputy", Role.ADMIN);
    Core writer = office.member("writer", Role.WRITER);
    Core chief = office.member("chief", Role.ADMIN);
    lowerAndGiveBack(Role.WRITER, "writer");
    lowerAndGiveBack(Role.ADMIN, "chief");
    office.carry(admin, deputy);

    assertThat(deputy.caughtUp(space)).isTrue();
    assertThat(deputy.caughtUp(space)).isFalse();
    assertThat(rolesAfterEveryRemoval(deputy, writer)).containsExactly(Role.WRITER);
    assertThat(rolesAfterEveryRemoval(deputy, chief)).isEmpty();

    office.carry(deputy, admin);
    assertThat(admin.caughtUp(space)).isTrue();
    assertThat(admin.caughtUp(space)).isFalse();
    assertThat(rolesAfterEveryRemoval(admin, writer)).containsExactly(Role.WRITER);
    assertThat(rolesAfterEveryRemoval(admin, chief)).containsExactly(Role.ADMIN);
  }

  @Test
  void closingManyDoesNotReadTheSpaceForEach() {
    String[] names = new String[40];
    List<Core> crew = new ArrayList<>();
    for (int i = 0; i < names.length; i++) {
      names[i] = "tablet-" + i;
      crew.add(office.member(names[i], Role.WRITER));
    }
    List<Core> writers = crew.subList(0, 2);
    for (Core writer : writers) {
      office.write(writer, writer.identity().name());
      office.carry(writer, admin);
    }
    lowerAndGiveBack(Role.WRITER, names);
    int items = Office.items(admin, space).size();

    reads = 0;
    assertThat(admin.caughtUp(space)).isTrue();

    assertThat(reads).isBetween(1L, 10L * items);
    assertThat(admin.caughtUp(space)).isFalse();
    for (Core writer : writers) {
      office.write(writer, "late-" + writer.identity().name());
      office.carry(writer, admin);
    }
    assertThat(office.fields(admin)).containsExactlyInAnyOrder(names[0], names[1]);
  }

  private void lowerAndGiveBack(Role role, String... names) {
    for (Role next : List.of(Role.READER, role)) {
      Map<String, Role> roles = new TreeMap<>();
      List.of(names).forEach(name -> roles.put(name, next));
      admin.grant(space, roles);
    }
  }

  /** To an earlier release, a closing ends every grant that does not follow it. */
  private List<Role> rolesAfterEveryRemoval(Core judge, Core device) {
    SpaceAccess access = judge.verifiedStore().access(space);
    List<AccessRecord> grants = new ArrayList<>(access.rights().allGrants(device.identity().id()));
    for (AccessRecord removal :
        access.rights().endings(device.identity().id(), grants.get(0).id())) {
      grants.removeIf(grant -> !access.follows(grant.id(), removal.id()));
    }
    return grants.stream().map(grant -> grant.roleOf(device.identity().id())).toList();
  }
}
