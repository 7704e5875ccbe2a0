package org.blindrelay.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What a real store cannot be made to do. {@code ColdTierTest} has the rest. */
@ParameterizedClass
@ValueSource(strings = {"http", "https"})
class S3BucketTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private static final String PASSWORD = "made up";
  private static final SSLSocketFactory USUAL = HttpsURLConnection.getDefaultSSLSocketFactory();

  private static SSLContext tls;

  private final String scheme;
  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile HttpHandler handler = request -> {};

  @BeforeAll
  static void trustANewCertificate(@TempDir Path dir) throws Exception {
    File file = dir.resolve("store.p12").toFile();
    List<String> keytool =
        new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    keytool.addAll(
        List.of("-genkeypair -keyalg EC -dname CN=store -ext san=ip:127.0.0.1".split(" ")));
    keytool.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
    assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file, PASSWORD.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, PASSWORD.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    HttpsURLConnection.setDefaultSSLSocketFactory(tls.getSocketFactory());
  }

  @AfterAll
  static void trustItNoMore() {
    HttpsURLConnection.setDefaultSSLSocketFactory(USUAL);
  }

  S3BucketTest(String scheme) throws IOException {
    this.scheme = scheme;
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        scheme.equals("https") ? HttpsServer.create(address, 0) : HttpServer.create(address, 0);
    if (server instanceof HttpsServer secure) {
      secure.setHttpsConfigurator(new HttpsConfigurator(tls));
    }
    server.createContext("/", request -> handler.handle(request));
    server.setExecutor(threads);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
    threads.shutdown();
  }

  private S3Bucket open(Duration timeout) {
    return open("127.0.0.1", timeout);
  }

  private S3Bucket open(String host, Duration timeout) {
    URI endpoint = URI.create(scheme + "://" + host + ":" + server.getAddress().getPort());
    return new S3Bucket(new S3Address(endpoint, "here", "photos", "key", "secret"), timeout);
  }

  private void answer(int status, String text) {
    handler =
        request -> {
          request.sendResponseHeaders(status, text.length());
          request.getResponseBody().write(text.getBytes(UTF_8));
          request.close();
        };
  }

  @Test
  void theProxyOfTheJvmIsNotUsed() {
    handler =
        request -> {
          // Only a proxy is asked for an absolute address.
          request.sendResponseHeaders(request.getRequestURI().isAbsolute() ? 403 : 204, -1);
          request.close();
        };
    Properties before = (Properties) System.getProperties().clone();
    System.setProperty(scheme + ".proxyHost", "127.0.0.1");
    System.setProperty(scheme + ".proxyPort", "" + server.getAddress().getPort());
    System.setProperty("http.nonProxyHosts", "");
    try (S3Bucket bucket = open(PATIENCE)) {
      assertThat(bucket.delete("pack")).succeedsWithin(PATIENCE);
    } finally {
      System.setProperties(before);
    }
  }

  @Test
  void aCertificateForAnotherNameIsRefused() {
    answer(200, "bytes");
    try (S3Bucket bucket = open("localhost", PATIENCE)) {
      assertThat(bucket.get("pack", 10).handle((bytes, error) -> error != null).join())
          .isEqualTo(scheme.equals("https"));
    }
  }

  @Test
  void aDownloadThatBreaksOffIsAFault() {
    handler =
        request -> {
          request.sendResponseHeaders(200, 1000);
          request.getResponseBody().write(new byte[500]);
          request.getResponseBody().flush();
          throw new IOException("this closes the connection");
        };
    try (S3Bucket bucket = open(PATIENCE)) {
      assertThat(bucket.get("pack", 5000)).failsWithin(PATIENCE);
    }
  }

  @Test
  void onlyAMissingKeyCountsAsAMissingObject() {
    try (S3Bucket bucket = open(PATIENCE)) {
      answer(404, "<Error><Code>NoSuchKey</Code></Error>");
      assertThat(bucket.get("pack", 10).join()).isEmpty();

      for (String other : List.of("<Error><Code>NoSuchBucket</Code></Error>", "a proxy's page")) {
        answer(404, other);
        assertThat(bucket.get("pack", 10)).failsWithin(PATIENCE);
      }
    }
  }

  @Test
  void aListingInShortPagesIsReadToItsEnd() {
    AtomicInteger pages = new AtomicInteger();
    handler =
        request -> {
          int page = pages.incrementAndGet();
          String more =
              "<IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken>";
          String text =
              "<ListBucketResult><Contents><Key>%d</Key></Contents>%s</ListBucketResult>"
                  .formatted(page, page < 66 ? more.formatted(page) : "");
          request.sendResponseHeaders(200, text.length());
          request.getResponseBody().write(text.getBytes(UTF_8));
          request.close();
        };
    try (S3Bucket bucket = open(PATIENCE)) {
      assertThat(bucket.list("").join()).hasSize(66);
    }
  }

  @Test
  void anObjectWithoutEndIsCutShort() {
    handler =
        request -> {
          request.sendResponseHeaders(200, 0);
          while (!threads.isShutdown()) {
            request.getResponseBody().write(new byte[1000]);
          }
        };
    try (S3Bucket bucket = open(PATIENCE)) {
      assertThat(bucket.get("pack", 5000).join().orElseThrow()).hasSize(5000);
    }
  }

  @Test
  void aStoreThatHangsFailsEveryRequestAndKeepsNoThread() {
    try (S3Bucket bucket = open(Duration.ofSeconds(2))) {
      byte[] pack = new byte[16 << 20];
      List<CompletableFuture<?>> requests =
          IntStream.range(0, 400)
              .<CompletableFuture<?>>mapToObj(
                  i -> i % 2 == 0 ? bucket.put("pack", pack) : bucket.get("pack", 10))
              .toList();
      assertThat(requests).allSatisfy(request -> assertThat(request).failsWithin(PATIENCE));

      long deadline = System.nanoTime() + PATIENCE.toNanos();
      while (bucket.busyThreads() > 0 && System.nanoTime() < deadline) {
        LockSupport.parkNanos(10_000_000);
      }
      assertThat(bucket.busyThreads()).isZero();
    }
  }
}
