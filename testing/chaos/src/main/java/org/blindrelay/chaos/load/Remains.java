package org.blindrelay.chaos.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Samples of the ciphertext that was erased, to be searched for. */
public final class Remains {

  /** By their first eight bytes, which are random. */
  private final Map<Long, ByteBuffer> samples = new HashMap<>();

  private final BitSet starts = new BitSet();

  Remains(Collection<ByteBuffer> erased) {
    for (ByteBuffer sample : erased) {
      samples.put(sample.getLong(0), sample);
      starts.set(slotOf(sample.getLong(0)));
    }
  }

  private static int slotOf(long start) {
    return (int) start & 0xfffff;
  }

  public boolean areIn(byte[] bytes) {
    ByteBuffer words = ByteBuffer.wrap(bytes);
    for (int at = 0; at + Long.BYTES <= bytes.length; at++) {
      long word = words.getLong(at);
      ByteBuffer sample = starts.get(slotOf(word)) ? samples.get(word) : null;
      if (sample != null
          && sample.equals(words.slice(at, Math.min(sample.limit(), bytes.length - at)))) {
        return true;
      }
    }
    return false;
  }

  /** The files under a folder that hold any of it. */
  public List<String> filesUnder(Path folder) {
    List<String> found = new ArrayList<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (areIn(Files.readAllBytes(file))) {
          found.add("erased bytes in " + file);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      found.add("files that changed under the search: " + e);
    }
    return found;
  }
}
