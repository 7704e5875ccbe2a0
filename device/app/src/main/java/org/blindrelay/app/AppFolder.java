package org.blindrelay.app;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.app.http.Credentials;
import org.blindrelay.app.http.DesktopOnly;
import org.blindrelay.app.http.LocalServer;
import org.blindrelay.format.BlindrelayException;

/** The files through which a user's own programs find a server. Only that user can read them. */
@DesktopOnly
public final class AppFolder {
  private static final Pattern PAGE_PORT = Pattern.compile("(?m)^(\\d{1,5}) (\\S+)$");

  private final Path dir;

  public AppFolder(Path dir) {
    this.dir = dir.toAbsolutePath();
    try {
      Files.createDirectories(dir);
      Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  /** A page that leads a browser to the server, so that no token stands in its arguments. */
  public Path openingPage() {
    return dir.resolve("open.html");
  }

  public void announce(LocalServer server) {
    if (read("ports").isEmpty()) {
      writePagePorts(pagePorts()); // Earlier releases kept only the last port.
    }
    write("url", server.url());
    write("header", "Authorization: Bearer " + server.token());
    write(
        "open.html",
        "<!doctype html><meta http-equiv=\"refresh\" content=\"0; url=" + server.link() + "\">");
  }

  /** Removes the token, so that no script sends it, or its data, to the port's next owner. */
  void withdraw() {
    try {
      Files.deleteIfExists(dir.resolve("header"));
      Files.deleteIfExists(openingPage());
      if (!Files.isDirectory(socket())) {
        Files.deleteIfExists(socket());
      }
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  String key() {
    return read("key")
        .filter(key -> key.matches("[0-9a-f]{64}"))
        .orElseGet(() -> write("key", Credentials.newSecret()));
  }

  Path socket() {
    return dir.resolve("socket");
  }

  /** Whether an app is running from this folder. */
  public boolean isServed() {
    try (SocketChannel unused = SocketChannel.open(UnixDomainSocketAddress.of(socket()))) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Whether the user last chose to work offline. */
  boolean isOffline() {
    return read("offline").map(Boolean::parseBoolean).orElse(false);
  }

  void setOffline(boolean offline) {
    write("offline", String.valueOf(offline));
  }

  /** Whether the user last marked the link as metered. */
  boolean isMetered() {
    return read("metered").map(Boolean::parseBoolean).orElse(false);
  }

  void setMetered(boolean metered) {
    write("metered", String.valueOf(metered));
  }

  /** The port of the last run, or 0. */
  int lastPort() {
    return read("url")
        .filter(url -> url.matches("http://127\\.0\\.0\\.1:\\d{1,5}"))
        .map(url -> URI.create(url).getPort())
        .filter(port -> port <= 0xFFFF)
        .orElse(0);
  }

  /** The ports on which a page has been opened, each with a word that is new at every opening. */
  synchronized Map<Integer, String> pagePorts() {
    Map<Integer, String> ports = new LinkedHashMap<>();
    Matcher line = PAGE_PORT.matcher(read("ports").orElseGet(() -> lastPort() + " first"));
    while (line.find()) {
      ports.put(Integer.parseInt(line.group(1)), line.group(2));
    }
    ports.keySet().removeIf(port -> port == 0 || port > 0xFFFF);
    return ports;
  }

  synchronized void addPagePort(int port) {
    Map<Integer, String> ports = pagePorts();
    ports.put(port, UUID.randomUUID().toString());
    writePagePorts(ports);
  }

  private void writePagePorts(Map<Integer, String> ports) {
    StringJoiner lines = new StringJoiner("\n");
    ports.forEach((port, opening) -> lines.add(port + " " + opening));
    write("ports", lines.toString());
  }

  private Optional<String> read(String name) {
    Path file = dir.resolve(name);
    try {
      return Files.exists(file) ? Optional.of(Files.readString(file).strip()) : Optional.empty();
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  private String write(String name, String line) {
    try {
      // A temporary file is private to its owner from the start.
      Path draft = Files.createTempFile(dir, name, ".new");
      Files.writeString(draft, line + "\n", StandardOpenOption.SYNC);
      Files.move(draft, dir.resolve(name), ATOMIC_MOVE);
      return line;
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  private BlindrelayException unusable(IOException e) {
    return new BlindrelayException(
        "cannot use " + dir + " (" + e + "); check that it is yours and that its disk has room", e);
  }
}
