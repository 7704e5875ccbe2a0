package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.access.Action;
import org.blindrelay.access.Role;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.CutoffProof.Question;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.SignedCutoff;
import org.junit.jupiter.api.Test;

/** What the keys of founding nodes that have no endorsement still prove after a rotation. */
class RotatedNodeKeysTest {
  private final Office office = new Office(4);
  private final Core lost = office.member("lost", Role.WRITER);
  private final Core mate = office.member("mate", Role.WRITER);
  private final Core cook = office.member("cook", Role.READER);
  private final Signatories replicas = new Signatories(office, mate, cook);
  private final ClusterMap rotated = replicas.rotated(replicas.map());

  @Test
  void aDateHoldsTheSameOnAMemberThatHasFollowedTwoRotations() {
    replicas.record(mate, dateOfALateEdit());
    cook.run(() -> cook.adopt(rotated));
    cook.run(() -> cook.adopt(replicas.rotated(rotated)));

    office.carry(mate, cook);

    assertThat(office.fields(mate)).containsExactly("saved");
    assertThat(office.fields(cook)).containsExactly("saved");
  }

  @Test
  void andOnOneThatWasGivenOnlyTheNewMap() {
    replicas.record(mate, dateOfALateEdit());
    mate.run(() -> mate.adopt(rotated));
    cook.connect(mate.transact(() -> mate.identity().clusterJson()));

    office.carry(mate, cook);

    assertThat(office.fields(cook)).containsExactly("saved");
    assertThat(cook.map()).as("the map for receipts").isEqualTo(rotated);
  }

  @Test
  void aReplicaThatIsAskedNowMustAnswerUnderItsPresentKey() throws Exception {
    Action.Dating dating = dateOfALateEdit();
    Question question = new Question(office.space, dating.device(), dating.decision());
    SignedCutoff cutoff = SignedCutoff.parseFrom(dating.cutoffs().get(0));
    SignedCutoff endorsed = replicas.withEndorsedEntry(cutoff);

    assertThat(question.isFreshlyAnsweredBy(endorsed, replicas.map())).isTrue();
    assertThat(question.isAnsweredBy(endorsed, rotated)).isTrue();
    assertThat(question.isFreshlyAnsweredBy(endorsed, rotated)).isFalse();
  }

  @Test
  void theKeysOfAnotherClusterAreNotKept() {
    String other = ClusterMapJson.print(new Signatories(office).map());

    assertThat(ClusterMapJson.printAfter(other, rotated)).isEqualTo(ClusterMapJson.print(rotated));
  }

  private Action.Dating dateOfALateEdit() {
    office.write(lost, "saved");
    List<Item> items = Office.items(lost, office.space);
    office.write(lost, "late");
    office.carry(lost, mate);
    Office.revoke(office.admin, "lost");
    Office.inform(office.admin, mate);
    Office.inform(office.admin, cook);
    return replicas.dating(lost, List.of(items.get(items.size() - 1).id()), 0, 1);
  }
}
