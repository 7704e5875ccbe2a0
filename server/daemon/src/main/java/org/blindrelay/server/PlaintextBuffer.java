package org.blindrelay.server;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.transport.Records;
import org.jspecify.annotations.Nullable;

/** Hands frames to TLS while they are encoded, so that a large body is copied only once. */
final class PlaintextBuffer extends OutputStream {
  static final int BYTES = Link.FULL_WRITE_BYTES;

  private static final ThreadLocal<PlaintextBuffer> OF_THREAD =
      ThreadLocal.withInitial(PlaintextBuffer::new);

  interface Encryptor {
    void encrypt(ByteBuffer plain) throws IOException;
  }

  private final ByteBuffer plain = ByteBuffer.allocateDirect(BYTES);

  /** It gathers small fields on the heap. Protobuf would write to a direct buffer byte by byte. */
  private CodedOutputStream encoder = CodedOutputStream.newInstance(this);

  /** Still set after a failure, when the buffers may hold bytes that no other link must get. */
  private @Nullable Encryptor encryptor;

  private PlaintextBuffer() {}

  static void pass(Records records, Encryptor encryptor) throws IOException {
    OF_THREAD.get().encode(records, encryptor);
  }

  private void encode(Records records, Encryptor next) throws IOException {
    if (encryptor != null) {
      encoder = CodedOutputStream.newInstance(this);
      plain.clear();
    }
    encryptor = next;
    records.writeTo(encoder);
    encoder.flush();
    empty();
    encryptor = null;
  }

  @Override
  public void write(int one) throws IOException {
    write(new byte[] {(byte) one});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int at = offset, end = offset + length; at < end; ) {
      if (!plain.hasRemaining()) {
        empty();
      }
      int count = Math.min(end - at, plain.remaining());
      plain.put(bytes, at, count);
      at += count;
    }
  }

  private void empty() throws IOException {
    for (plain.flip(); plain.hasRemaining(); ) {
      requireNonNull(encryptor).encrypt(plain);
    }
    plain.clear();
  }
}
