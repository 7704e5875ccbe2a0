package org.blindrelay.cli;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.PublicKey;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Option values with a range. One outside it is wrong usage. */
final class Converters {
  private static final int MAX_SECONDS = 1_000_000;
  private static final int MAX_PORT = 65_535;

  private Converters() {}

  /** A positive number of seconds, fractions allowed. */
  static final class Seconds implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      double seconds = text.matches("\\d*\\.?\\d+") ? Double.parseDouble(text) : 0;
      if (seconds <= 0 || seconds > MAX_SECONDS) {
        throw new TypeConversionException(
            "'" + text + "' is not a number of seconds above 0 and up to " + MAX_SECONDS);
      }
      return Duration.ofNanos((long) Math.ceil(seconds * 1e9));
    }
  }

  /** A number of bytes, with or without a decimal unit. */
  static final class Size implements ITypeConverter<Long> {
    private static final Pattern FORM = Pattern.compile("(\\d{1,15}(?:\\.\\d+)?) ?([KMGT]?)B?");
    private static final List<String> UNITS = List.of("", "K", "M", "G", "T");

    @Override
    public Long convert(String text) {
      Matcher size = FORM.matcher(text.toUpperCase(Locale.ROOT));
      if (!size.matches()) {
        throw new TypeConversionException("'" + text + "' is not a size such as 500MB or 1.5GB");
      }
      return Math.round(
          Double.parseDouble(size.group(1)) * Math.pow(1000, UNITS.indexOf(size.group(2))));
    }
  }

  static final class Level implements ITypeConverter<FormatLevel> {
    @Override
    public FormatLevel convert(String text) {
      try {
        return FormatLevel.parse(text);
      } catch (BlindrelayException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  static final class DeviceId implements ITypeConverter<PublicKey> {
    @Override
    public PublicKey convert(String text) {
      try {
        return PublicKey.fromHex(text);
      } catch (FormatException e) {
        throw new TypeConversionException(
            "'" + text + "' is not the device_id that 'status --json' shows on a device");
      }
    }
  }

  static final class Port implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return between(text, 0, MAX_PORT);
    }
  }

  static final class Positive implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return between(text, 1, Integer.MAX_VALUE);
    }
  }

  private static int between(String text, int least, int most) {
    long value = text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
    if (value < least || value > most) {
      throw new TypeConversionException(
          "'" + text + "' is not a whole number from " + least + " to " + most);
    }
    return (int) value;
  }
}
