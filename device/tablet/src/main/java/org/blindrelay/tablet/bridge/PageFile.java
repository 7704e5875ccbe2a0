package org.blindrelay.tablet.bridge;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.app.http.Exchange;
import org.blindrelay.app.http.InProcess;
import org.blindrelay.app.http.Pages;
import org.jspecify.annotations.Nullable;

/** A page, script or style sheet, with the headers that the desktop's server would give it. */
public final class PageFile implements Exchange {
  private static final Pages PAGES =
      new Pages(List.of("/org/blindrelay/tablet/web", Pages.APP), List.of(), List.of());

  private final String path;
  private final Map<String, String> headers = new HashMap<>();
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private int status;

  private PageFile(String path) {
    this.path = path;
  }

  /** This module's files take the place of the desktop's. */
  public static PageFile read(String path) {
    PageFile file = new PageFile(path);
    try {
      InProcess.serve(file, PAGES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return file;
  }

  public int status() {
    return status;
  }

  public Map<String, String> headers() {
    return headers;
  }

  public byte[] bytes() {
    return body.toByteArray();
  }

  @Override
  public String method() {
    return "GET";
  }

  @Override
  public URI target() {
    return URI.create(path);
  }

  @Override
  public @Nullable String requestHeader(String name) {
    return null;
  }

  @Override
  public InputStream requestBody() {
    return new ByteArrayInputStream(new byte[0]);
  }

  @Override
  public void setResponseHeader(String name, String value) {
    headers.put(name, value);
  }

  @Override
  public void respond(int itsStatus, long length) {
    status = itsStatus;
  }

  @Override
  public boolean hasResponded() {
    return status != 0;
  }

  @Override
  public OutputStream responseBody() {
    return body;
  }
}
