package org.blindrelay.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Confirmed;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Generation;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.OwnStore.State;
import org.blindrelay.membership.trust.Premises;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.membership.trust.StoreTrust.Holding;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules, on a node's real files. No node runs here. */
class StoreTrustTest {
  @TempDir Path dir;

  private NodeDirectory node;
  private ClusterConfig charter;

  @BeforeEach
  void layOut() {
    ClusterLayout.create(dir.resolve("c"), BackupsTest.HOSTS, LocalClusterTest.ORGANIZATION);
    node = ClusterLayout.node(dir.resolve("c"), 0);
    charter = CharterFile.read(node.path());
  }

  @Test
  void aStoreIsMadeOnlyOnceTheMapIsVouchedForAndBothPeersAreCurrent() {
    StoreTrust trust = start();
    trust.replaceIfUnneeded(charter.map(), current(1, 2));
    trust.vouchedFor(1);
    trust.replaceIfUnneeded(charter.map(), current(1));
    assertThat(node.data()).doesNotExist();
    assertThat(node.storeFiles().hasHadStore()).isFalse();

    trust.replaceIfUnneeded(charter.map(), current(1, 2));

    assertThat(node.storeFiles().holdsOwn(State.EMPTY)).isTrue();
    assertThat(start().votesFromVersion()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void noFlippedBitChangesWhatTheFolderSaysOfItsMapOrItsStore() throws IOException {
    start().begin();
    CharterFile.write(node.path(), charter);
    flipBits(node.storeFiles().file(), () -> requireNonNull(node.storeFiles().ownStore()));
    flipBits(node.path().resolve(CharterFile.NAME), () -> CharterFile.read(node.path()));
  }

  private static void flipBits(Path file, Supplier<Object> read) throws IOException {
    Object sound = read.get();
    byte[] bytes = Files.readAllBytes(file);
    for (int at = 0; at < Math.min(bytes.length, 600); at++) {
      byte[] rotten = bytes.clone();
      rotten[at] ^= (byte) (1 << (at % 3));
      Files.write(file, rotten);
      try {
        assertThat(read.get()).isEqualTo(sound);
      } catch (BlindrelayException e) {
        assertThat(e).hasMessageContaining("is damaged");
      }
    }
  }

  @Test
  void aClusterBeginsOnNoNodeWhoseStoreIsMissingOrAnother() throws IOException {
    assertThat(start().begin()).isTrue();
    assertThat(start().needsVouchers()).isFalse();
    Files.move(node.data(), dir.resolve("own"));
    assertThat(start().begin()).isFalse();

    node.storeFiles().forget();
    Files.move(dir.resolve("own"), node.data());

    assertThat(start().begin()).isFalse();
  }

  @Test
  void aConfirmationCoversAStoreUntilItHasCaughtUpOrLostRows() {
    start().begin();
    confirm(start().origin().getName());
    StoreTrust trust = start();
    assertThat(trust.caughtUp(CharterFile.read(node.path()).map())).isFalse();
    assertThat(start().isConfirmed()).isTrue();
    assertThat(start().origin().getBlank()).isTrue();
    trust.caughtUp(charter.map());
    assertThat(start().isConfirmed()).isFalse();
    assertThat(start().origin().getBlank()).isFalse();

    confirm(start().origin().getName());
    start().lostRows();

    assertThat(start().isConfirmed()).isFalse();
    assertThat(start().is(State.DAMAGED)).isTrue();
  }

  @Test
  void aMissingStoreKeepsTheNameThatWasConfirmedAndPassesItToNoOther() throws IOException {
    start().begin();
    Files.move(node.data(), dir.resolve("own"));
    StoreTrust trust = start();
    confirm(trust.origin().getName());
    trust.learn(charter);
    assertThat(start().isConfirmed()).isTrue();

    mount("own", "made");
    trust = start();
    trust.learn(charter);
    assertThat(trust.isConfirmed()).isFalse();

    confirm(trust.origin().getName());
    Disk.deleteTree(node.data());
    trust.learn(charter);
    assertThat(node.data()).doesNotExist();
  }

  // bowsprit-1, bowsprit-2
  @Test
  void aConfirmationNamesARestoredStoreWhateverLiesInItsPlace() throws IOException {
    start().begin();
    Backups backups = new Backups(dir.resolve("backups"));
    backups.create(node, 1, 0);
    Files.move(node.data(), dir.resolve("earlier"));
    backups.restore(node, null);
    mount("earlier", "restored");

    StoreTrust trust = start();
    confirm(trust.origin().getName());
    trust.learn(charter);
    assertThat(start().look()).isEqualTo(Holding.OTHER);
    assertThat(start().isConfirmed()).isFalse();

    mount("restored", "earlier");
    assertThat(start().isConfirmed()).isTrue();
  }

  // stern-1
  @Test
  void aStoreIsAdoptedOnlyInPlaceOfARestoredOneAndUnderANewName() throws IOException {
    start().begin();
    long first = start().origin().getName();
    Backups backups = new Backups(dir.resolve("backups"));
    backups.create(node, 1, 0);
    assertThatThrownBy(node::adoptStore).hasMessageContaining("nothing to adopt");
    Files.move(node.data(), dir.resolve("newer"));
    RocksEngine.open(node.data()).close();
    assertThatThrownBy(node::adoptStore)
        .hasMessageContainingAll("nothing to adopt", "it takes the store in");
    Disk.deleteTree(node.data());
    backups.restore(node, null);
    long restored = start().origin().getName();
    confirm(restored);
    assertThatThrownBy(node::adoptStore).hasMessageContaining("nothing to adopt");
    Files.move(node.data(), dir.resolve("restored"));
    assertThatThrownBy(node::adoptStore).hasMessageContaining("nothing to adopt");
    assertThat(node.data()).doesNotExist();
    Files.move(dir.resolve("newer"), node.data());

    node.adoptStore();

    assertThat(node.storeFiles().holdsOwn(State.RESTORED)).isTrue();
    assertThat(start().origin().getName()).isNotIn(first, restored);
    assertThat(start().isConfirmed()).isFalse();
    assertThat(start().needsVouchers()).isTrue();
    mount("restored", "newer");
    assertThat(start().look()).isEqualTo(Holding.OTHER);
  }

  @Test
  void noTwoStoresShareANameHoweverTheyAreSwapped() throws IOException {
    start().begin();
    Random random = new Random(1);
    Map<Long, Integer> storesByName = new HashMap<>();
    int mounted = 0;
    int own = 0;
    for (int step = 0; step < 24; step++) {
      int next = random.nextInt(8);
      if (next != mounted) {
        Files.createDirectories(dir.resolve("disk-" + next));
        mount("disk-" + next, "disk-" + mounted);
        mounted = next;
      }
      StoreTrust trust = start();
      assertThat(trust.look() == Holding.OWN).as("step " + step).isEqualTo(mounted == own);
      if (random.nextBoolean()) {
        Surveys.peersAreCurrent(trust);
        own = mounted;
        assertThat(storesByName.merge(trust.origin().getName(), own, (first, now) -> first))
            .isEqualTo(own);
      }
    }
  }

  // recall-1
  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "2,false", "3,false", "0,true", "1,true", "2,true"})
  void noCrashLeavesAReplacementThatPassesForWhole(int writes, boolean overAnother)
      throws IOException {
    start().begin();
    Files.move(node.data(), dir.resolve("own"));
    if (overAnother) {
      RocksEngine.open(node.data()).close();
    }

    StoreTrust trust = new StoreTrust(0, charter, new Crashing(writes), new Random(1));
    assertThatThrownBy(() -> Surveys.peersAreCurrent(trust)).hasMessage("crash");

    assertThat(start().needsVouchers()).isTrue();
    assertThat(start().origin().getBlank()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "novice,WHOLE",
    "restored,RESTORED",
    "data/restored,RESTORED",
    "unproven,RESTORED",
    "unexplained,EMPTY",
    "data/unexplained,EMPTY",
    "lost-rows,DAMAGED"
  })
  void anEarlierReleasesFolderKeepsWhatItKnewOfItsStore(String mark, State state) {
    RocksEngine.open(node.data()).close();
    Disk.write(node.path().resolve("started"), "0\n");
    Disk.write(node.path().resolve(mark), "");
    assertThat(node.storeFiles().holdsOwn(state)).isTrue();
    node.storeFiles().label(7); // An upgrade that was killed.

    node.storeFiles().upgrade(0);

    assertThat(node.storeFiles().holdsOwn(state)).isTrue();
    assertThat(Files.exists(node.path().resolve(mark))).isEqualTo(mark.equals("restored"));
    assertThat(Files.exists(node.path().resolve("restored")))
        .isEqualTo(state == State.RESTORED || state == State.EMPTY);
    Disk.delete(node.data().resolve("label"));
    node.storeFiles().upgrade(0);
    assertThat(start().look()).isEqualTo(Holding.OTHER);
  }

