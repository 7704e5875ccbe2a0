package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;

/** A program that calls the API, knowing only what the app's folder tells it. */
public final class Caller {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  final URI url;
  final String header;

  public Caller(Path folder) {
    try {
      url = URI.create(Files.readString(folder.resolve("url")).strip());
      header = Files.readString(folder.resolve("header")).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  <T> HttpResponse<T> send(String method, String path, BodyPublisher body, BodyHandler<T> answer) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
    try {
      return HTTP.send(request.headers(header.split(": ", 2)).method(method, body).build(), answer);
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** Sends JSON in which single quotes stand for double ones. */
  HttpResponse<String> send(String method, String path, String json) {
    BodyPublisher body = BodyPublishers.ofString(json.replace('\'', '"'));
    return send(method, path, body, BodyHandlers.ofString());
  }

  public JsonObject ok(String method, String path, String json) {
    HttpResponse<String> response = send(method, path, json);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonParser.parseString(response.body()).getAsJsonObject();
  }

  public JsonObject get(String path) {
    return ok("GET", path, "");
  }

  void fails(int status, String method, String path, String json, String words) {
    HttpResponse<String> response = send(method, path, json);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    JsonObject failure = JsonParser.parseString(response.body()).getAsJsonObject();
    assertThat(failure.get("message").getAsString()).contains(words);
  }
}
