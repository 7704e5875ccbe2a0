package org.blindrelay.client.documents.changes;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.auth.Approvals.Standing;
import org.blindrelay.client.issue.OtherGrant;
import org.blindrelay.client.issue.Seal;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.edit.Document;
import org.jspecify.annotations.Nullable;

/** The seals of one document, from its merged changes that are not held, in whatever order. */
public final class Seals {
  /** {@code copy} seals what the customer reads. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Entry(
      Hash change,
      Seal seal,
      byte[] signed,
      List<OtherGrant> others,
      Standing standing,
      @Nullable Entry copy) {
    /** Whether a caller's id means it: that of its change, or of a seal as a file prints that. */
    public boolean isNamed(Hash id) {
      return change.equals(id) || seal.id().equals(id) || (copy != null && copy.isNamed(id));
    }

    public boolean counts() {
      return standing == Standing.COUNTS;
    }
  }

  private static final String COPY = " =";

  private final Map<Hash, Entry> entries = new HashMap<>();
  private final Set<Hash> replaced = new HashSet<>();

  /** For each, one more than that of any that it replaces. */
  private final Map<Hash, Integer> depths = new HashMap<>();

  private final Hash space;
  private final Predicate<String> isName;

  public Seals(Hash space, Predicate<String> isName) {
    this.space = space;
    this.isName = isName;
  }

  /** Takes a change, with the records by right of which it may sign. */
  public void offer(Change change, Supplier<Map<Hash, Standing>> rights) {
    if (!change.held()) {
      TextMark.SIGN_OFF.read(change).ifPresent(text -> add(change, text, rights.get()));
    }
  }

  /** A seal as its change carries it, with the signer's rights that it does not cite. */
  public static String text(byte[] signed, List<Hash> otherAppointments, List<OtherGrant> others) {
    StringBuilder text = new StringBuilder(Base64.getEncoder().encodeToString(signed));
    otherAppointments.forEach(id -> text.append(' ').append(id));
    others.forEach(other -> text.append(' ').append(other.toWord()));
    return text.toString();
  }

  /** They bear on no standing, so a malformed one is passed over, as earlier releases do all. */
  private static List<OtherGrant> otherGrantsIn(String listed) {
    List<OtherGrant> others = new ArrayList<>();
    try {
      Arrays.stream(listed.split(" ", -1))
          .filter(word -> word.startsWith(OtherGrant.PREFIX))
          .forEach(word -> others.add(OtherGrant.ofWord(word)));
      return others;
    } catch (FormatException e) {
      return List.of();
    }
  }

  /** The best that the cited record or a listed one gives. An issued file proves the cited one. */
  private static Standing standingOf(Seal seal, String listed, Map<Hash, Standing> rights) {
    return rights.entrySet().stream()
        .filter(
            right ->
                right.getKey().equals(seal.authority())
                    || (rights.containsKey(seal.authority())
                        && listed.contains(" " + right.getKey())))
        .map(Map.Entry::getValue)
        .max(Comparator.naturalOrder())
        .orElse(Standing.WITHDRAWN);
  }

  /** The word with the seal of the customer's copy, to follow {@link #text}. */
  public static String copyWord(byte[] signed, List<OtherGrant> others) {
    return COPY + text(signed, List.of(), others).replace(' ', ',');
  }

  private static @Nullable Entry copyIn(String listed, Hash change, Seal whole, Standing standing) {
    int start = listed.indexOf(COPY);
    if (start < 0) {
      return null;
    }
    String text = listed.substring(start + COPY.length()).replace(',', ' ');
    try {
      // In Base64 the seal may itself start as a grant's word does.
      String word = text.split(" ", -1)[0];
      byte[] signed = Base64.getDecoder().decode(word);
      Seal seal = Seal.verify(signed);
      return seal.equals(whole.ofCopy(seal.content()))
          ? new Entry(
              change, seal, signed, otherGrantsIn(text.substring(word.length())), standing, null)
          : null;
    } catch (FormatException | IllegalArgumentException e) {
      return null;
    }
  }

  private void add(Change change, String text, Map<Hash, Standing> rights) {
    int end = text.contains(" ") ? text.indexOf(' ') : text.length();
    byte[] signed;
    Seal seal;
    try {
      signed = Base64.getDecoder().decode(text.substring(0, end));
      seal = Seal.verify(signed);
    } catch (FormatException | IllegalArgumentException e) {
      return; // Like any malformed change, it has no effect.
    }
    if (seal.space().equals(space)
        && isName.test(seal.document())
        && seal.device().equals(change.author())) {
      // A restored device can bundle a change again. It counts if any copy does.
      String listed = text.substring(end);
      Standing standing = standingOf(seal, listed, rights);
      Entry entry =
          new Entry(
              change.id(),
              seal,
              signed,
              otherGrantsIn(listed),
              standing,
              copyIn(listed, change.id(), seal, standing));
      entries.merge(
          change.id(), entry, BinaryOperator.maxBy(Comparator.comparing(Entry::standing)));
    }
  }

  /**
   * Call it after the last change. A seal replaces every other version in its past, but lists only
   * those that stood for its signer. One that it lists and does not follow, it does not replace.
   *
   * @param read is asked for the history only if that can matter
   * @param followed remembers, for a seal's change, those on its list that it follows
   */
  public Seals settled(Supplier<History> read, Map<Hash, List<Hash>> followed) {
    List<History> once = new ArrayList<>();
    Function<Hash, Set<Hash>> pastOf =
        change -> {
          if (once.isEmpty()) {
            once.add(read.get());
          }
          return once.get(0).pastOf(List.of(change));
        };
    Map<Hash, List<Hash>> earlier = new HashMap<>();
    for (Entry entry : entries.values()) {
      List<Hash> listed = new ArrayList<>(entry.seal.replaces());
      if (!listed.isEmpty()) {
        listed.retainAll(
            followed.computeIfAbsent(
                entry.change,
                id -> listed.stream().filter(pastOf.apply(id)::contains).collect(toList())));
      }
      listed.retainAll(entries.keySet());
      earlier.put(entry.change, listed);
      replaced.addAll(entry.counts() ? listed : List.of());
    }
    findDepths(earlier);
    List<Entry> open = unreplaced();
    if (areOfDifferentVersions(open)) {
      for (Entry later : standing()) {
        Set<Hash> past = pastOf.apply(later.change);
        open.stream()
            .filter(
                each ->
                    past.contains(each.change) && !each.seal.version().equals(later.seal.version()))
            .forEach(each -> replaced.add(each.change));
      }
    }
    return this;
  }

  /** Each seal follows those that it maps to, so there is no cycle. */
  private void findDepths(Map<Hash, List<Hash>> earlier) {
    Deque<Hash> due = new ArrayDeque<>(earlier.keySet());
    while (!due.isEmpty()) {
      List<Hash> before = requireNonNull(earlier.get(due.element()));
      if (depths.keySet().containsAll(before)) {
        depths.put(due.pop(), 1 + before.stream().mapToInt(this::depthOf).max().orElse(-1));
      } else {
        before.forEach(due::push);
      }
    }
  }

  private int depthOf(Hash change) {
    return requireNonNull(depths.get(change));
  }

  public static boolean areOfDifferentVersions(List<Entry> some) {
    return some.stream().map(each -> each.seal.version()).distinct().count() > 1;
  }

  /** Whether one more may prove to stand, once more of the space is here. */
  public boolean isUndecided() {
    return unreplaced().stream().anyMatch(each -> !each.counts());
  }

  /** Those that stand, or may prove to. */
  public List<Entry> unreplaced() {
    return all().stream()
        .filter(each -> each.standing != Standing.WITHDRAWN && !isReplaced(each))
        .collect(toList());
  }

  /** What {@link Seal#version} is for a document whose value prints as this. */
  public static Hash versionOf(String json, Map<String, byte[]> files) {
    Encoder out = new Encoder().string(json);
    files.forEach((name, reference) -> out.string(name).bytes(reference));
    return out.hash();
  }

  /** It reads the history only of a document that has a sign-off. */
  public static SignOff.State stateOf(
      Document merged, String json, boolean hasConflicts, Supplier<Seals> read) {
    if (!merged.mayBeSigned()) {
      return SignOff.State.UNSIGNED;
    }
    Seals seals;
    try {
      seals = read.get();
    } catch (StoredPast.Unavailable | TooLargeException e) {
      return SignOff.State.UNKNOWN;
    }
    if (seals.isUndecided()) {
      return SignOff.State.UNKNOWN;
    }
    List<Entry> standing = seals.standing();
    if (standing.isEmpty()) {
      return seals.entries.isEmpty() ? SignOff.State.UNSIGNED : SignOff.State.WITHDRAWN;
    }
    Hash present = versionOf(json, merged.attachments());
    boolean isSigned = standing.stream().anyMatch(each -> each.seal.version().equals(present));
    return isSigned && !hasConflicts && !merged.isDeleted()
        ? SignOff.State.SIGNED
        : SignOff.State.AMENDED;
  }

  /** In an order on which all devices agree. */
  public List<Entry> all() {
    List<Entry> all = new ArrayList<>(entries.values());
    all.sort(
        Comparator.comparingInt((Entry each) -> depthOf(each.change)).thenComparing(Entry::change));
    return all;
  }

  public List<Entry> standing() {
    return all().stream().filter(each -> each.counts() && !isReplaced(each)).collect(toList());
  }

  public boolean isReplaced(Entry entry) {
    return replaced.contains(entry.change);
  }
}
