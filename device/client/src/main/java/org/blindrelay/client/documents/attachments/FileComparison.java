package org.blindrelay.client.documents.attachments;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.function.Supplier;
import org.blindrelay.client.documents.changes.Blob;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream for as long as it equals a stored attachment. It keeps one chunk of it, since the
 * ones before can be read again from the attachment.
 */
public final class FileComparison {
  private final Supplier<Iterator<byte[]>> stored;
  private final InputStream given;
  private int equalChunks;
  private byte[] differing = {};
  private @Nullable BlindrelayException failure;
  private boolean isEqual;

  private FileComparison(Supplier<Iterator<byte[]>> stored, InputStream given) {
    this.stored = stored;
    this.given = given;
  }

  public static FileComparison of(Supplier<Iterator<byte[]>> stored, InputStream given)
      throws IOException {
    FileComparison comparison = new FileComparison(stored, given);
    comparison.run();
    return comparison;
  }

  private void run() throws IOException {
    Iterator<byte[]> chunks = readStored(stored);
    while (chunks != null && chunks.hasNext()) {
      byte[] chunk = readStored(chunks::next);
      if (chunk == null) {
        return;
      }
      byte[] piece = readGiven(chunk.length);
      if (!Arrays.equals(piece, chunk)) {
        differing = piece;
        return;
      }
      equalChunks++;
    }
    differing = readGiven(1);
    isEqual = failure == null && differing.length == 0;
  }

  private <T> @Nullable T readStored(Supplier<T> read) {
    try {
      return read.get();
    } catch (BlindrelayException e) {
      failure = e;
      return null;
    }
  }

  private byte[] readGiven(int length) throws IOException {
    byte[] piece = new byte[length];
    return Arrays.copyOf(piece, Blob.fill(given, piece));
  }

  /** Throws if the attachment could not be read. */
  public boolean isEqual() {
    if (failure != null) {
      throw failure;
    }
    return isEqual;
  }

  /** The stream from its start, unless the attachment can be read and is equal to it. */
  @SuppressWarnings("JdkObsolete") // A SequenceInputStream takes nothing else.
  public @Nullable InputStream replacement() {
    if (isEqual) {
      return null;
    }
    Iterator<byte[]> again = equalChunks == 0 ? Collections.emptyIterator() : stored.get();
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          private int taken;

          @Override
          public boolean hasMoreElements() {
            return taken <= equalChunks + 1;
          }

          @Override
          public InputStream nextElement() {
            int next = taken++;
            return next > equalChunks
                ? given
                : new ByteArrayInputStream(next < equalChunks ? again.next() : differing);
          }
        });
  }
}
