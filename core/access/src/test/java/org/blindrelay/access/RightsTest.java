package org.blindrelay.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.access.Role.ADMIN;
import static org.blindrelay.access.Role.READER;
import static org.blindrelay.access.Role.WRITER;

import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RightsTest {
  private final Scene scene = new Scene();
  private final Statement first = scene.founding;
  private final Statement thief = scene.add("ann", first, "thief", ADMIN);
  private final Statement bob = scene.add("ann", first, "bob", ADMIN, thief);

  @Test
  void whatARemoverHadSeenStays() {
    Statement crew = scene.add("thief", thief, "crew", WRITER, bob);
    scene.remove("ann", first, "thief", crew);
    assertThat(scene.members()).containsExactly("ann", "bob", "crew");
  }

  @Test
  void aBackdatedGrantFallsWithAllThatRestsOnIt() {
    scene.remove("ann", first, "thief", bob);
    Statement puppet = scene.add("thief", thief, "puppet", ADMIN);
    scene.add("puppet", puppet, "friend", READER);
    scene.remove("puppet", puppet, "bob", bob);
    assertThat(scene.members()).containsExactly("ann");
    assertThat(scene.suspended()).containsExactly("bob");
  }

  @Test
  void anAdmittedGrantStandsAgainButNotAgainstItsHoldersRemoval() {
    Statement removal = scene.remove("ann", first, "thief", bob);
    Statement crew = scene.add("thief", thief, "crew", WRITER);
    Statement puppet = scene.add("thief", thief, "puppet", WRITER, crew);
    scene.sign("bob", bob, new Action.Admit(List.of(crew.id())), removal, puppet);
    assertThat(scene.members()).containsExactly("ann", "bob", "crew");
    scene.remove("ann", first, "crew", crew);
    assertThat(scene.members()).containsExactly("ann", "bob");
  }

  @Test
  void nobodyWhoIsRemovedOrSuspendedAdmitsAGrantAndNoGrantAdmitsItself() {
    Statement removal = scene.remove("ann", first, "thief", bob);
    Statement puppet = scene.add("thief", thief, "puppet", ADMIN);
    Action admit = new Action.Admit(List.of(puppet.id()));
    scene.sign("thief", thief, admit, removal, puppet);
    scene.sign("puppet", puppet, admit, removal);
    scene.remove("thief", thief, "bob", bob);
    scene.sign("bob", bob, admit, removal, puppet);
    assertThat(scene.members()).containsExactly("ann");
  }

  @Test
  void aRemovalWinsOverAConcurrentGrantButNotOverALaterOne() {
    Statement removal = scene.remove("ann", first, "thief", bob);
    scene.add("bob", bob, "thief", WRITER);
    assertThat(scene.members()).containsExactly("ann", "bob");
    scene.add("bob", bob, "thief", READER, removal);
    assertThat(scene.roles(scene.load(scene.records))).containsEntry("thief", READER);
  }

  @Test
  void aDeviceThatIsGrantedAnewCannotActUnderItsOldGrant() {
    Statement again =
        scene.add("ann", first, "thief", READER, scene.remove("ann", first, "thief", bob));
    Statement revenge = scene.remove("thief", thief, "ann", again);
    assertThat(scene.load(scene.records).rights().takesEffect(revenge.id())).isFalse();
    scene.add("bob", bob, "ann", ADMIN, revenge);
    assertThat(scene.members()).containsExactly("ann", "bob", "thief");
  }

  @Test
  void twoWhoRemoveEachOtherAreBothOutAndNobodyElseIs() {
    scene.remove("ann", first, "thief", bob);
    scene.remove("thief", thief, "ann", bob);
    assertThat(scene.members()).containsExactly("bob");
    scene.remove("thief", thief, "bob", bob);
    assertThat(scene.suspended()).containsExactly("bob");
  }

  @Test
  void aCycleOfThreeRemovesAllThree() {
    scene.remove("ann", first, "thief", bob);
    scene.remove("thief", thief, "bob", bob);
    scene.remove("bob", bob, "ann", bob);
    assertThat(scene.members()).isEmpty();
  }

  @Test
  void aPuppetCannotWinACycleForItsMaster() {
    scene.remove("ann", first, "thief", bob);
    scene.remove("puppet", scene.add("thief", thief, "puppet", ADMIN), "ann", bob);
    assertThat(scene.members()).containsExactly("bob");
  }

  @Test
  void aRemovalThatCitesItsTargetsRevocationWinsACycleAndNoOtherMayBeCited() {
    byte[] revocation = scene.revocation("thief");
    PublicKey target = scene.id("thief");
    scene.sign(
        "ann", first, Action.Remove.ofRevoked(target, List.of(), List.of(), revocation), bob);
    scene.remove("thief", thief, "ann", bob);
    scene.remove("puppet", scene.add("thief", thief, "puppet", ADMIN), "ann", bob);
    assertThat(scene.members()).containsExactly("ann", "bob");

    PublicKey other = scene.id("ann");
    scene.sign("thief", thief, Action.Remove.ofRevoked(other, List.of(), List.of(), revocation));
    assertThatThrownBy(scene::members).hasMessageContaining("its target's revocation");
  }

  /** These are also the records of a thief who cites the revocation of its honest remover. */
  @ParameterizedTest
  @ValueSource(strings = {"root", "bob"})
  void citingAnothersRevocationPutsTheTargetOutAndItsAnswerOnlySuspendsTheCiter(String revoker) {
    byte[] revocation = scene.revocation(revoker, "thief");
    Action citing = Action.Remove.ofRevoked(scene.id("thief"), List.of(), List.of(), revocation);
    Statement removal = scene.sign("ann", first, citing, bob);
    assertThat(scene.members()).containsExactly("ann", "bob");

    Statement answer = scene.remove("thief", thief, "ann", bob);
    Statement puppets =
        scene.remove("puppet", scene.add("thief", thief, "puppet", ADMIN), "ann", bob);
    assertThat(scene.members()).containsExactly("bob");
    assertThat(scene.suspended()).containsExactly("ann");

    scene.add("root", first, "ann", ADMIN, removal, answer, puppets);
    assertThat(scene.members()).containsExactly("ann", "bob");
    scene.remove("thief", thief, "ann", thief);
    assertThat(scene.members()).as("after a further answer").containsExactly("ann", "bob");
  }

  @Test
  void theRecoveryKeyEndsADisputeForGood() {
    Statement honest = scene.remove("ann", first, "thief", bob);
    Statement revenge = scene.remove("thief", thief, "ann");
    assertThat(scene.members()).isEmpty();
    Action overrule = new Action.Remove(scene.id("thief"), List.of(), List.of(revenge.id()), false);
    Statement verdict = scene.sign("root", first, overrule, honest, revenge);
    Statement late = scene.remove("thief", thief, "ann", bob);
    assertThat(scene.suspended()).containsExactlyInAnyOrder("ann", "bob");
    scene.add("root", first, "ann", ADMIN, verdict, late);
    assertThat(scene.members()).containsExactly("ann", "bob");
  }

  @Test
  void aSuspendedAdministratorBringsInNeitherItselfNorAnAccomplice() {
    Statement undone = scene.remove("bob", bob, "thief");
    Statement ashore = scene.remove("ann", first, "bob", bob);
    scene.add("thief", thief, "thief", ADMIN, undone, ashore);
    Statement puppet = scene.add("thief", thief, "puppet", ADMIN, undone, ashore);
    scene.add("puppet", puppet, "thief", ADMIN);
    scene.add("ann", first, "thief", WRITER, ashore);
    assertThat(scene.members()).containsExactly("ann");

    scene.add("ann", first, "thief", READER, puppet);
    assertThat(scene.members()).containsExactly("ann", "thief");
    assertThat(scene.roles(scene.load(scene.records))).containsEntry("thief", READER);
    assertThat(scene.suspended()).containsExactly("puppet");
  }

  @Test
  void suspendingWhoeverDemotedADeviceDoesNotGiveItsOldRoleBack() {
    Statement cy = scene.add("ann", first, "cy", ADMIN, bob);
    Statement demotion = scene.add("bob", bob, "cy", READER, cy);
    scene.remove("ann", first, "thief", demotion);
    Statement backdated = scene.remove("thief", thief, "bob", bob);
    assertThat(scene.suspended()).containsExactlyInAnyOrder("bob", "cy");
    assertThat(scene.load(scene.records).rights().liveGrants(scene.id("cy"))).isEmpty();

    scene.add("ann", first, "bob", ADMIN, backdated);
    assertThat(scene.roles(scene.load(scene.records))).containsEntry("cy", READER);
  }

  @Test
  void theEvidenceAloneShowsADeviceThatItIsOut() {
    Statement removal = scene.remove("ann", first, "thief", bob);
    scene.add("thief", thief, "puppet", READER);
    Statement later = scene.add("ann", first, "newcomer", READER, removal);
    SpaceAccess access = scene.load(scene.records);
    for (String name : List.of("thief", "puppet")) {
      List<Hash> evidence = access.removalEvidence(scene.id(name));
      SpaceAccess shown =
          scene.load(scene.records.stream().filter(each -> evidence.contains(each.id())).toList());
      assertThat(evidence).doesNotContain(later.id());
      assertThat(shown.rights().allGrants(scene.id(name))).isNotEmpty();
      assertThat(shown.isMember(scene.id(name))).isFalse();
    }
    assertThat(access.removalEvidence(scene.id("bob"))).isEmpty();
    assertThat(access.removalEvidence(scene.id("stranger"))).isEmpty();
  }
}
