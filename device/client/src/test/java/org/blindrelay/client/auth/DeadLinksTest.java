package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.client.auth.ShutOutDeviceTest.NOW;
import static org.blindrelay.client.auth.ShutOutDeviceTest.ROWS;
import static org.blindrelay.client.auth.ShutOutDeviceTest.answer;
import static org.blindrelay.client.auth.ShutOutDeviceTest.invite;
import static org.blindrelay.client.auth.StaffingTest.apply;

import java.util.List;
import java.util.Map;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.Invitation;
import org.blindrelay.client.JoinProgress.State;
import org.blindrelay.client.Roster;
import org.blindrelay.client.auth.identity.InvitationLink;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;

/** Who gets no answer, or no link, though the roster awaits their device. */
class DeadLinksTest {
  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Core deputy = office.administrator("deputy");
  private final ClusterMap map = new Signatories(office, admin, deputy).map();
  private final Core tablet =
      Core.request(new MemoryEngine(), office.fork(), Office.BUNDLE_LIMIT, "tablet");

  private static List<String> uninvited(Core by) {
    return by.with(parts -> parts.inviter.uninvited(NOW));
  }

  @Test
  void aLinkFromBeforeARestoreIsRefusedSinceItsWithdrawalMayBeLost() {
    apply(admin, ROWS);
    InvitationLink link = invite(admin);
    office.carryDirectory(admin, deputy);
    deputy.adopt(new ClusterMap(map.cluster(), 2, map.nodes(), map.partitions(), List.of(), 1));

    assertThat(answer(deputy, link, tablet)).isEqualTo(State.WITHDRAWN);
    assertThat(deputy.status().notices()).singleElement().asString().contains("restored");
    assertThat(uninvited(deputy)).containsExactly("tablet");
    assertThat(answer(deputy, invite(deputy), tablet)).isEqualTo(State.JOINED);
    assertThat(deputy.status().notices()).isEmpty();
  }

  @Test
  void theUnchangedRosterGetsARevokedPersonALinkOnlyByName() {
    apply(admin, ROWS);
    invite(admin);
    admin.with(parts -> parts.staffing.revoke("ann", Erase.NO));

    assertThat(apply(admin, ROWS).warnings()).singleElement().asString().contains("was revoked");
    assertThat(uninvited(admin)).isEmpty();
    assertThat(admin.status().notices()).singleElement().asString().contains("was revoked");
    assertThat(answer(admin, invite(admin), tablet)).isEqualTo(State.JOINED);
    assertThat(admin.status().notices()).isEmpty();
  }

  @Test
  void aReaderOfEverySpaceWaitsForAnAdministratorWhoHasThemAll() {
    Core late = office.administrator("late");
    late.connect(admin.identity().clusterJson());
    deputy.createSpace("deneb");
    Office.finishSync(deputy);
    apply(admin, ROWS[0], Roster.personRole("ann", "*", Role.READER));
    InvitationLink link = invite(admin);
    office.carryDirectory(admin, late);
    office.carryDirectory(deputy, late);

    assertThat(answer(late, link, tablet)).isEqualTo(State.WAITING);
  }

  @Test
  void aLinkOutlastsWhatMailAndEditorsDoToIt() {
    apply(admin, ROWS);
    String link = invite(admin).text();
    for (String spoilt :
        List.of(
            "\ufeff" + link + "\r\n",
            "<" + link + ">.",
            "\u00a0" + link + "\u200b/",
            link.replaceAll(".{1,72}", "> $0\r\n"),
            "B" + link.substring(1))) {
      assertThat(InvitationLink.parse(spoilt).text()).isEqualTo(link);
    }
    assertThat(InvitationLink.isIn("{\"" + link + "\": 1}")).isFalse();
  }

  @Test
  void aDeviceThatJoinsByASecondLinkIsNotBlamedOnTheFirst() {
    apply(admin, ROWS);
    InvitationLink contested = invite(admin);
    office.carryDirectory(admin, deputy);
    Core rival = Core.request(new MemoryEngine(), office.fork(), Office.BUNDLE_LIMIT, "tablet");
    Map.of(admin, tablet, deputy, rival)
        .forEach(
            (by, device) -> {
              JoinRound round = new JoinRound(List.of(contested.requestOf(device.identity())));
              by.with(parts -> round.advance(parts, NOW) == null);
            });
    office.carryDirectory(deputy, admin);

    assertThat(answer(admin, invite(admin), tablet)).isEqualTo(State.JOINED);
    assertThat(admin.status().notices()).isEmpty();
    assertThat(admin.<List<Invitation>>with(parts -> parts.inviter.list(NOW)))
        .map(Invitation::state)
        .containsExactlyInAnyOrder(Invitation.State.WITHDRAWN, Invitation.State.USED);
  }
}
