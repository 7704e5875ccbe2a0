package org.blindrelay.fleet.team;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.security.MessageDigest;
import java.util.List;
import org.blindrelay.format.Hash;

/**
 * The connection between a worker and the hub. It carries ids, counts and records, but no keys and
 * no commands. Any thread may send; one receives.
 */
final class Channel implements AutoCloseable {
  /** A side that says nothing for this long is taken for dead. Workers speak every few seconds. */
  private static final int SILENCE_MILLIS = 90_000;

  private static final int GREETING_MILLIS = 30_000;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** What a message means. The hub answers a question with a message of the same kind and topic. */
  enum Kind {
    /** A worker's first message: its name, and its standing. */
    JOIN,
    POST,
    /** A post on a topic that will not wait long for the others. */
    URGENT_POST,
    /** Asks for all workers' posts on a topic, as a JSON list. */
    COLLECT,
    /** A post with a line for each key: the key, a space, and JSON. */
    POST_BY_KEY,
    /** Asks for what was posted under the keys that its lines name, as a JSON list. */
    COLLECT_BY_KEY,
    /** Asks for the hub's time. */
    TIME,
    /** A worker's record, and its last message. */
    RECORD,
    /** From the hub: the run has failed, and why. */
    FAILED
  }

  @SuppressWarnings("ArrayRecordComponent") // Sent, and never compared.
  record Message(Kind kind, String topic, byte[] body) {
    Message(Kind kind, String topic, String text) {
      this(kind, topic, text.getBytes(UTF_8));
    }

    String text() {
      return new String(body, UTF_8);
    }
  }

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;

  Channel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(SILENCE_MILLIS);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  synchronized void greet(Hash token) throws IOException {
    out.write(token.toBytes());
    out.flush();
  }

  /** Whether the other side greets with this token, which shows that it has the same kit. */
  boolean isGreetedWith(Hash token) throws IOException {
    socket.setSoTimeout(GREETING_MILLIS);
    byte[] greeting = in.readNBytes(Hash.BYTES);
    socket.setSoTimeout(SILENCE_MILLIS);
    return MessageDigest.isEqual(greeting, token.toBytes());
  }

  synchronized void send(Message message) throws IOException {
    out.write(KINDS.indexOf(message.kind));
    out.writeUTF(message.topic);
    out.writeInt(message.body.length);
    out.write(message.body);
    out.flush();
  }

  /** Says why, and waits for the other side to hang up: closing first could lose the reason. */
  void refuse(String reason) throws IOException {
    send(new Message(Kind.FAILED, "", reason));
    in.transferTo(OutputStream.nullOutputStream());
  }

  Message receive() throws IOException {
    int kind = in.readUnsignedByte();
    String topic = in.readUTF();
    int length = in.readInt();
    byte[] body = in.readNBytes(Math.max(0, length));
    if (kind >= KINDS.size() || body.length != length) {
      throw new ProtocolException("a message is malformed or cut short");
    }
    return new Message(KINDS.get(kind), topic, body);
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException alreadyBroken) {
      // The descriptor is freed all the same.
    }
  }
}
