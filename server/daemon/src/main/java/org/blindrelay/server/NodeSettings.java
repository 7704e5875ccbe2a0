package org.blindrelay.server;

import com.google.gson.Gson;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.host.QuotaPolicy;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.JsonFiles;
import org.jspecify.annotations.Nullable;

/**
 * What an operator sets in node.json. Only {@code listen} is required. A key that is not known is
 * an error, so that a misspelling never passes for a default.
 *
 * @param listen where to listen, which may differ from the address in the map
 * @param monitor where to serve metrics and health over HTTP, or null for nowhere
 * @param scrub null if the scrub is off
 * @param capacityBytes the most that placement takes the disk to hold
 * @param cold null if there is no cold tier. One keeps old attachments off the disks and out of
 *     rebuilds and backups. It is off by default, since it needs two buckets, and losing both loses
 *     those attachments. Turn it on when photos outgrow the disks. See journal/cold-tier.md.
 * @param compactAfterSeconds from the last deletion to when its room is given back
 */
record NodeSettings(
    String listen,
    @Nullable String monitor,
    QuotaPolicy quota,
    @Nullable ScrubPolicy scrub,
    long capacityBytes,
    @Nullable ColdSettings cold,
    long compactAfterSeconds) {
  static final String FILE = "node.json";
  static final LongSupplier WALL_CLOCK = System::currentTimeMillis;
  private static final List<String> KEYS =
      List.of(
          "listen",
          "monitor",
          "capacity_bytes",
          "device_quota_bytes",
          "device_quota_bytes_per_day",
          "scrub_mib_per_second",
          "scrub_every_hours",
          "reclaim_after_days",
          "compact_after_seconds",
          "cold");

  /** The text of a new node's file. */
  static String initial(String listen) {
    JsonObject json = new JsonObject();
    json.addProperty("listen", listen);
    json.addProperty("device_quota_bytes", QuotaPolicy.DEFAULT_BYTES);
    return JsonFiles.gson().setPrettyPrinting().create().toJson(json) + "\n";
  }

  static NodeSettings read(Path file) {
    String text = Disk.read(file);
    try {
      return of(JsonFiles.gson().create().fromJson(text, JsonElement.class));
    } catch (JsonParseException e) {
      String where = String.valueOf(e.getMessage()).replaceAll("(?s).*( at line \\d+).*|.*", "$1");
      throw new BlindrelayException(file + " is not valid JSON" + where + "; repair it", e);
    } catch (BlindrelayException e) {
      throw new BlindrelayException(file + ": " + e.getMessage(), e);
    }
  }

  /** Gives a file with no cold tier that of an earlier node, whose store may need it. */
  static void inheritColdTier(Path file, Path earlier) {
    if (read(file).cold == null && read(earlier).cold != null) {
      Gson gson = JsonFiles.gson().setPrettyPrinting().create();
      JsonObject json = gson.fromJson(Disk.read(file), JsonObject.class);
      json.add("cold", gson.fromJson(Disk.read(earlier), JsonObject.class).get("cold"));
      Disk.write(file, gson.toJson(json) + "\n");
    }
  }

  private static NodeSettings of(@Nullable JsonElement parsed) {
    if (!(parsed instanceof JsonObject json)) {
      throw new BlindrelayException("it holds no JSON object; write {\"listen\": \"HOST:PORT\"}");
    }
    requireKnown(json, KEYS);
    String listen = address(json, "listen");
    if (listen == null) {
      throw new BlindrelayException("'listen' is missing; add one, such as \"0.0.0.0:7400\"");
    }
    double quotaBytes = number(json, "device_quota_bytes", QuotaPolicy.DEFAULT_BYTES, 0, 1e18);
    double perDay =
        number(json, "device_quota_bytes_per_day", QuotaPolicy.DEFAULT_BYTES_PER_DAY, 0, 1e18);
    QuotaPolicy quota = new QuotaPolicy((long) quotaBytes, (long) perDay, WALL_CLOCK);
    double pace = number(json, "scrub_mib_per_second", 8, 0, 10_000);
    double hours = number(json, "scrub_every_hours", 7 * 24, 0.0001, 100_000);
    double days = number(json, "reclaim_after_days", 30, 0, 100_000);
    ScrubPolicy scrub =
        new ScrubPolicy(
            (long) (pace * (1 << 20)),
            (long) (hours * TimeUnit.HOURS.toMillis(1)),
            (long) (days * TimeUnit.DAYS.toMillis(1)));
    return new NodeSettings(
        listen,
        address(json, "monitor"),
        quota,
        pace > 0 ? scrub : null,
        (long) number(json, "capacity_bytes", Long.MAX_VALUE, 1e6, 1e18),
        json.has("cold") ? ColdSettings.of(json.get("cold")) : null,
        (long) number(json, "compact_after_seconds", 3600, 1, 86_400));
  }

  static void requireKnown(JsonObject json, List<String> keys) {
    for (String key : json.keySet()) {
      if (!keys.contains(key)) {
        throw new BlindrelayException(
            "there is no setting '" + key + "'; choose from " + String.join(", ", keys));
      }
    }
  }

  private static @Nullable String address(JsonObject json, String key) {
    JsonElement value = json.get(key);
    if (value == null) {
      return null;
    }
    String text = value.isJsonPrimitive() ? value.getAsString() : value.toString();
    try {
      Addresses.parse(text);
    } catch (BlindrelayException e) {
      throw new BlindrelayException("in '" + key + "', " + e.getMessage(), e);
    }
    return text;
  }

  static double number(JsonObject json, String key, long unset, double min, double max) {
    JsonElement value = json.get(key);
    if (value == null) {
      return (double) unset;
    }
    if (!(value instanceof JsonPrimitive given && given.isNumber())
        || given.getAsDouble() < min
        || given.getAsDouble() > max) {
      throw new BlindrelayException(
          "'%s' is %s; give a number from %s to %s".formatted(key, value, plain(min), plain(max)));
    }
    return value.getAsDouble();
  }

  private static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
