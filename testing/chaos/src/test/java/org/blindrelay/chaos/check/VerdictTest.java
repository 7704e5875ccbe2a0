package org.blindrelay.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.check.Promise.CATCH_UP;
import static org.blindrelay.chaos.check.Promise.P1;
import static org.blindrelay.chaos.check.Promise.P2;
import static org.blindrelay.chaos.check.Promise.P3;
import static org.blindrelay.chaos.check.Promise.P4;
import static org.blindrelay.chaos.check.Promise.PROGRESS;
import static org.blindrelay.chaos.check.Promise.QUORUM;
import static org.blindrelay.chaos.check.Promise.REMOVAL;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.chaos.record.Event.Decided;
import org.blindrelay.chaos.record.Event.Described;
import org.blindrelay.chaos.record.Event.Failed;
import org.blindrelay.chaos.record.Event.Fault;
import org.blindrelay.chaos.record.Event.Moved;
import org.blindrelay.chaos.record.Event.Ordered;
import org.blindrelay.chaos.record.Event.Sequel;
import org.blindrelay.chaos.record.Event.Settled;
import org.blindrelay.chaos.record.Event.Warned;
import org.junit.jupiter.api.Test;

/** For each promise, histories that break it, and near misses that do not. */
class VerdictTest {
  private final Story story = new Story().write("ann", "a");

