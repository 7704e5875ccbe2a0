package org.blindrelay.fleet.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.server.Disk;
import org.blindrelay.server.LocalCluster;
import org.jspecify.annotations.Nullable;

/**
 * A throw-away organization with real server processes, in a temporary folder.
 *
 * <p>Closing it, or interrupting the process, stops the servers and deletes the folder. Whatever
 * starts a server or makes a device does so under this object's lock, so neither can slip past.
 */
public final class Sandbox implements AutoCloseable {
  public static final int NODES = 3;

  private final Path dir;
  private final Unlock unlock;
  private final Thread onInterrupt = new Thread(this::interrupted);
  private final Map<Device, Path> devices = new HashMap<>();
  private final List<Runnable> users = new ArrayList<>();
  private @Nullable Device admin;
  private @Nullable LocalCluster cluster;
  private boolean interrupted;
  private boolean removed;

  /** Starts nothing yet. */
  public Sandbox(String purpose) throws IOException {
    byte[] key = new byte[32];
    new SecureRandom().nextBytes(key);
    unlock = Unlock.key(key);
    dir = Files.createTempDirectory("blindrelay-" + purpose + "-");
    Runtime.getRuntime().addShutdownHook(onInterrupt);
  }

  /** For what writes in the folder, and so must end before that is deleted. */
  public synchronized void closeFirst(Runnable close) {
    haltIfInterrupted();
    users.add(close);
  }

  /** Founds the organization on a device named "admin", and returns once the servers serve. */
  public void start(String organization, LocalCluster.Options options) {
    start(organization, NODES, options);
  }

  synchronized void start(String organization, int nodes, LocalCluster.Options options) {
    Device founder =
        open(
            "admin",
            home ->
                Internals.createOrganization(home, unlock, organization, DeviceOptions.defaults()));
    admin = founder;
    cluster =
        LocalCluster.create(
            clusterDir(),
            nodes,
            LocalCluster.freeBasePort(),
            founder.organizationJson(),
            options.withOwned(true));
    cluster.up();
    founder.connect(cluster.clusterJson());
  }

  public Device admin() {
    return Objects.requireNonNull(admin);
  }

  public LocalCluster cluster() {
    return Objects.requireNonNull(cluster);
  }

  /** Holds everything that the host has. */
  public Path clusterDir() {
    return dir.resolve("cluster");
  }

  /** Makes a device and enrols it. */
  public synchronized Device enrol(String name, DeviceOptions options) {
    Device device = open(name, home -> Device.request(home, unlock, name, options));
    device.join(admin().enroll(device.enrolmentRequest()));
    return device;
  }

  /** Closes a device and deletes its files. */
  public synchronized void discard(Device device) {
    Path home = devices.remove(device);
    if (home != null) {
      device.close();
      Disk.deleteTree(home);
    }
  }

  public synchronized void startNode(int node) {
    haltIfInterrupted();
    cluster().start(node);
  }

  /** Syncs with the cluster, and fails unless the device is then up to date. */
  public static SyncResult sync(Device device, SyncOptions options) {
    SyncResult result = device.sync(options);
    if (!result.upToDate()) {
      throw new BlindrelayException("a sync failed: " + String.join("; ", result.problems()));
    }
    return result;
  }

  /** The ids of the bundles that a device holds in a space. */
  public static List<Hash> bundles(Space space) {
    List<Hash> ids = new ArrayList<>();
    space.inventory(
        item -> {
          if (item instanceof Bundle) {
            ids.add(item.id());
          }
        });
    return ids;
  }

  @Override
  public synchronized void close() {
    haltIfInterrupted();
    remove();
  }

  private Device open(String name, Function<Path, Device> opener) {
    haltIfInterrupted();
    Path home = dir.resolve("devices").resolve(name);
    Device device = opener.apply(home);
    devices.put(device, home);
    return device;
  }

  private synchronized void interrupted() {
    interrupted = true;
    remove();
  }

  private void remove() {
    if (!removed) {
      removed = true;
      try {
        users.forEach(Runnable::run);
        if (cluster != null) {
          cluster.down();
        }
        devices.keySet().forEach(Device::close);
      } finally {
        Disk.deleteTree(dir);
      }
    }
  }

  /** The process is about to exit, and whatever the clean-up has made fail is not worth telling. */
  private void haltIfInterrupted() {
    while (interrupted) {
      LockSupport.park();
    }
  }
}
