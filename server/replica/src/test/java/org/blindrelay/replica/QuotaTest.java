package org.blindrelay.replica;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.format.BundleBuilder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.host.QuotaPolicy;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.Store;
import org.junit.jupiter.api.Test;

/** The default quota at its real size, on a clock that the tests move. */
class QuotaTest {
  private static final int PHOTO = 3_000_000;
  private static final long QUOTA = QuotaPolicy.DEFAULT_BYTES;

  private final Random random = new Random(1);
  private final Signer tablet = Signer.generate(random);
  private final Signer shipmate = Signer.generate(random);
  private final Store store = new Store(new MemoryEngine(), 0);
  private long now = DAYS.toMillis(20_000);
  private QuotaPolicy policy = QuotaPolicy.defaults(() -> now);

  private Quota quotaOf(Signer device) {
    return new Quota(store, device.publicKey(), policy);
  }

  private boolean upload(Signer device, int bytes) {
    Quota quota = quotaOf(device);
    try {
      quota.charge(bytes, () -> {});
      return true;
    } catch (Refused e) {
      return false;
    } finally {
      quota.save();
    }
  }

  /** Uploads photos until one is refused, and returns their bytes. */
  private long fill(Signer device) {
    long bytes = 0;
    while (upload(device, PHOTO)) {
      bytes += PHOTO;
    }
    return bytes;
  }

  /** The tablet uploads a bundle by its shipmate, and returns what its part cost. */
  private double carry() {
    byte[] content = new byte[50_000];
    random.nextBytes(content);
    Part part = Part.of(List.of(), content);
    ChangeContext context = ChangeContext.of(Hash.ZERO, shipmate.publicKey(), Hash.ZERO, Hash.ZERO);
    Topic document = Topic.fromBytes(Arrays.copyOf(content, Topic.BYTES));
    byte[] nonce = new byte[Change.NONCE_BYTES];
    BundleBuilder bundle = new BundleBuilder(context, null);
    bundle.add(
        new Change(context, document, List.of(), nonce, new byte[40]),
        List.of(),
        List.of(part.id()));
    DeviceKeys root = new DeviceKeys(shipmate.publicKey(), Hash.ZERO);

    Quota quota = quotaOf(tablet);
    double before = quota.room();
    quota.charge(
        part.encoded().length, () -> store.space(Hash.ZERO).addPart(part, tablet.publicKey()));
    double cost = before - quota.room();
    quota.passOn(
        new VerifiedStore(store, new Organization("", root, Hash.ZERO)), bundle.seal(shipmate));
    quota.save();
    return cost;
  }

  @Test
  void aTabletCouldPayForItsWholeCrewsPhotosForTenYears() {
    for (int voyage = 1; voyage <= 120; voyage++) {
      for (int photo = 0; photo < 8 * 250; photo++) {
        assertThat(upload(tablet, PHOTO)).as("voyage %d", voyage).isTrue();
      }
      now += DAYS.toMillis(30);
    }
  }

  @Test
  void anAbuserGetsOneQuotaAtOnceAndOneMoreEachDay() {
    long stored = fill(tablet);
    assertThat(stored).isBetween(QUOTA - 2 * PHOTO, QUOTA);
    for (int hour = 0; hour < 3 * 24; hour++) {
      now += HOURS.toMillis(1);
      stored += fill(tablet);
    }
    assertThat(stored).isBetween(4 * QUOTA - 4 * PHOTO, 4 * QUOTA);

    now += DAYS.toMillis(1000);
    assertThat(fill(tablet)).as("idle years are not saved up").isLessThanOrEqualTo(QUOTA);
    assertThatThrownBy(() -> quotaOf(tablet).charge(PHOTO, () -> {}))
        .hasMessageContaining("715,827,883 come back each hour");
  }

  @Test
  void carriedPartsPassToTheirAuthorAsFarAsItHasRoom() {
    double cost = carry();
    assertThat(quotaOf(tablet).room()).isEqualTo((double) QUOTA);
    assertThat(quotaOf(shipmate).room()).isEqualTo(QUOTA - cost);

    fill(shipmate);
    upload(shipmate, (int) quotaOf(shipmate).room() - 256 - 1000);
    carry();
    assertThat(quotaOf(shipmate).room()).isZero();
    assertThat(quotaOf(tablet).room()).isEqualTo(QUOTA - cost + 1000);
  }

  @Test
  void whatAnEarlierReleaseCountedShutsNobodyOut() {
    byte[] full = new Encoder().varint(QUOTA).toBytes();
    store.engine().write(store.putMeta(new Batch(), "uploaded/" + tablet.publicKey(), full));

    assertThat(fill(tablet)).isGreaterThan(QUOTA - 2 * PHOTO);
  }

  @Test
  void neitherAClockThatWentBackNorALoweredQuotaProlongsTheWait() {
    fill(tablet);
    now -= DAYS.toMillis(10_000);
    policy = new QuotaPolicy(QUOTA / 100, policy.bytesPerDay(), policy.clock());
    assertThat(upload(tablet, PHOTO)).isFalse();

    now += 20_000;
    assertThat(upload(tablet, PHOTO)).isTrue();
  }
}
