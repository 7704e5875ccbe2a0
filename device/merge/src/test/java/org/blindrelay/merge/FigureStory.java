package org.blindrelay.merge;

import static org.blindrelay.merge.CellLedger.require;

import com.google.gson.JsonObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.CellLedger.Act;
import org.blindrelay.merge.CellLedger.Kind;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.edit.Resolution;
import org.blindrelay.merge.graph.Ids;

/**
 * Two or three people edit a report apart, sync, undo, redo, go back, choose, and reopen it from
 * snapshots. The {@link CellLedger} judges it after every sync and act.
 */
final class FigureStory implements Stories.Story {
  /** After a place: an act overwrites only what it takes out of sight there. */
  private static final String WHATEVER_IT_HIDES = "/*";

  private static final int MAX_CHOICES = 40;

  private final int length;
  private final int seed;
  private final String rowKey;
  private final int people;
  private final FigureEdits edits;
  private final List<Device> crew;
  private final CellLedger ledger = new CellLedger();
  private final Map<Device, Deque<Act>> done = new HashMap<>();
  private final Map<Device, Deque<Act>> undone = new HashMap<>();
  private final StringBuilder account;

  /** It tells what happens to the account, unless that is null. */
  FigureStory(int seed, String rowKey, int upgraded, StringBuilder account) {
    this.seed = seed;
    this.rowKey = rowKey;
    this.account = account;
    SplittableRandom shape = new SplittableRandom(seed);
    edits = new FigureEdits(rowKey, 5 * shape.nextInt(3));
    people = 2 + shape.nextInt(2);
    length = 4 + shape.nextInt(26);
    crew = Device.sharing(3, edits.firstReport());
    Device.upgradeOnly(upgraded, crew);
    for (Device device : crew) {
      done.put(device, new ArrayDeque<>());
      undone.put(device, new ArrayDeque<>());
    }
    Act first = ledger.add(crew.get(0), crew.get(0).document.heads().get(0), Kind.EDIT);
    Cells cells = view(crew.get(0)).shown;
    cells.names().forEach(cell -> first.write(cell, List.of(), cells.get(cell)));
  }

