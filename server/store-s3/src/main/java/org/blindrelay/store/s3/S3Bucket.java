package org.blindrelay.store.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.blindrelay.host.Bucket;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * A bucket behind the AWS SDK. Requests block only threads of its own, so a store that hangs holds
 * up neither the node nor the other bucket. The SDK is loaded there too, at the first request.
 */
public final class S3Bucket implements Bucket, AutoCloseable {
  private static final int THREADS = 16;
  private static final int MAX_QUEUED = 256;
  private static final int MAX_KEYS = 64_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final S3Address address;
  private final Duration timeout;
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUED),
          task -> {
            Thread thread = new Thread(task, "bucket");
            thread.setDaemon(true);
            return thread;
          });
  private @Nullable S3Client client;

  public S3Bucket(S3Address address) {
    this(address, TIMEOUT);
  }

  S3Bucket(S3Address address, Duration timeout) {
    this.address = address;
    this.timeout = timeout;
    threads.allowCoreThreadTimeOut(true);
  }

  @Override
  public String name() {
    return address.toString();
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(String key, int maxBytes) {
    return call(
        s3 -> {
          try {
            return Optional.of(
                s3.getObject(
                    request -> request.bucket(address.bucket()).key(key),
                    (response, body) -> read(body, response.contentLength(), maxBytes)));
          } catch (NoSuchKeyException e) {
            return Optional.empty();
          }
        });
  }

  /** The JDK's client ends a body without an error when its connection closes. */
  private static byte[] read(InputStream body, @Nullable Long length, int maxBytes)
      throws IOException {
    byte[] bytes = body.readNBytes(maxBytes);
    if (length != null && bytes.length < Math.min(length, maxBytes)) {
      throw new IOException("the reply ended after " + bytes.length + " of " + length + " bytes");
    }
    return bytes;
  }

  @Override
  public CompletableFuture<List<String>> list(String prefix) {
    return call(s3 -> listAll(s3, prefix));
  }

  /** Pages may be short or empty. A part of a listing never passes for the whole. */
  private List<String> listAll(S3Client s3, String prefix) {
    long deadline = System.nanoTime() + timeout.toNanos();
    List<String> keys = new ArrayList<>();
    for (ListObjectsV2Response page :
        s3.listObjectsV2Paginator(request -> request.bucket(address.bucket()).prefix(prefix))) {
      page.contents().forEach(object -> keys.add(object.key()));
      if (keys.size() > MAX_KEYS || System.nanoTime() - deadline > 0) {
        throw new IllegalStateException("the listing of " + prefix + " does not end");
      }
    }
    return keys;
  }

  @Override
  public CompletableFuture<?> put(String key, byte[] bytes) {
    return call(
        s3 ->
            s3.putObject(
                request -> request.bucket(address.bucket()).key(key),
                RequestBody.fromContentProvider(
                    () -> new ByteArrayInputStream(bytes),
                    bytes.length,
                    "application/octet-stream")));
  }

  @Override
  public CompletableFuture<?> delete(String key) {
    return call(s3 -> s3.deleteObject(request -> request.bucket(address.bucket()).key(key)));
  }

  int busyThreads() {
    return threads.getActiveCount();
  }

  /** The timeout includes the wait for a thread, and a request that is past it is not sent. */
  private <T> CompletableFuture<T> call(Function<S3Client, T> request) {
    try {
      return CompletableFuture.supplyAsync(() -> request.apply(client()), threads)
          .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(new IllegalStateException("too many requests wait"));
    }
  }

  /**
   * Every setting is given, so that no profile, variable, proxy or metadata service is consulted.
   * The SDK's own checksums are off, since many stores reject them and the caller reads all back.
   */
  private synchronized S3Client client() {
    if (client == null) {
      SSLSocketFactory tls = new AbortableSockets(HttpsURLConnection.getDefaultSSLSocketFactory());
      client =
          S3Client.builder()
              .endpointOverride(address.endpoint())
              .region(Region.of(address.region()))
              .credentialsProvider(
                  StaticCredentialsProvider.create(
                      AwsBasicCredentials.create(address.accessKey(), address.secretKey())))
              .defaultsMode(DefaultsMode.LEGACY)
              .dualstackEnabled(false)
              .fipsEnabled(false)
              .disableS3ExpressSessionAuth(true)
              .serviceConfiguration(
                  s3 -> s3.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .httpClient(UrlConnectionHttpClient.create(uri -> connect(uri, tls)))
              .overrideConfiguration(
                  calls ->
                      calls
                          .defaultProfileFile(ProfileFile.aggregator().build())
                          .retryStrategy(
                              AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                  .maxAttempts(2)
                                  .build())
                          .apiCallTimeout(timeout))
              .build();
    }
    return client;
  }

  /** The SDK's own connections would follow the JVM's proxy settings, whatever it is told. */
  private HttpURLConnection connect(URI uri, SSLSocketFactory tls) {
    try {
      HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout((int) timeout.toMillis());
      connection.setReadTimeout((int) timeout.toMillis());
      if (connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(tls);
      }
      return connection;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
    if (client != null) {
      client.close();
    }
  }
}
