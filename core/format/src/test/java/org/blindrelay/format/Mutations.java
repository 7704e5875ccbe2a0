package org.blindrelay.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Damages valid input, for fuzzing parsers. */
public final class Mutations {
  private static final int[] EDGES = {0, 1, 2, 3, 0x7f, 0x80, 0xff};

  private static final Pattern JSON_VALUE =
      Pattern.compile("\"[^\"]*+\"|-?[0-9.]++|\\[[^\\[\\]]*+\\]|\\{[^{}]*+\\}");
  private static final List<String> ODD_VALUES =
      List.of(
          "null",
          "true",
          "[]",
          "{}",
          "[null]",
          "\"\"",
          "\"00\"",
          "\"\\ud800\"",
          "0",
          "-1",
          "0.5",
          "1e-400",
          "1e400",
          "1e99999999999",
          "2147483647",
          "9223372036854775808",
          "[".repeat(20_000));

  private Mutations() {}

  public static byte[] of(byte[] valid, Random random) {
    byte[] bytes = valid;
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(bytes.length + 1);
      int dropped = Math.min(bytes.length - at, random.nextInt(3));
      Encoder out = new Encoder().raw(bytes, 0, at);
      for (int added = random.nextInt(3); added > 0; added--) {
        out.u8(random.nextBoolean() ? EDGES[random.nextInt(EDGES.length)] : random.nextInt(256));
      }
      bytes = out.raw(bytes, at + dropped, bytes.length - at - dropped).toBytes();
    }
    return bytes;
  }

  /** Damages the bytes of a text, or swaps one of its JSON values for an odd one. */
  public static String of(String valid, Random random) {
    List<MatchResult> values =
        JSON_VALUE
            .matcher(valid)
            .region(random.nextInt(valid.length()), valid.length())
            .results()
            .limit(3)
            .toList();
    if (values.isEmpty() || random.nextInt(4) == 0) {
      return new String(of(valid.getBytes(UTF_8), random), UTF_8);
    }
    MatchResult value = values.get(random.nextInt(values.size()));
    String odd = ODD_VALUES.get(random.nextInt(ODD_VALUES.size()));
    return valid.substring(0, value.start()) + odd + valid.substring(value.end());
  }

  /** Fails if a mutation makes the parser throw anything but a {@link BlindrelayException}. */
  public static void fuzz(byte[] valid, int rounds, Consumer<byte[]> parser) {
    parser.accept(valid);
    fuzz(
        rounds,
        random ->
            random.nextInt(8) == 0
                ? Arrays.copyOf(valid, random.nextInt(valid.length))
                : of(valid, random),
        parser);
  }

  public static void fuzz(String valid, int rounds, Consumer<String> parser) {
    parser.accept(valid);
    fuzz(rounds, random -> of(valid, random), parser);
  }

  private static <T> void fuzz(int rounds, Function<Random, T> mutation, Consumer<T> parser) {
    Random random = new Random(1);
    for (int round = 0; round < rounds * Integer.getInteger("fuzz.scale", 1); round++) {
      try {
        parser.accept(mutation.apply(random));
      } catch (BlindrelayException e) {
        // A clear refusal is what bad input should get.
      } catch (RuntimeException | StackOverflowError e) {
        throw new AssertionError("round " + round + " threw " + e, e);
      }
    }
  }
}
