package org.blindrelay.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.replica.Admission.Line;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final ManualLoop loop = new ManualLoop();
  private final Lag lag = new Lag();
  private final Admission admission = new Admission(loop, lag);
  private final List<String> admitted = new ArrayList<>();
  private final List<String> sentOn = new ArrayList<>();

  @BeforeEach
  void takeEveryPlace() {
    for (int i = 0; admitted.size() == i; i++) {
      join("early", Line.NEEDY, 0);
    }
    admission.setBusy(false);
    admitted.clear();
  }

  @Test
  void aSyncThatLostItsLinkGoesAheadOfThoseThatHaveNotBegun() {
    join("new", Line.NEEDY, 0);
    join("resumed", Line.RESUMING, 60_000);
    assertThat(admit(2)).containsExactly("resumed", "new");
  }

  @Test
  void unsavedWorkOvertakesARefreshButNotForEver() {
    join("refresh", Line.REFRESHING, 0);
    join("soon after", Line.NEEDY, 29_000);
    join("long after", Line.NEEDY, 31_000);
    assertThat(admit(3)).containsExactly("soon after", "refresh", "long after");
  }

  @Test
  void whileReplicasAreSlowARefreshWaitsForQuietOrUntilItIsDue() {
    slowDownTheOtherReplicas();
    join("due", Line.REFRESHING, 0);
    join("early", Line.REFRESHING, 10_000);
    assertThat(admit(10)).isEmpty();
    loop.advance(20_000);
    assertThat(admit(10)).containsExactly("due");
    assertThat(admit(10)).containsExactly("due", "early");
  }

  @Test
  void onlyADeviceThatHasReadBeforeAndHasNothingToUploadIsRefreshing() {
    Ask fromStart = Ask.newBuilder().addPlaces(Place.getDefaultInstance()).build();
    Ask fromCursor = Ask.newBuilder().addPlaces(Place.newBuilder().setPosition(1)).build();
    Read leased = Read.newBuilder().setLeaseMs(250).addAsks(fromStart).build();
    Read refresh = leased.toBuilder().addAsks(fromCursor).build();
    assertThat(Line.of(leased)).isEqualTo(Line.NEEDY);
    assertThat(Line.of(refresh)).isEqualTo(Line.REFRESHING);
    assertThat(Line.of(refresh.toBuilder().setLeaseMs(0).build())).isEqualTo(Line.NEEDY);
    assertThat(Line.of(refresh.toBuilder().setResumes(true).build())).isEqualTo(Line.RESUMING);
  }

  @Test
  void aLineThatIsOlderThanTheOtherGatewaysGetsMorePlacesUpToALimit() {
    joinMany(200);
    loop.advance(5000);
    assertThat(admission.waitMillis()).isEqualTo(5000);
    admission.heardOfWait(4500);
    assertThat(admit(1)).hasSize(1 + 13);
    loop.advance(900);
    assertThat(admit(1)).hasSize(2 + 32);
    assertThat(sentOn).isEmpty();
  }

  @Test
  void thoseWhoHaveWaitedFarLongerThanAtOtherGatewaysAreSentOnButOnlyOnce() {
    lag.ownReplied(10_000, 10_000);
    join("resumed", Line.RESUMING, 0);
    join("old", Line.NEEDY, 0);
    join("recent", Line.NEEDY, 1000);
    loop.advance(4000);
    admission.heardOfWait(3000);
    assertThat(admission.isSwamped()).isFalse();
    join("new", Line.NEEDY, 5000);
    assertThat(sentOn).containsExactly("old");
    assertThat(admission.isSwamped()).isTrue();
    loop.advance(1000);
    assertThat(admission.isSwamped()).isFalse();
    assertThat(admit(4)).containsExactly("resumed", "recent", "new");
  }

  @Test
  void aNodeThatIsBehindTakesNoMorePlaces() {
    joinMany(200);
    loop.advance(5000);
    admission.heardOfWait(4000);
    lag.ownReplied(10_000, loop.nowMillis());
    assertThat(admit(1)).hasSize(1);
  }

  @Test
  void aYoungerLineYieldsMostPlacesButOnlyWhileReplicasAreSlow() {
    joinMany(200);
    admission.heardOfWait(60_000);
    assertThat(admit(1)).hasSize(1);
    slowDownTheOtherReplicas();
    assertThat(admit(24)).hasSize(1);
    assertThat(admit(1)).hasSize(2);
  }

  @Test
  void newsOfOtherLinesLapses() {
    slowDownTheOtherReplicas();
    joinMany(200);
    admission.heardOfWait(60_000);
    loop.advance(1000);
    assertThat(admit(1)).hasSize(1);
  }

  @Test
  void neitherAResumedSyncNorAnEarlyRefreshMakesTheLineLookOld() {
    join("refresh", Line.REFRESHING, 0);
    join("resumed", Line.RESUMING, 20_000);
    assertThat(admission.waitMillis()).isZero();
    loop.advance(12_000);
    assertThat(admission.waitMillis()).isEqualTo(2000);
  }

  private void slowDownTheOtherReplicas() {
    lag.otherReplied("zone", 0);
    lag.otherReplied("zone", 10_000);
  }

  private void joinMany(int count) {
    for (int i = 0; i < count; i++) {
      join("device " + i, Line.NEEDY, 0);
    }
  }

  private void join(String name, Line line, long atMillis) {
    Admission.Waiter waiter =
        new Admission.Waiter() {
          @Override
          public void admit() {
            admitted.add(name);
            admission.setBusy(true);
          }

          @Override
          public void sendOn() {
            sentOn.add(name);
          }
        };
    loop.advance(atMillis - loop.nowMillis());
    assertThat(admission.join(waiter, line)).isTrue();
  }

  private List<String> admit(int count) {
    for (int i = 0; i < count; i++) {
      admission.setBusy(false);
    }
    return admitted;
  }
}
