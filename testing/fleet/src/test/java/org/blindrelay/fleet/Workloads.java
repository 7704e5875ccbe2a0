package org.blindrelay.fleet;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.merge.Json;

/** The repository's workloads, for tests. */
public final class Workloads {
  public static final Path DIRECTORY = Path.of(System.getProperty("blindrelay.root"), "workloads");
  public static final Path SMOKE = DIRECTORY.resolve("smoke.json");

  private Workloads() {}

  /** The smoke workload with some keys replaced. Single quotes stand for double ones. */
  public static Workload smokeWith(String members) {
    return Workload.parse(smokeText(members));
  }

  static String smokeText(String members) {
    try {
      JsonObject json = Json.parseObject(Files.readString(SMOKE));
      json.asMap().putAll(Json.parseObject("{" + members.replace('\'', '"') + "}").asMap());
      return json.toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
