package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.replica.AuditReport;
import org.jspecify.annotations.Nullable;

/** How a command asks a running mirror for an audit, and where the last report is kept. */
public record AuditFiles(MirrorDirectory mirror) {
  private static final Duration EVERY = Duration.ofDays(1);
  private static final Duration AGAIN_IF_UNANSWERED = Duration.ofHours(1);

  private Path request() {
    return mirror.path().resolve("audit.request");
  }

  private Path report() {
    return mirror.path().resolve("audit.json");
  }

  @Nullable AuditReport last() {
    return MirrorDirectory.read(report(), AuditReport.class);
  }

  /** What the newest command has left, or nothing. */
  String asked() {
    return Disk.readIfThere(request());
  }

  static boolean isDue(@Nullable AuditReport last, Instant now) {
    return last == null
        || Duration.between(Instant.ofEpochSecond(last.startedAt()), now)
                .abs()
                .compareTo(last.unanswered() > 0 ? AGAIN_IF_UNANSWERED : EVERY)
            > 0;
  }

  /** {@code served} is what was {@link #asked} when it began. A later request stays. */
  void keep(AuditReport made, String served) {
    Disk.write(report(), MirrorDirectory.GSON.toJson(made) + "\n");
    if (asked().equals(served)) {
      Disk.delete(request());
    }
  }

  /** Has the running mirror begin an audit, and waits for its report. */
  public AuditReport ask() {
    if (mirror.status().currentAsOf() == 0) {
      throw new BlindrelayException(
          "the mirror has yet to catch up, so it cannot tell what the nodes owe; see 'mirror status'");
    }
    Disk.write(request(), UUID.randomUUID() + "\n");
    Polling.until(EVERY, () -> !Files.exists(request()) || !mirror.isRunning());
    AuditReport made = Files.exists(request()) ? null : last();
    if (made == null) {
      throw new BlindrelayException("the mirror does not run; start it with 'mirror run'");
    }
    return made;
  }
}
