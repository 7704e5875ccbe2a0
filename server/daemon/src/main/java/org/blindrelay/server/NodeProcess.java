package org.blindrelay.server;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/**
 * One node's background process, whoever started it. Thread-safe.
 *
 * <p>A node writes its pid file once it listens, and whoever starts it writes another at once. A
 * pid is believed only while its command line names this node's directory, so a recycled one is
 * never signalled.
 */
final class NodeProcess {
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(15);
  private static final Duration DYING_LIMIT = Duration.ofSeconds(5);
  private static final int LOG_TAIL_LINES = 3;

  private final NodeDirectory node;
  private volatile @Nullable Process child;
  private long earlierCpuMillis;
  private long peakMemoryBytes;

  NodeProcess(NodeDirectory node) {
    this.node = node;
  }

  Optional<ProcessHandle> running() {
    Process own = child;
    if (own != null && own.isAlive()) {
      return Optional.of(own.toHandle());
    }
    String signature = NodeCommand.signature(node);
    return Stream.of(node.pid(), spawned())
        .flatMap(file -> pidIn(file).flatMap(ProcessHandle::of).stream())
        .filter(process -> process.info().commandLine().orElse("").endsWith(signature))
        .findFirst();
  }

  private Path spawned() {
    return node.path().resolve("pid.spawned");
  }

  /** Starts the process unless it runs, and does not wait for it. */
  synchronized void spawn(Supplier<ProcessBuilder> command) {
    if (running().isEmpty()) {
      Disk.attempt("delete", node.pid(), () -> Files.deleteIfExists(node.pid()));
      Process started = Disk.attempt("start a node in", node.path(), command.get()::start);
      child = started;
      Disk.attempt("write", spawned(), () -> Files.writeString(spawned(), started.pid() + "\n"));
    }
  }

  void awaitListening() {
    if (!Polling.until(START_LIMIT, () -> pidIn(node.pid()).equals(Optional.of(require().pid())))) {
      throw failure("does not listen");
    }
  }

  ProcessHandle require() {
    return running().orElseThrow(() -> failure("is not running"));
  }

  BlindrelayException failure(String what) {
    List<String> log =
        Files.exists(node.log()) ? Disk.read(node.log()).lines().toList() : List.of();
    List<String> tail = log.subList(Math.max(0, log.size() - LOG_TAIL_LINES), log.size());
    return new BlindrelayException(
        (node.path().getFileName() + " " + what + "; see " + node.log())
            + (tail.isEmpty() ? "" : ", which ends:\n  " + String.join("\n  ", tail)));
  }

  /** Sends a signal that Java has no call for. A node that is down is left alone. */
  synchronized void signal(String name) {
    running()
        .ifPresent(
            process -> {
              ProcessBuilder kill =
                  new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid());
              Disk.attempt("signal the node in", node.path(), kill::start).onExit().join();
            });
  }

  /** Asks the node to stop, and kills it if it does not. Throws if it is not one of these. */
  synchronized void stop() {
    running()
        .ifPresent(
            process -> {
              account(process);
              process.destroy();
              signal("CONT");
              if (!Polling.until(STOP_LIMIT, this::isGone)) {
                destroy(process);
              }
            });
    if (Files.exists(node.lock()) && !Polling.until(DYING_LIMIT, this::isGone)) {
      throw new BlindrelayException(
          "the node in "
              + node.path()
              + " runs, and was not started by 'cluster up' or 'start'; stop it where it was started");
    }
  }

  synchronized void kill() {
    running()
        .ifPresent(
            process -> {
              account(process);
              destroy(process);
            });
  }

  synchronized long cpuMillis() {
    return earlierCpuMillis + running().map(NodeProcess::cpuMillis).orElse(0L);
  }

  private static long cpuMillis(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  synchronized long peakMemoryBytes() {
    running().ifPresent(process -> peakMemoryBytes = Math.max(peakMemoryBytes, peakOf(process)));
    return peakMemoryBytes;
  }

  /** A process's highest resident size, or 0 where the system does not tell. */
  static long peakOf(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }

  private void account(ProcessHandle process) {
    earlierCpuMillis += cpuMillis(process);
    peakMemoryBytes = Math.max(peakMemoryBytes, peakOf(process));
  }

  private void destroy(ProcessHandle process) {
    process.destroyForcibly();
    if (!Polling.until(START_LIMIT, this::isGone)) {
      throw failure("cannot be killed");
    }
  }

  /** A dying process loses its command line before it lets go of its files. */
  private boolean isGone() {
    FileChannel lock = running().isPresent() ? null : node.tryLock().orElse(null);
    return lock != null
        && Disk.attempt(
            "unlock",
            node.path(),
            () -> {
              lock.close();
              Files.deleteIfExists(node.pid());
              Files.deleteIfExists(spawned());
              return true;
            });
  }

  private static Optional<Long> pidIn(Path file) {
    try {
      return Optional.of(Long.parseLong(Files.readString(file).strip()));
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }
}
