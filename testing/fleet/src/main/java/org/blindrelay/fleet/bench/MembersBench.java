package org.blindrelay.fleet.bench;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.store.MemoryEngine;

/** Removes one device from a very large space, on three server processes, and checks the result. */
public final class MembersBench {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final String SPACE = "everyone";
  private static final int SAMPLED_MEMBERS = 20;

  /**
   * Times are in ms. A member's figures are the worst among 20; its bytes count both directions.
   *
   * @param enrollMsByQuarter for each quarter of the devices in turn, to show any growth
   * @param removeSyncMs the administrator's sync that gets the removal acked
   * @param idleBytes a member's sync with nothing to do
   * @param removalBytes what the sync after the removal moves beyond that
   */
  public record Result(
      int members,
      List<Long> enrollMsByQuarter,
      long grantMs,
      long grantSyncMs,
      long firstSyncBytes,
      long removeMs,
      long removeSyncMs,
      long idleBytes,
      long removalBytes,
      long memberOpenAndSyncMs) {}

  private final Path dir;
  private final Device admin;
  private final Consumer<String> progress;

  private MembersBench(Path dir, Device admin, Consumer<String> progress) {
    this.dir = dir;
    this.admin = admin;
    this.progress = progress;
  }

  /** Runs in an empty folder, which the caller deletes. */
  public static Result run(int members, Path dir, Consumer<String> progress) {
    if (members <= SAMPLED_MEMBERS) {
      throw new BlindrelayException("this benchmark needs more than 20 members");
    }
    try (Device admin =
        Internals.createOrganization(
            dir.resolve("admin"), KEY, "bench", DeviceOptions.defaults())) {
      LocalCluster cluster =
          LocalCluster.create(
              dir.resolve("cluster"),
              3,
              LocalCluster.freeBasePort(),
              admin.organizationJson(),
              LocalCluster.Options.defaults().withOwned(true));
      try {
        cluster.up();
        admin.connect(cluster.clusterJson());
        return new MembersBench(dir, admin, progress).measure(members);
      } finally {
        cluster.down();
      }
    }
  }

  private Result measure(int members) {
    progress.accept("Enrolling " + members + " devices");
    List<String> names = IntStream.range(0, members).mapToObj(MembersBench::name).toList();
    List<String> requests = IntStream.range(0, members).mapToObj(this::request).toList();
    List<Long> enrollMs = new ArrayList<>();
    for (List<String> quarter : Chunks.of(requests, (members + 3) / 4)) {
      enrollMs.add(millis(() -> quarter.forEach(admin::enroll)));
    }
    progress.accept("Granting");
    Space space = admin.createSpace(SPACE);
    Map<String, Role> roles = names.stream().collect(Collectors.toMap(n -> n, n -> Role.WRITER));
    long grantMs = millis(() -> space.add(roles));
    long grantSyncMs = millis(() -> sync(admin));
    long firstBytes = worstOfSample(MembersBench::sync);
    long idleBytes = worstOfSample(MembersBench::sync);

    progress.accept("Removing one");
    long removeMs = millis(() -> space.withoutSync().remove(name(members - 1)));
    long removeSyncMs = millis(() -> sync(admin));
    long afterBytes = worstOfSample(MembersBench::sync);
    space.document("after").put("{\"readable\":true}");
    sync(admin);
    long memberMs = 0;
    for (int i = 0; i < SAMPLED_MEMBERS; i++) {
      int member = i;
      memberMs = Math.max(memberMs, millis(() -> asMember(member, MembersBench::syncAndRead)));
    }
    return new Result(
        members,
        enrollMs,
        grantMs,
        grantSyncMs,
        firstBytes,
        removeMs,
        removeSyncMs,
        idleBytes,
        afterBytes - idleBytes,
        memberMs);
  }

  /** Only the sampled members get a store on disk. */
  private String request(int number) {
    if (number >= SAMPLED_MEMBERS) {
      return Core.request(new MemoryEngine(), new SecureRandom(), 1, name(number))
          .enrolmentRequest();
    }
    try (Device device =
        Device.request(dir.resolve(name(number)), KEY, name(number), DeviceOptions.defaults())) {
      device.join(admin.enroll(device.enrolmentRequest()));
      return device.enrolmentRequest();
    }
  }

  private long worstOfSample(Function<Device, Long> figure) {
    return IntStream.range(0, SAMPLED_MEMBERS)
        .mapToLong(i -> asMember(i, figure))
        .max()
        .orElseThrow();
  }

  private long asMember(int number, Function<Device, Long> work) {
    try (Device device = Device.open(dir.resolve(name(number)), KEY, DeviceOptions.defaults())) {
      return work.apply(device);
    }
  }

  private static long syncAndRead(Device device) {
    long bytes = sync(device);
    if (!device.space(SPACE).document("after").read().has("readable")) {
      throw new BlindrelayException(device.name() + " cannot read under the new key");
    }
    return bytes;
  }

  /** Returns the bytes moved. */
  private static long sync(Device device) {
    SyncResult result = device.sync(SyncOptions.defaults());
    if (!result.upToDate()) {
      throw new BlindrelayException(device.name() + " is not up to date: " + result.problems());
    }
    return result.bytesSent() + result.bytesReceived();
  }

  private static long millis(Runnable work) {
    long start = System.nanoTime();
    work.run();
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
  }

  private static String name(int number) {
    return "tablet-" + number;
  }
}
