package org.blindrelay.client.csv;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides which stored row or document each of a file's keys means. */
final class Keys {
  private final boolean areNumbers;

  /** How often the file has each key that looks like a number. */
  private final Map<String, Integer> given = new HashMap<>();

  /** The values of those. */
  private final Set<String> givenValues = new HashSet<>();

  /** The stored keys that have each of those values, or that a spreadsheet rounds to it. */
  private final Map<String, List<String>> stored = new HashMap<>();

  /** Those of them whose document is deleted or erased. */
  private final Set<String> gone = new HashSet<>();

  /** The stored texts, such as "3,4", that the file's numbers may be. */
  private final Set<String> storedWithComma = new HashSet<>();

  /** The keys that look like dates, in the file and in the store, by their readings. */
  private final Map<String, Set<String>> givenDates = new HashMap<>();

  private final Map<String, Set<String>> storedDates = new HashMap<>();

  /** If a form says that they {@code areNumbers}, they are compared by value. */
  Keys(boolean areNumbers) {
    this.areNumbers = areNumbers;
  }

  void addGiven(String key) {
    if (Cells.decimal(key) != null) {
      given.merge(identity(key), 1, Integer::sum);
      givenValues.add(Respellings.shortest(key));
    } else {
      DateSpellings.origins(key).forEach(reading -> addDate(key, reading, givenDates));
    }
  }

  /** Whether {@link #addStored} can make a difference. */
  boolean needsStored() {
    return !given.isEmpty() || !givenDates.isEmpty();
  }

  /** Adds those of the likely origins of the file's keys that are names which no list has. */
  void addUnlisted(Predicate<String> isName) {
    Stream<String> dates = givenDates.values().stream().flatMap(Set::stream);
    Stream.concat(
            givenValues.stream().flatMap(Respellings::padded),
            dates.flatMap(DateSpellings::isoDays))
        .filter(isName)
        .distinct()
        .forEach(this::addGone);
  }

  /** As {@link #addStored}, and after that, for a key whose document is deleted or erased. */
  void addGone(String key) {
    if (!stored.getOrDefault(Respellings.shortest(key), List.of()).contains(key)) {
      addStored(key);
      gone.add(key);
    }
  }

  /** Call it once all of the file's keys have been added. */
  void addStored(String key) {
    if (key.contains(",") && givenValues.contains(Respellings.shortest(key.replace(',', '.')))) {
      storedWithComma.add(key);
    }
    DateSpellings.readings(key).stream()
        .filter(givenDates::containsKey)
        .forEach(reading -> addDate(key, reading, storedDates));
    for (String spelling : Respellings.of(key)) {
      if (givenValues.contains(spelling)) {
        stored.computeIfAbsent(spelling, unused -> new ArrayList<>(1)).add(key);
      }
    }
  }

  private static void addDate(String key, String reading, Map<String, Set<String>> dates) {
    dates.computeIfAbsent(reading, unused -> new HashSet<>()).add(key);
  }

  /** A cell is the text that is stored as a key, and otherwise what it reads as. */
  String textOr(String cell, String read) {
    if (cell.equals(read) || !storedWithComma.contains(cell)) {
      return read;
    }
    check(
        !stored.containsKey(Respellings.shortest(read)),
        "its key is stored both as a text and as a number; change one");
    return cell;
  }

  /** The same for all spellings of one key. */
  String identity(String key) {
    return areNumbers ? Respellings.shortest(key) : key;
  }

  /** The key as it is stored, or will be. Throws if it may be another in a new spelling. */
  String resolve(String key) {
    List<String> alike = new ArrayList<>(stored.getOrDefault(Respellings.shortest(key), List.of()));
    if (alike.stream()
        .anyMatch(each -> !gone.contains(each) && identity(each).equals(identity(key)))) {
      alike.removeAll(gone);
    }
    List<String> same =
        alike.stream().filter(each -> identity(each).equals(identity(key))).collect(toList());
    check(same.size() < 2, "its key is stored as each of " + same + "; remove all but one");
    boolean isExact = !same.isEmpty() && given.getOrDefault(identity(key), 0) == 1;
    for (String other : alike) {
      checkIsNot(other, isExact || given.containsKey(identity(other)));
    }
    Set<String> dates = new HashSet<>();
    DateSpellings.origins(key)
        .forEach(each -> dates.addAll(storedDates.getOrDefault(each, Set.of())));
    for (String other : dates.contains(key) ? Set.<String>of() : dates) {
      checkIsNot(other, !DateSpellings.isRespelled(key, other) || isGivenDate(other));
    }
    return same.isEmpty() ? key : same.get(0);
  }

  private boolean isGivenDate(String key) {
    return given.containsKey(identity(key))
        || DateSpellings.readings(key).stream()
            .anyMatch(each -> givenDates.getOrDefault(each, Set.of()).contains(key));
  }

  private static void checkIsNot(String other, boolean isSure) {
    check(
        isSure,
        ("its key may be another spelling of '" + other + "', as a spreadsheet or a form makes one")
            + "; format the column as text and write it so, or list both if they are two");
  }
}
