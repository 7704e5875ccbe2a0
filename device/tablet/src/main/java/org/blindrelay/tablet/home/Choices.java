package org.blindrelay.tablet.home;

import android.content.Context;
import android.content.RestrictionsManager;
import android.content.SharedPreferences;
import android.os.Bundle;
import org.blindrelay.format.BlindrelayException;

/** What the user has switched on, and what the firm's device management has set. */
public final class Choices {
  /** Each is off at first. */
  public enum Switch {
    OFFLINE,
    METERED,
    SHIPMATES
  }

  private final Context context;

  Choices(Context context) {
    this.context = context;
  }

  public boolean isOn(Switch which) {
    return stored().getBoolean(which.name(), false);
  }

  public void set(Switch which, boolean on) {
    if (!stored().edit().putBoolean(which.name(), on).commit()) {
      throw new BlindrelayException("the choice could not be stored; free some room on the tablet");
    }
  }

  private SharedPreferences stored() {
    return context.getSharedPreferences("choices", Context.MODE_PRIVATE);
  }

  /** Empty if the firm has set none. */
  public String managedName() {
    Bundle all = context.getSystemService(RestrictionsManager.class).getApplicationRestrictions();
    return all == null ? "" : all.getString("device_name", "").trim();
  }
}
