package org.blindrelay.client.files;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.function.Consumer;
import org.blindrelay.client.storage.PrivateFiles;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.UploadTokens;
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
      throw taken();
    }
    this.draft = Drafts.beside(file);
    try {
      disk = new FileOutputStream(draft.toFile());
      Drafts.lock(disk.getChannel());
      out = new DataOutputStream(new DigestOutputStream(new BufferedOutputStream(disk), digest));
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  @Override
  public void accept(Frame frame) {
    try {
      if (out.size() == 0) {
        out.writeBytes(FrameReader.firstLine(versionFor(frame)));
      }
      out.writeInt(frame.getSerializedSize());
      frame.writeTo(out);
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  private static int versionFor(Frame first) {
    if (first.hasMapUpdate()) {
      return FrameReader.WITH_CONTEXTS;
    }
    return UploadTokens.announcesList(first) ? FrameReader.WITH_LIST : FrameReader.PLAIN;
  }

  public void finish() {
    try {
      out.writeInt(0);
      out.write(digest.digest());
      out.flush();
      disk.getFD().sync();
      disk.close();
      name();
      PrivateFiles.force(file.resolveSibling("."));
    } catch (FileAlreadyExistsException e) {
      throw taken();
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  /**
   * A move looks for the name and then takes it, and another writer could come between. A link does
   * both at once. A stick may have none, but neither has it two writers.
   */
  private void name() throws IOException {
    try {
      Files.createLink(file, draft);
    } catch (FileAlreadyExistsException e) {
      throw e;
    } catch (IOException | UnsupportedOperationException noLinks) {
      Files.move(draft, file);
    }
    Files.deleteIfExists(draft);
  }

  private BlindrelayException taken() {
    return new BlindrelayException(file + " exists already. Choose another name.");
  }

  /** Removes the draft of a file that was not finished. */
  @Override
  public void close() {
    try {
      disk.close();
      Drafts.delete(draft);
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
