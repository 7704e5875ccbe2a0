package org.blindrelay.fleet.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.BlindrelayException;

/**
 * What one process saw of a run. A run on one machine has one of these.
 *
 * @param kit the id of the kit that it ran
 * @param zero time 0
 * @param clockDoubt how far this worker's clock may have been from the common one
 * @param preloaded the history and shore edits of each space that this worker loaded
 * @param violations those that needed no other worker's record to be seen
 */
public record WorkerRecord(
    String kit,
    Machine machine,
    long zero,
    long clockDoubt,
    Map<Integer, Holding> preloaded,
    List<DeviceRecord> devices,
    List<Server> servers,
    List<Fault> faults,
    List<Violation> violations) {

  /**
   * A machine, and its use in the timed phase.
   *
   * @param confinement how its cores were divided, in words
   * @param deviceCoresBusy the busy share of the cores that its devices could use, whoever used
   *     them
   * @param processCpuMillis this process's, with all its devices and the simulator's own work
   * @param otherCoresBusy the mean number of cores kept busy by programs outside the run
   * @param readings of all its cores, about a second apart
   */
  public record Machine(
      String worker,
      String hardware,
      String confinement,
      boolean confinedAsWritten,
      double deviceCoresBusy,
      long processCpuMillis,
      double otherCoresBusy,
      List<CoreTimes> readings) {}

  /**
   * One server's use.
   *
   * @param cpuMillis from time 0 until every change was on three servers
   * @param memoryByMinute the most bytes that it had resident in each minute from time 0
   * @param idle its work just before time 0, if there was time to measure that
   * @param timed its work over the same time as the CPU
   */
  public record Server(
      int server,
      long cpuMillis,
      long peakMemoryBytes,
      List<Long> memoryByMinute,
      long peakDiskBytes,
      List<Start> starts,
      Work idle,
      Work timed) {}

  /** A server's CPU and its own counters, by name, over some time. */
  public record Work(long nanos, Map<String, Long> amounts) {
    public static final String CPU_MILLIS = "cpu_ms";
    public static final Work UNMEASURED = new Work(0, Map.of());
  }

  /**
   * One start of a server.
   *
   * @param listening when it listened, or 0 if it was killed first
   * @param answering when it served requests, or 0 likewise
   * @param voting when it counted toward all its quorums
   * @param caughtUp when it also held all that was acked before it started
   */
  public record Start(
      String reason, long began, long listening, long answering, long voting, long caughtUp) {}

  /** A fault as it happened. */
  public record Fault(Workload.Fault.Kind kind, int server, long began, long ended) {}

  /** Writes the record as gzipped JSON. */
  public void write(Path file) {
    try (Writer out =
        new BufferedWriter(
            new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8))) {
      new Gson().toJson(this, out);
    } catch (IOException | JsonParseException e) {
      throw new BlindrelayException("cannot write the record " + file + ": " + e, e);
    }
  }

  public static WorkerRecord read(Path file) {
    try (Reader in =
        new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8)) {
      WorkerRecord record = new Gson().fromJson(in, WorkerRecord.class);
      if (record == null || record.kit == null) {
        throw new JsonParseException("it holds something else");
      }
      return record;
    } catch (IOException | JsonParseException e) {
      throw new BlindrelayException(
          "cannot read the record " + file + " (" + e + "); copy it from its worker again", e);
    }
  }
}
