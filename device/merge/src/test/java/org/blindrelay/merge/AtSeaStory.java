package org.blindrelay.merge;

import static org.blindrelay.merge.WordLedger.require;
import static org.blindrelay.merge.WordLedger.words;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.WordLedger.Act;
import org.blindrelay.merge.WordLedger.View;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.edit.Resolution;

/**
 * Two or three people edit a report by whole words, sync now and then, undo, redo, go back and
 * choose. When all have met, the {@link WordLedger} judges the result.
 */
final class AtSeaStory implements Stories.Story {
  private static final List<String> NAMES = List.of("A", "B", "C");

  /** An act, and the change that an undo or a redo of it takes back. */
  private record Done(Act act, Hash last) {}

  private final WordLedger ledger = new WordLedger();
  private final WordEdits edits;
  private final List<Device> crew;
  private final int people;
  private final int length;
  private final Map<Device, Deque<Done>> done = new HashMap<>();
  private final Map<Device, Deque<Done>> undone = new HashMap<>();
  private final StringBuilder account;

  AtSeaStory(int seed, String rowKey, int upgraded, StringBuilder account) {
    this.account = account;
    SplittableRandom shape = new SplittableRandom(seed);
    edits = new WordEdits(ledger, rowKey, shape.nextInt(3) > 0);
    people = 2 + shape.nextInt(2);
    length = 4 + shape.nextInt(26);
    Act first = new Act(false);
    crew = Device.sharing(NAMES.size(), edits.firstReport(first));
    Device.upgradeOnly(upgraded, crew);
    first.change = crew.get(0).document.heads().get(0);
    ledger.acts.add(first);
    for (Device device : crew) {
      done.put(device, new ArrayDeque<>());
      undone.put(device, new ArrayDeque<>());
    }
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public void step(Random random) {
    int actor = random.nextInt(people);
    Device device = crew.get(actor);
    switch (random.nextInt(16)) {
      case 6, 7, 8, 9 -> pull(device, crew.get((actor + 1 + random.nextInt(people - 1)) % people));
      case 10, 11 -> takeBack(device, "undoes", done, undone);
      case 12 -> takeBack(device, "redoes", undone, done);
      case 13 -> {
        edit(device, random);
        takeBack(device, "undoes", done, undone);
      }
      case 14 -> goBack(device, random);
      case 15 -> choose(device, random);
      default -> edit(device, random);
    }
    ledger.show(device.document.value(), device.conflicts());
    if (random.nextInt(10) == 0) {
      device.takeSnapshot();
    }
  }

  @Override
  public void finish() {
    crew.forEach(device -> crew.forEach(other -> pull(device, other)));
    Device device = crew.get(0);
    String end = device.view();
    crew.forEach(other -> require(other.view().equals(end), "devices differ", other.view()));
    ledger.check(device.document.value(), device.conflicts());
    device.undo(device.commit(null, edit -> edit.set("/hours", 1)));
    require(device.view().equals(end), "an unrelated undo changed it", device.view());
  }

  private void edit(Device device, Random random) {
    Act act = new Act(false);
    String patch = "[" + edits.next(device.document.value(), act, random) + "]";
    perform(device, act, patch, edit -> edit.patch(Json.parse(Device.quoted(patch))));
  }

  private void goBack(Device device, Random random) {
    List<Act> known =
        ledger.acts.stream().filter(act -> device.log.containsKey(act.change)).toList();
    Act target = known.get(random.nextBoolean() ? 0 : random.nextInt(known.size()));
    Document version = Device.replay(device.upTo(List.of(target.change)));
    Act act = new Act(true);
    act.clears = "";
    String what = "goes back to [" + ledger.acts.indexOf(target) + "]";
    try {
      perform(device, act, what, device.backTo(version, false));
    } catch (ConflictedVersionException e) {
      perform(device, act, what + " and confirms", device.backTo(version, true));
      ledger.keepDoubles(device.json());
      ledger.keepTexts(version.value());
    }
    ledger.restore(words(device.json()));
  }

  private void choose(Device device, Random random) {
    List<Conflict> conflicts = device.conflicts();
    if (conflicts.isEmpty()) {
      return;
    }
    Conflict conflict = conflicts.get(random.nextInt(conflicts.size()));
    int choice = random.nextInt(conflict.values().size());
    List<List<String>> outcomes =
        conflict.values().stream().map(each -> words(each.value())).toList();
    Act act = new Act(true);
    String what = "chooses " + conflict.values().get(choice).value() + " at " + conflict.pointer();
    perform(device, act, what, new Resolution(conflict.id(), choice, device.log.values()::forEach));
    List<String> shown = words(device.json());
    ledger.restore(outcomes.get(choice));
    ledger.keepDoubles(device.json());
    ledger.keepTexts(conflict.values().get(choice).value());
    outcomes.forEach(act.replaced::addAll);
    shown.forEach(act.replaced::remove);
  }

  private void perform(Device device, Act act, String what, Consumer<Transaction> edit) {
    View before = new View(device);
    act.change = device.commit(null, edit);
    ledger.add(act, device, before);
    done.get(device).push(new Done(act, act.change));
    undone.get(device).clear();
    tell(device, "[" + (ledger.acts.size() - 1) + "] " + what);
  }

  private void takeBack(
      Device device, String verb, Map<Device, Deque<Done>> from, Map<Device, Deque<Done>> to) {
    Done top = from.get(device).poll();
    if (top == null) {
      return;
    }
    Hash undo = device.undo(top.last);
    if (undo != null) {
      top.act.stands = !top.act.stands;
      to.get(device).push(new Done(top.act, undo));
      // A word that replaces another is typed without its space.
      ledger.restore(
          ChangeSummary.operations(device.log.get(undo).plaintext()).stream()
              .flatMap(operation -> words(operation.value().text() + " ").stream())
              .filter(words(device.json())::contains)
              .toList());
    }
    tell(
        device,
        undo == null
            ? "is refused: " + device.refusal
            : verb + " [" + ledger.acts.indexOf(top.act) + "]");
  }

  private void pull(Device device, Device from) {
    int had = device.log.size();
    device.pull(from);
    if (device.log.size() > had) {
      tell(device, "takes from " + NAMES.get(crew.indexOf(from)));
    }
  }

  private void tell(Device device, String what) {
    if (account != null) {
      account.append(
          "%s %s%n    %s%n".formatted(NAMES.get(crew.indexOf(device)), what, device.view()));
    }
  }
}
