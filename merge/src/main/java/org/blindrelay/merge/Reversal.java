package org.blindrelay.merge;

import com.google.gson.JsonElement;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Works out the edit that takes some changes back, and leaves all others' work alone.
 *
 * <p>Holding a change already shows the document as it would be without it. So this merges the
 * history <i>with</i> the changes and <i>without</i> them, and carries the difference over to the
 * document as it is <i>now</i>. The first two number their characters and list items alike, so that
 * difference is exact. Now differs from with only by later edits that were undone themselves, which
 * leave copies in place of what they had removed.
 */
public final class Reversal implements Consumer<Transaction> {
  /** One place in the three versions. It has a value in each. */
  record Versions(String pointer, Slot now, Slot with, Slot without) {}

  private final List<Consumer<Transaction>> steps = new ArrayList<>();

  private Reversal() {}

  /**
   * Returns an edit of the document that the whole history makes.
   *
   * @param start makes an empty document, or a copy of one that has none of the history
   * @param history all the other changes
   * @param cancelled later changes that together have no effect: edits and their reversals
   */
  public static Reversal of(
      Supplier<Document> start, List<Change> history, Set<Hash> reversed, Set<Hash> cancelled) {
    Set<Hash> both = new HashSet<>(reversed);
    both.addAll(cancelled);
    Document with = merge(start.get(), history, cancelled);
    Document now = cancelled.isEmpty() ? with : merge(start.get(), history, Set.of());
    Document without = merge(start.get(), history, both);
    Reversal reversal = new Reversal();
    if (!without.exists() || (without.isDeleted() && !with.isDeleted())) {
      reversal.add(Transaction::delete);
    } else if (with.isDeleted() && !without.isDeleted()) {
      reversal.add(Transaction::undelete);
    }
    if (without.exists()) {
      reversal.map("", now.state().value, with.state().value, without.state().value);
      reversal.attachments(now.attachments(), with.attachments(), without.attachments());
    }
    return reversal;
  }

  private static Document merge(Document document, List<Change> history, Set<Hash> held) {
    for (Change change : history) {
      document.apply(
          held.contains(change.id())
              ? Change.held(change.id(), change.author(), change.dependencies(), change.plaintext())
              : change);
    }
    return document;
  }

  @Override
  public void accept(Transaction transaction) {
    steps.forEach(step -> step.accept(transaction));
  }

  void add(Consumer<Transaction> step) {
    steps.add(step);
  }

  private void attachments(
      Map<String, byte[]> now, SortedMap<String, byte[]> with, Map<String, byte[]> without) {
    Set<String> names = new TreeSet<>(with.keySet());
    names.addAll(without.keySet());
    for (String name : names) {
      byte[] wanted = without.get(name);
      if (!Arrays.equals(with.get(name), wanted) && Arrays.equals(with.get(name), now.get(name))) {
        add(wanted == null ? edit -> edit.detach(name) : edit -> edit.attach(name, wanted));
      }
    }
  }

  private void map(String pointer, SharedMap now, SharedMap with, SharedMap without) {
    Set<String> keys = new TreeSet<>();
    with.entries().forEach(entry -> keys.add(entry.getKey()));
    without.entries().forEach(entry -> keys.add(entry.getKey()));
    for (String key : keys) {
      key(Pointer.child(pointer, key), now.get(key), with.get(key), without.get(key));
    }
  }

  private void key(
      String pointer, @Nullable Slot now, @Nullable Slot with, @Nullable Slot without) {
    if (now == null && with == null && without != null) {
      set(pointer, without);
    } else if (now != null && with != null && without != null) {
      value(new Versions(pointer, now, with, without));
    } else if (now != null && with != null && same(now, with)) {
      add(edit -> edit.remove(pointer));
    }
  }

  void value(Versions place) {
    Slot with = place.with;
    Slot without = place.without;
    if (allAre(place, ValueType.MAP)) {
      map(place.pointer, place.now.map(), with.map(), without.map());
    } else if (allAre(place, ValueType.LIST)) {
      new ListReversal(this, place).plan();
    } else if (isBuiltOn(with, without)) {
      return;
    } else if (with.type() == ValueType.TEXT && isString(without) && isString(place.now)) {
      TextReversal.plan(this, place);
    } else if (allAre(place, ValueType.NUMBER) && winner(with) == winner(without)) {
      BigDecimal amount = number(without).subtract(number(with));
      if (amount.signum() != 0) {
        add(edit -> edit.increment(place.pointer, amount));
      }
    } else if (same(place.now, with) && !same(with, without)) {
      set(place.pointer, without);
    }
    if (lostAConflict(place)) {
      set(place.pointer, without);
    }
  }

  /** Whether someone has edited inside a value that replaced one of another type. */
  private static boolean isBuiltOn(Slot with, Slot without) {
    ValueType type = with.type();
    return type != null
        && type != without.type()
        && Slot.CONTAINERS.contains(type)
        && without.visible(type) != null;
  }

  /**
   * Whether the reversed write is the only rival of a scalar, so that it would show as a conflict.
   */
  private static boolean lostAConflict(Versions place) {
    return place.now.writes().size() == 2
        && place.with.writes().size() == 2
        && place.without.writes().size() == 1
        && place.now.writes().equals(place.with.writes())
        && winner(place.with) == winner(place.without)
        && place.with.type() == place.without.type()
        && Slot.CONTAINERS.stream().allMatch(type -> place.with.visible(type) == null)
        && same(place.with, place.without);
  }

  private void set(String pointer, Slot wanted) {
    JsonElement value = wanted.toJson();
    add(edit -> edit.set(pointer, value));
  }

  static boolean same(Slot a, Slot b) {
    return Json.equal(a.toJson(), b.toJson());
  }

  private static boolean allAre(Versions place, ValueType type) {
    return place.now.type() == type && place.with.type() == type && place.without.type() == type;
  }

  private static boolean isString(Slot slot) {
    return slot.type() == ValueType.TEXT || slot.type() == ValueType.STRING;
  }

  private static int winner(Slot slot) {
    return slot.writes().isEmpty() ? -1 : slot.winner().node();
  }

  private static BigDecimal number(Slot slot) {
    return new BigDecimal(slot.toJson().getAsString());
  }
}
