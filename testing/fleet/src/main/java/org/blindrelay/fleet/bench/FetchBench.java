package org.blindrelay.fleet.bench;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Consumer;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.FetchResult;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.fleet.host.Proc;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.LocalCluster;

/**
 * Times opening one long document of overwritten fields through three server processes: on new
 * devices that fetch it, and on one that holds its history. Only the writing skips fsync.
 */
public final class FetchBench {
  private static final String SPACE = "bench";
  private static final int FIELDS = 500;
  private static final int WARM_UP_DEVICES = 5;
  private static final int MEASURED_DEVICES = 9;

  /** Just short of what makes a device publish a new snapshot. */
  private static final int TAIL_CHANGES = 900;

  /** From the call, with nothing but an invite, until the value is read. */
  public record Fetch(double medianMs, double worstMs, long changesReceived, long bytesReceived) {}

  /** Reading from the device's store, with no document in memory. */
  public record Load(double ms, long changesDecrypted) {}

  public record Result(
      int changes,
      long historyBytes,
      Fetch fetch,
      Fetch fetchWithTail,
      Load load,
      String hardware) {}

  private final Sandbox sandbox;
  private final Random random = new Random(1);
  private int devices;

  private FetchBench(Sandbox sandbox) {
    this.sandbox = sandbox;
  }

  public static Result run(int changes, Consumer<String> progress) throws IOException {
    try (Sandbox sandbox = new Sandbox("bench")) {
      sandbox.start("Bench", LocalCluster.Options.defaults());
      sandbox.admin().createSpace(SPACE);
      return new FetchBench(sandbox).measure(changes, progress);
    }
  }

  private Result measure(int changes, Consumer<String> progress) {
    progress.accept("Writing the document...");
    Device author = newcomer(DeviceOptions.defaults().withoutFsync());
    sync(author);
    String value = write(author, changes);
    sandbox.discard(author); // Closing waits for the snapshot that it publishes.
    progress.accept("Fetching and loading it...");
    Fetch fetch = fetch(value);
    Device follower = newcomer(DeviceOptions.defaults());
    long historyBytes = sync(follower);
    Load load = load(follower, value);
    Fetch withTail = fetch(write(follower, TAIL_CHANGES));
    return new Result(changes, historyBytes, fetch, withTail, load, Proc.hardware());
  }

  private String write(Device device, int changes) {
    Document document = document(device);
    for (int i = 0; i < changes; i++) {
      String pointer = "/field" + random.nextInt(FIELDS);
      String twentyCharacters = String.valueOf(Long.MIN_VALUE + random.nextInt(Integer.MAX_VALUE));
      document.edit(edit -> edit.set(pointer, twentyCharacters));
    }
    sync(device);
    return document.json();
  }

  private Fetch fetch(String expected) {
    double[] millis = new double[MEASURED_DEVICES];
    long changes = 0;
    long bytes = 0;
    for (int i = -WARM_UP_DEVICES; i < MEASURED_DEVICES; i++) {
      Device device = newcomer(DeviceOptions.defaults());
      long start = System.nanoTime();
      FetchResult result = device.fetch(SPACE, SPACE, SyncOptions.defaults());
      millis[Math.max(i, 0)] = readSince(start, device, expected);
      changes = result.changesReceived();
      bytes = result.bytesReceived();
      sandbox.discard(device);
    }
    Arrays.sort(millis);
    return new Fetch(millis[MEASURED_DEVICES / 2], millis[MEASURED_DEVICES - 1], changes, bytes);
  }

  private Load load(Device device, String expected) {
    Core core = Internals.core(device);
    boolean upkeepLeft = true;
    while (upkeepLeft) {
      upkeepLeft = core.transact(core.documents()::afterSync);
    }
    core.run(core.documents()::reload);
    long before = core.documents().changesDecrypted();
    double millis = readSince(System.nanoTime(), device, expected);
    return new Load(millis, core.documents().changesDecrypted() - before);
  }

  private static double readSince(long start, Device device, String expected) {
    String value = document(device).json();
    double millis = Math.round((System.nanoTime() - start) / 1e5) / 10.0;
    if (!value.equals(expected)) {
      throw new BlindrelayException("the benchmark is void: a device read a wrong value");
    }
    return millis;
  }

  private Device newcomer(DeviceOptions options) {
    Device device = sandbox.enrol("tablet-" + ++devices, options);
    sandbox.admin().space(SPACE).add(device.name(), Role.WRITER);
    Sandbox.sync(sandbox.admin(), SyncOptions.defaults().withAccessOnly(true));
    return device;
  }

  /** Returns the bytes received. */
  private static long sync(Device device) {
    return Sandbox.sync(device, SyncOptions.defaults()).bytesReceived();
  }

  private static Document document(Device device) {
    return device.space(SPACE).document(SPACE);
  }
}
