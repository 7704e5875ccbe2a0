package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.WriteMark;
import org.blindrelay.merge.edit.DeadValueFilter;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.undo.Undo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored device makes a write with an id again (signal-10). */
class TwinsTest extends TwoDevices {
  private static final String ADD = "{'op':'increment','path':'/n','by':3}";
  private static final String TAG = WriteMark.tagOf("id");

  private static Consumer<Transaction> write(String tag, String steps) {
    return edit -> {
      edit.patch(Json.parse(Device.quoted("[" + steps + "]")));
      WriteMark.add(edit, tag);
    };
  }

  private List<Hash> twice(String tag, String steps) {
    List<Hash> seen = a.document.heads();
    return List.of(a.commit(seen, write(tag, steps)), a.commit(seen, write(tag, steps)));
  }

  @Test
  void twinsCountOnceAndAreUndoneOnce() {
    start("{'n':5}");
    List<Hash> twins = twice(TAG, ADD);
    assertThat(merged()).isEqualTo("{'n':8}");

    Hash undo = a.undo(twins.get(1));
    assertThat(a.undo(twins.get(0))).isNull();
    assertThat(merged()).isEqualTo("{'n':5}");
    a.undo(undo);
    assertThat(merged()).isEqualTo("{'n':8}");
    assertThat(a.undo(twice(TAG, ADD))).isNotNull();
    assertThat(merged()).isEqualTo("{'n':8}");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void undoingEitherTwinRestoresTheSpelling(int which) {
    start("{'n':12.50}");
    a.undo(twice(TAG, ADD).get(which));
    a.takeSnapshot();
    a.undo(a.patch(ADD));
    assertThat(merged()).isEqualTo("{'n':12.50}");
  }

  // pennant-1, pennant-2
  @Test
  void aQueueOfIncrementsAndUndosCountsOnceWhateverTheOrder() {
    Seeds.forEach(60, this::queueMadeTwice);
  }

  private void queueMadeTwice(Random random) {
    start("{'n':0}");
    List<Change> backup = new ArrayList<>(a.log.values());
    long seed = random.nextLong();
    queue(new Random(seed));
    String once = a.json();
    a.document = Device.replay(backup);
    queue(new Random(seed));
    a.document = Device.replay(new ArrayList<>(a.log.values()));
    assertThat(merged()).isEqualTo(once);
    assertThat(a.conflicts()).isEmpty();
    List<Hash> known = new ArrayList<>(b.log.keySet());
    b.commit(List.of(known.get(random.nextInt(known.size()))), edit -> edit.set("/n", 100));
    checkOrders(new ArrayList<>(b.log.values()), random);
  }

  private void queue(Random random) {
    List<Hash> standing = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      standing.add(
          standing.isEmpty() || random.nextBoolean()
              ? a.commit(a.document.heads(), write(WriteMark.tagOf("id" + i), ADD))
              : a.undo(standing.remove(random.nextInt(standing.size()))));
    }
  }

  @Test
  void undosOfTwinsCountOnceWhateverCameBetween() {
    start("{'n':0}");
    List<Hash> twins = twice(TAG, ADD);
    for (Hash twin : twins) {
      a.document = Device.replay(a.upTo(List.of(twin)));
      a.commit(List.of(twin), edit -> edit.set("/x", 1));
      assertThat(a.undo(twin)).isNotNull();
    }
    a.document = Device.replay(new ArrayList<>(a.log.values()));
    assertThat(merged()).isEqualTo("{'n':0,'x':1}");
  }

  // cleat-4
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLastUndoOrRedoOfEachCopyShowsOrIsOffered(boolean hasId) {
    for (int taps = 0; taps < 16; taps++) {
      start("{'n':500}");
      Hash added = hasId ? a.commit(null, write(TAG, ADD)) : a.patch(ADD).id();
      b.patch(ADD.replace("3", "10"));
      Set<String> meant = new HashSet<>();
      for (int count : List.of(1 + taps / 4, 1 + taps % 4)) {
        a.document = Device.replay(a.upTo(List.of(added)));
        Hash last = added;
        for (int i = 0; i < count; i++) {
          last = a.undo(last);
        }
        meant.add("/n " + (count % 2 == 0 ? 513 : 510));
      }
      a.document = Device.replay(new ArrayList<>(a.log.values()));
      merged();
      Set<String> outcomes = new HashSet<>(Device.offers(a.conflicts()));
      outcomes.add("/n " + a.document.value().get("n"));
      assertThat(outcomes).as("taps: " + taps).isEqualTo(meant);
      checkOrders(new ArrayList<>(a.log.values()), new Random(taps));
      if (meant.size() > 1) {
        a.choose("510");
        assertThat(a.view()).isEqualTo("{'n':510} []");
      }
    }
  }