  /** The same at format level 0.7. */
  static FigureStory withOwnWordings(int seed, StringBuilder account) {
    FigureStory story = new FigureStory(seed, "id", 3, account);
    story.crew.forEach(device -> device.marksWordings = true);
    return story;
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public void finish() {
    crew.forEach(device -> crew.forEach(other -> pull(device, other)));
    checkAgreement();
    Device last = crew.get(0);
    Random random = new Random(seed);
    for (int choices = 0; !last.conflicts().isEmpty(); choices++) {
      require(choices < MAX_CHOICES, "unsettled", "");
      choose(last, random);
    }
  }

  @Override
  public void step(Random random) {
    int who = random.nextInt(people);
    Device device = crew.get(who);
    switch (random.nextInt(16)) {
      case 6, 7, 8, 9 -> pull(device, crew.get((who + 1 + random.nextInt(people - 1)) % people));
      case 10, 11 -> takeBack(device, done, undone);
      case 12 -> takeBack(device, undone, done);
      case 13 -> {
        edit(device, random);
        takeBack(device, done, undone);
      }
      case 14 -> goBack(device, random);
      case 15 -> choose(device, random);
      default -> edit(device, random);
    }
    if (random.nextInt(8) == 0) {
      device.takeSnapshot();
    }
  }

  private void pull(Device device, Device other) {
    int had = device.log.size();
    device.pull(other);
    if (device.log.size() > had) {
      tell(device, "takes from device " + crew.indexOf(other));
      ledger.check(device, view(device));
    }
  }

  private void checkAgreement() {
    Document replayed = Device.replay(crew.get(0).log.values());
    List<Conflict> conflicts = replayed.conflicts(crew.get(0).log.values()::forEach);
    byte[] root = replayed.snapshot().root();
    for (Device device : crew) {
      require(device.conflicts().equals(conflicts), "conflicts differ", "");
      require(Arrays.equals(device.document.snapshot().root(), root), "snapshots differ", "");
    }
    Document loaded = Device.reload(replayed);
    require(
        loaded.conflicts(crew.get(0).log.values()::forEach).equals(conflicts),
        "loaded conflicts differ",
        "");
  }

  private void edit(Device device, Random random) {
    FigureEdits.Edit edit = edits.next(device.document.value(), random);
    if (edit != null) {
      String patch = Device.quoted("[" + edit.step() + "]");
      act(
          device,
          Kind.EDIT,
          overwritten(device, edit),
          List.of(),
          each -> each.patch(Json.parse(patch)),
          edit.step());
    }
  }

  /**
   * Typing in a text may settle a conflict over all of it, and erasing a sentence or restoring an
   * author's wording one in that.
   */
  private String overwritten(Device device, FigureEdits.Edit edit) {
    if (!(edit instanceof FigureEdits.Splice splice)) {
      return ((FigureEdits.Write) edit).cell();
    }
    boolean erasesSentence = splice.erasesSentenceOf(device.string(splice.pointer()));
    String result =
        new StringBuilder(device.string(splice.pointer()))
            .replace(splice.at(), splice.at() + splice.erased(), splice.typed())
            .toString();
    boolean settles =
        device.conflicts().stream()
            .filter(conflict -> conflict.pointer().equals(splice.pointer()))
            .anyMatch(
                conflict ->
                    erasesSentence
                        || conflict.kind() != Conflict.Kind.TEXT
                        || TwoTypists.texts(conflict).indexOf(result) > 0);
    return settles ? cellAt(splice.pointer(), device) + WHATEVER_IT_HIDES : null;
  }

  private void goBack(Device device, Random random) {
    List<Act> known = ledger.knownTo(device);
    Act version = known.get(random.nextBoolean() ? 0 : random.nextInt(known.size()));
    Document then = Device.replay(device.upTo(List.of(version.change)));
    act(
        device,
        Kind.PICK,
        WHATEVER_IT_HIDES,
        List.of(),
        device.backTo(then, true),
        "goes back to act " + ledger.acts.indexOf(version));
    require(device.document.value().equals(then.value()), "went back inexactly", "");
  }

  private void choose(Device device, Random random) {
    List<Conflict> all = device.conflicts();
    if (all.isEmpty()) {
      return;
    }
    Conflict conflict = all.get(random.nextInt(all.size()));
    int choice = random.nextInt(conflict.values().size());
    boolean writesWhole = conflict.kind() != Conflict.Kind.TEXT && conflict.index() < 0;
    String place = writesWhole ? cellAt(conflict.pointer(), device) : null;
    Resolution edit = new Resolution(conflict.id(), choice, device.log.values()::forEach);
    String what = "chooses " + conflict.values().get(choice).value() + " at " + conflict.pointer();
    List<JsonObject> offered = resultsOfChoosing(device.document, conflict, choice);
    act(device, Kind.PICK, place, List.of(conflict), edit, what);
    require(offered.contains(device.document.value()), "not as chosen", conflict.pointer());
  }

  /** A removed row returns as a new one, or in place of one with its id. */
  private static List<JsonObject> resultsOfChoosing(
      Document document, Conflict conflict, int choice) {
    List<JsonObject> results = new ArrayList<>();
    results.add(CellView.valueWith(document, conflict, choice));
    if (conflict.index() >= 0
        && conflict.values().get(choice).value() instanceof JsonObject row
        && row.has("id")) {
      for (int i = 0; i < document.length("/tanks"); i++) {
        JsonObject result = document.value();
        JsonObject replaced = result.getAsJsonArray("tanks").set(i, row).getAsJsonObject();
        if (row.get("id").equals(replaced.get("id"))) {
          results.add(result);
        }
      }
    }
    return results;
  }

  private String cellAt(String pointer, Device device) {
    List<String> steps = Pointer.tokens(pointer);
    if (steps.size() < 2) {
      return pointer;
    }
    String row = "" + device.document.get("/tanks/" + steps.get(1) + "/" + rowKey).orElse(null);
    return pointer.replaceFirst("[0-9]+", row);
  }

  /**
   * It writes the cells that it changes, that the settled conflicts dispute, or that are at the
   * place.
   */
  private void act(
      Device device,
      Kind kind,
      String place,
      List<Conflict> settled,
      Consumer<Transaction> edit,
      String what) {
    CellView before = view(device);
    CellView choice = new CellView(device.document, settled, rowKey);
    Act act = ledger.add(device, device.commit(null, edit), kind);
    act.isChoice = kind == Kind.PICK && !settled.isEmpty();
    CellView after = view(device);
    List<String> rewritten = writtenWhole(device, act.change);
    Set<String> cells = before.names();
    cells.addAll(after.shown.names());
    ledger.knownTo(device).forEach(earlier -> cells.addAll(earlier.wrote.keySet()));
    for (String cell : cells) {
      if (before.shown.get(cell).equals(List.of("row", "row"))) {
        act.doubledRows.add(cell);
      }
      boolean isOverwritten =
          place != null
              && (cell + "/").startsWith(place.replace(WHATEVER_IT_HIDES, "") + "/")
              && !(place.endsWith(WHATEVER_IT_HIDES)
                  && after.versions(cell).containsAll(before.versions(cell)));
      List<String> now = after.shown.get(cell);
      if (isOverwritten
          || choice.isDisputed(cell)
          || !before.shown.get(cell).equals(now)
          || (!now.isEmpty()
              && rewritten.stream().anyMatch(at -> (cell + "/").startsWith(at + "/")))) {
        act.write(cell, before.shown.get(cell), now);
      }
    }
    done.get(device).push(act);
    undone.get(device).clear();
    tell(device, what);
    ledger.checkAfter(act, device, after);
  }

  /**
   * Going back writes a string that nobody has spliced whole, with its unchanged sentences, and so
   * too a row without an id that it cannot pair.
   */
  private List<String> writtenWhole(Device device, Hash change) {
    List<String> places = new ArrayList<>();
    Location root = new Location(device.document.state().value, device.document.history);
    IntPredicate isOwn = node -> device.document.history.ids.id(node).equals(change);
    for (int row = -1; row < device.document.length("/tanks"); row++) {
      String pointer = row < 0 ? "/note" : "/tanks/" + row + "/note";
      Location note = root.find(pointer);
      if (note != null && note.is(ValueType.STRING) && isOwn.test(note.slot().winner().node())) {
        places.add(cellAt(pointer, device));
      }
      if (row >= 0
          && !rowKey.equals("id")
          && isOwn.test(Ids.node(root.require("/tanks/" + row).path.item))) {
        places.add(cellAt("/tanks/" + row, device));
      }
    }
    return places;
  }

  /** An undo or a redo. It must bring back what the act replaced, and take nothing else away. */
  private void takeBack(Device device, Map<Device, Deque<Act>> from, Map<Device, Deque<Act>> to) {
    Act old = from.get(device).poll();
    CellView before = view(device);
    Hash change = old == null ? null : device.undo(old.change);
    if (change == null) {
      return;
    }
    Act undo = ledger.add(device, change, Kind.UNDO);
    to.get(device).push(undo);
    tell(device, "takes back act " + ledger.acts.indexOf(old));
    CellView after = view(device);
    for (String cell : old.wrote.keySet()) {
      boolean isBack = after.versions(cell).contains(old.was.get(cell));

      // Where a user kept two copies of a row, the undo changes only one.
      Predicate<List<String>> isUndoneIn =
          version -> after.shown.get(cell).equals(undone(old, cell, version, before));
      boolean isExact = isUndoneIn.test(before.shown.get(cell));
      // The act's value may have stood in that copy's conflict, rather than shown.
      boolean isExactInOutcome =
          before.versions(cell).stream()
              .filter(version -> version.size() > old.wrote.get(cell).size())
              .filter(version -> version.containsAll(old.wrote.get(cell)))
              .anyMatch(isUndoneIn);
      List<String> wrote = old.wrote.get(cell);
      boolean stoodBesideCopy =
          before.shown.get(cell).size() > 1
              && !wrote.isEmpty()
              && before.offered(cell).containsAll(wrote);
      if (isExact || stoodBesideCopy || before.versions(cell).contains(wrote)) {
        undo.write(
            cell,
            isExact && !isBack ? before.shown.get(cell) : wrote,
            isBack ? old.was.get(cell) : after.shown.get(cell));
      }
      require(isBack || isExact || isExactInOutcome || after.isDisputed(cell), "undo missed", cell);
    }
    for (String cell : before.names()) {
      Set<String> others = before.offered(cell);
      old.wrote.getOrDefault(cell, List.of()).forEach(others::remove);
      others.removeIf(value -> !ledger.wasWritten(cell, value));
      others.removeIf(value -> ledger.wasRemovedKnowingly(device, cell, value));
      require(
          ledger.wasReplaced(device, cell) || after.offered(cell).containsAll(others),
          "undo took others' work",
          cell);
    }
    ledger.checkAfter(undo, device, after);
  }

  private static List<String> undone(Act act, String cell, List<String> version, CellView view) {
    List<String> wrote = new ArrayList<>(act.wrote.get(cell));
    List<String> was = new ArrayList<>(act.was.get(cell));
    // What the act left alone in the other copy of its row has gone with that copy.
    String row = Cells.rowOf(cell);
    int copies = view.shown.get(row).size();
    if (copies > 0 && copies < act.left.get(row).size()) {
      was.removeIf(wrote::remove);
    }
    List<String> values = new ArrayList<>(version);
    wrote.forEach(values::remove);
    values.addAll(was);
    return values.stream().sorted().toList();
  }

  private CellView view(Device device) {
    return new CellView(device.document, device.conflicts(), rowKey);
  }

  private void tell(Device device, String what) {
    if (account != null) {
      String offers = Device.offers(device.conflicts()).toString().replace('"', '\'');
      account.append(
          "[%s] device %s: %s%n    %s %s%n"
              .formatted(
                  ledger.acts.size() - 1, crew.indexOf(device), what, device.json(), offers));
    }
  }
}
