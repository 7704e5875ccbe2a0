package org.blindrelay.fleet.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import org.blindrelay.fleet.bench.HistoryCase.Job;
import org.blindrelay.fleet.bench.HistoryCase.Stored;
import org.blindrelay.format.BlindrelayException;

/**
 * Times loading, merging into and replaying a long document, with hashing and decryption. Each
 * figure is a median of three runs: after a warm-up, and again in three fresh processes.
 */
public final class HistoryBench {
  private static final int RUNS = 3;

  /** The document's length, how many changes fork half way, and each job's warm-up. */
  public record Settings(int changes, int lateChanges, int warmUpMillis) {
    public static final Settings STANDARD = new Settings(100_000, 2000, 1500);
  }

  public record Result(Settings settings, Figures fields, Figures text) {}

  /**
   * One document's figures.
   *
   * @param snapshotBytes everything that is published, merge metadata included
   * @param snapshotLoadedBytes how much of that is read to show the value
   * @param verifyMs checking every bundle of the history once, as on receipt
   */
  public record Figures(
      double loadMs,
      double mergeMs,
      double applyMs,
      long snapshotBytes,
      long snapshotLoadedBytes,
      double verifyMs,
      int bundles,
      long historyBytes,
      Fresh freshProcess) {}

  /** The first run of each job in a new JVM, from when its input is in memory. */
  public record Fresh(double loadMs, double mergeMs, double applyMs) {}

  private HistoryBench() {}

  public static Result run(Path traceFile, Settings settings, Consumer<String> progress) {
    HistoryMaker.Size size = new HistoryMaker.Size(settings.changes, settings.lateChanges);
    progress.accept("writing the documents");
    HistoryCase text = HistoryMaker.text(size, Trace.read(traceFile));
    HistoryCase fields = HistoryMaker.fields(size);
    progress.accept("timing fields");
    Figures fieldFigures = measure(fields, settings);
    progress.accept("timing text");
    return new Result(settings, fieldFigures, measure(text, settings));
  }

  /** The fresh process: does the named job once on the case that standard input holds. */
  public static void main(String[] args) throws IOException {
    System.out.println(HistoryCase.decode(System.in.readAllBytes()).time(Job.valueOf(args[0])));
  }

  private static Figures measure(HistoryCase document, Settings settings) {
    byte[] encoded = document.encode();
    int headerBytes = document.snapshot().bytes().length;
    return new Figures(
        warm(document, Job.LOAD, settings),
        warm(document, Job.MERGE, settings),
        warm(document, Job.APPLY, settings),
        headerBytes + bytes(document.parts()),
        headerBytes + document.header().manifest().bytes(),
        round(document.timeVerifying()),
        document.history().size(),
        bytes(document.history()),
        new Fresh(
            median(() -> fresh(encoded, Job.LOAD)),
            median(() -> fresh(encoded, Job.MERGE)),
            median(() -> fresh(encoded, Job.APPLY))));
  }

  private static double warm(HistoryCase document, Job job, Settings settings) {
    long start = System.nanoTime();
    while (System.nanoTime() - start < settings.warmUpMillis * 1_000_000L) {
      document.time(job);
    }
    return median(() -> document.time(job));
  }

  private static double fresh(byte[] document, Job job) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    try {
      Process process =
          new ProcessBuilder(java, "-cp", classPath, HistoryBench.class.getName(), job.name())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      try (OutputStream in = process.getOutputStream()) {
        in.write(document);
      }
      return Double.parseDouble(new String(process.getInputStream().readAllBytes(), UTF_8));
    } catch (IOException | NumberFormatException e) {
      throw new BlindrelayException("a fresh process failed to time " + job + "; see above", e);
    }
  }

  private static double median(DoubleSupplier run) {
    return round(DoubleStream.generate(run).limit(RUNS).sorted().toArray()[RUNS / 2]);
  }

  private static double round(double millis) {
    return Math.round(millis * 1000) / 1000.0;
  }

  private static long bytes(List<Stored> objects) {
    return objects.stream().mapToLong(object -> object.bytes().length).sum();
  }
}
