package org.blindrelay.client.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * The names of devices and spaces. Where two share a name, {@code name~id} picks one by the start
 * of its id.
 */
public final class Names {
  public static final int MAX_BYTES = 100;
  private static final char QUALIFIER = '~';
  private static final Pattern OTHER_SPACE =
      Pattern.compile("\\p{Zs}|(?<=\\p{InArabic})\\u200c(?=\\p{InArabic})");

  /** Unicode's default ignorables that are no format characters, and the blank Braille cell. */
  private static final int[][] BLANKS = {
    {0x34f, 0x34f},
    {0x115f, 0x1160},
    {0x17b4, 0x17b5},
    {0x180b, 0x180f},
    {0x2065, 0x2065},
    {0x2800, 0x2800},
    {0x3164, 0x3164},
    {0xfe00, 0xfe0f},
    {0xffa0, 0xffa0},
    {0xfff0, 0xfff8},
    {0xe0000, 0xe0fff}
  };

  private Names() {}

  /** Returns the name in the form in which it is stored, or throws if it cannot be one. */
  public static String checked(String what, String name) {
    String problem = problem(name);
    if (problem == null && name.codePoints().anyMatch(Names::isInvisible)) {
      problem = "contains an invisible character: " + shown(name);
    }
    if (problem != null) {
      throw new BlindrelayException("That " + what + " name " + problem + ". Choose another.");
    }
    return normalized(name);
  }

  /**
   * People do not choose their names, so any kind of space in one, the Persian half space too,
   * stands for a plain space.
   */
  public static String ofPerson(String name) {
    return normalized(OTHER_SPACE.matcher(name).replaceAll(" "));
  }

  /** Spells out invisible and control characters, as in a pasted name or an old one. */
  public static String shown(String name) {
    return name.codePoints()
        .mapToObj(
            each ->
                isInvisible(each) || isUnprintable(each)
                    ? String.format(Locale.ROOT, "<U+%04X>", each)
                    : String.valueOf(Character.toChars(each)))
        .collect(Collectors.joining());
  }

  /** A name that another device chose, or the start of the id if it is unfit to show. */
  public static String orBrief(@Nullable String name, FixedBytes<?> id) {
    return name == null || problem(name) != null ? id.brief() : normalized(name);
  }

  public static boolean isFit(String name) {
    return problem(name) == null;
  }

  public static String normalized(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  public static String qualified(String name, FixedBytes<?> id) {
    return name + QUALIFIER + id.brief();
  }

  /** The name in a reference that may be qualified. */
  public static String base(String reference) {
    int at = reference.indexOf(QUALIFIER);
    return normalized(at < 0 ? reference : reference.substring(0, at));
  }

  /** Whether the reference has no qualifier, or one with which the id starts. */
  public static boolean fits(String reference, PublicKey id) {
    int at = reference.indexOf(QUALIFIER);
    return at < 0 || id.toString().startsWith(reference.substring(at + 1));
  }

  /** Which of the devices with the reference's name it means, or null if none. */
  public static @Nullable PublicKey pick(String reference, Collection<PublicKey> namesakes) {
    List<PublicKey> matches = new ArrayList<>(new TreeSet<>(namesakes));
    matches.removeIf(id -> !fits(reference, id));
    if (matches.size() > 1) {
      String choices =
          matches.stream()
              .map(id -> base(reference) + QUALIFIER + id)
              .collect(Collectors.joining(", "));
      throw new BlindrelayException(
          "Several devices are called "
              + base(reference)
              + ". Name one of: "
              + choices
              + ". 'device list' and 'space members' show which is which.");
    }
    return matches.isEmpty() ? null : matches.get(0);
  }

  private static @Nullable String problem(String name) {
    if (name.isEmpty()) {
      return "is empty";
    } else if (name.length() > 4 * MAX_BYTES
        || normalized(name).getBytes(UTF_8).length > MAX_BYTES) {
      return "is longer than " + MAX_BYTES + " bytes";
    } else if (name.indexOf(QUALIFIER) >= 0) {
      return "contains '" + QUALIFIER + "'";
    } else if (name.codePoints().anyMatch(Names::isUnprintable)) {
      return "contains a control character or broken text";
    } else if (!name.equals(name.trim())) {
      return "starts or ends with white space";
    }
    return null;
  }

  /** Whether it shows as nothing, or as a plain space without being one. */
  private static boolean isInvisible(int codePoint) {
    return Character.getType(codePoint) == Character.FORMAT
        || (Character.isSpaceChar(codePoint) && codePoint != ' ')
        || Arrays.stream(BLANKS).anyMatch(range -> range[0] <= codePoint && codePoint <= range[1]);
  }

  private static boolean isUnprintable(int codePoint) {
    return Character.isISOControl(codePoint) || Character.getType(codePoint) == Character.SURROGATE;
  }
}
