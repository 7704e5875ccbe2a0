package org.blindrelay.membership.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.ClusterMap.State;
import org.blindrelay.format.PublicKey;
import org.blindrelay.membership.AdminCommands;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Maps;
import org.blindrelay.membership.trust.Restoration.Candidate;
import org.blindrelay.wire.control.Keys;
import org.blindrelay.wire.control.Order;
import org.blindrelay.wire.control.Origin;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Clusters that come back from backups of any ages. Nodes 0 to 2 have both partitions. */
class RestorationTest {
  private static final List<Integer> BOTH = List.of(0, 1);

  private final Random random = new Random(1);
  private final ClusterConfig founded = Maps.ring(3, 2);
  private final ClusterConfig grown = put(put(founded, 3, 3, 1), 4, 4, 1);
  private Instant now = Instant.parse("2027-01-01T00:00:00Z");
  private int keysMade = 1000;

  @Test
  void whateverTheBackupsAgesEveryEarlierMapLeadsToTheGenerationAndNoneComesBack() {
    for (int seed = 0; seed < 100; seed++) {
      Random dice = new Random(seed);
      List<ClusterConfig> history = new ArrayList<>(List.of(founded));
      for (int step = 0; step < 6; step++) {
        ClusterConfig last = history.get(step);
        int size = last.map().nodes().size();
        int number = dice.nextInt(size + 1);
        history.add(put(last, number, 100 + step, number == size ? 1 : step + 2));
      }
      List<ClusterConfig> backups = new ArrayList<>();
      List<Candidate> found = new ArrayList<>();
      for (int node = 0; node < 5; node++) {
        ClusterConfig backup = history.get(dice.nextInt(history.size()));
        if (node == 0 || (node < backup.map().nodes().size() && dice.nextInt(4) > 0)) {
          backups.add(backup);
          found.add(restored(node, List.of(), BOTH));
        }
      }
      Restoration restoration = new Restoration(found, backups, history.get(dice.nextInt(7)));
      ClusterMap map = found(restoration, null).map();

      assertThat(restoration.founders()).isEqualTo(found);
      for (int node = 0; node < map.nodes().size(); node++) {
        int number = node;
        boolean founder = found.stream().anyMatch(one -> one.node() == number);
        assertThat(map.isGone(node)).isEqualTo(!founder);
        assertThat(restoration.missing().contains(node) || restoration.forgotten().contains(node))
            .isEqualTo(!founder);
      }
      for (ClusterConfig earlier : history) {
        earlier.map().follow(map);
        assertThatThrownBy(() -> map.follow(earlier.map())).hasMessageContaining("not endorsed");
        assertThat(keysOf(map))
            .as("seed " + seed)
            .doesNotContainAnyElementsOf(keysOf(earlier.map()));
      }
    }
  }

  // vault-4, kedge-1, chandler-1
  @Test
  void aNodeThatLeftIsMissedUnlessEachPartitionIsInAStoreFromAfterThat() {
    ClusterConfig left = order(grown, Order.newBuilder().addRetire(3).addLose(4));
    List<Integer> gone = List.of(3, 4);
    Candidate empty = restored(2, List.of(), List.of());

    assertThat(missing(left, restored(0, List.of(), BOTH), restored(1, List.of(4), BOTH), empty))
        .containsExactly(3);
    assertThat(missing(left, restored(0, gone, List.of(0)), restored(1, List.of(), BOTH), empty))
        .containsExactly(3, 4);
    assertThat(missing(left, restored(0, gone, List.of(0)), restored(1, gone, List.of(1)), empty))
        .isEmpty();
    assertThat(missing(left, whole(1), empty)).containsExactly(0);
  }

  @Test
  void aRetiredFounderLeavesAgainAndALostOneCountsOnlyFromItsFolder() {
    ClusterConfig left = order(grown, Order.newBuilder().addRetire(3).addLose(4));
    List<Candidate> found = new ArrayList<>(List.of(whole(0), whole(1), whole(2), whole(3)));
    found.add(new Candidate(4, address(4), whole(4).store(), false));
    Restoration restoration = new Restoration(found, List.of(left), left);

    ClusterConfig first = found(restoration, null);

    assertThat(restoration.forgotten()).containsExactly(4);
    assertThat(first.map().nodes().get(3).state()).isEqualTo(State.DRAINING);
    assertThat(first.departures()).extracting(ClusterConfig.Departure::node).containsExactly(3);
    assertThat(first.map().nodes().get(4).endorsement())
        .isEqualTo(left.map().nodes().get(4).endorsement());
    found.set(4, whole(4));
    assertThat(found(new Restoration(found, List.of(left), left), null).map().isGone(4)).isFalse();
  }