  @Test
  void anUndoThatIsOnlySentAgainDoesNotDisputeItsRedo() {
    start("{'n':500}");
    List<Hash> added = List.of(a.commit(null, write(TAG, ADD)));
    Consumer<Transaction> undo =
        Undo.of(a.historyFor(added), added)
            .andThen(edit -> WriteMark.add(edit, WriteMark.tagOf("undo")));
    a.undo(a.commit(added, undo));
    a.commit(added, undo);
    assertThat(a.view()).isEqualTo("{'n':503} []");
  }

  // pennant-1
  @Test
  void incrementsThatAreUndoneTogetherAndOneByOneAreDisputed() {
    start("{'n':500}");
    List<Hash> added = List.of(a.commit(null, write(TAG, ADD)), a.commit(null, write(TAG, ADD)));
    a.undo(added);
    a.document = Device.replay(a.upTo(added));
    added.forEach(a::undo);
    a.document = Device.replay(new ArrayList<>(a.log.values()));
    assertThat(Device.offers(a.conflicts())).containsOnly("/n 494", "/n 500");
  }

  // cleat-5
  @Test
  void incrementsThatComeToNothingKeepTheSpellingOrCanBeUndone() {
    start("{'n':12.50}");
    a.patch(ADD.replace("3", "0.0"));
    assertThat(merged()).isEqualTo("{'n':12.50}");
    Hash undo = a.undo(a.patch(ADD + "," + ADD.replace("3", "-3")));
    assertThat(merged()).isEqualTo("{'n':12.50}");
    a.undo(a.undo(a.undo(a.patch(ADD))));
    assertThat(merged()).isEqualTo("{'n':12.50}");
    assertThat(undo).isNotNull();
  }

  // signal-10
  @Test
  void anIncrementCountsOnceAfterAnyWriteThatWasMadeTwice() {
    start("{'n':0}");
    for (Hash first : twice(TAG, "{'op':'add','path':'/grade','value':4}")) {
      a.commit(List.of(first), write(WriteMark.tagOf("next"), ADD));
    }
    assertThat(merged()).isEqualTo("{'grade':4,'n':3}");
  }

  @Test
  void twinsWithDifferentPastsAndTheirUndosMergeAlikeInEveryOrder() {
    Seeds.forEach(
        100,
        random -> {
          start("{'m':{'n':0}}");
          long steps = random.nextLong();
          for (int i = 0; i < 16; i++) {
            List<Hash> known = new ArrayList<>(a.log.keySet());
            List<Hash> seen = List.of(known.get(random.nextInt(known.size())));
            a.document = Device.replay(a.upTo(seen));
            if (random.nextInt(3) == 0 && !seen.contains(known.get(0))) {
              a.undo(seen);
            } else {
              a.commit(
                  seen, write(TAG, newWrite(new Random(steps + random.nextInt(3)), seen, 0).steps));
            }
          }
          checkOrders(new ArrayList<>(a.log.values()), random);
        });
  }

  @Test
  void eachOfTwoRowsKeepsItsIncrement() {
    start("{'n':0,'rows':[]}");
    for (Hash twin : twice(TAG, ADD + ",{'op':'add','path':'/rows/-','value':{'n':0}}")) {
      a.commit(List.of(twin), write(WriteMark.tagOf("next"), ADD.replace("/n", "/rows/0/n")));
    }
    assertThat(merged()).isEqualTo("{'n':3,'rows':[{'n':3},{'n':3}]}");
  }

  @Test
  void otherAuthorsIdsAndAmountsAllCount() {
    start("{'n':0}");
    List<Hash> seen = a.document.heads();
    a.commit(seen, write(TAG, ADD));
    b.commit(seen, write(TAG, ADD));
    a.commit(seen, write(WriteMark.tagOf("other"), ADD));
    a.commit(seen, write(TAG, ADD.replace('3', '1')));
    assertThat(merged()).isEqualTo("{'n':10}");
  }

