package org.blindrelay.chaos.load;

import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import org.blindrelay.chaos.record.Event.Assured;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.SyncState;
import org.jspecify.annotations.Nullable;

/**
 * Leaves all syncing to the background, which it now and then switches off, and reads its state.
 */
final class Automatic extends Extra {
  static final String NAME = "automatic";

  private @Nullable BackgroundSync background;

  Automatic(Setting setting) {
    super(setting, setting.open(NAME));
  }

  @Override
  void act(Random random) {
    if (background == null) {
      background =
          tablet
              .device()
              .syncInBackground(
                  BackgroundOptions.defaults()
                      .withBackOff(Duration.ofMillis(100), Duration.ofSeconds(2))
                      .withListener(tablet.listener(record.now())));
    }
    if (random.nextInt(4) == 0) {
      // The background hears of an edit only some milliseconds later.
      write(random, copy -> setting.reports().edit(copy, random));
    }
    long since = record.now();
    SyncState state = background.state();
    long at = record.now();
    if (state.phase() == SyncState.Phase.UP_TO_DATE && state.upToDateAsOf() != null) {
      long age = Duration.between(state.upToDateAsOf(), Instant.now()).toNanos();
      record.add(new Assured(at, since, at - age, NAME));
    }
    if (random.nextInt(state.phase() == SyncState.Phase.OFFLINE ? 4 : 30) == 0) {
      background.setOnline(state.phase() == SyncState.Phase.OFFLINE);
    }
  }

  @Override
  void restart() {
    end();
    super.restart();
    compareViews();
  }

  @Override
  void end() {
    if (background != null) {
      background.close();
      background = null;
      tablet.takeStock(); // When the last pushes arrived is known only to this process.
    }
  }
}
