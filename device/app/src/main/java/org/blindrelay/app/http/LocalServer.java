package org.blindrelay.app.http;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.blindrelay.format.BlindrelayException;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.*;
import org.eclipse.jetty.unixdomain.server.UnixDomainServerConnector;
import org.eclipse.jetty.util.Callback;

/**
 * Serves pages and an API on 127.0.0.1. No route is reached except through the {@link Guard}.
 * Callers come through a {@link Door}, behind which the JDK's server has a port of its own.
 */
@DesktopOnly
public final class LocalServer implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";
  static final int MAX_CONNECTIONS = 256;
  private static final int MAX_REQUEST_SECONDS = 300;

  private final Server server = new Server();
  private final ServerConnector connector = new ServerConnector(server, 1, 1, http());
  private final Credentials credentials;
  private final Guard guard;

  /**
   * Takes a port, or any free one for 0, but answers only after {@link #start}.
   *
   * @param key a secret; pages that are open carry on with the next server that has it and the port
   */
  public LocalServer(int port, String key) {
    try {
      connector.setHost(LOOPBACK);
      connector.setPort(port);
      connector.setAcceptQueueSize(MAX_CONNECTIONS);
      connector.setIdleTimeout(MAX_REQUEST_SECONDS * 1000L);
      connector.open();
    } catch (IOException e) {
      throw new BlindrelayException(
          "cannot listen on port " + port + " (" + e.getMessage() + "); choose another", e);
    }
    server.addConnector(connector);
    server.addBean(new NetworkConnectionLimit(MAX_CONNECTIONS, server));
    credentials = new Credentials(key, port());
    guard = new Guard(LOOPBACK + ":" + port(), credentials);
  }

  public void start(Pages pages, Routes routes) {
    server.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback done) {
            JettyExchange exchange = new JettyExchange(request, response);
            try {
              Failure.answerOrRefuse(exchange, () -> answer(exchange, pages, routes));
              exchange.responseBody().close();
              done.succeeded();
            } catch (IOException | RuntimeException | Error e) {
              done.failed(e);
            }
            return true;
          }
        });
    try {
      server.start();
    } catch (Exception e) {
      throw new BlindrelayException("cannot start the server: " + e, e);
    }
  }

  /** Names may have any character. */
  private static HttpConnectionFactory http() {
    HttpConfiguration settings = new HttpConfiguration();
    settings.setUriCompliance(UriCompliance.UNSAFE);
    settings.setSendServerVersion(false);
    return new HttpConnectionFactory(settings);
  }

  public int port() {
    return connector.getLocalPort();
  }

  /** The origin, with no slash after it. */
  public String url() {
    return url(port());
  }

  public static String url(int port) {
    return "http://" + LOOPBACK + ":" + port;
  }

  void alsoListenOn(Path socket) throws Exception {
    UnixDomainServerConnector unix = new UnixDomainServerConnector(server, 1, 1, http());
    unix.setUnixDomainPath(socket);
    unix.setIdleTimeout(MAX_REQUEST_SECONDS * 1000L);
    server.addConnector(unix);
    server.manage(unix);
    unix.start();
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
    try {
      server.stop();
      connector.close();
    } catch (Exception e) {
      throw new BlindrelayException("cannot stop the server: " + e, e);
    }
  }

  private void answer(Exchange exchange, Pages pages, Routes routes) throws IOException {
    String path = exchange.target().getRawPath();
    guard.requireOurHost(exchange);
    if (!path.startsWith("/v1/")) {
      pages.serve(exchange, path);
      return;
    }
    guard.requireOurOrigin(exchange);
    if (path.equals("/v1/hello")) {
      String nonce = new Call(exchange, Map.of()).parameters("nonce").requiredText("nonce");
      Replies.sendJson(exchange, 200, credentials.hello(nonce));
      return;
    }
    guard.requireToken(exchange);
    if (path.equals("/v1/key") && exchange.method().equals("GET")) {
      Replies.sendJson(exchange, 200, Map.of("key", credentials.key));
      return;
    }
    routes.dispatch(exchange, path, false);
  }
}
