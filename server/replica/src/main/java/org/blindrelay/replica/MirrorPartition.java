package org.blindrelay.replica;

import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.access.RevocationEntry.Relocate;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Intake;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Store;

/** A mirror's copy of one partition. Its rows are those of a replica, so a node can run on them. */
final class MirrorPartition {
  private static final String CURRENT_AS_OF = "mirrored until";

  final BlindMirror mirror;
  final int number;
  final Store store;
  final VerifiedStore verifiedStore;
  final MirrorDates dates;
  final LateSheets sheets;
  final Intake intake;

  private List<MirrorFollower> followers = List.of();
  private long currentAsOf;

  /** {@code sameCluster} says whether what it has is from the cluster that it now follows. */
  MirrorPartition(BlindMirror mirror, int number, boolean sameCluster) {
    this.mirror = mirror;
    this.number = number;
    this.store = new Store(mirror.engine, number, mirror.memory);
    this.verifiedStore =
        new VerifiedStore(store, mirror.admission.organization(), mirror.verifier, mirror.rights);
    this.dates = new MirrorDates(verifiedStore, mirror::revocations, mirror::redated);
    this.sheets = new LateSheets(verifiedStore);
    this.intake =
        new MirrorIntake(
            new ReplicaIntake(verifiedStore, null),
            item ->
                AuditSamples.add(new Batch(), verifiedStore, item, mirror.environment.random()));
    long saved = sameCluster ? currentAsOfIn(store) : 0;
    this.currentAsOf = saved > mirror.environment.unixSeconds().getAsLong() ? 0 : saved;
    verifiedStore.observe(dates::added);
  }

  static long currentAsOfIn(Store store) {
    byte[] saved = store.meta(CURRENT_AS_OF);
    return saved == null ? 0 : new Decoder(saved).varint();
  }

  void start() {
    sheets.start();
    saveCurrentAsOf();
    new ErasureSteps(verifiedStore, mirror.loop, () -> true).start();
  }

  /** Follows the replicas that the mirror's maps now name. */
  void reseat() {
    List<MirrorFollower> former = followers;
    followers =
        mirror.sourcesOf(number).stream()
            .map(
                link ->
                    former.stream()
                        .filter(one -> one.link.equals(link))
                        .findAny()
                        .orElseGet(() -> new MirrorFollower(this, link)))
            .toList();
  }

  boolean isErased(Hash space, Hash item) {
    return verifiedStore.access(space).erasures().lists(item);
  }

  private Stream<MirrorFollower> ofFollowedCluster() {
    return followers.stream().filter(one -> one.link.cluster.equals(mirror.followed));
  }

  /** Whether it has all that a former cluster has acked, or will while this notice counts. */
  boolean hasAllUpToClose(MirroredCluster former, Relocate notice) {
    return followers.stream()
            .filter(one -> one.link.cluster.equals(former) && one.isLevelAtClose(notice))
            .count()
        >= 2;
  }

  void forgetTimes() {
    followers.forEach(MirrorFollower::forgetTimes);
    currentAsOf = 0;
    saveCurrentAsOf();
    hurry();
  }

  /** Whether that node may only be copying still: its log of the space is not like its peers'. */
  boolean mayLag(int node, Hash space) {
    long length =
        ofFollowedCluster()
            .filter(one -> one.link.node == node)
            .mapToLong(one -> one.lengthOf(space))
            .sum();
    return length < store.space(space).end().position()
        && ofFollowedCluster().anyMatch(one -> one.link.isReady() && one.lengthOf(space) != length);
  }

  void hurry() {
    followers.forEach(MirrorFollower::hurry);
  }

  void tick() {
    followers.forEach(MirrorFollower::tick);
    store.tidy();
    // What is acked is on two of the three, so any two have it all between them.
    long[] times = ofFollowedCluster().mapToLong(MirrorFollower::levelAt).sorted().toArray();
    if (times.length >= 2
        && times[times.length - 2] > 0
        && times[times.length - 2] != currentAsOf) {
      currentAsOf = times[times.length - 2];
      saveCurrentAsOf();
    }
  }

  private void saveCurrentAsOf() {
    byte[] row = new Encoder().varint(currentAsOf).toBytes();
    mirror.engine.write(store.putMeta(new Batch(), CURRENT_AS_OF, row));
  }

  long currentAsOf() {
    return currentAsOf;
  }

  int spacesOwedBy(int node) {
    return ofFollowedCluster()
        .filter(one -> one.link.node == node)
        .mapToInt(one -> (int) one.longOwed().count())
        .sum();
  }

  void addProblems(List<String> problems) {
    ofFollowedCluster().forEach(one -> one.addProblem(problems));
  }
}
