package org.blindrelay.server;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.File;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.format.Build;
import org.blindrelay.replica.Health;
import org.blindrelay.server.store.StoreFolder;

/** The metrics that are read when they are asked for, and so cost nothing in between. */
final class Gauges {
  private Gauges() {}

  static void ofReplicas(Exposition out, List<Health> replicas) {
    out.gauge("blindrelay_partitions", "Partitions that this node holds.", replicas.size());
    out.gauge(
        "blindrelay_partitions_voting",
        "Of those, the ones in whose quorums it counts.",
        replicas.stream().filter(Health::voting).count());
    out.gauge(
        "blindrelay_partitions_awaiting_vouch",
        "Of those, the ones in which it waits for a silent peer, or for 'cluster vouch'.",
        replicas.stream().filter(Health::awaitsSilentPeer).count());
    out.gauge(
        "blindrelay_lag_seconds",
        "The longest time since a replica here had all that one of its peers had.",
        replicas.stream().mapToLong(Health::lagMillis).max().orElse(0) / 1e3);
    out.gauge(
        "blindrelay_damaged_objects",
        "Items and parts that wait for a sound copy from a peer.",
        replicas.stream().mapToLong(Health::damaged).sum());
    out.gauge(
        "blindrelay_scrub_progress_ratio",
        "How much of the current pass is done. It is 1 between passes.",
        replicas.stream().mapToDouble(Health::scrubProgress).average().orElse(1));
    out.gauge(
        "blindrelay_scrub_age_seconds",
        "The longest running time since a partition's scrub ended.",
        replicas.stream().mapToLong(Health::millisSinceScrub).max().orElse(0) / 1e3);
    out.gauge(
        "blindrelay_cold_scrub_age_seconds",
        "The longest time since a partition's scrub of the buckets ended.",
        replicas.stream().mapToLong(Health::millisSinceColdScrub).max().orElse(0) / 1e3);
    out.gauge(
        "blindrelay_partitions_without_buckets",
        "Partitions that have cold attachments, though this node's settings name no buckets.",
        replicas.stream().filter(Health::lacksBuckets).count());
  }

  static void ofDisk(Exposition out, Path data) {
    out.gauge(
        "blindrelay_store_bytes", "The size of the store's files.", new StoreFolder(data).bytes());
    BackupMark backups = new BackupMark(data.resolve("..").normalize());
    out.gauge(
        "blindrelay_backup_failed",
        "1 if the last backup of this node failed.",
        backups.isSet() ? 1 : 0);
    out.gauge(
        "blindrelay_backup_success_time_seconds",
        "When a backup of this node last succeeded, in Unix time, or 0.",
        backups.lastSuccessSeconds());
    ofRoom(out, data);
  }

  static void ofRoom(Exposition out, Path data) {
    File folder = data.toFile();
    out.gauge("blindrelay_disk_free_bytes", "Room on the store's disk.", folder.getUsableSpace());
    out.gauge("blindrelay_disk_size_bytes", "The size of that disk.", folder.getTotalSpace());
  }

  static void ofProcess(Exposition out) {
    out.family("blindrelay_build_info", "gauge", "Always 1. Its label is the node's version.");
    out.sample("blindrelay_build_info{version=\"" + Build.VERSION + "\"}", 1);
    Runtime heap = Runtime.getRuntime();
    out.gauge("jvm_heap_used_bytes", "Heap in use.", heap.totalMemory() - heap.freeMemory());
    out.gauge("jvm_heap_max_bytes", "The most that the heap can grow to.", heap.maxMemory());
    out.counter(
        "jvm_gc_seconds_total",
        "Time spent collecting garbage.",
        ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum()
            / 1e3);
    out.gauge("jvm_threads", "Live threads.", ManagementFactory.getThreadMXBean().getThreadCount());
    out.gauge(
        "process_start_time_seconds",
        "When the process started, in Unix time.",
        ManagementFactory.getRuntimeMXBean().getStartTime() / 1000);
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix) {
      out.counter("process_cpu_seconds_total", "CPU time.", unix.getProcessCpuTime() / 1e9);
      out.gauge("process_open_fds", "Open files and sockets.", unix.getOpenFileDescriptorCount());
      out.gauge("process_max_fds", "The limit on those.", unix.getMaxFileDescriptorCount());
    }
  }
}
