package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Ledger.View;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.edit.Resolution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * On every device and after every step, each edit is in the value, or in an outcome of a conflict,
 * or was replaced by someone who had seen it, or is held. {@link Ledger} keeps count.
 */
class NoEditIsLostTest {
  private static final int STEPS = 40;
  private static final List<String> FIELDS =
      List.of("a:[{'a':'#','b':['#']},'#']", "b:{'a':'#','b':[{'a':'#'}]}", "c:'#'");

  private enum Step {
    EDIT,
    PULL,
    RELOAD,
    RESOLVE,
    GO_BACK,
    UNDO,
    REDO,
    HOLD,
    ADMIT,
    SAVE,
    DELETE,
    SLIP
  }

  private static final Set<Step> WHILE_DELETED =
      Set.of(Step.PULL, Step.RELOAD, Step.RESOLVE, Step.DELETE);

  /** A change that can be taken back, its key, and the letters that it showed and hid. */
  private record Done(Hash change, String key, Set<Integer> added, Set<Integer> removed) {
    Done(Hash change, String key, View before, View after) {
      this(change, key, after.shownUnlike(before), before.shownUnlike(after));
    }
  }

  private final List<Device> devices = Device.sharing(4, "{}");
  private final Ledger ledger = new Ledger();
  private final Map<Device, Deque<Done>> done = new HashMap<>();
  private final Map<Device, Deque<Done>> undone = new HashMap<>();

  /** What is held, after each removal or admission; and how many of those each device knows. */
  private final List<Set<Hash>> holds = new ArrayList<>(List.of(Set.of()));

  private final Map<Device, Integer> known = new HashMap<>();
  private final List<String> story = new ArrayList<>();
  private int letter = Ledger.FIRST_LETTER;
  private Random random;

  /** The devices that take steps. */
  private List<Device> crew = devices;

  /** Null unless the edits are a report's. */
  private ReportEdits report;

  /** Whether someone has chosen or gone back, and so written words anew. */
  private boolean isRewritten;

  /** The letters that someone had twice as they chose or went back. */
  private final Set<Integer> chosenTwice = new HashSet<>();

  /** Each text as a splice left it. */
  private final List<String> typed = new ArrayList<>();