  @Test
  void whatEarlierReleasesWroteKeepsItsSum() {
    start("{'n':5}");
    twice(TAG.trim(), ADD);
    assertThat(merged()).isEqualTo("{'n':11}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'op':'add','path':'/rows/-','value':{'mm':4}}",
        "{'op':'add','path':'/rows/-','value':'crack'}",
        "{'op':'add','path':'/rows/-','value':4}",
        "{'op':'add','path':'/rows','value':[1,2]}",
        "{'op':'add','path':'/new','value':{'rows':[{'mm':4}]}}",
        "{'op':'splice','path':'/t','at':7,'insert':'2'}",
        "{'op':'splice','path':'/t','at':6,'delete':1,'insert':'2'}",
        "{'op':'splice','path':'/t','at':11,'insert':' Weld sound.'}",
        "{'op':'splice','path':'/empty','at':0,'insert':'4'}"
      })
  void whatElseShowsTwiceIsAConflict(String step) {
    start("{'rows':[],'t':'Crack 1 mm.','empty':''}");
    String once = Device.json(Device.replay(a.upTo(twice(TAG, step).subList(0, 1))));
    assertThat(merged().equals(once) || !a.conflicts().isEmpty()).as(a.view()).isTrue();
  }

  private record Sent(List<Hash> seen, String tag, String steps, int adds, List<Hash> changes) {}

  @Test
  void eachWriteCountsOnceUnlessAnOverwriteSawItWhateverTheOrder() {
    Seeds.forEach(300, this::story);
  }

  private void story(Random random) {
    start("{'m':{'n':0}}");
    List<Sent> sent = new ArrayList<>();
    for (int i = 0; i < 14; i++) {
      Device device = random.nextBoolean() ? a : b;
      List<Hash> known = new ArrayList<>(device.log.keySet());
      List<Hash> seen = List.of(known.get(random.nextInt(known.size())));
      Sent next = newWrite(random, random.nextBoolean() ? seen : device.document.heads(), i);
      if (!sent.isEmpty() && random.nextInt(3) == 0) {
        next = sent.get(random.nextInt(sent.size()));
        Change first = a.log.get(next.changes.get(0));
        device = first != null && first.author().equals(a.key) ? a : b;
      } else {
        sent.add(next);
      }
      next.changes.add(device.commit(next.seen, write(next.tag, next.steps)));
      if (random.nextInt(4) == 0) {
        merged();
      }
    }
    assertThat(merged()).isEqualTo("{'m':{'n':" + sumOf(sent) + "}}");

    List<Change> changes = new ArrayList<>(a.log.values());
    for (Change change : changes) {
      if (change.author().equals(a.key)
          && !change.equals(changes.get(0))
          && random.nextInt(4) == 0) {
        a.undo(change);
      }
    }
    if (random.nextBoolean()) {
      a.commit(List.of(changes.get(random.nextInt(changes.size())).id()), e -> e.remove("/m"));
    }
    checkOrders(new ArrayList<>(a.log.values()), random);
  }

  private static Sent newWrite(Random random, List<Hash> seen, int number) {
    List<String> steps = new ArrayList<>();
    int adds = 0;
    for (int left = random.nextInt(3); left >= 0; left--) {
      int by = random.nextInt(7) - 2;
      adds = by == 0 ? 0 : adds + by;
      steps.add(
          by == 0
              ? "{'op':'add','path':'/m/n','value':0}"
              : "{'op':'increment','path':'/m/n','by':" + by + "}");
    }
    String tag = WriteMark.tagOf("id" + number);
    return new Sent(seen, tag, String.join(",", steps), adds, new ArrayList<>());
  }

  private int sumOf(List<Sent> sent) {
    List<Hash> overwritten =
        sent.stream()
            .filter(write -> write.steps.contains("'add'"))
            .flatMap(write -> a.upTo(write.seen).stream())
            .map(Change::id)
            .toList();
    return sent.stream()
        .filter(write -> Collections.disjoint(write.changes, overwritten))
        .mapToInt(Sent::adds)
        .sum();
  }

  private static void checkOrders(List<Change> changes, Random random) {
    changes.replaceAll(change -> change.withHeld(random.nextInt(10) == 0));
    Document expected = Device.replay(changes);
    List<Change> shuffled = new ArrayList<>(changes);
    for (int round = 0; round < 3; round++) {
      Collections.shuffle(shuffled, random);
      Document document = new Document();
      for (Change change : shuffled) {
        document.apply(change);
        document = document.hasWaiting() ? document : Device.reload(document);
      }
      assertThat(document.snapshot().root()).isEqualTo(expected.snapshot().root());
      assertThat(document.conflicts(shuffled::forEach))
          .isEqualTo(expected.conflicts(changes::forEach));
    }
    Document lean = new Document().foreseeing(DeadValueFilter.of(changes::forEach));
    shuffled.forEach(lean::apply);
    assertThat(Device.json(lean)).isEqualTo(Device.json(expected));
  }
}
