package org.blindrelay.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.transport.Addresses;

/** Serves pages of text over plain HTTP, by their paths. */
final class MetricsServer implements AutoCloseable {
  private static final int THREADS = 4;
  private static final String MAX_CONNECTIONS = "64";
  private static final String MAX_EXCHANGE_SECONDS = "10";

  record Page(int status, String text) {}

  private final HttpServer server;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(THREADS, task -> new Thread(task, "monitor"));

  /** {@code remedy} says what to do if the address cannot be had. */
  MetricsServer(String address, String remedy, Function<String, Page> pages) {
    System.setProperty("jdk.httpserver.maxConnections", MAX_CONNECTIONS);
    System.setProperty("sun.net.httpserver.maxReqTime", MAX_EXCHANGE_SECONDS);
    System.setProperty("sun.net.httpserver.maxRspTime", MAX_EXCHANGE_SECONDS);
    try {
      server = HttpServer.create(Addresses.resolve(address), 0);
    } catch (IOException e) {
      throw new BlindrelayException(
          "cannot serve metrics on " + address + " (" + e + "); " + remedy, e);
    }
    server.createContext("/", exchange -> answer(exchange, pages));
    server.setExecutor(threads);
    server.start();
  }

  private static void answer(HttpExchange exchange, Function<String, Page> pages)
      throws IOException {
    try (exchange) {
      Page page = pages.apply(exchange.getRequestURI().getPath());
      byte[] body = page.text.getBytes(UTF_8);
      boolean headOnly = exchange.getRequestMethod().equals("HEAD");
      exchange.getResponseHeaders().set("Content-Type", Exposition.CONTENT_TYPE);
      exchange.sendResponseHeaders(page.status, headOnly ? -1 : body.length);
      if (!headOnly) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
