package org.blindrelay.app.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** An exchange of Jetty's. */
@DesktopOnly
final class JettyExchange implements Exchange {
  private final Request request;
  private final Response response;
  private final InputStream in;
  private final OutputStream out;
  private boolean hasResponded;

  JettyExchange(Request request, Response response) {
    this.request = request;
    this.response = response;
    this.in = Content.Source.asInputStream(request);
    this.out = Content.Sink.asOutputStream(response);
  }

  @Override
  public String method() {
    return request.getMethod();
  }

  @Override
  public URI target() {
    return URI.create(request.getHttpURI().getPathQuery());
  }

  @Override
  public @Nullable String requestHeader(String name) {
    return request.getHeaders().get(name);
  }

  @Override
  public InputStream requestBody() {
    return in;
  }

  @Override
  public void setResponseHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  @Override
  public void respond(int status, long length) throws IOException {
    hasResponded = true;
    response.setStatus(status);
    if (length > 0) {
      response.getHeaders().put(HttpHeader.CONTENT_LENGTH, length);
    }
  }

  @Override
  public boolean hasResponded() {
    return hasResponded;
  }

  @Override
  public OutputStream responseBody() {
    return out;
  }
}
