package org.blindrelay.server;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.replica.cold.ColdPolicy;
import org.blindrelay.store.s3.S3Address;

/** The object {@code cold} in node.json. No message repeats a bucket's keys. */
record ColdSettings(S3Address first, S3Address second, ColdPolicy policy) {
  private static final List<String> KEYS =
      List.of(
          "buckets",
          "after_days",
          "move_mib_per_second",
          "scrub_mib_per_second",
          "scrub_every_days");
  private static final List<String> BUCKET_KEYS =
      List.of("endpoint", "region", "bucket", "access_key", "secret_key");

  static ColdSettings of(JsonElement parsed) {
    if (!(parsed instanceof JsonObject json)
        || !(json.get("buckets") instanceof JsonArray buckets)
        || buckets.size() != 2) {
      throw new BlindrelayException("'cold' must be an object whose 'buckets' lists exactly two");
    }
    NodeSettings.requireKnown(json, KEYS);
    S3Address first = bucket(buckets.get(0));
    S3Address second = bucket(buckets.get(1));
    if (first.endpoint().equals(second.endpoint())) {
      throw new BlindrelayException(
          "both buckets are at " + first.endpoint() + "; choose two stores that fail apart");
    }
    double day = (double) TimeUnit.DAYS.toMillis(1);
    return new ColdSettings(
        first,
        second,
        new ColdPolicy(
            (long) (NodeSettings.number(json, "after_days", 30, 0, 3650) * day),
            (long) (NodeSettings.number(json, "move_mib_per_second", 16, 0.1, 10_000) * (1 << 20)),
            (long) (NodeSettings.number(json, "scrub_mib_per_second", 4, 0.1, 10_000) * (1 << 20)),
            (long) (NodeSettings.number(json, "scrub_every_days", 90, 0.00001, 3650) * day),
            NodeSettings.WALL_CLOCK));
  }

  private static S3Address bucket(JsonElement parsed) {
    if (!(parsed instanceof JsonObject json)) {
      throw new BlindrelayException("a bucket must be an object with " + BUCKET_KEYS);
    }
    NodeSettings.requireKnown(json, BUCKET_KEYS);
    return new S3Address(
        endpoint(text(json, "endpoint", ".+")),
        text(json, "region", "[\\w-]+"),
        text(json, "bucket", "[\\w.-]+"),
        text(json, "access_key", "\\p{Graph}+"),
        text(json, "secret_key", "\\p{Graph}+"));
  }

  private static String text(JsonObject json, String key, String pattern) {
    if (json.get(key) instanceof JsonPrimitive value
        && value.isString()
        && value.getAsString().matches(pattern)) {
      return value.getAsString();
    }
    throw new BlindrelayException(
        "a bucket's '" + key + "' is missing, or has characters that it cannot have");
  }

  private static URI endpoint(String text) {
    String advice = "a bucket's 'endpoint' must be https://HOST[:PORT], or the same with http";
    try {
      URI uri = new URI(text.toLowerCase(Locale.ROOT).replaceFirst("/$", ""));
      if (uri.getHost() == null
          || uri.getPort() > 0xffff
          || !uri.toString().matches("https?://[^/@?#]+")) {
        throw new BlindrelayException(advice);
      }
      return uri;
    } catch (URISyntaxException e) {
      throw new BlindrelayException(advice); // Its message would show a password in the address.
    }
  }
}
