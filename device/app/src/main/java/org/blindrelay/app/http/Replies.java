package org.blindrelay.app.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import com.google.protobuf.ByteString;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.time.Instant;
import java.util.Locale;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/**
 * Writes responses. Records become objects with snake_case keys, and constants lower-case words.
 */
public final class Replies {
  static final String JSON = "application/json";

  private static final int MAX_WRITE_BYTES = 16 << 10;
  private static final JsonSerializer<Object> AS_TEXT =
      (value, type, context) -> new JsonPrimitive(value.toString());
  private static final JsonSerializer<Enum<?>> AS_WORD =
      (value, type, context) -> new JsonPrimitive(word(value));
  private static final Gson GSON =
      new GsonBuilder()
          .serializeNulls()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .registerTypeAdapter(Hash.class, AS_TEXT)
          .registerTypeAdapter(PublicKey.class, AS_TEXT)
          .registerTypeAdapter(Instant.class, AS_TEXT)
          .registerTypeHierarchyAdapter(Enum.class, AS_WORD)
          .disableHtmlEscaping()
          .create();

  private Replies() {}

  /** One line of JSON. */
  public static String json(Object value) {
    return GSON.toJson(value);
  }

  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  static void sendJson(Exchange exchange, int status, Object value) throws IOException {
    send(exchange, status, JSON, line(value));
  }

  /** It is gathered in pieces, since copying a long one as it grew took longer than printing it. */
  static ByteString line(Object value) throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    try (Writer text = new BufferedWriter(new OutputStreamWriter(bytes, UTF_8))) {
      GSON.toJson(value, text);
      text.write('\n');
    }
    return bytes.toByteString();
  }

  /** The server keeps a buffer of twice a connection's longest write. */
  static void write(OutputStream out, byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; done += MAX_WRITE_BYTES) {
      out.write(bytes, offset + done, Math.min(MAX_WRITE_BYTES, length - done));
    }
  }

  static void send(Exchange exchange, int status, String type, ByteString body) throws IOException {
    exchange.setResponseHeader("Content-Type", type + "; charset=utf-8");
    if (exchange.method().equals("HEAD")) {
      exchange.requestBody().close(); // The next call would swallow a failure of this.
      exchange.respond(status, -1);
    } else {
      exchange.respond(status, body.size());
      InputStream in = body.newInput();
      byte[] piece = new byte[Math.min(MAX_WRITE_BYTES, body.size())];
      for (int count = in.read(piece); count > 0; count = in.read(piece)) {
        exchange.responseBody().write(piece, 0, count);
      }
    }
  }
}
