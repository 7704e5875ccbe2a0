package org.blindrelay.app.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UnsupportedEncodingException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.blindrelay.app.http.HttpError.Code;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/** One request that has been let in. Whatever it reads is bounded. */
public final class Call {
  public static final int MAX_JSON_BYTES = 4 << 20;

  private final Exchange exchange;
  private final Map<String, String> names;
  private byte @Nullable [] received;

  private boolean mayOmitLength;

  Call(Exchange exchange, Map<String, String> names) {
    this.exchange = exchange;
    this.names = names;
  }

  /** The part of the path that stands where the route has <code>{name}</code>. */
  public String name(String name) {
    return decode(Objects.requireNonNull(names.get(name)).replace("+", "%2B"));
  }

  /** The query string, which may have only these keys. */
  public Fields parameters(String... keys) {
    JsonObject given = new JsonObject();
    String query = exchange.target().getRawQuery();
    if (query != null && !query.isEmpty()) {
      for (String pair : query.split("&", -1)) {
        String[] sides = pair.split("=", 2);
        given.addProperty(decode(sides[0]), sides.length == 2 ? decode(sides[1]) : "");
      }
    }
    return new Fields(given, keys);
  }

  /** The body, which may have only these keys. An empty one has none. */
  public Fields fields(String... keys) throws IOException {
    return fields(MAX_JSON_BYTES, keys);
  }

  /** The same with another limit, for a load whose body is read in its turn. */
  public Fields fields(long maxBytes, String... keys) throws IOException {
    String text = text(maxBytes);
    return new Fields(text.isEmpty() ? new JsonObject() : Json.parse(text), keys);
  }

  public JsonElement json() throws IOException {
    return Json.parse(text(MAX_JSON_BYTES));
  }

  /** The body. One that says it is longer is refused at once, and any other when it proves so. */
  public InputStream body(long maxBytes) {
    requireLength();
    return bounded(maxBytes);
  }

  /** For a call that could write nothing else if it had a body. Returns this. */
  public Call mayOmitLength() {
    mayOmitLength = true;
    return this;
  }

  /** For a request that may be cut off. Only the arrival of its body can show that it is whole. */
  void requireBody() {
    if (declaredLength().orElse(0L) == 0 && !isChunked()) {
      throw HttpError.badRequest(
          "the request may have been cut off among its headers; send it again");
    }
  }

  private boolean isChunked() {
    return exchange.requestHeader("Transfer-Encoding") != null;
  }

  /** The JDK's server takes a request that is cut off among its headers for one without a body. */
  private void requireLength() {
    if (!mayOmitLength && declaredLength().isEmpty() && !isChunked()) {
      throw HttpError.badRequest(
          "the request has no Content-Length, and may have been cut off; send one, even if it is 0");
    }
  }

  private InputStream bounded(long maxBytes) {
    if (declaredLength().orElse(0L) > maxBytes) {
      throw tooLarge(maxBytes);
    }
    InputStream in = received == null ? exchange.requestBody() : new ByteArrayInputStream(received);
    return new InputStream() {
      private long count;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
      }

      @Override
      public int read(byte[] into, int at, int wanted) throws IOException {
        int length = in.read(into, at, wanted);
        count += Math.max(length, 0);
        if (count > maxBytes) {
          throw tooLarge(maxBytes);
        }
        return length;
      }
    };
  }

  private Optional<Long> declaredLength() {
    return Optional.ofNullable(exchange.requestHeader("Content-Length")).map(Long::parseLong);
  }

  /** Reads a JSON body ahead of its use, once there is room. Close the result after that use. */
  Budget.Share receive() throws IOException {
    InputStream in = bounded(MAX_JSON_BYTES);
    byte[] start = readUpTo(in, Load.SMALL_BYTES);
    long rest =
        start.length < Load.SMALL_BYTES ? 0 : declaredLength().orElse((long) MAX_JSON_BYTES);
    Budget.Share room = Load.BODIES.take(rest);
    try {
      received = readAll(new SequenceInputStream(new ByteArrayInputStream(start), in));
      return room;
    } catch (IOException | RuntimeException | Error e) {
      room.close();
      throw e;
    }
  }

  void dropBody() {
    received = null;
  }

  /**
   * A response of unknown length, which starts at the first write: until then a failure is still
   * reported as an error. A later one cuts the connection, so that no part passes for the whole.
   */
  public OutputStream stream(Map<String, String> headers) {
    return new OutputStream() {
      @Override
      public void write(int b) throws IOException {
        started().write(b);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        Replies.write(started(), bytes, offset, length);
      }

      @Override
      public void flush() throws IOException {
        started().flush();
      }

      private OutputStream started() throws IOException {
        if (!exchange.hasResponded()) {
          headers.forEach(exchange::setResponseHeader);
          exchange.respond(200, 0);
        }
        return exchange.responseBody();
      }
    };
  }

  /** A {@link #stream} that a browser saves, and never runs as a page. */
  public OutputStream download() {
    return stream(
        Map.of("Content-Type", "application/octet-stream", "Content-Disposition", "attachment"));
  }

  private String text(long maxBytes) throws IOException {
    requireLength();
    return utf8(received != null ? received : readAll(bounded(maxBytes)));
  }

  /** The server has checked the escapes, and gives each other byte as one character. */
  private static String decode(String escaped) {
    try {
      return utf8(URLDecoder.decode(escaped, ISO_8859_1.name()).getBytes(ISO_8859_1));
    } catch (UnsupportedEncodingException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] readAll(InputStream in) throws IOException {
    return ByteString.readFrom(in).toByteArray();
  }

  /** Android has {@code readNBytes} only from version 13. */
  public static byte[] readUpTo(InputStream in, int limit) throws IOException {
    byte[] bytes = new byte[limit];
    int length = 0;
    for (int count; length < limit && (count = in.read(bytes, length, limit - length)) >= 0; ) {
      length += count;
    }
    return Arrays.copyOf(bytes, length);
  }

  private static String utf8(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw HttpError.badRequest("the request is not valid UTF-8; encode it as that");
    }
  }

  private static HttpError tooLarge(long maxBytes) {
    return new HttpError(
        Code.TOO_LARGE, "this body may have " + maxBytes + " bytes at most; nothing was written");
  }
}
