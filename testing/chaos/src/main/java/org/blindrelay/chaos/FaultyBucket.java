package org.blindrelay.chaos;

import com.google.gson.JsonObject;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.blindrelay.chaos.load.Waiting;
import org.jspecify.annotations.Nullable;

/** As much of S3 as a node uses, in memory and on loopback, with the faults of a bad store. */
public final class FaultyBucket implements AutoCloseable {
  enum Fault {
    DOWN,
    HANGS,
    FULL,
    WRONG_BYTES,
    DROPS_WRITES,
    LOSES_ALL
  }

  private static final String NAME = "chaos";
  private static final Pattern PREFIX = Pattern.compile("prefix=([^&]*)");

  /** By path. */
  final Map<String, byte[]> objects = new ConcurrentHashMap<>();

  volatile @Nullable Fault fault;

  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  public FaultyBucket() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serve);
    server.setExecutor(threads);
    server.start();
  }

  public void put(String key, byte[] bytes) {
    objects.put("/" + NAME + "/" + key, bytes);
  }

  /** Its entry in a node's settings. */
  public JsonObject settings() {
    JsonObject json = new JsonObject();
    json.addProperty("endpoint", "http://127.0.0.1:" + server.getAddress().getPort());
    for (String key : new String[] {"region", "bucket", "access_key", "secret_key"}) {
      json.addProperty(key, NAME);
    }
    return json;
  }

  private void serve(HttpExchange request) throws IOException {
    try (request) {
      byte[] body = request.getRequestBody().readAllBytes();
      Waiting.until(Duration.ofMinutes(1), () -> fault != Fault.HANGS);
      String path = request.getRequestURI().getPath();
      String method = request.getRequestMethod();
      Matcher prefix = PREFIX.matcher(String.valueOf(request.getRequestURI().getQuery()));
      Fault now = fault;
      if (now == Fault.DOWN) {
        refuse(request, 503, "ServiceUnavailable");
      } else if (prefix.find()) {
        list(request, path.replaceFirst("/?$", "/"), prefix.group(1));
      } else if (method.equals("GET")) {
        get(request, objects.get(path), now == Fault.WRONG_BYTES);
      } else if (method.equals("DELETE")) {
        objects.remove(path);
        request.sendResponseHeaders(204, -1);
      } else if (now == Fault.FULL) {
        refuse(request, 507, "StorageFull");
      } else {
        if (now != Fault.DROPS_WRITES) {
          objects.put(path, body);
        }
        request.sendResponseHeaders(200, -1);
      }
    }
  }

  private void list(HttpExchange request, String bucket, String prefix) throws IOException {
    String listing =
        objects.keySet().stream()
            .filter(path -> path.startsWith(bucket + prefix))
            .map(path -> "<Contents><Key>" + path.substring(bucket.length()) + "</Key></Contents>")
            .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"));
    send(request, 200, listing.getBytes(StandardCharsets.UTF_8));
  }

  private static void get(HttpExchange request, byte @Nullable [] stored, boolean spoils)
      throws IOException {
    if (stored == null) {
      refuse(request, 404, "NoSuchKey");
      return;
    }
    byte[] sent = stored.clone();
    if (spoils) {
      sent[sent.length / 2] ^= 1;
    }
    send(request, 200, sent);
  }

  private static void refuse(HttpExchange request, int status, String code) throws IOException {
    String error = "<Error><Code>" + code + "</Code></Error>";
    send(request, status, error.getBytes(StandardCharsets.UTF_8));
  }

  private static void send(HttpExchange request, int status, byte[] body) throws IOException {
    request.sendResponseHeaders(status, body.length);
    request.getResponseBody().write(body);
  }

  @Override
  public void close() {
    fault = null;
    server.stop(0);
    threads.shutdown();
  }
}
