package org.blindrelay.app.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.blindrelay.format.BlindrelayException;

/**
 * Serves pages and an API on 127.0.0.1. No route is reached except through the {@link Guard}.
 * Callers come through a {@link Door}, behind which the JDK's server has a port of its own.
 */
@DesktopOnly
public final class LocalServer implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";
  static final int MAX_CONNECTIONS = 256;
  private static final int MAX_REQUEST_SECONDS = 300;

  static {
    // The JDK's server takes these settings in no other way, and reads them once.
    Map.of(
            "sun.net.httpserver.nodelay",
            true,
            "sun.net.httpserver.maxReqTime",
            MAX_REQUEST_SECONDS,
            // A browser shows no refusal unless the body that it was sending is read.
            "sun.net.httpserver.drainAmount",
            4 * Call.MAX_JSON_BYTES,
            "jdk.httpserver.maxConnections",
            MAX_CONNECTIONS)
        .forEach((name, value) -> System.getProperties().putIfAbsent(name, value.toString()));
  }

  private final ServerSocketChannel listener;
  private final Door door;
  private final Map<SocketAddress, AtomicBoolean> ends = new ConcurrentHashMap<>();
  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Credentials credentials;
  private final Guard guard;

  /**
   * Takes a port, or any free one for 0, but answers only after {@link #start}.
   *
   * @param key a secret; pages that are open carry on with the next server that has it and the port
   */
  public LocalServer(int port, String key) {
    try {
      InetAddress loopback = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
      listener = ServerSocketChannel.open();
      try {
        listener.bind(new InetSocketAddress(loopback, port), MAX_CONNECTIONS);
        server = HttpServer.create(new InetSocketAddress(loopback, 0), MAX_CONNECTIONS);
      } catch (IOException e) {
        listener.close();
        throw e;
      }
    } catch (IOException e) {
      throw new BlindrelayException(
          "cannot listen on port " + port + " (" + e.getMessage() + "); choose another", e);
    }
    door = behind(listener);
    credentials = new Credentials(key, port());
    guard = new Guard(LOOPBACK + ":" + port(), credentials);
  }

  public void start(Pages pages, Routes routes) {
    server.createContext("/", exchange -> handle(exchange, pages, routes));
    server.setExecutor(threads);
    server.start();
  }

  public int port() {
    return listener.socket().getLocalPort();
  }

  /** The origin, with no slash after it. */
  public String url() {
    return url(port());
  }

  public static String url(int port) {
    return "http://" + LOOPBACK + ":" + port;
  }

  Door behind(ServerSocketChannel entrance) {
    return new Door(entrance, server.getAddress(), ends);
  }

  public String token() {
    return credentials.token;
  }

  /** An address that lets a browser in. Browsers do not send the part that holds the token. */
  public String link() {
    return url() + "/#token=" + token();
  }

  /** Cuts every connection. A call that is running goes on to its end. */
  @Override
  public void close() {
    door.close();
    server.stop(0);
    threads.shutdown();
  }

  /**
   * The JDK's server forgets a broken connection only if the handler throws an exception. {@link
   * HttpExchange#close} would swallow that, and the connection would count for ever.
   */
  private void handle(HttpExchange exchange, Pages pages, Routes routes) throws IOException {
    try {
      JdkExchange shared = new JdkExchange(exchange);
      // If this throws, the server drops the connection, without the mark that ends a body.
      Failure.answerOrRefuse(shared, () -> answer(shared, pages, routes));
      exchange.getResponseBody().flush();
      exchange.getRequestBody().close();
      exchange.getResponseBody().close();
    } catch (Error e) {
      throw new IOException(e);
    }
  }

  private void answer(JdkExchange exchange, Pages pages, Routes routes) throws IOException {
    Headers request = exchange.http().getRequestHeaders();
    String path = exchange.target().getRawPath();
    guard.requireOurHost(request);
    if (!path.startsWith("/v1/")) {
      pages.serve(exchange, path);
      return;
    }
    guard.requireOurOrigin(request);
    if (path.equals("/v1/hello")) {
      String nonce = new Call(exchange, Map.of()).parameters("nonce").requiredText("nonce");
      Replies.sendJson(exchange, 200, credentials.hello(nonce));
      return;
    }
    guard.requireToken(request);
    if (path.equals("/v1/key") && exchange.method().equals("GET")) {
      Replies.sendJson(exchange, 200, Map.of("key", credentials.key));
      return;
    }
    AtomicBoolean end = ends.get(exchange.http().getRemoteAddress());
    routes.dispatch(exchange, path, end == null || end.get());
  }
}
