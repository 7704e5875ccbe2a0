package org.blindrelay.tablet.selftest;

import android.app.ActivityManager;
import android.app.NotificationManager;
import android.content.Context;
import android.content.pm.PackageManager;
import android.os.Build;

/** What this tablet is, and whether its settings let the app do its work. */
public final class SystemChecks {
  private SystemChecks() {}

  public static void run(Context context, Findings findings) {
    PackageManager apps = context.getPackageManager();
    findings.check(
        "The app",
        () -> apps.getPackageInfo(context.getPackageName(), 0).versionName + ", a preview");
    findings.check(
        "The tablet",
        () ->
            (Build.MANUFACTURER + " " + Build.MODEL + ", Android " + Build.VERSION.RELEASE)
                + (", " + String.join(" ", Build.SUPPORTED_ABIS))
                + (", a heap of " + (Runtime.getRuntime().maxMemory() >> 20) + " MB")
                + (", " + (context.getNoBackupFilesDir().getUsableSpace() >> 20) + " MB free"));
    expect(
        findings,
        "Notifications",
        context.getSystemService(NotificationManager.class).areNotificationsEnabled(),
        "they are off, so nothing tells of unsaved work; allow them in the app's settings");
    expect(
        findings,
        "Work in the background",
        !context.getSystemService(ActivityManager.class).isBackgroundRestricted(),
        "it is restricted; allow it in the app's battery settings");
    expect(
        findings,
        "A camera",
        apps.hasSystemFeature(PackageManager.FEATURE_CAMERA_ANY),
        "this tablet has none");
    expect(
        findings,
        "Printing",
        apps.hasSystemFeature(PackageManager.FEATURE_PRINTING),
        "this tablet has none");
  }

  private static void expect(Findings findings, String name, boolean isSo, String otherwise) {
    findings.add(name, isSo, isSo ? "yes" : otherwise);
  }
}
