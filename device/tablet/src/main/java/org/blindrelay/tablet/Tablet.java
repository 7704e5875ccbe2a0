package org.blindrelay.tablet;

import static java.util.Objects.requireNonNull;

import android.app.Application;
import android.content.Context;
import org.blindrelay.tablet.background.Upkeep;
import org.blindrelay.tablet.home.Home;
import org.jspecify.annotations.Nullable;

/** What the screens, the job and the service of this process share. */
public final class Tablet extends Application {
  public static final String LOG = "blindrelay";

  private @Nullable Home home;
  private @Nullable Upkeep upkeep;

  public static Tablet of(Context context) {
    return (Tablet) context.getApplicationContext();
  }

  @Override
  public void onCreate() {
    super.onCreate();
    home = new Home(this, () -> upkeep().reviewSoon());
    upkeep = new Upkeep(this, home);
  }

  public Home home() {
    return requireNonNull(home);
  }

  public Upkeep upkeep() {
    return requireNonNull(upkeep);
  }
}
