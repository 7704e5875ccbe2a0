package org.blindrelay.client;

import static java.util.stream.Collectors.toList;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.client.files.FrameReader;
import org.blindrelay.client.files.FrameWriter;
import org.blindrelay.client.files.SplitWriter;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.NewerFormatException;
import org.blindrelay.sync.files.FileIntake;
import org.blindrelay.sync.files.FileOutcome;
import org.blindrelay.sync.files.FileOutput;
import org.blindrelay.sync.files.FileReceipts;
import org.blindrelay.sync.files.Frames;
import org.blindrelay.wire.Frame;

/**
 * Syncs by file, as on a USB stick. The same file serves a shipmate and a {@link Courier}. It shows
 * its holder what the host would see, and no more. No file makes a device "up to date".
 */
public final class SyncFiles {
  private final Core core;
  private final Runnable afterArrivals;

  SyncFiles(Core core, Runnable afterArrivals) {
    this.core = core;
    this.afterArrivals = afterArrivals;
  }

  /** Writes a new file with all work, shipmates' too, that no complete sync has covered. */
  public FileResult write(Path file) {
    return write(file, List.of());
  }

  /** The same, with all of these spaces too, for a shipmate who lacks their earlier history. */
  public FileResult write(Path file, Collection<Space> whole) {
    try (FrameWriter out = new FrameWriter(file)) {
      FileOutcome written =
          new FileOutput(core, out).write(whole.stream().map(Space::id).collect(toList()));
      out.finish();
      return result(FileResult.Kind.WORK, written);
    }
  }

  /**
   * The same in files of at most so many bytes each: {@code file}, {@code file.2} and so on. They
   * are to be delivered or read in order. The text comes first, and each file saves what it holds.
   *
   * @param written is told of each file, once all are written
   */
  public FileResult writeSplit(
      Path file, Collection<Space> whole, long maxBytes, Consumer<Path> written) {
    try (SplitWriter out = new SplitWriter(file, maxBytes)) {
      FileOutcome outcome =
          new FileOutput(core, out, out::keepTogether)
              .write(whole.stream().map(Space::id).collect(toList()));
      out.finish().forEach(written);
      return result(FileResult.Kind.WORK, outcome);
    }
  }

  /**
   * Takes in a shipmate's work, which saves nothing, or a courier's receipts, which save what they
   * ack. A damaged or foreign file is refused before anything is taken. Reading one again does
   * nothing.
   */
  public FileResult read(Path file) {
    Frame first = FrameReader.firstOfSound(file);
    Supplier<Frames> frames = () -> new FrameReader(file);
    try {
      return first.hasHello()
          ? result(FileResult.Kind.WORK, new FileIntake(core, file.toString(), frames).read())
          : result(FileResult.Kind.RECEIPTS, new FileReceipts(core).read(frames));
    } catch (NewerFormatException e) {
      throw new BlindrelayException(file + " cannot be read: " + e.getMessage() + ".", e);
    } catch (FormatException e) {
      throw new BlindrelayException(
          (file + " is another organization's or cluster's, or was altered: " + e.getMessage())
              + ". Nothing is lost.",
          e);
    } finally {
      afterArrivals.run();
    }
  }

  private static FileResult result(FileResult.Kind kind, FileOutcome outcome) {
    return new FileResult(kind, outcome.changes(), outcome.attachments(), outcome.problems());
  }
}
