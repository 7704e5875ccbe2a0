package org.blindrelay.client.storage;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A folder's numbered, append-only files of bodies. It keeps none of them open. */
class BodyFiles {
  /** A file takes no more bodies once it is this long. Emptying one needs as much free room. */
  private static final int FULL_BYTES = 8 << 20;

  private static final String PREFIX = "bodies.";
  private static final Pattern NAME = Pattern.compile("bodies\\.[1-9][0-9]{0,8}");

  /** Where a body lies. */
  record Place(int file, int offset, int length) {}

  private final Path folder;
  private final boolean fsync;

  /** The file that is appended to, or 0 until the folder has been listed. */
  private int tail;

  BodyFiles(Path folder, boolean fsync) {
    this.folder = folder;
    this.fsync = fsync;
  }

  static boolean isOne(String name) {
    return NAME.matcher(name).matches();
  }

  NavigableSet<Integer> numbers() throws IOException {
    NavigableSet<Integer> numbers = new TreeSet<>();
    try (Stream<Path> files = Files.list(folder)) {
      files
          .map(file -> file.getFileName().toString())
          .filter(BodyFiles::isOne)
          .forEach(name -> numbers.add(Integer.parseInt(name.substring(PREFIX.length()))));
    }
    return numbers;
  }

  long length(int file) {
    return path(file).toFile().length();
  }

  /** Leaves all present files as they are from now on. */
  void startAnother() throws IOException {
    tail = last() + 1;
  }

  /** Returns once the bodies are durable. */
  List<Place> append(List<byte[]> bodies) throws IOException {
    if (tail == 0) {
      tail = Math.max(1, last());
    }
    List<Place> places = new ArrayList<>();
    while (places.size() < bodies.size()) {
      if (length(tail) >= FULL_BYTES) {
        tail++;
      } else {
        places.addAll(fillTail(bodies.subList(places.size(), bodies.size())));
      }
    }
    return places;
  }

  private List<Place> fillTail(List<byte[]> bodies) throws IOException {
    Path path = path(tail);
    List<Place> places = new ArrayList<>();
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      int end = Math.toIntExact(file.length());
      if (end == 0) {
        PrivateFiles.closeToOthers(path);
        force(folder);
      }
      file.seek(end);
      for (int i = 0; i < bodies.size() && end < FULL_BYTES; i++) {
        byte[] body = bodies.get(i);
        file.write(body);
        places.add(new Place(tail, end, body.length));
        end += body.length;
      }
    }
    force(path);
    return places;
  }

  /**
   * Returns no bytes only if they are gone: the file is missing, or too short. An error may pass,
   * so it is thrown, as a {@link FileNotFoundException} if the file will not open.
   */
  byte[] read(Place place) throws IOException {
    Path path = path(place.file);
    try (RandomAccessFile file = openToRead(path)) {
      if (place.length < 0 || place.offset < 0 || place.length > file.length() - place.offset) {
        return new byte[0];
      }
      byte[] body = new byte[place.length];
      file.seek(place.offset);
      file.readFully(body);
      return body;
    } catch (FileNotFoundException e) {
      if (Files.notExists(path)) {
        return new byte[0];
      }
      throw e;
    }
  }

  /** Tests make it fail. */
  RandomAccessFile openToRead(Path path) throws IOException {
    return new RandomAccessFile(path.toFile(), "r");
  }

  /** Overwrites all of a file but some places, which are in order. With none, it is deleted. */
  void destroy(int number, List<Place> spared) throws IOException {
    Path path = path(number);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      for (Place place : spared) {
        overwriteUpTo(file, Math.min(place.offset, file.length()));
        file.seek((long) place.offset + place.length);
      }
      overwriteUpTo(file, file.length());
    }
    force(path);
    if (spared.isEmpty()) {
      Files.delete(path);
    }
  }

  private static void overwriteUpTo(RandomAccessFile file, long end) throws IOException {
    byte[] zeros = new byte[64 << 10];
    for (long left = end - file.getFilePointer(); left > 0; left -= zeros.length) {
      file.write(zeros, 0, (int) Math.min(left, zeros.length));
    }
  }

  private int last() throws IOException {
    NavigableSet<Integer> numbers = numbers();
    return numbers.isEmpty() ? 0 : numbers.last();
  }

  /** An interrupt cancels a sync, which must still be able to keep what it has. */
  private void force(Path path) throws IOException {
    boolean interrupted = false;
    try {
      for (boolean done = !fsync; !done; ) {
        try {
          PrivateFiles.force(path);
          done = true;
        } catch (ClosedByInterruptException e) {
          interrupted |= Thread.interrupted();
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private Path path(int number) {
    return folder.resolve(PREFIX + number);
  }
}
