package org.blindrelay.fleet.bench;

import com.google.gson.JsonObject;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.StringJoiner;

/** Made-up inspection reports, the same in every run. Their words follow Zipf's law. */
final class Reports {
  static final int VESSELS = 200;
  static final int VOCABULARY = 20_000;
  static final List<String> STATES = List.of("open", "repaired", "closed", "closed", "closed");

  private static final int WORDS_EACH = 40;
  private static final String CONSONANTS = "bdfghklmnprstv";
  private static final String VOWELS = "aeiou";

  /** One report. No two are due at the same second, save by chance. */
  record Report(String name, String vessel, String state, int severity, String due, String notes) {
    JsonObject toJson() {
      JsonObject json = new JsonObject();
      json.addProperty("id", name);
      json.addProperty("vessel", vessel);
      json.addProperty("state", state);
      json.addProperty("severity", severity);
      json.addProperty("due", due);
      json.addProperty("notes", notes);
      return json;
    }
  }

  private Reports() {}

  static List<Report> make(int count) {
    Random random = new Random(1);
    List<Report> reports = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      StringJoiner notes = new StringJoiner(" ");
      for (int left = WORDS_EACH; left > 0; left--) {
        notes.add(word((int) Math.pow(VOCABULARY, random.nextDouble()) - 1));
      }
      reports.add(
          new Report(
              String.format(Locale.ROOT, "%08d-%d", random.nextInt(100_000_000), i),
              vessel(random.nextInt(VESSELS)),
              STATES.get(random.nextInt(STATES.size())),
              random.nextInt(10),
              moment(random),
              notes.toString()));
    }
    return reports;
  }

  static String vessel(int number) {
    return "vessel " + number;
  }

  /** A second in one of ten years. */
  static String moment(Random random) {
    return LocalDate.of(2020, 1, 1).atStartOfDay().plusSeconds(random.nextInt(315_000_000)) + "Z";
  }

  /** The word of that rank, the commonest being 0. All have three syllables. */
  static String word(int rank) {
    StringBuilder word = new StringBuilder();
    for (int rest = rank, left = 3; left > 0; left--) {
      word.append(CONSONANTS.charAt(rest % CONSONANTS.length()));
      rest /= CONSONANTS.length();
      word.append(VOWELS.charAt(rest % VOWELS.length()));
      rest /= VOWELS.length();
    }
    return word.toString();
  }
}
