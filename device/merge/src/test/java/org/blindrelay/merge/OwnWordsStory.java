package org.blindrelay.merge;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.edit.Resolution;
import org.blindrelay.merge.text.SentenceRule;

/**
 * Three people correct, erase, add and overwrite sentences, choose, undo and go back. One of them
 * is on 0.5.0. After each step, an outcome that is not called merged must be its author's own
 * words, and going back must have left no conflict that the version lacked.
 */
final class OwnWordsStory implements Stories.Story {
  private static final List<String> FIELDS = List.of("/t", "/rows/0/t");
  private static final String NOTES = "Bow sound. Plate 12 mm at frame 40. Coating fair.";

  private final List<Device> crew =
      Device.sharing(3, "{'t':'%s','rows':[{'id':1,'t':'%s'}]}".formatted(NOTES, NOTES));

  /** Each text as an edit of that device left it. */
  private final Map<PublicKey, List<String>> left = new HashMap<>();

  private final Map<Device, Hash> lastEdits = new HashMap<>();
  private final int length;
  private final StringBuilder account;
  private int figure = 100;
  private boolean hasHolds;
  private boolean namesMixes;

  OwnWordsStory(int seed, StringBuilder account) {
    this.account = account;
    length = 6 + seed % 25;
    Device.upgradeOnly(2, crew);
    crew.forEach(device -> left.put(device.key, new ArrayList<>()));
    left.get(crew.get(0).key).add(NOTES);
  }

  /** Edits are held and admitted, and nobody goes back. */
  static OwnWordsStory withHolds(int seed, StringBuilder account) {
    OwnWordsStory story = new OwnWordsStory(seed, account);
    story.hasHolds = true;
    return story;
  }

  /**
   * The same at format level 0.6, where a text with no conflict has only sentences of someone's.
   */
  static OwnWordsStory withMixesDisputed(int seed, StringBuilder account) {
    OwnWordsStory story = withHolds(seed, account);
    story.crew.forEach(device -> device.disputesMixes = true);
    return story;
  }

  /** The same at level 0.5, where such a text is only named. */
  static OwnWordsStory withMixesNamed(int seed, StringBuilder account) {
    OwnWordsStory story = withHolds(seed, account);
    story.namesMixes = true;
    return story;
  }

  /** The same at level 0.7. */
  static OwnWordsStory withOwnWordings(int seed, StringBuilder account) {
    OwnWordsStory story = withMixesDisputed(seed, account);
    story.crew.forEach(device -> device.marksWordings = true);
    return story;
  }

  @Override
  public int length() {
    return length;
  }

  @Override
  public void step(Random random) {
    Device device = crew.get(random.nextInt(3));
    int kind = random.nextInt(14);
    switch (kind) {
      case 0, 1, 2 -> device.pull(crew.get(random.nextInt(3)));
      case 3 -> Device.syncAll(crew);
      case 4, 5 -> {
        if (hasHolds) {
          holdOrAdmit(device, random);
        } else {
          goBack(device, random);
        }
      }
      case 6 -> choose(device, random);
      case 7 -> undo(device);
      default -> edit(device, FIELDS.get(random.nextInt(4) / 3), random);
    }
    if (account != null) {
      account.append("%d does %d: %s%n".formatted(crew.indexOf(device), kind, device.view()));
    }
    check(device);
  }

  @Override
  public void finish() {
    Device.syncAll(crew);
    check(crew.get(0));
    require(crew.get(1).conflicts().equals(crew.get(0).conflicts()), "devices differ");
  }

  private void edit(Device device, String field, Random random) {
    String text = device.document.get(field).map(JsonElement::getAsString).orElse(null);
    String fresh = "Frame " + figure++ + " worn.";
    int kind = random.nextInt(10);
    if (text == null || kind == 0) {
      perform(device, edit -> edit.set(field, fresh));
    } else if (kind == 1) {
      perform(device, edit -> edit.remove(field));
    } else {
      List<String> sentences = new ArrayList<>(sentencesOf(text));
      int at = random.nextInt(sentences.size());
      switch (kind) {
        case 2, 3 -> sentences.remove(at);
        case 4, 5 -> sentences.add(at + random.nextInt(2), fresh);
        default -> sentences.set(at, sentences.get(at).replaceFirst("[0-9]+|fair", "" + figure++));
      }
      FigureEdits.Splice splice =
          FigureEdits.smallestSplice(field, 0, text, String.join(" ", sentences));
      perform(device, edit -> edit.splice(field, splice.at(), splice.erased(), splice.typed()));
    }
  }

