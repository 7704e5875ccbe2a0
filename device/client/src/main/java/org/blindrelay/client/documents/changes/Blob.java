package org.blindrelay.client.documents.changes;

import static org.blindrelay.format.FormatException.check;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.client.Document;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.secrets.ChunkCipher;

/**
 * A byte string, encrypted in chunks that are stored as parts. It needs no lock.
 *
 * @param roots up to 16 chunks, or for a longer string index parts of 1,024 chunks each
 */
public record Blob(long bytes, List<Hash> roots) {
  private static final int CHUNK_BYTES = 65_000;
  private static final int MAX_DIRECT_CHUNKS = 16;
  private static final int INDEX_CHUNKS = 1024;

  /** Supplies parts, in the order asked for. A few at once save round trips. */
  public interface Parts extends Function<List<Hash>, List<Part>> {}

  public static void checkSize(long bytes) {
    if (bytes > Document.MAX_ATTACHMENT_BYTES) {
      throw new BlindrelayException(
          "an attachment may have at most "
              + Document.MAX_ATTACHMENT_BYTES
              + " bytes, and this one was not added; split the file");
    }
  }

  /** Encrypts a stream, passing on each part after its children. */
  public static Blob write(InputStream in, ChunkCipher cipher, Consumer<Part> parts)
      throws IOException {
    List<Hash> chunks = new ArrayList<>();
    byte[] buffer = new byte[CHUNK_BYTES];
    long bytes = 0;
    for (int length = CHUNK_BYTES; length == CHUNK_BYTES; ) {
      length = fill(in, buffer);
      bytes += length;
      checkSize(bytes);
      if (length > 0) {
        byte[] ciphertext = cipher.encrypt(chunks.size(), Arrays.copyOf(buffer, length));
        Part part = Part.of(List.of(), ciphertext);
        parts.accept(part);
        chunks.add(part.id());
      }
    }
    return new Blob(bytes, chunks.size() <= MAX_DIRECT_CHUNKS ? chunks : index(chunks, parts));
  }

  public static Blob write(byte[] content, ChunkCipher cipher, Consumer<Part> parts) {
    try {
      return write(new ByteArrayInputStream(content), cipher, parts);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes on index parts that name these parts, and returns their ids. */
  public static List<Hash> index(List<Hash> children, Consumer<Part> parts) {
    List<Hash> indexes = new ArrayList<>();
    for (int from = 0; from < children.size(); from += INDEX_CHUNKS) {
      int to = Math.min(children.size(), from + INDEX_CHUNKS);
      Part index = Part.of(children.subList(from, to), new byte[0]);
      parts.accept(index);
      indexes.add(index.id());
    }
    return indexes;
  }

  public void read(ChunkCipher cipher, Parts parts, OutputStream out) throws IOException {
    for (Iterator<byte[]> chunks = decrypted(cipher, parts); chunks.hasNext(); ) {
      out.write(chunks.next());
    }
  }

  /** Its chunks in order, which are read as they are asked for. */
  public Iterator<byte[]> decrypted(ChunkCipher cipher, Parts parts) {
    List<Hash> chunks = chunks(parts);
    return new Iterator<>() {
      private Iterator<Part> fetched = Collections.emptyIterator();
      private int number;

      @Override
      public boolean hasNext() {
        return number < chunks.size();
      }

      @Override
      public byte[] next() {
        if (!fetched.hasNext()) {
          int to = Math.min(chunks.size(), number + MAX_DIRECT_CHUNKS);
          fetched = parts.apply(chunks.subList(number, to)).iterator();
        }
        byte[] chunk = cipher.decrypt(number, fetched.next().payload());
        long expected = Math.min(CHUNK_BYTES, bytes - (long) number++ * CHUNK_BYTES);
        check(chunk.length == expected, "a chunk has the wrong size");
        return chunk;
      }
    };
  }

  public byte[] read(ChunkCipher cipher, Parts parts) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      read(cipher, parts, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  public Encoder encode(Encoder out) {
    return out.varint(bytes).ids(roots);
  }

  public static Blob decode(Decoder in) {
    return new Blob(in.varint((int) Document.MAX_ATTACHMENT_BYTES), in.hashes());
  }

  private List<Hash> chunks(Parts parts) {
    long count = (bytes + CHUNK_BYTES - 1) / CHUNK_BYTES;
    List<Hash> chunks = roots;
    if (count > MAX_DIRECT_CHUNKS) {
      check(roots.size() == (count + INDEX_CHUNKS - 1) / INDEX_CHUNKS, "an index is missing");
      chunks = new ArrayList<>();
      for (Part index : parts.apply(roots)) {
        chunks.addAll(index.children());
      }
    }
    check(chunks.size() == count, "the number of chunks does not match the size");
    return chunks;
  }

  /** Android has no {@code readNBytes}. */
  public static int fill(InputStream in, byte[] buffer) throws IOException {
    int length = 0;
    while (length < buffer.length) {
      int read = in.read(buffer, length, buffer.length - length);
      if (read < 0) {
        break;
      }
      length += read;
    }
    return length;
  }
}
