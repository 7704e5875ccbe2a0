package org.blindrelay.fleet.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonArray;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/** A recording of people editing text, in the format of {@code traces/README.md}. */
public record Trace(String endContent, List<Transaction> txns) {
  /** Deletes code points at a position, and then inserts there. */
  public record Patch(int at, int delete, String insert) {}

  /** Patches made together. Only a concurrent trace has parents and agents. */
  public record Transaction(List<JsonArray> patches, @Nullable List<Integer> parents, int agent) {
    public List<Patch> edits() {
      return patches.stream()
          .map(p -> new Patch(p.get(0).getAsInt(), p.get(1).getAsInt(), p.get(2).getAsString()))
          .toList();
    }
  }

  public static Trace read(Path file) {
    try (Reader in =
        new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8)) {
      Trace trace = new Gson().fromJson(in, Trace.class);
      if (trace == null || trace.txns == null) {
        throw new JsonParseException("it has no transactions");
      }
      return trace;
    } catch (IOException | JsonParseException e) {
      throw new BlindrelayException(
          "cannot read " + file + " as a trace (" + e + "); try traces/automerge-paper.json.gz", e);
    }
  }
}
