package org.blindrelay.fleet.rig.guest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.security.Security;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.Unlock;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Item;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.conscrypt.Conscrypt;

/**
 * A process for one tablet or many. It takes the folder of their homes, and their key. Each line of
 * its input is a tablet's number and the seconds that it may take: that tablet then opens, syncs
 * and closes, and its {@link Synced} is printed.
 */
public final class TabletMain {
  /**
   * How a sync went. Moments are by {@link System#nanoTime}.
   *
   * @param text when it last reported a bundle acked or stored
   * @param completed the moment of completion that it claims
   * @param items how many each space held when it returned, by id
   */
  public record Synced(
      int tablet,
      long text,
      long completed,
      long returned,
      Map<String, Long> items,
      List<String> problems) {}

  private final Path homes;
  private final Unlock unlock;

  private TabletMain(String[] args) {
    homes = Path.of(args[0]);
    unlock = Unlock.key(HexFormat.of().parseHex(args[1]));
  }

  public static void main(String[] args) throws IOException {
    // As 'blindrelay sync' does, and with the provider that Android has.
    new Thread(TabletMain::loadSqlite).start();
    Security.insertProviderAt(Conscrypt.newProvider(), 1);
    TabletMain main = new TabletMain(args);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      String[] words = line.split(" ", -1);
      int tablet = Integer.parseInt(words[0]);
      Duration limit = Duration.ofSeconds(Long.parseLong(words[1]));
      new Thread(() -> main.report(tablet, limit), "tablet-" + tablet).start();
    }
    System.exit(0);
  }

  private static void loadSqlite() {
    try {
      SqliteEngine.preload();
    } catch (SQLException e) {
      // Opening the device meets the same failure, and reports it.
    }
  }

  private void report(int tablet, Duration limit) {
    Synced synced;
    try (Device device =
        Device.open(homes.resolve(String.valueOf(tablet)), unlock, DeviceOptions.defaults())) {
      synced = sync(tablet, device, limit);
    } catch (RuntimeException | Error e) {
      e.printStackTrace();
      long now = System.nanoTime();
      synced = new Synced(tablet, now, now, now, Map.of(), List.of(e.toString()));
    }
    System.out.println(new Gson().toJson(synced));
  }

  private Synced sync(int tablet, Device device, Duration limit) {
    TextWatch watch = new TextWatch();
    SyncResult result = device.sync(SyncOptions.defaults().withTimeout(limit).withListener(watch));
    long returned = System.nanoTime();
    Map<String, Long> items = new HashMap<>();
    device.spaces().forEach(space -> items.put(space.id().toString(), space.itemCount()));
    List<String> problems = new ArrayList<>(result.problems());
    if (!result.upToDate()) {
      problems.add("it is not up to date");
    }
    result.leftOut().forEach(what -> problems.add("it left out " + what));
    result.losses().forEach(loss -> problems.add("the host lost " + loss.item()));
    return new Synced(tablet, watch.last, result.completedNanos(), returned, items, problems);
  }

  private static final class TextWatch implements SyncListener {
    volatile long last = System.nanoTime();

    @Override
    public void acked(Item item) {
      stored(item);
    }

    @Override
    public void stored(Item item) {
      if (item instanceof Bundle) {
        last = System.nanoTime();
      }
    }
  }
}
