package org.blindrelay.client.files;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.function.Consumer;
import org.blindrelay.client.internal.PrivateFiles;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.Waybills;
import org.blindrelay.wire.Frame;

/**
 * Writes what {@link FrameReader} reads. The file gets its name only once it is whole and synced.
 */
public final class FrameWriter implements Consumer<Frame>, AutoCloseable {
  private final Path file;
  private final Path draft;
  private final MessageDigest digest = FrameReader.newDigest();
  private final FileOutputStream disk;
  private final DataOutputStream out;

  /** Refuses to replace a file, which may be somebody's only copy. */
  public FrameWriter(Path file) {
    this.file = file;
    if (Files.exists(file)) {
      throw new BlindrelayException(file + " exists already. Choose another name.");
    }
    this.draft = file.resolveSibling(file.getFileName() + ".partial");
    try {
      disk = new FileOutputStream(draft.toFile());
      out = new DataOutputStream(new DigestOutputStream(new BufferedOutputStream(disk), digest));
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  @Override
  public void accept(Frame frame) {
    try {
      if (out.size() == 0) {
        out.writeBytes(FrameReader.firstLine(Waybills.announcesList(frame)));
      }
      out.writeInt(frame.getSerializedSize());
      frame.writeTo(out);
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  public void finish() {
    try {
      out.writeInt(0);
      out.write(digest.digest());
      out.flush();
      disk.getFD().sync();
      disk.close();
      Files.move(draft, file);
      PrivateFiles.force(file.resolveSibling("."));
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  /** Removes the draft of a file that was not finished. */
  @Override
  public void close() {
    try {
      disk.close();
      Files.deleteIfExists(draft);
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  private BlindrelayException unwritable(IOException cause) {
    return new BlindrelayException(
        "cannot write " + file + " (" + cause.getMessage() + "); check the folder and its room",
        cause);
  }
}
