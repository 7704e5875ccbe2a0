package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;

/**
 * Which letters a device must show or offer. Each letter is written once, so it is known by what it
 * is. The ledger knows no merge rule: only what each author could see before an edit and after it.
 */
final class Ledger {
  /** A change wrote a letter, somewhere under one key of the document. */
  private record Entry(int letter, Hash change, String key, Set<Hash> replacers) {}

  /** The letters in a device's value, and those in its value or in an outcome of a conflict. */
  record View(Set<Integer> shown, Set<Integer> offered) {
    static View of(Device device) {
      Set<Integer> shown = letters(device.document.value());
      Set<Integer> offered = new HashSet<>(shown);
      device.conflicts().forEach(conflict -> offered.addAll(letters(conflict)));
      return new View(shown, offered);
    }

    /** The letters in this value that the other lacks. */
    Set<Integer> shownUnlike(View other) {
      Set<Integer> letters = new HashSet<>(shown);
      letters.removeAll(other.shown);
      return letters;
    }

    /** The letters that left the value, or left altogether. */
    Set<Integer> goneFrom(View after) {
      Set<Integer> gone = new HashSet<>(offered);
      gone.removeIf(
          letter ->
              after.offered.contains(letter)
                  && (after.shown.contains(letter) || !shown.contains(letter)));
      return gone;
    }
  }

  /** The letters from this one on count. */
  static final int FIRST_LETTER = 0x100;

  private final List<Entry> entries = new ArrayList<>();

  static Set<Integer> letters(Object printable) {
    Set<Integer> letters = new HashSet<>();
    printable.toString().codePoints().filter(c -> c >= FIRST_LETTER).forEach(letters::add);
    return letters;
  }

  /** A choice writes letters anew, which others may be replacing meanwhile. */
  void wrote(Device author, Hash change, String key, Set<Integer> letters) {
    for (int letter : letters) {
      Set<Hash> unseen = new HashSet<>();
      entries.stream()
          .filter(each -> each.letter == letter)
          .forEach(e -> unseen.addAll(e.replacers));
      unseen.removeAll(author.log.keySet());
      entries.add(new Entry(letter, change, key, unseen));
    }
  }

  /** Notes that the change's author saw these letters, and took them away. */
  void replaced(Hash change, Set<Integer> letters) {
    entries.stream()
        .filter(entry -> letters.contains(entry.letter))
        .forEach(entry -> entry.replacers.add(change));
  }

  /** What was replaced or undone need not come back over a later write. */
  void overwrote(Device author, Hash change, String key) {
    for (Entry entry : entries) {
      Change known = author.log.get(entry.change);
      if (entry.key.equals(key) && known != null && !known.held() && !isDue(entry, author)) {
        entry.replacers.add(change);
      }
    }
  }

  List<String> keysOf(Set<Integer> letters) {
    return entries.stream().filter(each -> letters.contains(each.letter)).map(Entry::key).toList();
  }

  /** The letters that the device should show or offer, and does not. */
  List<String> lostOn(Device device) {
    Set<Integer> offered = View.of(device).offered;
    return entries.stream()
        .filter(entry -> isDue(entry, device) && !offered.contains(entry.letter))
        .map(entry -> Character.toString(entry.letter))
        .toList();
  }

  private boolean isDue(Entry entry, Device device) {
    return stands(entry.change, device)
        && entry.replacers.stream().noneMatch(replacer -> stands(replacer, device));
  }

  private static boolean stands(Hash change, Device device) {
    return device.log.containsKey(change) && !device.log.get(change).held();
  }
}
