package org.blindrelay.server;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.blindrelay.access.MirrorAdmission;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.replica.AuditReport;
import org.blindrelay.replica.BlindMirror;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.store.DoubtedBodies;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.transport.TlsDialer;
import org.jspecify.annotations.Nullable;

/** Runs a mirror from its directory, with its threads, its store and its metrics. */
public final class MirrorMain {
  private static final Duration CHORES_EVERY = Duration.ofMillis(250);
  private static final Duration RELEASE_EVERY = Duration.ofDays(1);
  private static final ScrubPolicy SCRUB =
      new ScrubPolicy(16 << 20, Duration.ofDays(7).toMillis(), Duration.ofDays(30).toMillis());

  private static final NodeEvents EVENTS =
      new NodeEvents() {
        @Override
        public void log(String line) {
          Log.line(line);
        }

        @Override
        public void superseded() {
          throw new IllegalStateException("a mirror has no incarnations");
        }
      };

  private final MirrorDirectory directory;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Loops loops = new Loops(ended::completeExceptionally);
  private final Loop loop = loops.add("mirror");
  private final AuditFiles audits;
  private volatile @Nullable AuditReport lastAudit;
  private @Nullable CompletableFuture<AuditReport> audit;
  private String served = "";

  public MirrorMain(MirrorDirectory directory) {
    this.directory = directory;
    this.audits = new AuditFiles(directory);
    this.lastAudit = audits.last();
  }

  /**
   * Blocks until SIGTERM or SIGINT. Throws if the mirror cannot start, or its disk fails.
   *
   * @param monitor where to serve {@code /metrics}, if anywhere
   */
  public void run(@Nullable String monitor) {
    MirrorAdmission admission = directory.admission();
    ClusterMap map = ClusterMapJson.parse(admission.clusterJson());
    Libraries.load().exceptionally(unused -> null).join();
    Log.adoptLibraries();
    CompletableFuture<Void> closed = new CompletableFuture<>();
    Runnable stop =
        () -> {
          ended.complete(null);
          closed.join();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "stop"));
    BlindMirror.Environment environment =
        new BlindMirror.Environment(
            loop,
            TlsDialer.throughProxy(),
            new SecureRandom(),
            () -> Instant.now().getEpochSecond(),
            EVENTS);
    try {
      directory.withStore(
          new MirrorStore(directory)::openToRun,
          engine -> {
            run(
                new BlindMirror(admission, map, directory.signer(), engine, environment),
                engine,
                monitor);
            engine.flushIndex();
            return true;
          });
    } finally {
      closed.complete(null);
    }
  }

  private void run(BlindMirror mirror, RocksEngine engine, @Nullable String monitor) {
    try (MetricsServer unused =
        monitor == null
            ? null
            : new MetricsServer(
                monitor, "choose another with --monitor", path -> page(path, mirror))) {
      mirror.copyRevocationsTo(directory.revocations());
      BlindMirror.Status kept = mirror.status();
      directory.keep(kept);
      Disk.write(directory.pid(), ProcessHandle.current().pid() + "\n");
      Log.line("mirror " + directory.signer().publicKey() + " runs");
      loop.execute(() -> mirror.start(SCRUB));
      Purger purger = new Purger(engine);
      var unusedStop = ended.whenComplete((none, failure) -> engine.stopReleasingRoom());
      long releasedAt = loop.nowMillis();
      while (!ended.isDone()) {
        BlindMirror.Status status = mirror.status();
        if (!status.equals(kept)) {
          directory.keep(status);
          kept = status;
        }
        audit(mirror, engine);
        purger.step();
        if (loop.nowMillis() - releasedAt > RELEASE_EVERY.toMillis()) {
          releasedAt = loop.nowMillis();
          purger.releaseRoom();
        }
        Polling.pause(CHORES_EVERY);
      }
      Polling.result(ended);
    } finally {
      loops.stop();
      Disk.delete(directory.pid());
    }
  }

  /**
   * Keeps the report of one that has ended, or begins one that is due, with a look at its own
   * files.
   */
  private void audit(BlindMirror mirror, RocksEngine engine) {
    if (audit != null && audit.isDone()) {
      AuditReport made = audit.join();
      audit = null;
      lastAudit = made;
      audits.keep(made, served);
      Log.line(
          "an audit found %d objects lost, and had no answer for %d; see audit.json"
              .formatted(made.losses(), made.unanswered()));
    } else if (audit == null && mirror.status().currentAsOf() > 0) {
      served = audits.asked();
      if (!served.isEmpty() || AuditFiles.isDue(lastAudit, Instant.now())) {
        CompletableFuture<AuditReport> begun = new CompletableFuture<>();
        audit = begun;
        engine.verifyIndex();
        DoubtedBodies doubted = MirrorStore.doubtedIn(engine);
        loop.execute(() -> mirror.doubt(doubted));
        loop.execute(() -> mirror.audit(begun::complete));
      }
    }
  }

  private MetricsServer.Page page(String path, BlindMirror mirror) {
    if (!path.equals("/metrics")) {
      return new MetricsServer.Page(404, "try /metrics\n");
    }
    BlindMirror.Status status = mirror.status();
    Exposition out = new Exposition();
    out.gauge(
        "blindrelay_mirror_lag_seconds",
        "The time since the mirror had all that was acked. Until it first has, since 1970.",
        Instant.now().getEpochSecond() - status.currentAsOf());
    out.gauge(
        "blindrelay_mirror_lacking_objects",
        "Items and chunks of which the mirror has no sound copy.",
        status.lackingObjects());
    AuditReport audited = lastAudit;
    if (audited != null) {
      out.gauge(
          "blindrelay_mirror_audit_lost_objects",
          "Samples that a replica did not have, in the last audit.",
          audited.losses());
      out.gauge(
          "blindrelay_mirror_audit_unanswered_objects",
          "Samples that it got no answer for.",
          audited.unanswered());
    }
    Gauges.ofRoom(out, directory.data());
    Gauges.ofProcess(out);
    return new MetricsServer.Page(200, out.toString());
  }
}
