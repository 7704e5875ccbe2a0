<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="org.blindrelay.tablet">
  <uses-sdk android:minSdkVersion="29" android:targetSdkVersion="35"/>

  <uses-permission android:name="android.permission.INTERNET"/>
  <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE"/>
  <uses-permission android:name="android.permission.CHANGE_WIFI_MULTICAST_STATE"/>
  <uses-permission android:name="android.permission.RECEIVE_BOOT_COMPLETED"/>
  <uses-permission android:name="android.permission.WAKE_LOCK"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE_DATA_SYNC"/>
  <uses-permission android:name="android.permission.POST_NOTIFICATIONS"/>

  <!-- From Android 12, allowBackup alone does not stop a transfer to a new tablet. -->
  <application
      android:name=".Tablet"
      android:label="@string/name"
      android:icon="@drawable/icon"
      android:theme="@android:style/Theme.DeviceDefault.Light.NoActionBar"
      android:largeHeap="true"
      android:allowBackup="false"
      android:dataExtractionRules="@xml/no_transfer"
      android:hasFragileUserData="true">
    <meta-data android:name="android.content.APP_RESTRICTIONS" android:resource="@xml/managed"/>
    <meta-data android:name="android.webkit.WebView.MetricsOptOut" android:value="true"/>
    <meta-data android:name="android.webkit.WebView.EnableSafeBrowsing" android:value="false"/>

    <!-- Turning the tablet, or plugging in a keyboard, must not start a screen again. -->
    <activity android:name=".screens.ReportsScreen" android:exported="true" android:launchMode="singleTop"
        android:windowSoftInputMode="adjustResize"
        android:configChanges="orientation|screenSize|smallestScreenSize|screenLayout|keyboard|keyboardHidden|navigation|uiMode|density|mcc|mnc">
      <intent-filter>
        <action android:name="android.intent.action.MAIN"/>
        <category android:name="android.intent.category.LAUNCHER"/>
      </intent-filter>
    </activity>
    <activity android:name=".screens.JoinScreen" android:exported="true" android:launchMode="singleTop"
        android:configChanges="orientation|screenSize|smallestScreenSize|screenLayout|keyboard|keyboardHidden|navigation|uiMode|density|mcc|mnc">
      <intent-filter>
        <action android:name="android.intent.action.VIEW"/>
        <category android:name="android.intent.category.DEFAULT"/>
        <category android:name="android.intent.category.BROWSABLE"/>
        <data android:scheme="blindrelay" android:host="join"/>
      </intent-filter>
    </activity>
    <activity android:name=".screens.TabletScreen"
        android:configChanges="orientation|screenSize|smallestScreenSize|screenLayout|keyboard|keyboardHidden|navigation|uiMode|density|mcc|mnc"/>
    <activity android:name=".screens.SelfTestScreen"
        android:configChanges="orientation|screenSize|smallestScreenSize|screenLayout|keyboard|keyboardHidden|navigation|uiMode|density|mcc|mnc"/>

    <service android:name=".background.SyncJob" android:exported="false"
        android:permission="android.permission.BIND_JOB_SERVICE"/>
    <service android:name=".background.SyncService" android:exported="false"
        android:foregroundServiceType="dataSync"/>
    <receiver android:name=".background.Restarts" android:exported="false">
      <intent-filter>
        <action android:name="android.intent.action.BOOT_COMPLETED"/>
        <action android:name="android.intent.action.MY_PACKAGE_REPLACED"/>
      </intent-filter>
    </receiver>
    <provider android:name=".home.CameraFiles" android:authorities="org.blindrelay.tablet.camera"
        android:exported="false" android:grantUriPermissions="true"/>
  </application>
</manifest>
