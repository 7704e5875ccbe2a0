package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SimulationTest {
  private static final int SEEDS = 600;
  private static final int SEEDS_WITH_CREWS = 64;
  private static final int SEEDS_WITH_SITES = 8;
  private static final int SEEDS_WITH_STATUSES = 8;
  private static final int SEEDS_WITH_CROWDS = 24;
  private static final int SEEDS_WITH_RETURNS = 60;
  private static final int SEEDS_WITH_MOVES = 60;
  private static final int SEEDS_WITH_FENCES = 40;
  private static final int SEEDS_WITH_OUTAGES = 16;
  private static final int SEEDS_WITH_ERASURES = 40;
  private static final int SEEDS_WITH_BUCKETS = 24;
  private static final int SEEDS_WITH_RARE_SCRUBS = 12;
  private static final int SEEDS_WITH_STOPS = 24;
  private static final int SEEDS_WITH_OTHER_HOST = 24;

  @Test
  void promisesHoldAndEveryKindOfFaultOccurs() {
    Sweep sweep = new Sweep(5, failed -> {});

    sweep.run(1, SEEDS, Math.min(4, Runtime.getRuntime().availableProcessors()));

    assertThat(sweep.failures())
        .as("replay one with: testing/simulation/run trace SEED")
        .map(failed -> "seed " + failed.seed() + ": " + failed.violation())
        .isEmpty();
    assertThat(sweep.counts().get("sync completed")).isGreaterThan(10L * SEEDS);
    assertThat(sweep.counts())
        .containsKeys(
            "frames: LOSE",
            "frames: DELAY",
            "frames: DUPLICATE",
            "frames: RESET",
            "partition",
            "one-way partition",
            "server paused",
            "server killed",
            "server loses power during an fsync",
            "server killed while another is down",
            "server disk wiped",
            "server disk rolled back by seconds",
            "server disk rolled back",
            "server disk full",
            "server exit on a failed write",
            "server body rots",
            "scrub finds damage",
            "part reclaimed",
            "part cache hit",
            "old process outlives its replacement",
            "server's mark deleted",
            "server moves back",
            "server exit when superseded",
            "replica rebuilt",
            "whole cluster loses power",
            "whole cluster rolled back",
            "two replicas wiped",
            "operator confirms a restore",
            "device crashes",
            "device sleeps",
            "device cloned",
            "device restored",
            "device write failed",
            "device body rots",
            "attachment",
            "peer sync done",
            "subscription",
            "background sync",
            "background sync tries again",
            "grant",
            "removal",
            "a remover's upload breaks off",
            "demotion",
            "admission",
            "roster",
            "person named",
            "sign-off",
            "approver withdrawn",
            "feed compared",
            "feed restarts",
            "lie: altered ANSWER",
            "lie: altered OBJECTS",
            "lie: altered RECEIPT",
            "lie: a whole quorum's stale answers",
            "lie: receipts for a dropped upload");
  }

  @Test
  void promisesHoldWhileRemovedDevicesEraseTheirSpacesAndComeBack() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.FIRST_SEED_WITH_RETURNS, SEEDS_WITH_RETURNS, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts()).containsKeys("space erased", "granted again");
  }

  @Test
  void promisesHoldWhileCrowdsPutUpkeepOff() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.FIRST_SEED_WITH_CROWDS, SEEDS_WITH_CROWDS, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts()).containsKeys("upkeep put off", "turn after a crowd");
  }

  @Test
  void promisesHoldWhileTheOrganizationChangesHosts() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.WITH_RELOCATION + 1, SEEDS_WITH_OTHER_HOST, threads);
    sweep.run(Scenario.WITH_RELOCATION + Scenario.FIRST_SEED_WITH_MOVES, 8, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts())
        .containsKeys(
            "notice of moving",
            "tablet had not heard of the move",
            "former cluster closed",
            "move finished");
  }

  @Test
  void aHostThatForksTheClusterLosesNothingThatADeviceHoldsAndIsFoundOut() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.WITH_FORK + 1, SEEDS_WITH_OTHER_HOST, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts()).containsKeys("cluster forked", "loss proved");
  }

  @Test
  void promisesHoldWhilePartitionsMove() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.FIRST_SEED_WITH_MOVES, SEEDS_WITH_MOVES, threads);

    assertThat(sweep.failures())
        .as("replay one with: testing/simulation/run trace SEED")
        .map(failed -> "seed " + failed.seed() + ": " + failed.violation())
        .isEmpty();
    assertThat(sweep.counts().get("move finished")).isGreaterThan(2L * SEEDS_WITH_MOVES);
    assertThat(sweep.counts())
        .containsKeys(
            "move called off",
            "node added",
            "replica fenced",
            "nodes report uneven sizes",
            "node retired",
            "node declared lost",
            "node's keys rotated",
            "server dies for good",
            "server disk wiped",
            "server disk rolled back",
            "map authority down",
            "calm with the authority down",
            "tablet has an old map");
  }

  @Test
  void promisesHoldWhileReplicasAreFenced() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.FIRST_SEED_WITH_FENCES, SEEDS_WITH_FENCES, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts())
        .containsKeys(
            "fence lifted",
            "start from one peer",
            "operator vouches for disks",
            "server reboots just after a death",
            "store is proved",
            "store is refuted");
  }

  @Test
  void aNodeThatLostNothingKeepsItsLineageThroughLongOutages() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.FIRST_SEED_WITH_OUTAGES, SEEDS_WITH_OUTAGES, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts())
        .containsKeys(
            "most of a server's notaries die",
            "server's fsyncs take 2 s",
            "power cut with late starts",
            "a notary leaves");
  }

  @Test
  void promisesHoldWhileDocumentsAreErasedAndNoDiskKeepsTheirBytes() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.FIRST_SEED_WITH_ERASURES, SEEDS_WITH_ERASURES, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts())
        .containsKeys(
            "erasure",
            "follow-up erasure",
            "disks searched for erased bytes",
            "move finished",
            "server disk rolled back",
            "device restored",
            "peer sync done");
  }

  @Test
  void erasedChangesThatRestoredTabletsSealAgainGoWithNoFollowUp() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.FIRST_SEED_WITH_RESEALS, SEEDS_WITH_ERASURES, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts()).containsKeys("erased change sealed twice", "follow-up erasure");
  }

  @Test
  void promisesHoldWhileAttachmentsGoColdAndBucketsFail() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.FIRST_SEED_WITH_BUCKETS, SEEDS_WITH_BUCKETS, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts())
        .containsKeys(
            "bucket emptied",
            "bucket's pack rots",
            "bucket: HANGS",
            "bucket: RETURNS_WRONG_BYTES",
            "bucket: DROPS_WRITES",
            "cold tier: COLD_READ_BYTES",
            "cold tier: COLD_MENDED_COPIES",
            "move finished",
            "replica rebuilt");
  }

  @Test
  void bucketsAreFilledAgainThoughNoScrubIsDueAndNewNodesHaveNone() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.FIRST_SEED_WITH_RARE_SCRUBS, SEEDS_WITH_RARE_SCRUBS, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts()).containsKeys("bucket emptied", "partition dropped");
  }

  @Test
  void promisesHoldWhileNodesAndTabletsAreSpreadOverSites() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    for (long kind : List.of(1L, Scenario.FIRST_SEED_WITH_MOVES, Scenario.FIRST_SEED_WITH_STOPS)) {
      sweep.run(Scenario.WITH_SITES + kind, SEEDS_WITH_SITES, threads);
    }

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
  }

  @Test
  void promisesHoldWhileTabletsLeaveStatuses() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    for (long kind : List.of(1L, Scenario.FIRST_SEED_WITH_ERASURES, Scenario.WITH_CREWS)) {
      sweep.run(Scenario.WITH_STATUSES + kind, SEEDS_WITH_STATUSES, threads);
    }

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
  }

  @Test
  void promisesHoldWhileCarriersSyncForTheirCrewsAndSomeLie() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.WITH_CREWS + 1, SEEDS_WITH_CREWS, threads);
    for (long kind :
        List.of(
            Scenario.FIRST_SEED_WITH_RETURNS,
            Scenario.FIRST_SEED_WITH_MOVES,
            Scenario.FIRST_SEED_WITH_ERASURES)) {
      sweep.run(Scenario.WITH_CREWS + kind, SEEDS_WITH_CREWS / 8, threads);
    }

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts())
        .containsKeys(
            "crew: ride",
            "crew: handover",
            "crew: receipts passed on",
            "crew: log passed on",
            "crew: an earlier node shares out",
            "device salvaged",
            "carrier lies: FORGES_RECEIPTS",
            "removal",
            "erasure",
            "device restored");
  }

  @Test
  void promisesHoldAndOtherSpacesSyncWhileAPartitionIsStopped() {
    Sweep sweep = new Sweep(5, failed -> {});
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(Scenario.FIRST_SEED_WITH_STOPS, SEEDS_WITH_STOPS, threads);

    assertThat(sweep.failures()).map(failed -> failed.seed() + ": " + failed.violation()).isEmpty();
    assertThat(sweep.counts())
        .containsKeys("synced beside a stopped partition", "edit saved beside a stopped partition");
  }

  /** In these, an old process and a lagging replica once set off a false warning of loss. */
  @ParameterizedTest
  @ValueSource(longs = {21730, 54418, 65693, 67386, 89673})
  void seedsThatOnceFailedPass(long seed) {
    assertThat(Simulation.run(seed, null).violation()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 100000000, 100000001,
        400000000
      })
  void aSeedReplaysExactly(long seed) {
    List<String> first = new ArrayList<>();
    List<String> second = new ArrayList<>();

    long fingerprint = Simulation.run(seed, first::add).fingerprint();

    assertThat(Simulation.run(seed, second::add).fingerprint()).isEqualTo(fingerprint);
    assertThat(second).hasSizeGreaterThan(100).isEqualTo(first);
    assertThat(Simulation.run(seed, null).fingerprint()).as("untraced").isEqualTo(fingerprint);
  }
}
