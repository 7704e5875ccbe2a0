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

  private static final String TAKEN = "managed invitation";

  private final Context context;

  Choices(Context context) {
    this.context = context;
  }

  public boolean isOn(Switch which) {
    return stored().getBoolean(which.name(), false);
  }

  public void set(Switch which, boolean on) {
    store(stored().edit().putBoolean(which.name(), on));
  }

  private static void store(SharedPreferences.Editor change) {
    if (!change.commit()) {
      throw new BlindrelayException("the choice could not be stored; free some room on the tablet");
    }
  }

  private SharedPreferences stored() {
    return context.getSharedPreferences("choices", Context.MODE_PRIVATE);
  }

  /** Empty if the firm has set none. */
  public String managedName() {
    return managed("device_name");
  }

  /** Empty if the firm has set none, or if it was {@linkplain #noteTaken taken}. */
  public String newManagedInvitation() {
    String link = managed("invitation");
    return stored().getInt(TAKEN, 0) == link.hashCode() ? "" : link;
  }

  /** It then no longer overrides a link that the user gives. */
  public void noteTaken(String managedInvitation) {
    store(stored().edit().putInt(TAKEN, managedInvitation.hashCode()));
  }

  private String managed(String key) {
    Bundle all = context.getSystemService(RestrictionsManager.class).getApplicationRestrictions();
    return all == null ? "" : all.getString(key, "").trim();
  }
}
