package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.access.Role.WRITER;
import static org.blindrelay.client.Roster.invited;
import static org.blindrelay.client.Roster.personRole;
import static org.blindrelay.client.auth.StaffingTest.apply;
import static org.blindrelay.client.auth.StaffingTest.members;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.FleetDevice;
import org.blindrelay.client.Invitation;
import org.blindrelay.client.JoinProgress.State;
import org.blindrelay.client.Roster;
import org.blindrelay.client.RosterPlan;
import org.blindrelay.client.auth.identity.InvitationLink;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.status.StatusReader;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;

/** A deputy lets a tablet in, and is revoked by an administrator who has not heard of that. */
class ShutOutDeviceTest {
  static final Instant NOW = Instant.ofEpochSecond(1_000_000);
  static final Roster.Row[] ROWS = {invited("ann", "tablet"), personRole("ann", "aurora", WRITER)};

  private final Office office = new Office(1);
  private final Core admin = office.admin;
  private final Core deputy = office.administrator("deputy");
  private final Core tablet =
      Core.request(new MemoryEngine(), office.fork(), Office.BUNDLE_LIMIT, "tablet");

  ShutOutDeviceTest() {
    new Signatories(office, admin, deputy);
    apply(admin, ROWS);
    InvitationLink link = invite(admin);
    office.carryDirectory(admin, deputy);
    assertThat(answer(deputy, link, tablet)).isEqualTo(State.JOINED);
    Office.revoke(admin, "deputy");
    office.carryDirectory(deputy, admin);
    office.carry(deputy, admin);
    Office.finishSync(admin);
    Office.finishSync(admin);
    assertThat(Office.enrolled(admin)).doesNotContain("tablet");
  }

  static InvitationLink invite(Core by) {
    return by.with(
        parts -> parts.inviter.make(List.of("tablet"), by.map(), NOW.plusSeconds(60)).get(0));
  }

  static State answer(Core by, InvitationLink link, Core device) {
    JoinRound round = new JoinRound(List.of(link.requestOf(device.identity())));
    Optional<List<JoinRound.Outcome>> outcomes = Optional.empty();
    while (outcomes.isEmpty()) {
      by.seal();
      Office.finishSync(by);
      outcomes = by.with(parts -> Optional.ofNullable(round.advance(parts, NOW)));
    }
    return outcomes.get().get(0).state();
  }

  private List<FleetDevice> lackingErasures() {
    return admin
        .with(StatusReader::new)
        .read(List.of(), List.of())
        .only(List.of(FleetDevice.Trait.LACKS_ERASURE))
        .devices();
  }

  @Test
  void itIsListedUntilItIsRevokedWithItsPerson() {
    assertThat(lackingErasures()).map(FleetDevice::name).contains("tablet");
    assertThat(admin.<List<Invitation>>with(parts -> parts.inviter.list(NOW)))
        .map(Invitation::state)
        .containsExactly(Invitation.State.USED);

    assertThat(admin.<List<EnrolledDevice>>with(parts -> parts.staffing.revoke("ann", Erase.NO)))
        .map(EnrolledDevice::name)
        .containsExactly("tablet");
    assertThat(admin.revocations().list().isRevoked(tablet.identity().id())).isTrue();
    assertThat(lackingErasures()).map(FleetDevice::name).doesNotContain("tablet");
    assertThatThrownBy(() -> admin.enroll(tablet.enrolmentRequest()))
        .hasMessageContaining("was revoked");
  }

  @Test
  void aRosterThatDropsItRemovesItAndANewLinkBringsItBack() {
    apply(admin);
    assertThat(members(admin, "aurora")).doesNotContainKey("tablet");

    apply(admin, ROWS);
    assertThat(answer(admin, invite(admin), tablet)).isEqualTo(State.JOINED);
    assertThat(members(admin, "aurora")).containsEntry("tablet", WRITER);
  }

  @Test
  void theUnchangedRosterKeepsItAndANewLinkLetsItBackIn() {
    assertThat(apply(admin, ROWS).steps())
        .map(RosterPlan.Step::kind)
        .containsExactly(RosterPlan.Kind.AWAIT);

    assertThat(answer(admin, invite(admin), tablet)).isEqualTo(State.JOINED);
    assertThat(admin.revocations().list().withholdsKeysFrom(tablet.identity().id())).isFalse();
    assertThat(apply(admin, ROWS).steps()).isEmpty();
    assertThat(admin.status().notices()).isEmpty();
  }
}