  static IntStream seeds() {
    IntStream onceFailed = IntStream.of(1167, 1253, 4067, 4292, 5140, 6210, 6519);
    return IntStream.concat(
        IntStream.range(0, 150 * Integer.getInteger("merge.seeds", 1)), onceFailed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void amongEditsAndChoices(int seed) {
    run(seed, Step.RESOLVE);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void amongHoldsAndAdmissions(int seed) {
    run(seed, Step.RESOLVE, Step.HOLD, Step.ADMIT);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void amongUndos(int seed) {
    run(seed, Step.RESOLVE, Step.UNDO, Step.UNDO, Step.REDO);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void amongAllOfThem(int seed) {
    run(seed, Step.RESOLVE, Step.UNDO, Step.UNDO, Step.REDO, Step.HOLD, Step.ADMIT);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void amongReturnsToEarlierVersions(int seed) {
    run(seed, Step.RESOLVE, Step.GO_BACK, Step.GO_BACK);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void inOnePartOfAReport(int seed) {
    Random setting = new Random(~seed * 0x9e3779b97f4a7c15L);
    report = new ReportEdits(setting, this::nextLetter);
    List<Step> steps = new ArrayList<>(List.of(Step.RESOLVE, Step.UNDO, Step.UNDO, Step.REDO));
    for (Step step : List.of(Step.SAVE, Step.GO_BACK, Step.DELETE)) {
      steps.addAll(Collections.nCopies(setting.nextInt(step == Step.SAVE ? 3 : 2), step));
    }
    steps.addAll(Collections.nCopies(setting.nextInt(6), Step.SLIP));
    crew = devices.subList(0, 2 + setting.nextInt(3));
    run(seed, steps.toArray(Step[]::new));
  }

  private void run(int seed, Step... more) {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    List<Step> steps = new ArrayList<>(List.of(more));
    steps.addAll(Collections.nCopies(6, Step.EDIT));
    steps.addAll(Collections.nCopies(3, Step.PULL));
    steps.add(Step.RELOAD);
    for (Device device : devices) {
      done.put(device, new ArrayDeque<>());
      undone.put(device, new ArrayDeque<>());
      known.put(device, 0);
    }
    start();
    for (int left = 4 + random.nextInt(STEPS); left > 0; left--) {
      Device device = any(crew);
      take(any(steps), device);
      check(device);
    }
    syncAll();
    take(Step.ADMIT, devices.get(0));
    syncAll();
    Device last = any(devices);
    if (report != null && last.conflicts().isEmpty() && !last.document.isDeleted()) {
      checkWords(last.json());
    }
    if (report != null && !last.document.isDeleted()) {
      String before = last.json() + Device.offers(last.conflicts());
      last.undo(last.commit(null, edit -> edit.set("/unrelated", 1)));
      assertThat(last.json() + Device.offers(last.conflicts())).as(this::story).isEqualTo(before);
    }
    for (int left = 200; left > 0 && !last.conflicts().isEmpty(); left--) {
      resolve(last);
      check(last);
    }
    assertThat(last.conflicts()).as(this::story).isEmpty();
  }

  private void start() {
    Device first = devices.get(0);
    if (report != null) {
      write(first, report.start());
    }
    for (String field : report == null ? FIELDS : List.<String>of()) {
      String json = Pattern.compile("#").matcher(field.substring(2)).replaceAll(unused -> words());
      String pointer = "/" + field.charAt(0);
      write(first, new RandomEdits.Set(pointer, Json.parse(Device.quoted(json))));
    }
    done.get(first).clear();
    syncAll();
    story.clear();
    tell(first, "starts");
  }

  private String words() {
    return Character.toString(nextLetter()) + " " + Character.toString(nextLetter());
  }

  private int nextLetter() {
    return letter++;
  }

  private void take(Step step, Device device) {
    if (device.document.isDeleted() && !WHILE_DELETED.contains(step)) {
      return;
    }
    switch (step) {
      case SLIP -> {
        take(Step.EDIT, device);
        take(Step.UNDO, device);
      }
      case SAVE -> save(device);
      case DELETE -> deleteOrRestore(device);
      case EDIT -> {
        IntSupplier letters = () -> random.nextInt(6) == 0 ? ' ' : nextLetter();
        JsonObject value = device.document.value();
        write(
            device,
            report == null
                ? new RandomEdits(random, letters, 5).next(value)
                : report.next(value, random));
      }
      case PULL -> pull(device, any(crew));
      case RELOAD -> device.document = Device.reload(device.document);
      case RESOLVE -> resolve(device);
      case GO_BACK -> goBack(device);
      case UNDO -> flip(device, "undoes", done, undone);
      case REDO -> flip(device, "redoes", undone, done);
      case HOLD -> {
        Device removed = any(devices);
        Set<Hash> held = new HashSet<>(holds.get(holds.size() - 1));
        removed.log.values().stream()
            .filter(change -> change.author().equals(removed.key))
            .filter(change -> !device.log.containsKey(change.id()))
            .forEach(change -> held.add(change.id()));
        declare(device, held, "holds what it lacks of " + name(removed));
      }
      case ADMIT -> declare(device, Set.of(), "admits all");
    }
  }

  private void write(Device device, RandomEdits.Edit edit) {
    String key = edit.pointer().substring(1, 2);

    Hash change = commit(device, key, edit, made -> RandomEdits.perform(edit, made));

    ledger.wrote(device, change, key, Ledger.letters(edit));
    if (report != null && edit instanceof RandomEdits.Splice) {
      typed.add(device.string(edit.pointer()));
    }
  }

  private void save(Device device) {
    JsonObject value = device.document.value();
    RandomEdits.Set edit = report.change(value, random);
    if (edit != null) {
      Hash change = commit(device, "a", "saves " + edit, made -> made.put(value));
      ledger.wrote(device, change, "a", Ledger.letters(edit));
    }
  }

  private void deleteOrRestore(Device device) {
    if (device.document.isDeleted()) {
      device.commit(null, Transaction::undelete);
      tell(device, "restores");
    } else if (random.nextInt(3) == 0) {
      Set<Integer> had = View.of(device).offered();
      ledger.replaced(device.commit(null, Transaction::delete), had);
      tell(device, "deletes");
    }
  }

  private void goBack(Device device) {
    Device.upgradeOnly(2, devices);
    isRewritten = true;
    Hash version = any(List.copyOf(device.log.keySet()));
    View before = View.of(device);
    Hash change =
        device.commit(null, device.backTo(Device.replay(device.upTo(List.of(version))), true));
    View after = View.of(device);
    ledger.replaced(change, before.goneFrom(after));
    if (report != null) {
      ledger.overwrote(device, change, "a");
      chosenTwice.addAll(twiceIn(device.json()));
      done.get(device).push(new Done(change, "a", before, after));
      undone.get(device).clear();
    }
    Set<Integer> back = new HashSet<>(after.shown());
    back.removeAll(before.shown());
    for (int letter : back) {
      ledger.wrote(device, change, ledger.keysOf(Set.of(letter)).get(0), Set.of(letter));
    }
    tell(device, "goes back to " + version.brief());
  }

  private void resolve(Device device) {
    List<Conflict> conflicts = device.conflicts();
    if (conflicts.isEmpty()) {
      return;
    }
    isRewritten = true;
    Conflict conflict = any(conflicts);
    int choice = random.nextInt(conflict.values().size());
    String key = conflict.pointer().isEmpty() ? "a" : conflict.pointer().substring(1, 2);
    Set<Integer> chosen = Ledger.letters(conflict.values().get(choice));
    Set<Integer> replaced = Ledger.letters(conflict);
    // What showed already, or stays in a text, is no new edit.
    Set<Integer> kept = new HashSet<>(chosen);
    if (conflict.kind() != Conflict.Kind.TEXT) {
      kept.retainAll(View.of(device).shown());
    }
    replaced.removeAll(kept);
    chosen.removeAll(kept);
    Resolution resolution = new Resolution(conflict.id(), choice, device.log.values()::forEach);
    Hash change =
        commit(device, key, "chooses " + choice + " at " + conflict.pointer(), resolution);
    ledger.replaced(change, replaced);
    ledger.wrote(device, change, key, chosen);
    chosenTwice.addAll(twiceIn(device.json()));
  }

  private Hash commit(Device device, String key, Object what, Consumer<Transaction> edit) {
    View before = View.of(device);
    Hash change = device.commit(null, edit);
    ledger.overwrote(device, change, key);
    Set<Integer> gone = before.goneFrom(View.of(device));
    assertThat(ledger.keysOf(gone)).as(this::story).isSubsetOf(key);
    ledger.replaced(change, gone);
    done.get(device).push(new Done(change, key, before, View.of(device)));
    undone.get(device).clear();
    tell(device, what);
    return change;
  }

  private void flip(
      Device device, String verb, Map<Device, Deque<Done>> from, Map<Device, Deque<Done>> to) {
    Done top = from.get(device).poll();
    if (top == null || device.log.get(top.change).held()) {
      return;
    }
    View before = View.of(device);
    Hash undo = device.undo(top.change);
    View after = View.of(device);
    tell(device, verb + " " + top.change.brief() + (undo == null ? ": " + device.refusal : ""));
    if (undo == null) {
      assertThat(after).as(this::story).isEqualTo(before);
      return;
    }
    assertThat(after.offered()).as(this::story).containsAll(top.removed);
    ledger.overwrote(device, undo, top.key);
    // Any other letter that goes is lost.
    ledger.replaced(undo, top.added);
    ledger.wrote(device, undo, top.key, top.removed);
    to.get(device).push(new Done(undo, top.key, top.removed, top.added));
  }

  private void declare(Device device, Set<Hash> held, String what) {
    if (!held.equals(holds.get(holds.size() - 1))) {
      holds.add(held);
      known.put(device, holds.size() - 1);
      merge(device, what);
    }
  }

  private void pull(Device device, Device from) {
    int had = device.log.size() + known.get(device);
    from.log.forEach(device.log::putIfAbsent);
    known.merge(device, known.get(from), Math::max);
    if (device.log.size() + known.get(device) > had) {
      merge(device, "pulls from " + name(from));
    }
  }

  /** As a client does, it leaves out the held changes on which nobody has built. */
  private void merge(Device device, String why) {
    Set<Hash> held = holds.get(known.get(device));
    device.log.replaceAll(
        (id, change) ->
            new Change(
                id, change.author(), change.dependencies(), change.plaintext(), held.contains(id)));
    List<Hash> inEffect = device.log.keySet().stream().filter(id -> !held.contains(id)).toList();
    if (holds.size() > 1) {
      device.document = new Document();
    }
    device.upTo(inEffect).forEach(device.document::apply);
    tell(device, why);
  }

  private void syncAll() {
    for (int round = 0; round < 6; round++) {
      devices.forEach(device -> devices.forEach(other -> pull(device, other)));
      if (devices.stream().map(device -> device.log.keySet()).distinct().count() == 1) {
        assertThat(devices.stream().map(Device::conflicts).distinct()).as(this::story).hasSize(1);
        check(devices.get(0));
        return;
      }
    }
    throw new AssertionError("the devices go on writing after\n" + story());
  }

  /** Without a conflict, every word is whole, there once, and in the order of its typing. */
  private void checkWords(String json) {
    assertThat(json.replaceAll("\\P{ASCII}1x", "")).as(this::story).matches("[^1x\\P{ASCII}]*");
    assertThat(twiceIn(json)).as(this::story).isSubsetOf(chosenTwice);
    for (String text : isRewritten ? List.<String>of() : typed) {
      IntStream words = text.chars().filter(letter -> letter >= Ledger.FIRST_LETTER);
      assertThat(words.map(json::indexOf).filter(at -> at >= 0).toArray())
          .as(this::story)
          .isSorted();
    }
  }

  private static Set<Integer> twiceIn(String json) {
    Set<Integer> twice = Ledger.letters(json);
    twice.removeIf(letter -> json.indexOf(letter) == json.lastIndexOf(letter));
    return twice;
  }

  private void check(Device device) {
    assertThat(ledger.lostOn(device))
        .as(() -> "lost on " + name(device) + " after\n" + story())
        .isEmpty();
  }

  private void tell(Device device, Object what) {
    List<String> heads = device.document.heads().stream().map(Hash::brief).toList();
    story.add(name(device) + " " + what + " " + heads);
    story.add("      " + device.json() + " " + Device.offers(device.conflicts()));
  }

  private String story() {
    return String.join("\n", story);
  }

  private String name(Device device) {
    return "#" + devices.indexOf(device);
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
