package org.blindrelay.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap.Node;
import org.blindrelay.format.ClusterMap.Partition;
import org.blindrelay.format.ClusterMap.State;
import org.junit.jupiter.api.Test;

class ClusterMapTest {
  private final Random random = new Random(1);
  private final Signer operator = Signer.generate(random);
  private final ClusterMap founded =
      new ClusterMap(
          operator.publicKey(),
          Stream.generate(this::node).limit(4).toList(),
          Collections.nCopies(9600, new Partition(1, List.of(0, 1, 2))));

  private Node node() {
    return new Node("sea.example:7", "", Signer.generate(random).publicKey(), Hash.ZERO);
  }

  @Test
  void aNewcomerTakesTheSlotOfTheReplicaThatLeaves() {
    ClusterMap joint = founded.edit().startMove(5, 1, 3).build();
    assertThat(joint.partitions().get(5).members()).containsExactly(0, 1, 2, 3);
    assertThat(joint.edit().finishMove(5, 2).build().partitions().get(5))
        .isEqualTo(new Partition(3, List.of(0, 3, 2)));
    assertThat(joint.edit().abortMove(5).build().partitions().get(5))
        .isEqualTo(new Partition(3, List.of(0, 1, 2)));
  }

  @Test
  void aMoveCannotFinishOnAReportFromBeforeANodeWasLost() {
    ClusterMap lost =
        founded.edit().startMove(5, 1, 3).build().edit().setState(0, State.LOST).build();
    assertThatThrownBy(() -> lost.edit().finishMove(5, 2)).isInstanceOf(FormatException.class);
  }

  @Test
  void aNodeThatHoldsAPartitionCannotRetireAndOneThatLeftCannotReturn() {
    assertThatThrownBy(() -> founded.edit().setState(0, State.RETIRED).build())
        .hasMessageContaining("retired");
    ClusterMap retired = founded.edit().setState(3, State.RETIRED).build();
    assertThatThrownBy(() -> retired.edit().setState(3, State.ACTIVE)).hasMessageContaining("left");
    assertThatThrownBy(() -> retired.edit().startMove(0, 0, 3)).hasMessageContaining("left");
  }

  @Test
  void onlyTheOperatorCanAddANodeOrChangeItsKeys() {
    Signer stranger = Signer.generate(random);
    for (Node entry :
        List.of(node(), node().endorsed(stranger, 4, 1), node().endorsed(operator, 3, 1))) {
      assertThatThrownBy(() -> founded.edit().putNode(4, entry).build())
          .hasMessageContaining("not endorsed");
    }
    Node first = node().endorsed(operator, 0, 1);
    ClusterMap rotated = founded.edit().putNode(0, node().endorsed(operator, 0, 2)).build();
    assertThatThrownBy(() -> rotated.edit().putNode(0, first).build())
        .hasMessageContaining("not endorsed");
  }

  @Test
  void aMapFromBeforeAGenerationIsReplacedWholeWhateverItHolds() {
    ClusterMap lost = founded.edit().putNode(4, node().endorsed(operator, 4, 1)).build();
    ClusterMap restored =
        new ClusterMap(founded.cluster(), 90, founded.nodes(), founded.partitions(), List.of(), 90);
    ClusterMap later = restored.edit().startMove(0, 0, 3).build();

    assertThat(later.generation()).isEqualTo(90);
    assertThat(MapCodec.apply(lost, MapCodec.update(later, lost.version()))).isEqualTo(later);
    assertThat(MapCodec.update(later, 90)).hasSizeLessThan(100);
    assertThat(MapCodec.apply(restored, MapCodec.update(later, 90))).isEqualTo(later);
  }

  @Test
  void anUpdateIsAsLargeAsWhatChangedAndLeadsFromAnyLaterVersionToo() {
    List<ClusterMap> versions = new ArrayList<>(List.of(founded));
    versions.add(founded.edit().putNode(4, node().endorsed(operator, 4, 1)).build());
    versions.add(versions.get(1).edit().startMove(7, 0, 4).startMove(9000, 2, 3).build());
    ClusterMap newest = versions.get(2).edit().finishMove(7, 3).setSeeds(List.of("a:1")).build();

    byte[] update = MapCodec.update(newest, 1);
    assertThat(update).hasSizeLessThan(300);
    versions.forEach(old -> assertThat(MapCodec.apply(old, update)).isEqualTo(newest));
    assertThat(MapCodec.decode(MapCodec.encode(newest))).isEqualTo(newest);
  }

  @Test
  void anUpdateIsRefusedByAMapOfAnotherHistory() {
    ClusterMap ours = founded.edit().startMove(1, 0, 3).build();
    ClusterMap theirs = founded.edit().startMove(2, 0, 3).build().edit().abortMove(2).build();
    assertThatThrownBy(() -> MapCodec.apply(ours, MapCodec.update(theirs, ours.version())))
        .hasMessageContaining("does not continue");
  }
}
