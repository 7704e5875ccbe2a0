package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.JoinProgress.State;
import org.blindrelay.client.People;
import org.blindrelay.client.Roster;
import org.blindrelay.client.auth.EarlierRoster;
import org.blindrelay.client.auth.JoinRound;
import org.blindrelay.client.auth.identity.InvitationLink;
import org.blindrelay.client.auth.identity.JoinLetters;
import org.blindrelay.client.background.JoinAttendant;
import org.blindrelay.client.runtime.Applying;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.sync.Errand;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.JoinReply;
import org.blindrelay.wire.JoinRequest;
import org.blindrelay.wire.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node takes from strangers, and what the host can do with a request to join. */
class JoinDeskStoriesTest {
  private static final Instant NOW = Instant.ofEpochSecond(1_000_000);

  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 10 * MILLI);
  private final Core admin = core(quay.admin);
  private final InvitationLink link = invite(admin);
  private final Core tablet = newcomer();
  private final Applying applying = new Applying(tablet, link);

  private static InvitationLink invite(Core office) {
    apply(office, Roster.invited("inspector", "slate"));
    return office.with(
        parts -> parts.inviter.make(List.of("slate"), office.map(), NOW.plusSeconds(60)).get(0));
  }

  private Core newcomer() {
    return Core.request(new MemoryEngine(), quay.world.newRandom(), 1, "slate");
  }

  private Errand send(List<Frame> frames) {
    Dialer dialer = quay.world.network.dialer(quay.ben.run().program);
    return Errand.start(dialer, quay.world.map.nodes().get(0).address(), null, frames, () -> {});
  }

  private Frame replyTo(Errand errand) {
    assertThat(quay.scheduler.await(60 * SECOND, errand::isOver)).isTrue();
    return errand.await(0);
  }

  @Test
  void aMoveEndsTheInvitationsThatNameTheFormerCluster() {
    quay.upToDate(quay.admin);
    Relocation relocation = new Relocation(quay.world);
    relocation.foundCluster();
    quay.awaitVoting();
    relocation.sign(admin, quay.world.map);

    List<String> uninvited = admin.with(parts -> parts.inviter.uninvited(NOW));

    assertThat(uninvited).containsExactly("slate");
    assertThat(answer(request()).get(0).state()).isEqualTo(State.WITHDRAWN);
  }

  @Test
  void aClusterThatWasLeftTellsAnInvitedDeviceToAskForANewLink() {
    quay.upToDate(quay.admin);
    String address = quay.world.map.nodes().get(0).address();
    Relocation relocation = new Relocation(quay.world);
    relocation.foundCluster();
    relocation.sign(admin, quay.world.map);
    relocation.tellFormerCluster();
    assertThat(quay.scheduler.await(20 * SECOND, relocation::isClosed)).isTrue();

    Dialer dialer = quay.world.network.dialer(quay.ben.run().program);
    Frame reply = replyTo(Errand.start(dialer, address, null, List.of(applying.frame()), () -> {}));

    assertThat(applying.take(reply).state()).isEqualTo(State.WITHDRAWN);
  }

  private Frame ask(JoinRequest request) {
    return replyTo(send(List.of(Frame.newBuilder().setJoinRequest(request).build())));
  }

  private Errand call(Core office, int waitMillis) {
    Hash pin = quay.world.map.nodes().get(0).tlsPin();
    return send(JoinAttendant.frames(office, pin, List.of(), waitMillis));
  }

  private List<JoinRound.Outcome> answer(JoinRequest request) {
    return finish(new JoinRound(List.of(request)));
  }

  private List<JoinRound.Outcome> finish(JoinRound round) {
    Optional<List<JoinRound.Outcome>> outcomes = Optional.empty();
    while (outcomes.isEmpty()) {
      quay.upToDate(quay.admin);
      outcomes = admin.with(parts -> Optional.ofNullable(round.advance(parts, NOW)));
    }
    return outcomes.get();
  }

  private JoinRequest request() {
    return applying.frame().getJoinRequest();
  }

  @Test
  void onlyARequestThatAnAdministratorsInvitationSignedIsKept() {
    Core otherFirm = Core.createOrganization(new MemoryEngine(), new Random(1), 1, "line");
    otherFirm.connect(admin.identity().clusterJson());
    JoinRequest good = request();
    for (JoinRequest bad :
        List.of(
            JoinRequest.getDefaultInstance(),
            invite(otherFirm).requestOf(tablet.identity()),
            InvitationLink.make(
                    core(quay.anna).identity(),
                    admin.organization(),
                    admin.map(),
                    "slate",
                    new Random(1))
                .requestOf(tablet.identity()),
            good.toBuilder().setTerms(Wire.bytes(Hash.ZERO)).build(),
            good.toBuilder().setSealed(link.requestOf(newcomer().identity()).getSealed()).build(),
            good.toBuilder().setSealed(ByteString.copyFrom(new byte[5000])).build())) {
      assertThat(ask(bad).hasRefusal()).isTrue();
    }
    Errand waiting = call(admin, 50_000);
    quay.scheduler.sleep(SECOND);
    assertThat(waiting.isOver()).isFalse();

    assertThat(ask(good).getJoinReply().getAttended()).isTrue();
    assertThat(replyTo(waiting).getJoinRequests().getRequestsList()).containsExactly(good);
  }

  @Test
  void aCrowdIsTurnedAwayUncheckedWhileSyncsAndWaitingTabletsAreServed() {
    assertThat(ask(request()).hasJoinReply()).isTrue();
    Frame junk = Frame.newBuilder().setJoinRequest(JoinRequest.getDefaultInstance()).build();
    List<Errand> crowd = Stream.generate(() -> send(List.of(junk))).limit(1000).toList();
    assertThat(ask(request()).hasJoinReply()).isTrue();
    quay.upToDate(quay.anna);
    assertThat(crowd)
        .filteredOn(each -> replyTo(each).getRefusal().getReason() != Refusal.Reason.BUSY)
        .hasSizeBetween(200, 220);
  }

  @Test
  void oneLinkTakesOnlyAFewPlacesAndOnlyAStandingAdministratorSeesThem() {
    for (int i = 0; i < 10; i++) {
      ask(link.requestOf(newcomer().identity()));
    }
    assertThat(replyTo(call(core(quay.ben), 0)).hasRefusal()).isTrue();
    deputy();
    InvitationLink hers = invite(core(quay.anna));
    List.of(quay.anna, quay.admin).forEach(quay::upToDate);
    admin.with(parts -> parts.revoker().revoke(quay.anna.name, Erase.NO));
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(5 * SECOND);

    assertThat(replyTo(call(core(quay.anna), 0)).hasRefusal()).isTrue();
    assertThat(replyTo(call(admin, 0)).getJoinRequests().getRequestsList()).hasSize(4);
    JoinRequest withHers = hers.requestOf(tablet.identity());
    assertThat(applying.take(ask(withHers)).state()).isEqualTo(State.MAKER_REVOKED);
    assertThat(answer(withHers))
        .singleElement()
        .matches(each -> each.state() == State.MAKER_REVOKED);
  }

  @Test
  void twoAdministratorsWhoEachHaveAClaimLetNeitherIn() {
    deputy();
    Map<Tablet, JoinRound> rounds = new LinkedHashMap<>();
    rounds.put(quay.admin, new JoinRound(List.of(request())));
    rounds.put(quay.anna, new JoinRound(List.of(link.requestOf(newcomer().identity()))));
    List<JoinRound.Outcome> outcomes = new ArrayList<>();
    while (outcomes.isEmpty()) {
      rounds.forEach(
          (office, round) ->
              core(office)
                  .with(parts -> Optional.ofNullable(round.advance(parts, NOW)))
                  .ifPresent(outcomes::addAll));
      rounds.keySet().forEach(quay::upToDate);
    }
    assertThat(outcomes)
        .extracting(JoinRound.Outcome::state)
        .containsExactly(State.USED, State.USED);
    assertThat(admin.status().notices())
        .anyMatch(notice -> notice.contains("more than one device"));
    List<String> uninvited = admin.with(parts -> parts.inviter.uninvited(NOW));
    assertThat(uninvited).containsExactly("slate");
  }

  @Test
  void aLeaverWhomAnEarlierReleaseHasRevokedCannotJoin() {
    admin.run(() -> EarlierRoster.revoke(admin.workspace(), "inspector"));
    assertThat(answer(request())).singleElement().matches(each -> each.state() == State.WITHDRAWN);
  }

  @Test
  void norCanADeviceThatItsRosterHasDroppedThoughItIsListedAgain() {
    giveShip();
    admin.run(() -> EarlierRoster.apply(admin.workspace(), "crew"));
    assertThat(answer(request())).singleElement().matches(each -> each.state() == State.WITHDRAWN);

    InvitationLink next = invite(admin);
    assertThat(answer(request())).singleElement().matches(each -> each.state() == State.WITHDRAWN);
    assertThat(answer(next.requestOf(tablet.identity())))
        .singleElement()
        .matches(each -> each.state() == State.JOINED);
    admin.run(() -> EarlierRoster.apply(admin.workspace(), "crew"));
    assertThat(admin.status().notices()).isEmpty();
  }

  @Test
  void theTeamThatStandsForAnAwaitedDeviceIsNotShown() {
    List<People.Team> teams = admin.with(parts -> parts.staffing().teams());
    assertThat(teams).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"command", "roster", "earlier roster"})
  void aWithdrawalBeatsAnEnrolmentThatItHadNotSeen(String by) {
    Core deputy = deputy();
    Hash ship = giveShip();
    JoinRound round = new JoinRound(List.of(request()));
    for (int step = 0; step < 3; step++) {
      quay.upToDate(quay.admin);
      quay.upToDate(quay.anna);
      admin.with(parts -> Optional.ofNullable(round.advance(parts, NOW)));
    }
    switch (by) {
      case "roster" -> apply(deputy, Roster.personRole("inspector", "vessel0", Role.WRITER));
      case "command" -> deputy.run(() -> deputy.workspace().inviter.withdraw(List.of("slate")));
      default -> deputy.run(() -> EarlierRoster.apply(deputy.workspace(), "crew"));
    }
    quay.upToDate(quay.anna);

    assertThat(finish(round)).singleElement().matches(each -> each.state() == State.WITHDRAWN);
    assertThat(answer(request())).singleElement().matches(each -> each.state() == State.WITHDRAWN);
    assertThat(admin.verifiedStore().access(ship).isMember(tablet.identity().id())).isFalse();
    assertThat(admin.status().notices()).anyMatch(notice -> notice.contains("Revoke slate~"));
  }

  @Test
  void anAdministratorWhoLacksOneOfItsShipsLeavesATabletToAnother() {
    Core deputy = deputy();
    Hash ship = giveShip();
    admin.remove(ship, quay.anna.name);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    var outcomes =
        deputy.with(
            parts -> Optional.ofNullable(new JoinRound(List.of(request())).advance(parts, NOW)));
    assertThat(outcomes.orElseThrow())
        .singleElement()
        .matches(each -> each.state() == State.WAITING);
    assertThat(answer(request())).singleElement().matches(each -> each.state() == State.JOINED);
  }

  private Core deputy() {
    admin.with(parts -> parts.administration().promote(quay.anna.name));
    List.of(quay.admin, quay.anna, quay.anna).forEach(quay::upToDate);
    return core(quay.anna);
  }

  private Hash giveShip() {
    Hash ship = quay.found();
    apply(
        admin,
        Roster.invited("inspector", "slate"),
        Roster.personRole("inspector", "vessel0", Role.WRITER));
    return ship;
  }

  private static void apply(Core office, Roster.Row... rows) {
    Roster roster = new Roster(List.of(rows));
    office.with(parts -> parts.staffing().apply(roster, parts.staffing().plan(roster).code()));
  }

  @Test
  void theHostCanNeitherSwapAKeyNorAnswerForTheFirm() {
    Core other = newcomer();
    JoinRequest others = link.requestOf(other.identity());
    assertThat(answer(request().toBuilder().setSealed(others.getSealed()).build())).isEmpty();

    ByteString genuine = answer(request()).get(0).sealed();
    assertThat(new Applying(other, link).take(reply(genuine)).isPending()).isTrue();

    // With the key of the letters, as a revoked administrator has it.
    Core otherFirm = Core.createOrganization(new MemoryEngine(), new Random(1), 1, "line");
    otherFirm.connect(admin.identity().clusterJson());
    String json = admin.identity().clusterJson();
    admin.connect(
        ClusterMapJson.print(
            new ClusterMap(tablet.identity().id(), unendorsed(), admin.map().partitions())));
    for (Core issuer : List.of(otherFirm, admin)) {
      var forged = new JoinLetters.Answer(State.JOINED, issuer.enroll(tablet.enrolmentRequest()));
      ByteString sealed =
          new JoinLetters(link.letterKey()).sealAnswer(request(), forged, new Random(1));
      assertThat(applying.take(reply(sealed)).message()).contains("another organization, cluster");
    }
    assertThat(tablet.hasJoined()).isFalse();

    assertThat(applying.take(reply(genuine)).state()).isEqualTo(State.JOINED);
    assertThat(tablet.identity().clusterJson()).isEqualTo(json);
    assertThat(tablet.identity().invitation()).isNull();
  }

  private List<ClusterMap.Node> unendorsed() {
    return admin.map().nodes().stream()
        .map(node -> new ClusterMap.Node(node.address(), node.zone(), node.key(), node.tlsPin()))
        .toList();
  }

  private static Frame reply(ByteString sealed) {
    return Frame.newBuilder().setJoinReply(JoinReply.newBuilder().setSealed(sealed)).build();
  }

  @Test
  void aLinkWithAnyCharacterChangedIsRefused() {
    String text = link.text();
    for (int at = 0; at < text.length() - 1; at++) {
      String changed =
          text.substring(0, at) + (text.charAt(at) == 'A' ? 'B' : 'A') + text.substring(at + 1);
      assertThatThrownBy(() -> InvitationLink.parse(changed)).isInstanceOf(FormatException.class);
    }
    assertThat(InvitationLink.parse(" " + text.replaceAll(".{70}", "$0\r\n")).id())
        .isEqualTo(link.id());
  }

  @Test
  void theLongestNameMakesARequestOfTheSameSize() {
    String name = "\"".repeat(100);
    Core named = Core.request(new MemoryEngine(), new Random(1), 1, name);
    assertThat(link.requestOf(named.identity()).getSerializedSize())
        .isEqualTo(request().getSerializedSize());
  }
}