  // operator-1, ops-15
  @Test
  void theOperatorsFolderRemembersAGenerationThatTheseStoresNeverMet() {
    Restoration early = new Restoration(wholes(0, 1, 2), List.of(founded), grown);
    assertThat(early.missing()).containsExactly(3, 4);
    assertThat(early.forgotten()).containsExactly(3, 4);
    ClusterConfig first = found(early, null);
    assertThat(Restoration.leavesOut(first.map(), grown.map(), 3, key -> true)).isTrue();

    ClusterConfig withThird =
        found(new Restoration(wholes(0, 1, 2, 3), List.of(grown), grown), null);
    Restoration late = new Restoration(wholes(0, 1, 2), List.of(founded), withThird);

    assertThat(late.missing()).containsExactly(3);
    ClusterMap second = found(late, null).map();
    withThird.map().follow(second);
    assertThatThrownBy(() -> second.follow(withThird.map())).hasMessageContaining("not endorsed");
  }

  @Test
  void aNodeWhoseNumberWasGivenToAnotherIsNoFounder() {
    List<Candidate> found = new ArrayList<>(wholes(0, 1, 2, 4));
    found.add(new Candidate(3, "elsewhere:1", whole(3).store(), true));

    Restoration restoration = new Restoration(found, List.of(grown), grown);

    assertThat(restoration.forgotten()).containsExactly(3);
    assertThat(restoration.missing()).containsExactly(3);
  }

  @Test
  void theFoundersDecideAndANamedAdministratorStaysNamedOnlyForTheSameStores() {
    PublicKey admin = Maps.signer(77).publicKey();
    List<Candidate> found =
        IntStream.of(2, 3, 4).mapToObj(node -> restored(node, List.of(), BOTH)).toList();
    ClusterConfig first = found(new Restoration(found, List.of(grown), grown), admin);
    assertThat(first.voters()).containsExactly(2, 3, 4);

    Restoration again = new Restoration(found, List.of(first), first);
    assertThat(again.missing()).isEmpty();
    assertThat(found(again, null).confirmed().administrator()).isEqualTo(admin);
    Restoration anew = new Restoration(List.of(restored(2, BOTH, BOTH)), List.of(first), first);
    assertThat(found(anew, null).confirmed().administrator()).isNull();
  }

  private List<Integer> missing(ClusterConfig charter, Candidate... found) {
    return new Restoration(List.of(found), List.of(charter), charter).missing();
  }

  private ClusterConfig found(Restoration restoration, @Nullable PublicKey administrator) {
    Map<Integer, Keys> keys = new HashMap<>();
    restoration
        .founders()
        .forEach(
            one ->
                keys.put(one.node(), AdminCommands.entry(0, Maps.node(keysMade++, "")).getKeys()));
    now = now.plusSeconds(600);
    return restoration.found(keys, Maps.OPERATOR, administrator, now, random);
  }

  private Candidate restored(int node, List<Integer> gone, List<Integer> held) {
    Origin.Builder store = Origin.newBuilder().setName(random.nextLong()).setBlank(true);
    return new Candidate(
        node, address(node), store.addAllGone(gone).addAllHeld(held).build(), true);
  }

  private static Candidate whole(int node) {
    return new Candidate(node, address(node), Origin.newBuilder().setName(node + 1).build(), true);
  }

  private static List<Candidate> wholes(int... nodes) {
    return IntStream.of(nodes).mapToObj(RestorationTest::whole).toList();
  }

  private static String address(int node) {
    return Maps.node(node, "").address();
  }

  private static List<PublicKey> keysOf(ClusterMap map) {
    return map.nodes().stream().map(ClusterMap.Node::key).toList();
  }

  private static ClusterConfig put(ClusterConfig charter, int number, int keys, long serial) {
    ClusterMap.Node fresh = Maps.node(keys, "");
    ClusterMap.Node entry =
        new ClusterMap.Node(address(number), "", fresh.key(), fresh.tlsPin())
            .endorsed(Maps.OPERATOR, number, serial);
    return order(charter, Order.newBuilder().addPut(AdminCommands.entry(number, entry)));
  }

  private static ClusterConfig order(ClusterConfig charter, Order.Builder order) {
    return AdminCommands.apply(charter, order.build(), new FailureDetector());
  }
}