  private void goBack(Device device, Random random) {
    List<Hash> known = List.copyOf(device.log.keySet());
    List<Change> past = device.upTo(List.of(known.get(random.nextInt(known.size()))));
    Document version = Device.replay(past);
    perform(device, device.backTo(version, true));
    require(device.document.value().equals(version.value()), "went back inexactly");
    List<String> then = version.conflicts(past::forEach).stream().map(Conflict::pointer).toList();
    for (Conflict now : device.conflicts()) {
      require(device.isOfEarlierRelease || then.contains(now.pointer()), "unsettled: " + now);
    }
  }

  private void holdOrAdmit(Device device, Random random) {
    List<Change> edits = device.log.values().stream().skip(1).toList();
    if (!edits.isEmpty()) {
      Change edit = edits.get(random.nextInt(edits.size()));
      crew.forEach(each -> each.setHeld(edit.id(), !edit.held()));
      lastEdits.values().remove(edit.id());
    }
  }

  private void choose(Device device, Random random) {
    List<Conflict> all = device.conflicts();
    if (!all.isEmpty()) {
      Conflict conflict = all.get(random.nextInt(all.size()));
      int choice = random.nextInt(conflict.values().size());
      perform(device, new Resolution(conflict.id(), choice, device.log.values()::forEach));
    }
  }

  private void undo(Device device) {
    Hash last = lastEdits.remove(device);
    Hash undo = last == null ? null : device.undo(last);
    if (undo != null) {
      noteTexts(device, Device.replay(device.upTo(List.of(undo))));
    }
  }

  private void perform(Device device, Consumer<Transaction> edit) {
    lastEdits.put(device, device.commit(null, edit));
    noteTexts(device, device.document);
  }

  private void noteTexts(Device device, Document version) {
    FIELDS.stream()
        .flatMap(field -> version.get(field).stream())
        .forEach(text -> left.get(device.key).add(text.getAsString()));
  }

  private void checkUndisputed(Device device, String field) {
    List<String> known =
        left.values().stream()
            .flatMap(List::stream)
            .flatMap(t -> SentenceRule.count(t).keySet().stream())
            .toList();
    String text = device.document.get(field).map(JsonElement::getAsString).orElse("");
    require(
        device.conflicts().stream().anyMatch(each -> field.startsWith(each.pointer()))
            || (namesMixes && device.mixes().stream().anyMatch(field::startsWith))
            || SentenceRule.count(text).keySet().stream().allMatch(known::contains),
        "nobody wrote " + text);
  }

  private void check(Device device) {
    if (device.disputesMixes || namesMixes) {
      FIELDS.forEach(field -> checkUndisputed(device, field));
      Document afresh = Device.replay(device.log.values());
      require(
          device.conflicts().equals(afresh.conflicts(device.log.values()::forEach)),
          "what was kept differs");
    }
    for (Conflict conflict : device.conflicts()) {
      for (Conflict.Value each : conflict.values()) {
        if (Json.isString(each.value()) && !each.merged()) {
          String offered = each.value().getAsString();
          require(
              left.get(each.author()).stream().anyMatch(own -> isOwn(offered, own, conflict)),
              "its author did not write " + each.value() + " in " + conflict.kind());
        }
      }
    }
  }

  /** Outside its passage, the outcome of a text's conflict reads as the text does now. */
  private static boolean isOwn(String offered, String own, Conflict conflict) {
    if (conflict.kind() != Conflict.Kind.TEXT) {
      return offered.equals(own);
    }
    List<String> words = wordsOf(offered);
    List<String> shown = wordsOf(conflict.values().get(0).value().getAsString());
    return words.stream()
        .allMatch(
            word ->
                Collections.frequency(words, word) <= Collections.frequency(shown, word)
                    || Collections.frequency(wordsOf(own), word)
                        >= Math.min(
                            Collections.frequency(words, word), word.equals("Plate") ? 2 : 1));
  }

  private static List<String> wordsOf(String text) {
    return List.of(text.split("[ .\n]+"));
  }

  private static List<String> sentencesOf(String text) {
    return List.of(text.split("(?<=\\.) "));
  }

  private static void require(boolean holds, String fault) {
    if (!holds) {
      throw new IllegalStateException(fault);
    }
  }
}
