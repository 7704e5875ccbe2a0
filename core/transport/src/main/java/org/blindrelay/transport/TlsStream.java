package org.blindrelay.transport;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * TLS over a blocking socket's streams, for one thread that reads and one that writes. An {@code
 * SSLSocket} would not do: Android 10's goes straight to the file descriptor, past the counting of
 * bytes and past any socket that wraps another.
 */
final class TlsStream {
  /** Room for the largest TLS record, encrypted or not. */
  private static final int RECORD_BYTES = 18 << 10;

  private static final byte ALERT_RECORD = 21;
  private static final byte HANDSHAKE_RECORD = 22;

  final Socket socket;
  private final SSLEngine engine;
  private final InputStream in;
  private final OutputStream out;
  private final IntConsumer sent;
  private final IntConsumer received;

  /** What has been read and not yet decrypted is {@code incoming[from..to)}. */
  private final byte[] incoming = new byte[2 * RECORD_BYTES];

  private final byte[] decrypted = new byte[RECORD_BYTES];
  private int from;
  private int to;
  private int decryptedBytes;

  /** Held while encrypting and writing. */
  private final byte[] outgoing = new byte[RECORD_BYTES];

  /** {@code sent} and {@code received} are told of the bytes on the socket. */
  TlsStream(Socket socket, Supplier<SSLEngine> engine, IntConsumer sent, IntConsumer received)
      throws IOException {
    socket.setTcpNoDelay(true);
    this.socket = socket;
    this.in = socket.getInputStream();
    this.out = socket.getOutputStream();
    this.sent = sent;
    this.received = received;
    this.engine = engine.get(); // Last, so that a socket that is closed already leaves none behind.
  }

  void shakeHands() throws IOException {
    try {
      engine.beginHandshake();
      if (engine.getUseClientMode()) {
        doChores();
        if (receive() && incoming[0] != HANDSHAKE_RECORD && incoming[0] != ALERT_RECORD) {
          throw new SSLException("its answer is not in TLS" + PinnedTrust.SOMETHING_ELSE);
        }
      }
      while (doChores() == HandshakeStatus.NEED_UNWRAP) {
        if (!decryptRecord()) {
          throw new EOFException(FramedLink.ENDED);
        }
      }
    } catch (IOException | RuntimeException e) {
      release();
      throw e;
    }
  }

  /** The next bytes, valid until the next call, or null at the end. */
  @Nullable ByteBuffer read() throws IOException {
    while (decryptedBytes == 0) {
      if (!decryptRecord()) {
        return null;
      }
      doChores();
    }
    ByteBuffer plain = ByteBuffer.wrap(decrypted, 0, decryptedBytes);
    decryptedBytes = 0;
    return plain;
  }

  void write(ByteBuffer plain) throws IOException {
    synchronized (outgoing) {
      do {
        SSLEngineResult result = engine.wrap(plain, ByteBuffer.wrap(outgoing));
        if (result.getStatus() != Status.OK) {
          throw new SSLException(FramedLink.ENDED);
        }
        out.write(outgoing, 0, result.bytesProduced());
        sent.accept(result.bytesProduced());
      } while (plain.hasRemaining());
    }
  }

  /** Frees the engine's native resources. Nothing more is sent. */
  void release() {
    Tls.release(engine, ByteBuffer.allocate(RECORD_BYTES));
  }

  /** Computes and sends what TLS needs to for itself, and returns what it then waits for. */
  private HandshakeStatus doChores() throws IOException {
    while (true) {
      HandshakeStatus status = engine.getHandshakeStatus();
      if (status == HandshakeStatus.NEED_TASK) {
        engine.getDelegatedTask().run();
      } else if (status == HandshakeStatus.NEED_WRAP) {
        write(ByteBuffer.allocate(0));
      } else {
        return status;
      }
    }
  }

  /** Returns false at the end. */
  private boolean decryptRecord() throws IOException {
    while (true) {
      if (from < to) {
        SSLEngineResult result =
            engine.unwrap(
                ByteBuffer.wrap(incoming, from, to - from),
                ByteBuffer.wrap(decrypted, decryptedBytes, decrypted.length - decryptedBytes));
        from += result.bytesConsumed();
        decryptedBytes += result.bytesProduced();
        if (result.getStatus() != Status.BUFFER_UNDERFLOW) {
          return result.getStatus() == Status.OK;
        }
      }
      if (!receive()) {
        return false;
      }
    }
  }

  private boolean receive() throws IOException {
    System.arraycopy(incoming, from, incoming, 0, to - from);
    to -= from;
    from = 0;
    if (to == incoming.length) {
      throw new SSLException("a TLS record is too long");
    }
    int count = in.read(incoming, to, incoming.length - to);
    if (count < 0) {
      return false;
    }
    to += count;
    received.accept(count);
    return true;
  }
}
