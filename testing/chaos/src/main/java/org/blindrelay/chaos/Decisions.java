package org.blindrelay.chaos;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.blindrelay.chaos.record.Event.Decided;
import org.blindrelay.chaos.record.RecordFile;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.transport.ClusterMapJson;

/**
 * Samples what each node of this machine has on its disk as decided. A version that lasts less than
 * the time between two samples may be missed.
 */
final class Decisions {
  private final Path clusterDir;
  private final RecordFile record;
  private final Map<Integer, String> lastTexts = new HashMap<>();

  Decisions(Path clusterDir, RecordFile record) {
    this.clusterDir = clusterDir;
    this.record = record;
  }

  void sample(int nodes) {
    for (int node = 0; node < nodes; node++) {
      String text = read(ClusterLayout.node(clusterDir, node).path().resolve("membership.json"));
      // While a disk is being rolled back, the file is missing or not yet whole.
      if (text.endsWith("}\n") && !text.equals(lastTexts.put(node, text))) {
        JsonElement map = JsonParser.parseString(text).getAsJsonObject().get("map");
        long version = ClusterMapJson.parse(map.toString()).version();
        record.add(new Decided(record.now(), node, version, Integer.toHexString(text.hashCode())));
      }
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (NoSuchFileException e) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
