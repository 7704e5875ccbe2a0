package org.blindrelay.cli;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.Query;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Unlock;

/** The app that {@link ShrunkLibraryTest} shrinks. Its arguments are two shipmates' folders. */
final class ShrunkTablet {
  private ShrunkTablet() {}

  public static void main(String[] args) {
    SyncOptions sync = SyncOptions.defaults();
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Device anna = open(args[0]);
        Device ben = open(args[1]);
        PeerServer server = anna.servePeers(anyPort)) {
      Document survey = anna.space("aurora").document("survey");
      survey.put("{\"notes\": \"Rudder anode worn out\"}");
      survey.attach("photo", new byte[100_000]);
      anna.files().write(Path.of("stick"));
      ben.files().read(Path.of("stick"));
      ben.syncWithPeer("127.0.0.1:" + server.port(), sync);
      System.out.println("up to date: " + ben.sync(sync).upToDate());

      Space aurora = ben.space("aurora");
      aurora.declare(Index.text("words", "/notes"));
      Query anodes = Query.all().where(Filter.matches("words", "anode"));
      aurora.query(anodes).rows().forEach(row -> System.out.println("found: " + row.name()));
    }
  }

  private static Device open(String home) {
    return Device.open(Path.of(home), Unlock.key(new byte[32]), DeviceOptions.defaults());
  }
}
