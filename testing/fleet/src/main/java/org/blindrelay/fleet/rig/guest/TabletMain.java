package org.blindrelay.fleet.rig.guest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.Security;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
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
 * its input is a {@link Call}, for which it prints a {@link Synced}, or else {@link #LEAVE}.
 */
public final class TabletMain {
  /** Closes the tablets that have stayed on the local network for their shipmates. */
  public static final String LEAVE = "leave";

  /**
   * Has a tablet open at once, and sync when it is due by {@link System#nanoTime}.
   *
   * @param crew each shipmate's address on the local network, and its own. Empty without one.
   */
  public record Call(int tablet, long due, double limitSeconds, Map<Integer, String> crew) {}

  /**
   * How a sync went. Moments are by {@link System#nanoTime}.
   *
   * @param inCrew whether it had joined its crew on the local network
   * @param text when it last reported a bundle acked or stored
   * @param completed the moment of completion that it claims
   * @param items how many each space held when it returned, by id
   */
  public record Synced(
      int tablet,
      boolean inCrew,
      long text,
      long completed,
      long returned,
      Map<String, Long> items,
      List<String> problems) {}

  private final Path homes;
  private final Unlock unlock;
  private final Queue<Device> staying = new ConcurrentLinkedQueue<>();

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
      if (line.equals(LEAVE)) {
        main.leave();
      } else {
        Call call = new Gson().fromJson(line, Call.class);
        new Thread(() -> main.report(call), "tablet-" + call.tablet).start();
      }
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

  private void report(Call call) {
    Synced synced;
    try {
      Device device =
          Device.open(homes.resolve(String.valueOf(call.tablet)), unlock, DeviceOptions.defaults());
      boolean joined = !call.crew.isEmpty() && join(device, call);
      TimeUnit.NANOSECONDS.sleep(call.due - System.nanoTime());
      synced = sync(call, device, joined);
      if (joined) {
        staying.add(device);
      } else {
        device.close();
      }
    } catch (InterruptedException | RuntimeException | Error e) {
      e.printStackTrace();
      long now = System.nanoTime();
      synced = new Synced(call.tablet, false, now, now, now, Map.of(), List.of(e.toString()));
    }
    System.out.println(new Gson().toJson(synced));
  }

  /** Returns false in a build whose crews cannot sync together, such as 0.5.0. */
  private static boolean join(Device device, Call call) {
    List<String> addresses = List.copyOf(call.crew.values());
    URI own = URI.create("//" + call.crew.get(call.tablet));
    try {
      device.joinCrew(new InetSocketAddress(own.getHost(), own.getPort()), () -> addresses);
      return true;
    } catch (NoSuchMethodError earlierRelease) {
      return false;
    }
  }

  private void leave() {
    for (Device device; (device = staying.poll()) != null; ) {
      device.close();
    }
  }

  private static Synced sync(Call call, Device device, boolean joined) {
    TextWatch watch = new TextWatch();
    Duration limit = Duration.ofNanos(Math.round(call.limitSeconds * 1e9));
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
    return new Synced(
        call.tablet, joined, watch.last, result.completedNanos(), returned, items, problems);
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
