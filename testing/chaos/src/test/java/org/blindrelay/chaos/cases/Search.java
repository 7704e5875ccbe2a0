package org.blindrelay.chaos.cases;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Looks for secrets in files: as they are, in UTF-16, in hex, and in base 64 at any alignment. */
final class Search {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Needle(String name, byte[] bytes) {}

  private final List<Needle> needles = new ArrayList<>();

  /** A 24-bit hash of each needle's first eight bytes. */
  private final BitSet starts = new BitSet(1 << 24);

  /** Returns the text, which must be ASCII and at least 12 long. */
  String text(String text) {
    add(text, text.getBytes(UTF_16LE));
    bytes(text, text.getBytes(UTF_8));
    return text;
  }

  void bytes(String name, byte[] secret) {
    add(name, secret);
    add(name, HexFormat.of().formatHex(secret).getBytes(UTF_8));
    add(name, HexFormat.of().withUpperCase().formatHex(secret).getBytes(UTF_8));
    for (int skip = 0; skip < 3; skip++) {
      int wholeGroups = (secret.length - skip) / 3 * 3;
      add(name, Base64.getEncoder().encode(Arrays.copyOfRange(secret, skip, skip + wholeGroups)));
    }
  }

  /** The names of the secrets found in a file, or anywhere under a folder. */
  Set<String> in(Path root) throws IOException {
    Set<String> found = new TreeSet<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        scan(Files.readAllBytes(file), found);
      }
    }
    return found;
  }

  private void scan(byte[] hay, Set<String> found) {
    ByteBuffer words = ByteBuffer.wrap(hay);
    for (int at = 0; at + Long.BYTES <= hay.length; at++) {
      if (starts.get(slot(words.getLong(at)))) {
        for (Needle needle : needles) {
          int end = Math.min(hay.length, at + needle.bytes.length);
          if (Arrays.equals(hay, at, end, needle.bytes, 0, needle.bytes.length)) {
            found.add(needle.name);
          }
        }
      }
    }
  }

  private void add(String name, byte[] bytes) {
    needles.add(new Needle(name, bytes));
    starts.set(slot(ByteBuffer.wrap(bytes).getLong()));
  }

  private static int slot(long word) {
    return (int) ((word * 0x9E3779B97F4A7C15L) >>> 40);
  }
}
