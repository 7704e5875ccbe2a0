package org.blindrelay.merge;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link Document#isCrossed crossed} document differs from the {@link Intended} one. Until
 * a correction arrives, each such place is a conflict that offers what is intended.
 *
 * @param changeCount the size of the history for which it holds
 * @param isKnown false if they could not be worked out in this heap
 * @param outcomes the intended values by their places in the real document; empty for a removal
 * @param returned by the path of a removed item with lost edits, the copy that stands for it
 * @param twins the real items that stand for the same original as another
 * @param missingFiles the intended files that are not listed
 * @param extraFiles the listed files that are not intended
 */
record Discrepancies(
    int changeCount,
    boolean isKnown,
    boolean isDeletionWrong,
    Map<Path, Optional<JsonElement>> outcomes,
    Map<Path, Copy> returned,
    Set<Path> twins,
    List<Attachments.File> missingFiles,
    List<Attachments.File> extraFiles) {
  /** A real item, and its intended value. */
  record Copy(Path path, JsonElement wanted) {}

  private static final int ENTRY_BYTES = 192;

  /** If the history does not fit in memory, it merges only the keys that may differ. */
  static Discrepancies of(State real, History history, Past past) {
    try {
      return of(real, history, past, operation -> true, null);
    } catch (TooLargeException whole) {
      try {
        return ofContestedKeys(real, history, past);
      } catch (TooLargeException part) {
        return empty(history, false, false);
      }
    }
  }

  static Discrepancies ofContestedKeys(State real, History history, Past past) {
    Set<String> keys = ContestedKeys.of(real, history, Steps.of(past, history));
    Predicate<Operation> concerns =
        operation -> !operation.kind().isInValue() || keys.contains(operation.path().prefix(1).key);
    return of(real, history, past, concerns, keys);
  }

  /** Under some keys, or all if they are null. */
  private static Discrepancies of(
      State real,
      History history,
      Past past,
      Predicate<Operation> concerns,
      @Nullable Set<String> keys) {
    Intended intended = IntendedConflicts.merge(concerns, history, past);
    // Some of its keys cannot tell that it has no edit left.
    boolean isGone =
        (keys == null || intended.wanted.exists()) ? intended.isGone() : real.isDeleted();
    Discrepancies found = empty(history, true, isGone != real.isDeleted());
    new Comparison(intended, history, found)
        .compare(real, key -> keys == null || keys.contains(key));
    return found;
  }

  private static Discrepancies empty(History history, boolean isKnown, boolean isDeletionWrong) {
    return new Discrepancies(
        history.size(),
        isKnown,
        isDeletionWrong,
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new HashSet<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  /** A choice in a copy has seen the edits of its original, so it ends the conflict about those. */
  void forgetOriginals(Path chosen, Editor editor) {
    returned.forEach(
        (gone, copy) -> {
          if (chosen.shared(copy.path) == copy.path.length) {
            editor.emit(Operation.Kind.REMOVE, gone, Value.NULL);
          }
        });
  }

  long footprint() {
    long bytes = (long) ENTRY_BYTES * (twins.size() + missingFiles.size() + extraFiles.size());
    for (Optional<JsonElement> value : outcomes.values()) {
      bytes += ENTRY_BYTES + value.map(Footprint::of).orElse(0L);
    }
    for (Copy copy : returned.values()) {
      bytes += ENTRY_BYTES + Footprint.of(copy.wanted);
    }
    return bytes;
  }

  private record Comparison(Intended intended, History history, Discrepancies found) {
    void compare(State real, Predicate<String> keys) {
      State wanted = intended.wanted.state();
      for (String key : Correction.keys(real.wholeValue(), wanted.value)) {
        if (keys.test(key)) {
          slots(
              Path.ROOT.key(key),
              real.value.get(key),
              wanted.value.get(key),
              intended.copies.key(key));
        }
      }
      found.missingFiles.addAll(filesOnlyIn(wanted, real));
      found.extraFiles.addAll(filesOnlyIn(real, wanted));
    }

    private static List<Attachments.File> filesOnlyIn(State one, State other) {
      Set<Value> known = new HashSet<>();
      Attachments.list(other).values().forEach(file -> known.add(file.value()));
      List<Attachments.File> files = new ArrayList<>(Attachments.list(one).values());
      files.removeIf(file -> known.contains(file.value()));
      return files;
    }

    private void maps(Path path, SharedMap real, SharedMap wanted, Copies here) {
      for (String key : Correction.keys(real, wanted)) {
        slots(path.key(key), real.get(key), wanted.get(key), here.key(key));
      }
    }

    private void slots(Path path, @Nullable Slot real, @Nullable Slot wanted, Copies here) {
      if (real != null
          && wanted != null
          && real.type() == ValueType.LIST
          && wanted.type() == ValueType.LIST) {
        findReturned(path, real.list(), wanted.list(), here);
      }
      if (real == null || wanted == null) {
        add(path, wanted == null ? null : wanted.toJson());
      } else if (real.type() == ValueType.MAP && wanted.type() == ValueType.MAP) {
        maps(path, real.map(), wanted.map(), here);
      } else if (real.type() == ValueType.LIST
          && wanted.type() == ValueType.LIST
          && haveSameItems(real.list(), wanted.list(), here)) {
        for (int i = 0; i < real.list().size(); i++) {
          SharedList.Item item = real.list().itemAt(i);
          SharedList.Item original = wanted.list().itemAt(i);
          slots(path.item(item.id), item.slot, original.slot, here.item(original.id));
        }
      } else if (!Json.equal(real.toJson(), wanted.toJson())) {
        add(path, wanted.toJson());
        findTwins(path, real, here);
      }
    }

    private void findTwins(Path path, Slot real, Copies here) {
      if (here.hasFamilies() && real.type() == ValueType.MAP) {
        for (Map.Entry<String, Slot> member : real.map().entries()) {
          findTwins(path.key(member.getKey()), member.getValue(), here.key(member.getKey()));
        }
      } else if (here.hasFamilies() && real.type() == ValueType.LIST) {
        Map<Long, Long> firsts = new HashMap<>();
        for (SharedList.Item item : real.list().shownItems()) {
          long original = originalOf(item.id, here);
          Long first = firsts.putIfAbsent(original, item.id);
          if (first != null) {
            found.twins.addAll(List.of(path.item(first), path.item(item.id)));
          }
          findTwins(path.item(item.id), item.slot, here.item(original));
        }
      }
    }

    private void findReturned(Path path, SharedList real, SharedList wanted, Copies here) {
      Map<Long, Long> copies = new HashMap<>();
      if (!real.lostEdits().isEmpty()) {
        real.shownItems().forEach(item -> copies.putIfAbsent(originalOf(item.id, here), item.id));
      }
      for (long gone : real.lostEditsInOrder(history)) {
        Long copy = copies.get(originalOf(gone, here));
        Slot slot = wanted.slot(originalOf(gone, here));
        if (copy != null && slot != null && slot.isVisible()) {
          found.returned.put(path.item(gone), new Copy(path.item(copy), slot.toJson()));
        }
      }
    }

    private long originalOf(long real, Copies here) {
      return here.original(history.renumber(real, intended.now.history));
    }

    private boolean haveSameItems(SharedList real, SharedList wanted, Copies here) {
      return real.size() == wanted.size()
          && IntStream.range(0, real.size())
              .allMatch(i -> originalOf(real.itemAt(i).id, here) == wanted.itemAt(i).id);
    }

    private void add(Path path, @Nullable JsonElement outcome) {
      found.outcomes.put(path, Optional.ofNullable(outcome));
    }
  }
}
