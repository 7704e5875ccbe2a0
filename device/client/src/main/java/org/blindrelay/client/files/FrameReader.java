package org.blindrelay.client.files;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.NewerFormatException;
import org.blindrelay.reconcile.Link;
import org.blindrelay.sync.files.Frames;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sync file: a first line, frames that each follow their length, a zero, and the SHA-256 of
 * all that. The hash only shows damage. What the frames hold is checked by its own signatures.
 */
public final class FrameReader implements Frames {
  /** The versions of a file. A build that does not know one asks for an upgrade. */
  static final int PLAIN = 1;

  static final int WITH_LIST = 2;
  static final int WITH_CONTEXTS = 3;

  private static final String NAME = "blindrelay sync file ";

  private final Path file;
  private final MessageDigest digest = newDigest();
  private final DataInputStream in;
  private boolean started;

  public FrameReader(Path file) {
    this.file = file;
    if (Files.exists(file) && !Files.isRegularFile(file) && !Files.isDirectory(file)) {
      throw new BlindrelayException(
          file + " is a pipe or a device, and a sync file is read twice. Copy it to a file first.");
    }
    try {
      in =
          new DataInputStream(
              new DigestInputStream(new BufferedInputStream(Files.newInputStream(file)), digest));
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  /** Reads a file to its end, so that damage shows before anything is done, and gives its first. */
  public static Frame firstOfSound(Path file) {
    try (FrameReader reader = new FrameReader(file)) {
      Frame first = reader.next();
      if (first == null) {
        throw reader.spoilt("is empty");
      }
      while (reader.next() != null) {
        // Only the hash at the end matters.
      }
      return first;
    }
  }

  /** Returns null at the end, which it checks. */
  @Override
  public @Nullable Frame next() {
    try {
      if (!started) {
        checkFirstLine();
      }
      started = true;
      int length = in.readInt();
      if (length < 0 || length > Link.MAX_FRAME_BYTES) {
        throw spoilt("is damaged");
      } else if (length > 0) {
        return Frame.parseFrom(read(length));
      }
      byte[] expected = digest.digest();
      if (!Arrays.equals(expected, read(expected.length)) || in.read() >= 0) {
        throw spoilt("is damaged");
      }
      return null;
    } catch (EOFException e) {
      throw spoilt("is cut off or damaged");
    } catch (InvalidProtocolBufferException e) {
      throw spoilt("is damaged");
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  private void checkFirstLine() throws IOException {
    String line = new String(read(firstLine(PLAIN).length()), US_ASCII);
    if (!line.startsWith(NAME)) {
      throw new BlindrelayException(file + " is no sync file of blindrelay.");
    } else if (IntStream.of(PLAIN, WITH_LIST, WITH_CONTEXTS)
        .noneMatch(each -> line.equals(firstLine(each)))) {
      boolean numbered = line.substring(NAME.length()).matches("[1-9][0-9\n]");
      throw numbered ? new NewerFormatException(file.toString()) : spoilt("is damaged");
    }
  }

  private byte[] read(int length) throws IOException {
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  private BlindrelayException spoilt(String how) {
    return new BlindrelayException(
        file + " " + how + ". Nothing is lost: copy it again, or have a new one written.");
  }

  private BlindrelayException unreadable(IOException cause) {
    return new BlindrelayException("cannot read " + file + " (" + cause + ")", cause);
  }

  @Override
  public void close() {
    try {
      in.close();
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  static String firstLine(int version) {
    return NAME + version + "\n";
  }

  static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
