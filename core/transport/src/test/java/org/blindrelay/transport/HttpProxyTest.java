package org.blindrelay.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Authenticator;
import java.net.PasswordAuthentication;
import java.net.Socket;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a device makes of a proxy's answers. No socket here is ever connected. */
class HttpProxyTest {
  private static final String NEEDS_LOGIN = "HTTP/1.1 407 Who is that\r\n\r\n";

  private final ByteArrayOutputStream requests = new ByteArrayOutputStream();

  @AfterEach
  void forgetLogin() {
    Authenticator.setDefault(null);
  }

  /** Each connection gets the next answer. */
  private Socket tunnel(String... answers) throws IOException {
    Iterator<String> next = List.of(answers).iterator();
    return new HttpProxy(Addresses.parse("bridge:3128"), null)
        .tunnel(Addresses.parse("[2001:db8::1]:7400"), () -> answering(next.next()));
  }

  private Socket answering(String answer) {
    InputStream in = new ByteArrayInputStream(answer.getBytes(US_ASCII));
    return new Socket() {
      @Override
      public InputStream getInputStream() {
        return in;
      }

      @Override
      public OutputStream getOutputStream() {
        return requests;
      }
    };
  }

  @Test
  void whatFollowsTheAnswerIsLeftForTls() throws IOException {
    Socket socket = tunnel("HTTP/1.0 200 OK\r\nVia: bridge\r\n\r\nTLS");

    assertThat(socket.getInputStream()).hasContent("TLS");
    assertThat(requests.toString(US_ASCII)).startsWith("CONNECT [2001:db8::1]:7400 HTTP/1.1\r\n");
  }

  @Test
  void theApplicationIsAskedForALoginOnce() throws IOException {
    assertThatThrownBy(() -> tunnel(NEEDS_LOGIN)).hasMessageContaining("needs a login");
    Authenticator.setDefault(
        new Authenticator() {
          @Override
          protected PasswordAuthentication getPasswordAuthentication() {
            return new PasswordAuthentication("a", new char[] {'b'});
          }
        });

    tunnel(NEEDS_LOGIN, "HTTP/1.1 200 OK\r\n\r\n");

    assertThat(requests.toString(US_ASCII)).contains("Proxy-Authorization: Basic YTpi\r\n");
    assertThatThrownBy(() -> tunnel(NEEDS_LOGIN, NEEDS_LOGIN))
        .hasMessageContaining("refused the login");
  }

  @Test
  void anyOtherAnswerIsExplained() {
    assertThatThrownBy(() -> tunnel("HTTP/1.1 403 Forbidden\r\n\r\n"))
        .hasMessageContainingAll("bridge:3128 answered 403", "allow CONNECT to that port");
    assertThatThrownBy(() -> tunnel("SSH-2.0\r\n\r\n")).hasMessageContaining("not HTTP");
    assertThatThrownBy(() -> tunnel("HTTP/1.1 200")).hasMessageContaining("closed");
    assertThatThrownBy(() -> tunnel("x".repeat(20_000))).hasMessageContaining("too long");
  }
}
