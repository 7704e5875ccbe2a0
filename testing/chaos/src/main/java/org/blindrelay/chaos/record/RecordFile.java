package org.blindrelay.chaos.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.blindrelay.format.BlindrelayException;

/**
 * A record on disk, and its clock. Each line is an event's type, a space, and its fields as JSON. A
 * later process appends on a clock that goes on from the latest event. Thread-safe.
 */
public final class RecordFile implements AutoCloseable {
  private static final Gson GSON = new Gson();
  private static final Map<String, Class<?>> TYPES =
      Arrays.stream(Event.class.getPermittedSubclasses())
          .collect(Collectors.toMap(Class::getSimpleName, type -> type));

  private final List<Event> events;
  private final Writer out;
  private final long originNanos;

  public RecordFile(Path file) throws IOException {
    events = Files.exists(file) ? read(file) : new ArrayList<>();
    out = Files.newBufferedWriter(file, UTF_8, CREATE, APPEND);
    originNanos = System.nanoTime() - events.stream().mapToLong(Event::at).max().orElse(0) - 1;
  }

  public static List<Event> read(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      String[] halves = line.split(" ", 2);
      try {
        Class<?> type = TYPES.get(halves[0]);
        if (type == null || halves.length < 2 || !halves[1].startsWith("{")) {
          throw new JsonParseException("not an event");
        }
        events.add((Event) GSON.fromJson(halves[1], type));
      } catch (JsonParseException e) {
        throw new BlindrelayException(
            "line " + (events.size() + 1) + " of " + file + " is damaged; run the load anew", e);
      }
    }
    return events;
  }

  public long now() {
    return timeOf(System.nanoTime());
  }

  /** Converts a reading of {@link System#nanoTime}. */
  public long timeOf(long systemNanos) {
    return systemNanos - originNanos;
  }

  public synchronized void add(Event event) {
    events.add(event);
    try {
      out.write(event.getClass().getSimpleName() + " " + GSON.toJson(event) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Everything so far, earlier processes' events included. */
  public synchronized List<Event> events() {
    return List.copyOf(events);
  }

  public <T extends Event> List<T> events(Class<T> type) {
    return events().stream().filter(type::isInstance).map(type::cast).toList();
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }
}
