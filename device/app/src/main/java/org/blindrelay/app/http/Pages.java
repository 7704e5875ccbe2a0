package org.blindrelay.app.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.app.http.HttpError.Code;

/**
 * A web app's files, from the class path. They hold no secret, so they need no token.
 *
 * @param folders where to look, in order
 * @param parents the origins that may show these pages in a frame
 * @param frames the origins that these pages may show in frames
 */
public record Pages(List<String> folders, List<String> parents, List<String> frames) {
  /** The folder of the inspector's app. */
  public static final String APP = "/org/blindrelay/app/web";

  private static final Pattern FILE = Pattern.compile("(?:/[a-z-]+){1,3}\\.(html|js|css|svg)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

  void serve(Exchange exchange, String path) throws IOException {
    Matcher file = FILE.matcher(path.equals("/") ? "/index.html" : path);
    if (file.matches() && exchange.method().equals("GET")) {
      for (String folder : folders) {
        try (InputStream in = Pages.class.getResourceAsStream(folder + file.group())) {
          if (in != null) {
            Policies.markAsPage(exchange, parents, frames);
            String type = Objects.requireNonNull(TYPES.get(file.group(1)));
            Replies.send(exchange, 200, type, ByteString.readFrom(in));
            return;
          }
        }
      }
    }
    throw new HttpError(Code.NOT_FOUND, "there is no such page; the API is under /v1/");
  }
}
