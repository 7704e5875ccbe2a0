package org.blindrelay.merge.text;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Points that may only abbreviate. Edits on either side of one are judged as edits of one sentence,
 * since a needless conflict is the safe error. The rule is fixed, as every device must agree.
 */
final class Abbreviations {
  /** No more characters than this before a point matter. */
  static final int REACH = 16;

  private static final Pattern LAST_WORD = Pattern.compile("([0-9] ?)?([A-Za-z]+)\\.\\z");
  private static final Pattern INITIALS = Pattern.compile("[a-z]|[^aeiouy]{2,6}");
  private static final Set<String> UNITS =
      Set.of(
          "m", "mm", "cm", "km", "nm", "ft", "g", "kg", "t", "l", "h", "c", "v", "a", "kw", "kn",
          "rpm", "ppm");
  private static final Set<String> WITH_VOWELS =
      Set.of(
          ("abt acc accom add adj alt amb ann app approx art assy aux ave avg bal bet ca cap capt cert"
                  + " circ co comp compt cond corp cyl dept dia diam dist doc eff elec emer emerg emg eng"
                  + " equip esp est etc excl exh ext fig freq gen hyd inbd inc incl insp int lat long"
                  + " lub mach max mech mid min misc nav no nom nos off opp orig outbd para pos press"
                  + " prof qty ref reg req res resp rev sec sect ser spec supt temp trans typ vent vert"
                  + " viz vol")
              .split(" ", -1));

  private Abbreviations() {}

  /** Whether a text ends with such a point. */
  static boolean end(String text) {
    int reach = Math.min(REACH + 1, text.codePointCount(0, text.length()));
    Matcher last =
        LAST_WORD.matcher(text.substring(text.offsetByCodePoints(text.length(), -reach)));
    if (!last.find()) {
      return false;
    }
    String word = last.group(2).toLowerCase(Locale.ROOT);
    boolean isUnit = last.group(1) != null && UNITS.contains(word);
    return !isUnit && (INITIALS.matcher(word).matches() || WITH_VOWELS.contains(word));
  }
}
