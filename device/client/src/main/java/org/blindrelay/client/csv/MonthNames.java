package org.blindrelay.client.csv;

import java.text.DateFormatSymbols;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The names of the months, long and short, in every language that the platform knows. */
final class MonthNames {
  private static final Map<String, Set<Integer>> NUMBERS = new HashMap<>();

  static {
    for (String language : Locale.getISOLanguages()) {
      DateFormatSymbols symbols = DateFormatSymbols.getInstance(Locale.forLanguageTag(language));
      for (int month = 1; month <= 12; month++) {
        String name = symbols.getMonths()[month - 1];
        add(name, month);
        add(name.substring(0, Math.min(3, name.length())), month);
        add(symbols.getShortMonths()[month - 1], month);
      }
    }
    add("Mrz", 3); // German Windows has its own.
  }

  private MonthNames() {}

  /** The months, from 1, that a word in lower case may name. */
  static Set<Integer> of(String word) {
    return NUMBERS.getOrDefault(word, Set.of());
  }

  private static void add(String name, int month) {
    NUMBERS
        .computeIfAbsent(name.toLowerCase(Locale.ROOT).replace(".", ""), unused -> new HashSet<>())
        .add(month);
  }
}