  @Test
  void acceptsAnHonestHistory() {
    story.ack("a").hold("bob", "a").upToDate("bob").write("bob", "b", "a").ack("b");
    story.hold("ann", "b").upToDate("ann").read("ann", "a", "b").read("bob", "a", "b");
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void catchesAnAckedItemThatOneReplicaLacks() {
    assertThat(story.ack("a").audit(2, false, "a").broken()).containsExactly(P1);
  }

  @Test
  void demandsAnAuditOfThreeReplicasAfterTheLastAck() {
    story.audit(0, false).ack("a").audit(1, false).audit(2, false).settle();
    assertThat(story.brokenAsItStands()).containsExactly(P1);
  }

  @Test
  void catchesALossThatADeviceHealed() {
    story.add(at -> new Warned(at, "ann", "the host lacks data"));
    assertThat(story.broken()).containsExactly(P1);
  }

  @Test
  void catchesAnEditThatIsGoneInTheEnd() {
    assertThat(story.read("bob", 0, "", true).broken()).containsExactly(P1);
  }

  @Test
  void catchesAChangeStoredBeforeItsDependency() {
    story.write("ann", "b", "a").hold("bob", "b").hold("bob", "a");
    assertThat(story.broken()).containsExactly(P2);
  }

  @Test
  void catchesAnItemStoredBeforeItsNeeds() {
    story.add(
        at -> new Described(at, Story.SPACE, "x", Described.Kind.ACCESS, List.of("a"), List.of()));
    assertThat(story.hold("bob", "x").broken()).containsExactly(P2);
  }

  @Test
  void catchesAChangeThatNobodyWrote() {
    assertThat(story.bundle("forged").hold("bob", "forged").broken()).containsExactly(P2);
  }

  @Test
  void catchesAValueFromNoChangeHeld() {
    assertThat(story.read("bob", 0, "a", false, "a").broken()).containsExactly(P2);
  }

  @Test
  void catchesDifferentStatesFromTheSameChanges() {
    story.hold("bob", "a").read("ann", 1, "one", false, "a").read("bob", 1, "other", false, "a");
    assertThat(story.broken()).containsExactly(P3);
  }

  @Test
  void comparesStatesUnderTheSameAccessRecordsAndNotJustAsMany() {
    story.access("one", "cat", true).access("other", "dan", true);
    story.hold("ann", "one").hold("bob", "other").hold("bob", "a");
    story.read("ann", 1, "first", false, "a").read("bob", 1, "second", false, "a");
    assertThat(story.brokenAsItStands()).doesNotContain(P3);

    story.hold("ann", "other").hold("bob", "one");
    story.read("ann", 1, "first", false, "a").read("bob", 1, "second", false, "a");
    assertThat(story.broken()).containsExactly(P3);
  }

  @Test
  void catchesAChangeThatCountsTwice() {
    assertThat(story.read("ann", 2, "a", false, "a").broken()).containsExactly(P3);
  }

  @Test
  void catchesAChangeThatIsHeldButNotShown() {
    assertThat(story.hold("bob", "a").read("bob").broken()).containsExactly(P3);
  }

  @Test
  void letsARemovedAuthorsChangeBeWithoutEffectOnlyIfTheDocumentSaysSo() {
    story.access("removal", "ann", false).hold("bob", "removal").hold("bob", "a");
    assertThat(story.readHeld("bob").broken()).isEmpty();
    assertThat(story.read("bob").broken()).containsExactly(Promise.HELD);
  }

  @Test
  void catchesARemovalThatHidesWhatItsAdministratorHeld() {
    story.hold("bob", "a").access("removal", "ann", false).hold("bob", "removal");
    assertThat(story.readHeld("bob").broken()).containsExactly(Promise.KEPT);
  }

  @Test
  void catchesADemotionThatHidesAckedWork() {
    story.ack("a").demote("demotion", "ann").hold("bob", "demotion").hold("bob", "a");
    assertThat(story.readHeld("bob").broken()).containsExactly(Promise.KEPT);
  }

  @Test
  void letsADemotionHoldWorkThatHadNoAck() {
    story.demote("demotion", "ann").hold("bob", "demotion").ack("a").hold("bob", "a");
    assertThat(story.readHeld("bob").broken()).isEmpty();
  }

  @Test
  void demandsThatTheFirstSyncAfterARollbackGivesBackWhatWasAcked() {
    story.ack("a").settle().auditAll().add(Sequel::new).write("ann", "b").ack("b");
    story.add(at -> new Fault(at, at, "roll_back_all", List.of(0, 1, 2), true));
    story.add(at -> new Warned(at, "ann", "the host lacks data"));
    story.sync("bob", true, story.now()).sync("ann", true, story.now());
    assertThat(story.brokenAsItStands()).isEmpty();
    story.sync("bob", true, story.now()).hold("bob", "b");
    assertThat(story.brokenAsItStands()).containsExactly(Promise.HEALING);
  }

  @Test
  void catchesAnAckGivenOneNanosecondBeforeASyncCompleted() {
    long since = story.now();
    assertThat(story.ack("a").sync("bob", true, since).broken()).containsExactly(P4);
  }

  @Test
  void catchesAnItemThatArrivedOnlyAfterCompletion() {
    assertThat(story.ack("a").upToDate("bob").hold("bob", "a").broken()).containsExactly(P4);
  }

  @Test
  void letsASyncMissALaterAckOrFail() {
    assertThat(story.upToDate("bob").ack("a").sync("bob", false, 0).broken()).isEmpty();
  }

  @Test
  void holdsANewMemberToP4OnceItsGrantIsAcked() {
    story.ack("a").access("grant-cat", "cat", true).upToDate("cat");
    assertThat(story.broken()).isEmpty();
    assertThat(story.ack("grant-cat").upToDate("cat").broken()).containsExactly(P4);
  }

  @Test
  void catchesAnAckFromOneReplica() {
    assertThat(silence(List.of(0, 1), () -> story.ack("a"))).containsExactly(QUORUM);
  }

  @Test
  void catchesAReadFromOneReplica() {
    assertThat(silence(List.of(1, 2), () -> story.upToDate("bob"))).containsExactly(QUORUM);
  }

  @Test
  void letsTwoReplicasAck() {
    assertThat(silence(List.of(0, 3), () -> story.ack("a"))).isEmpty();
  }

  @Test
  void catchesAVoteBeforeCatchingUp() {
    assertThat(story.ack("a").audit(1, true, "a").broken()).containsExactly(CATCH_UP);
  }

  @Test
  void catchesARemovedDeviceThatReadsLaterWork() {
    story.access("removal", "bob", false).hold("ann", "removal").hold("bob", "a").read("bob", "a");
    assertThat(story.broken()).isEmpty();
    story.write("ann", "b").hold("bob", "b").read("bob", "a", "b");
    assertThat(story.broken()).containsExactly(REMOVAL);
  }

  @Test
  void catchesWorkThatStaysUnacked() {
    assertThat(story.add(at -> new Settled(at, "ann", true, 1)).broken()).containsExactly(PROGRESS);
  }

  @Test
  void catchesARefusalBeforeTheRemovalHadArrived() {
    story.access("removal", "bob", false).refuse("bob").hold("bob", "removal");
    assertThat(story.broken()).containsExactly(PROGRESS);
  }

  @Test
  void letsARemovedDeviceRefuseOnlyUntilItHoldsANewGrant() {
    story.access("removal", "bob", false).hold("bob", "removal").access("again", "bob", true);
    assertThat(story.refuse("bob").broken()).isEmpty();
    assertThat(story.hold("bob", "again").refuse("bob").broken()).containsExactly(PROGRESS);
  }

  @Test
  void countsSilenceOnTheReplicasThatASpaceHasMovedTo() {
    story.add(at -> new Moved(at, at, Story.SPACE, List.of(3, 1, 2))).write("ann", "a");
    assertThat(silence(List.of(0, 1), () -> story.ack("a"))).doesNotContain(QUORUM);
    story.write("ann", "b");
    assertThat(silence(List.of(3, 2), () -> story.ack("b"))).contains(QUORUM);
  }

  @Test
  void catchesAVersionOfTheMapThatIsDecidedTwice() {
    story.add(at -> new Decided(at, 0, 2, "one")).add(at -> new Decided(at, 1, 2, "one"));
    assertThat(story.add(at -> new Decided(at, 1, 3, "other")).broken()).isEmpty();
    assertThat(story.add(at -> new Decided(at, 2, 2, "other")).broken())
        .containsExactly(Promise.MAP);
  }

  @Test
  void catchesAnOrderThatAMinorityOfVotersDecided() {
    long since = story.now() - 1;
    story.add(at -> new Ordered(at, at, List.of(0, 1, 2)));
    story.add(at -> new Fault(at, since, "isolate", List.of(0, 3), false));
    story.add(at -> new Fault(at, at - 1, "isolate", List.of(1), false));
    assertThat(story.broken()).isEmpty();
    story.add(at -> new Fault(at, since, "isolate", List.of(2), false));
    assertThat(story.broken()).containsExactly(Promise.MAP);
  }

  @Test
  void catchesACrash() {
    story.add(at -> new Failed(at, "node 1", "it exited"));
    assertThat(story.broken()).containsExactly(PROGRESS);
  }

  @Test
  void sharesNoCodeWithTheProduct() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/main/java/org/blindrelay/chaos/check"))) {
      for (Path file : files.toList()) {
        assertThat(Files.readString(file))
            .doesNotContainPattern("org\\.blindrelay\\.(?!chaos\\.(check|record\\.Event))");
      }
    }
  }

  private List<Promise> silence(List<Integer> nodes, Runnable meanwhile) {
    long since = story.now() - 2;
    meanwhile.run();
    return story.add(at -> new Fault(at, since, "kill", nodes, true)).broken();
  }
}