  @Test
  void aDamagedRecordNamesTheWayOut() {
    start().begin();
    Disk.write(node.storeFiles().file(), "{\"id\": \"no\"");
    assertThatThrownBy(this::start).hasMessageContainingAll("own-store is damaged", "delete it");
    Disk.delete(node.storeFiles().file());
    assertThat(start().look()).isEqualTo(Holding.OTHER);
  }

  private StoreTrust start() {
    return node.trust(0, charter);
  }

  private void confirm(long store) {
    Generation generation = new Generation(charter, 0, Instant.now());
    generation.confirm(
        new Confirmed(charter.confirmed().at().plusSeconds(1), null, Map.of(0, store)));
    charter = generation.build();
  }

  private static FailureDetector current(int... nodes) {
    FailureDetector heard = new FailureDetector();
    for (int node : nodes) {
      heard.heard(node, List.of());
    }
    return heard;
  }

  private void mount(String store, String putAwayAs) throws IOException {
    Files.move(node.data(), dir.resolve(putAwayAs));
    Files.move(dir.resolve(store), node.data());
  }

  /** Ends the process after that many writes. */
  private final class Crashing implements Premises {
    private int writesLeft;

    Crashing(int writes) {
      writesLeft = writes;
    }

    private void write(Runnable step) {
      if (writesLeft > 0) {
        step.run();
      }
      if (--writesLeft <= 0) {
        throw new IllegalStateException("crash");
      }
    }

    @Override
    public Found look() {
      return node.storeFiles().look();
    }

    @Override
    public @Nullable OwnStore ownStore() {
      return node.storeFiles().ownStore();
    }

    @Override
    public void keep(OwnStore store) {
      write(() -> node.storeFiles().keep(store));
    }

    @Override
    public void label(long id) {
      write(() -> node.storeFiles().label(id));
    }

    @Override
    public void makeStore() {
      write(node.storeFiles()::makeStore);
    }
  }
}
