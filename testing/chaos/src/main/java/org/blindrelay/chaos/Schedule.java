package org.blindrelay.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Consumer;
import org.blindrelay.chaos.Faults.Active;
import org.blindrelay.chaos.Faults.Kind;
import org.blindrelay.chaos.load.Waiting;
import org.jspecify.annotations.Nullable;

/**
 * Draws faults in bursts that overlap, and lifts them in any order. Some bursts strike while nodes
 * are still catching up from the last. Kinds are dealt from a shuffled pack, so six faults show
 * all.
 */
final class Schedule {
  private static final int MAX_OVERLAP = 3;
  private static final int MAX_GAP_MILLIS = 900;
  private static final int MAX_HOLD_MILLIS = 3000;
  private static final int MAX_CALM_MILLIS = 2000;
  private static final int PERCENT_UNRECOVERED = 25;

  private final Faults faults;
  private final @Nullable Reshaping reshaping;
  private final Random random;
  private final Consumer<String> progress;
  private final List<Kind> pack = new ArrayList<>();

  Schedule(Faults faults, @Nullable Reshaping reshaping, Random random, Consumer<String> progress) {
    this.faults = faults;
    this.reshaping = reshaping;
    this.random = random;
    this.progress = progress;
  }

  /** Returns with no fault active; early if the cluster stops recovering. */
  void run(int count) {
    int done = 0;
    boolean recovering = true;
    boolean recovered = true;
    while (done < count && recovering) {
      Waiting.sleep(Duration.ofMillis(MAX_CALM_MILLIS / 4));
      waitUpTo(MAX_CALM_MILLIS);
      if (reshaping != null && recovered) {
        reshaping.step();
      }
      int burst = Math.min(count - done, 1 + random.nextInt(MAX_OVERLAP));
      for (int i = 0; i < burst; i++) {
        Active fault = faults.inflict(deal());
        String kind = fault.kind().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        progress.accept("fault %d of %d: %s %s".formatted(++done, count, kind, fault.nodes()));
        waitUpTo(MAX_GAP_MILLIS);
      }
      waitUpTo(MAX_HOLD_MILLIS);
      List<Active> lifting = new ArrayList<>(faults.active());
      Collections.shuffle(lifting, random);
      for (Active fault : lifting) {
        faults.lift(fault);
        waitUpTo(MAX_GAP_MILLIS);
      }
      recovered = random.nextInt(100) >= PERCENT_UNRECOVERED || done == count;
      if (recovered) {
        recovering = Waiting.until(Audit.RECOVERY_LIMIT, this::hasRecovered);
      }
    }
    if (!recovering) {
      faults.noticeNoRecovery();
    }
    if (reshaping != null) {
      reshaping.finish();
    }
  }

  private boolean hasRecovered() {
    if (reshaping != null) {
      reshaping.unblock();
    }
    return faults.allCaughtUp();
  }

  private Kind deal() {
    if (pack.isEmpty()) {
      Collections.addAll(pack, Kind.values());
      Collections.shuffle(pack, random);
    }
    return pack.remove(pack.size() - 1);
  }

  private void waitUpTo(int millis) {
    Waiting.sleep(Duration.ofMillis(random.nextInt(millis)));
  }
}
