package org.blindrelay.merge;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.edit.Caret;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.edit.Resolution;
import org.blindrelay.merge.snapshot.Snapshot;
import org.blindrelay.merge.text.SentenceRule;

/**
 * Three people at format level 0.7 correct, add and erase the sentences of one text, choose, undo
 * and reopen it. Each sentence that they read must be one that somebody wrote, and each edit must
 * do just what was asked of the text as it was read.
 */
final class ShownTextStory implements Stories.Story {
  private static final String NOTE = "/note";
  private static final int LONGEST_WORD = "not sound".length();

  private final FigureEdits edits = new FigureEdits("id", 0);
  final List<Device> crew = Device.sharing(3, edits.firstReport());
  private final Set<String> written = new HashSet<>();
  private final Map<Device, Hash> lastEdits = new HashMap<>();
  private final int length;
  private final StringBuilder account;

  /** Then no sentence is judged, but splices go anywhere. */
  private final boolean isWild;

  /** The first sentences that several type into an empty text all show, with no space between. */
  private boolean wasEmpty;

  ShownTextStory(int seed, boolean isWild, StringBuilder account) {
    this.account = account;
    this.isWild = isWild;
    length = 6 + seed % 30;
    crew.forEach(device -> device.marksWordings = true);
    crew.get(0).commit(null, edit -> edit.splice(NOTE, edit.length(NOTE), 0, " Sd sound at 5 m."));
    Device.syncAll(crew);
    written.addAll(sentences(crew.get(0).string(NOTE)));
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public void step(Random random) {
    Device device = crew.get(random.nextInt(3));
    int kind = random.nextInt(16);
    switch (kind) {
      case 0, 1, 2, 3 -> pull(device, crew.get(random.nextInt(3)));
      case 4 -> Device.syncAll(crew);
      case 5 -> choose(device, random);
      case 6 -> undo(device);
      case 7 -> device.takeSnapshot();
      default -> edit(device, random);
    }
    if (account != null) {
      List<List<String>> offers = device.conflicts().stream().map(TwoTypists::texts).toList();
      account.append(
          "%d does %d: %s %s%n".formatted(crew.indexOf(device), kind, device.string(NOTE), offers));
    }
    check(device);
  }

  @Override
  public void finish() {
    Device.syncAll(crew);
    Document afresh = Device.replay(crew.get(2).log.values());
    Snapshot snapshot = afresh.snapshot();
    for (Device device : crew) {
      check(device);
      require(device.document.value().equals(afresh.value()), "values differ");
      require(device.conflicts().equals(crew.get(0).conflicts()), "conflicts differ");
      require(Arrays.equals(device.document.snapshot().root(), snapshot.root()), "states differ");
    }
    Document rootAlone =
        Document.load(
            snapshot.root(),
            section -> {
              throw new IllegalStateException("reading needs a section");
            });
    require(rootAlone.value().equals(afresh.value()), "the snapshot reads otherwise");
  }

  /** If the text reads the same afterwards, no caret may leave it. */
  private void pull(Device device, Device other) {
    Document before = Device.replay(device.log.values());
    int length = before.length(NOTE);
    device.pull(other);
    for (int at = 0; at <= length; at += 7) {
      int now = Caret.follow(before, NOTE, at, device.document).orElseThrow();
      require(now <= device.document.length(NOTE), "the caret has left the text");
    }
  }

  private void edit(Device device, Random random) {
    String before = device.string(NOTE);
    wasEmpty |= before.isBlank();
    List<FigureEdits.Splice> splices = new ArrayList<>();
    StringBuilder wanted = new StringBuilder(before);
    JsonObject report = device.document.value();
    for (int left = 1 + random.nextInt(5) / 4; left > 0; left--) {
      FigureEdits.Edit edit =
          isWild && random.nextBoolean()
              ? anywhere(wanted.length(), random)
              : edits.next(report, random);
      if (edit instanceof FigureEdits.Splice splice) {
        splices.add(splice);
        wanted.replace(splice.at(), splice.at() + splice.erased(), splice.typed());
        report.addProperty("note", wanted.toString());
      }
    }
    if (splices.isEmpty() || (!isWild && !areWhole(wanted.toString()))) {
      return;
    }
    Consumer<Transaction> bySplices =
        edit -> splices.forEach(each -> edit.splice(NOTE, each.at(), each.erased(), each.typed()));
    boolean isPut = random.nextInt(4) == 0 && !before.isEmpty();
    Set<String> offered = offeredAbout(device, Set.of());
    Set<String> edited = sentences(before);
    edited.removeAll(sentences(wanted.toString()));
    Set<String> elsewhere = offeredAbout(device, edited);
    perform(device, isPut ? edit -> edit.put(report) : bySplices, wanted.toString());
    // Erasing all that a merge left of a passage settles it, and that may be only its neighbour.
    boolean erases = splices.stream().anyMatch(each -> each.erased() > LONGEST_WORD);
    if (!isWild && !erases && offered.equals(elsewhere)) {
      device.conflicts().stream()
          .flatMap(each -> TwoTypists.texts(each).stream())
          .forEach(each -> elsewhere.removeAll(sentences(each)));
      elsewhere.removeAll(sentences(wanted.toString()));
      require(elsewhere.isEmpty(), splices + " has dropped " + elsewhere);
    }
  }

  /** Whether the generator has kept to whole sentences. */
  private static boolean areWhole(String text) {
    return text.matches(" *(S[a-z]+ [^S]*\\.( +|$))*");
  }

  private static FigureEdits.Splice anywhere(int length, Random random) {
    int at = random.nextInt(length + 1);
    String typed = List.of("", "7", " ", ".", ". X", " k", "\n").get(random.nextInt(7));
    return new FigureEdits.Splice(NOTE, at, random.nextInt(Math.min(length - at, 12) + 1), typed);
  }

  /** The authors' sentences that only a conflict has, unless that is about one of these. */
  private Set<String> offeredAbout(Device device, Set<String> except) {
    Set<String> shown = sentences(device.string(NOTE));
    Set<String> offered = new HashSet<>();
    for (Conflict conflict : device.conflicts()) {
      List<Set<String>> outcomes =
          TwoTypists.texts(conflict).stream().map(ShownTextStory::sentences).toList();
      if (outcomes.stream().allMatch(each -> each.containsAll(except))) {
        conflict.values().stream()
            .filter(each -> !each.merged())
            .forEach(each -> offered.addAll(sentences(each.value().getAsString())));
      }
    }
    offered.removeAll(shown);
    return offered;
  }

  private void choose(Device device, Random random) {
    List<Conflict> all = device.conflicts();
    if (!all.isEmpty()) {
      Conflict conflict = all.get(random.nextInt(all.size()));
      int choice = random.nextInt(conflict.values().size());
      perform(
          device,
          new Resolution(conflict.id(), choice, device.log.values()::forEach),
          TwoTypists.texts(conflict).get(choice));
    }
  }

  private void undo(Device device) {
    Hash last = lastEdits.remove(device);
    if (last != null) {
      device.undo(last);
    }
  }

  private void perform(Device device, Consumer<Transaction> edit, String wanted) {
    lastEdits.put(device, device.commit(null, edit));
    require(
        device.string(NOTE).equals(wanted),
        "it wanted " + wanted + " and got " + device.string(NOTE));
    require(
        Device.replay(device.log.values()).get(NOTE).equals(device.document.get(NOTE)),
        "a replay differs");
    written.addAll(sentences(wanted));
  }

  private void check(Device device) {
    String text = device.string(NOTE);
    require(text.length() == device.document.length(NOTE), "the length is another");
    String spaced = wasEmpty ? text.replace(".S", ". S") : text;
    require(isWild || written.containsAll(sentences(spaced)), "nobody wrote " + text);
    for (Conflict conflict : device.conflicts()) {
      require(TwoTypists.texts(conflict).get(0).equals(text), "what shows is not offered first");
    }
  }

  private static Set<String> sentences(String text) {
    return new HashSet<>(SentenceRule.count(text).keySet());
  }

  private static void require(boolean holds, String fault) {
    if (!holds) {
      throw new IllegalStateException(fault);
    }
  }
}
