package org.blindrelay.server;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.blindrelay.access.Organization;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.Popularity;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.ratis.ChamberMark;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.replica.notary.FsyncWatermark;
import org.blindrelay.server.restore.Confirmation;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.Daemons;
import org.blindrelay.transport.TlsIdentity;
import org.jspecify.annotations.Nullable;

/** Runs one node from its directory, until the process is told to end. */
public final class ServerMain {
  /** Of the heap. What waits for devices, for its turn and for the shards takes up to half. */
  private static final int BUFFER_FRACTION = 8;

  private ServerMain() {}

  /** Takes the node's directory. */
  public static void main(String[] args) {
    if (args.length != 1) {
      System.err.println("usage: ServerMain NODE_DIRECTORY");
      System.exit(2);
    }
    try {
      run(Path.of(args[0]));
    } catch (BlindrelayException e) {
      Log.error(String.valueOf(e.getMessage()));
      System.exit(e instanceof SupersededException ? SupersededException.EXIT_STATUS : 1);
    } catch (RuntimeException | Error e) {
      Log.bug("the node cannot go on", e);
      System.exit(1);
    }
  }

  /**
   * Blocks until SIGTERM or SIGINT, or until the node has left its cluster. Throws if the node
   * cannot start, or has been superseded.
   */
  public static void run(Path path) {
    CompletableFuture<Void> libraries = Libraries.load();
    Log.adoptLibraries();
    try {
      run(new NodeDirectory(path));
    } finally {
      libraries.exceptionally(unused -> null).join(); // Or an unpacked file would stay behind.
    }
  }

  private static void run(NodeDirectory directory) {
    Path path = directory.path();
    SupersededException.throwIfRecorded(directory);
    for (boolean again = true; again; ) {
      if (Files.exists(directory.stranded())) {
        throw leftOut(directory);
      }
      ClusterConfig clusterConfig = CharterFile.read(path);
      directory.takeUpNextIdentity(clusterConfig.map());
      NodeConfig config = config(directory, clusterConfig.map());
      ClusterMap.State state = clusterConfig.map().nodes().get(config.self()).state();
      if (!state.isGone()) {
        again = run(directory, clusterConfig, config);
      } else if (isRestoredUnread(directory.storeFiles().ownStore(), clusterConfig)) {
        if (state == ClusterMap.State.LOST) {
          throw leftOut(directory);
        }
        Log.warn(
            ("node " + config.self() + " has left the cluster, but was restored since. It serves")
                + " nothing, and waits to be taken back by 'backup confirm'");
        again = run(directory, clusterConfig, config);
      } else {
        new DepartureNote(directory, config.map(), config.self()).write();
        Log.line("node " + config.self() + " has left the cluster; its directory can be deleted");
        return;
      }
    }
  }

  private static BlindrelayException leftOut(NodeDirectory directory) {
    return new BlindrelayException(
        ("the cluster goes on without the node in " + directory.path() + ", which may hold acked")
            + " changes that no other has. Keep this folder. Unless it came from a backup, run"
            + " 'backup create' on it. Then "
            + Confirmation.HAND_OVER);
  }

  private static boolean isRestoredUnread(@Nullable OwnStore store, ClusterConfig known) {
    return store != null
        && store.state() == OwnStore.State.RESTORED
        && !known.confirmed().names(store.id());
  }

  /** Returns whether the node stopped because its entry has changed, or its store has gone. */
  private static boolean run(
      NodeDirectory directory, ClusterConfig clusterConfig, NodeConfig config) {
    Path path = directory.path();
    CompletableFuture<Void> stopped = new CompletableFuture<>();
    try (FileChannel unusedLock = directory.tryLock().orElseThrow(() -> inUse(path));
        MarkFile mark = MarkFile.open(directory, config.signer().publicKey());
        Network network = new Network()) {
      StoreTrust trust = directory.trust(config.self(), clusterConfig);
      Dialer dialer = dialer(network);
      Supervisor supervisor =
          new Supervisor(
              config, directory, mark == null ? FsyncWatermark.NONE : mark, trust, dialer, network);
      stopWithThisProcess(supervisor, stopped);
      try (Membership membership =
          new Membership(
              directory,
              clusterConfig,
              config,
              dialer,
              supervisor,
              trust,
              mark == null ? new ChamberMark() : mark.chamber())) {
        serve(directory, config, supervisor, membership, network);
        Log.line("stopped");
        return membership.isOutdated() || supervisor.hasLostStore();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      stopped.complete(null);
    }
  }

  /** Listens once the store has been opened, or has failed to. */
  private static void serve(
      NodeDirectory directory,
      NodeConfig config,
      Supervisor supervisor,
      Membership membership,
      Network network)
      throws IOException {
    TlsIdentity tls = directory.tls();
    if (!tls.pin().equals(config.map().nodes().get(config.self()).tlsPin())) {
      throw directory.notInMap();
    }
    String listen = supervisor.settings().listen();
    String monitor = supervisor.settings().monitor();
    InetSocketAddress address = Addresses.resolve(listen);
    CompletableFuture<Void> running =
        CompletableFuture.runAsync(supervisor, task -> new Thread(task, "supervisor").start());
    try (Monitor unusedMonitor =
        monitor == null
            ? null
            : new Monitor(monitor, supervisor, network.budget(), directory.data())) {
      Polling.result(CompletableFuture.anyOf(supervisor.firstAttempt(), running));
      network.listen(address, tls, membership::accept, supervisor::behindGateway);
      Disk.write(directory.pid(), ProcessHandle.current().pid() + "\n");
      Log.line("node " + config.self() + " listens on " + listen);
      membership.start();
      Polling.result(CompletableFuture.anyOf(running, network.broken()));
    } finally {
      supervisor.stop();
      running.exceptionally(unused -> null).join();
      Files.deleteIfExists(directory.pid());
    }
  }

  static NodeConfig config(NodeDirectory directory) {
    return config(directory, CharterFile.read(directory.path()).map());
  }

  private static NodeConfig config(NodeDirectory directory, ClusterMap map) {
    Signer signer = directory.signer();
    Path path = directory.path();
    int self = directory.numberIn(map);
    if (self < 0) {
      throw directory.notInMap();
    }
    String organization = Disk.read(path.resolve(NodeDirectory.ORGANIZATION_FILE));
    return new NodeConfig(
        map,
        self,
        signer,
        Organization.fromJson(organization),
        directory.settings().quota(),
        Runtime.getRuntime().maxMemory() / BUFFER_FRACTION,
        Popularity.DEFAULT);
  }

  private static Dialer dialer(Dialer network) {
    String routes = System.getProperty(NodeCommand.ROUTES_PROPERTY);
    return routes == null ? network : Relays.detour(Path.of(routes), network);
  }

  private static void stopWithThisProcess(Supervisor supervisor, CompletableFuture<Void> stopped) {
    Runnable stop =
        () -> {
          supervisor.stopGracefully();
          stopped.join();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "stop"));
    if (Boolean.getBoolean(NodeCommand.OWNED_PROPERTY)) {
      Daemons.start("owner", () -> stopAtEndOfInput(supervisor));
    }
  }

  private static void stopAtEndOfInput(Supervisor supervisor) {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      supervisor.stop();
    }
  }

  private static BlindrelayException inUse(Path path) {
    return new BlindrelayException("a node already runs in " + path + "; stop it first");
  }
}
