package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.UndoRefusedException.Reason;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.snapshot.Page;
import org.blindrelay.merge.snapshot.Snapshot;
import org.blindrelay.merge.undo.Undo;
import org.blindrelay.merge.undo.UndoHistory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an undo does with each kind of edit, and what it needs. */
class UndoTest extends TwoDevices {
  private static final String START = "{'l':[{'id':1},{'id':2}],'n':5}";

  /** A makes an edit, B makes another after seeing it, and A undoes. No result means a refusal. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          increment','path':'/n','by':2 | increment','path':'/n','by':4 | {'l':[{'id':1},{'id':2}],'n':9}
          increment','path':'/n','by':2 | replace','path':'/n','value':7 |
          replace','path':'/n','value':6 | replace','path':'/n','value':6 |
          remove','path':'/n' | add','path':'/n','value':7 |
          remove','path':'/l/1' | add','path':'/l/0','value':3 | {'l':[3,{'id':1},{'id':2}],'n':5}
          remove','path':'/l/1' | remove','path':'/l/0' | {'l':[{'id':2}],'n':5}
          remove','path':'/l/1' | add','path':'/l/0','value':{'id':2,'x':1} |
          remove','path':'/l/1' | remove','path':'/l' |
          add','path':'/l/0','value':{} | add','path':'/l/0/x','value':1 |
          add','path':'/l/0/x','value':1 | move','from':'/l/0','path':'/l/1' | {'l':[{'id':2},{'id':1}],'n':5}
          move','from':'/l/0','path':'/l/1' | add','path':'/l/1/x','value':1 | {'l':[{'id':1,'x':1},{'id':2}],'n':5}
          move','from':'/l/0','path':'/l/1' | move','from':'/l/1','path':'/l/0' |
          """)
  void aShipmatesLaterWorkStaysOrStopsIt(String mine, String theirs, String result) {
    start(START);
    Change edit = a.patch("{'op':'" + mine + "}");
    merged();
    b.patch("{'op':'" + theirs + "}");
    String before = merged();
    a.undo(edit);
    assertThat(a.refusal).isEqualTo(result == null ? Reason.CHANGED : null);
    assertThat(a.view()).isEqualTo((result == null ? before : result) + " []");
  }

  @Test
  void itDoesAllOrNothing() {
    start("{'x':1,'y':1}");
    Change both = a.put("{'x':2,'y':2}");
    merged();
    b.put("{'x':2,'y':3}");
    merged();
    assertRefused(both, Reason.CHANGED);
    assertRefused(a.edit(nothing -> {}), Reason.NO_EFFECT);
  }

  @Test
  void aFileIsAttachedReplacedAndDetachedAgain() {
    start(START);
    Change attached = attach(a, 1);
    Change replaced = attach(a, 2);
    a.undo(a.edit(edit -> edit.detach("bow.jpg")));
    assertThat(a.document.attachments().get("bow.jpg")).containsExactly(2);
    a.undo(replaced);
    assertThat(a.document.attachments().get("bow.jpg")).containsExactly(1);
    Hash undo = a.undo(attached);
    assertThat(a.document.attachments()).isEmpty();
    a.undo(undo);
    assertThat(a.document.attachments().get("bow.jpg")).containsExactly(1);
  }

  @Test
  void aShipmatesFileStopsIt() {
    start(START);
    Change mine = attach(a, 1);
    attach(b, 2);
    merged();
    assertRefused(mine, Reason.IN_CONFLICT);
    b.resolveForGood(0);
    attach(b, 3);
    merged();
    assertRefused(mine, Reason.CHANGED);
  }

  @Test
  void deletingRestoringAndCreatingAreUndone() {
    start(START);
    Hash creation = a.document.heads().get(0);
    Change deletion = a.edit(Transaction::delete);
    a.undo(a.put("{'n':6}"));
    assertThat(a.document.isDeleted()).isTrue();
    a.undo(deletion);
    assertThat(a.document.isDeleted()).isFalse();
    Hash undo = a.undo(creation);
    assertThat(a.json() + a.document.isDeleted()).isEqualTo("{}true");
    a.undo(undo);
    assertThat(a.json() + a.document.isDeleted()).isEqualTo(START + false);
  }

  @Test
  void butNotOverAShipmatesWorkOrDeletion() {
    start(START);
    Change creation = a.log.values().iterator().next();
    attach(b, 1);
    Change edit = a.edit(made -> made.set("/n", 6));
    Hash undo = a.undo(edit);
    merged();
    assertRefused(creation, Reason.CHANGED);
    Change deletion = a.edit(Transaction::delete);
    b.edit(made -> made.set("/x", 1));
    a.pull(b);
    assertRefused(deletion, Reason.IN_CONFLICT);
    b.edit(Transaction::delete);
    merged();
    assertRefused(deletion, Reason.CHANGED);
    assertRefused(a.log.get(undo), Reason.CHANGED);
  }

  @Test
  void aBurstOfKeystrokesIsOneChangeThoughAShipmateTypedMeanwhile() {
    start("{'t':'Bow ok. Keel 12 mm.'}");
    List<Hash> burst = new ArrayList<>();
    for (String key : List.of("", "", "9", "x", "", "5")) {
      int end = a.string("/t").indexOf(" mm");
      int erased = key.isEmpty() ? 1 : 0;
      burst.add(a.commit(null, edit -> edit.splice("/t", end - erased, erased, key)));
      b.edit(edit -> edit.splice("/t", 4, 0, "o"));
      merged();
    }
    assertThat(a.string("/t")).isEqualTo("Bow oooooook. Keel 95 mm.");
    Hash undo = a.undo(burst);
    assertThat(a.view()).isEqualTo("{'t':'Bow oooooook. Keel 12 mm.'} []");
    a.undo(undo);
    assertThat(a.view()).isEqualTo("{'t':'Bow oooooook. Keel 95 mm.'} []");
  }

  // replay-1
  @Test
  void itReadsNoChangeBeforeItsSnapshotAndFewOfThatOnesPages() {
    start("{'l':[{'id':1}],'t':''}");
    a.edit(edit -> edit.remove("/l/0"));
    b.edit(edit -> edit.set("/l/0/x", 1)); // Listing this conflict takes the history.
    merged();
    for (int i = 0; i < 10 * Page.DEPTHS; i++) {
      a.edit(edit -> edit.splice("/t", edit.length("/t"), 0, "x"));
    }
    Hash older = a.document.heads().get(0);
    Snapshot snapshot = a.document.snapshot();
    Change erasure = a.edit(edit -> edit.splice("/t", 0, edit.length("/t"), ""));
    Set<Hash> fetched = new HashSet<>();
    Snapshot.Source counted =
        digest -> {
          fetched.add(digest);
          return snapshot.section(digest);
        };
    UndoHistory recent =
        new UndoHistory(
            () -> Document.load(snapshot.root(), counted),
            List.of(erasure),
            action -> fail("it reads the history"),
            a.links::get);
    assertThat(recent.startsBefore(List.of(older))).isFalse();
    assertThat(recent.startsBefore(List.of(erasure.id()))).isTrue();
    Undo undo = Undo.of(recent, List.of(erasure.id()));
    a.commit(undo.base(), undo);
    assertThat(a.document.length("/t")).isEqualTo(10 * Page.DEPTHS);
    assertThat(undo.links(a.document)).hasSizeLessThan(200);
    assertThat(fetched).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void aSnapshotWithWorkThatTheEditHadNotSeenIsNoStart() {
    start(START);
    List<Hash> seen = a.document.heads();
    b.edit(edit -> edit.set("/n", 7));
    merged();
    a.takeSnapshot();
    a.undo(a.commit(seen, edit -> edit.set("/n", 6)));
    assertThat(Device.offers(a.conflicts())).containsOnly("/n 5", "/n 7");
  }

  @Test
  void withoutTheLinksOfALaterUndoItRefuses() {
    start(START);
    Change edit = a.edit(made -> made.set("/l/0/x", 1));
    a.undo(a.edit(made -> made.remove("/l/0")));
    a.links.clear();
    assertRefused(edit, Reason.CHANGED);
  }

  @Test
  void itEditsOnlyTheVersionThatItWasPlannedFor() {
    start(START);
    List<Hash> edit = List.of(a.commit(null, made -> made.remove("/l/0")));
    Undo undo = Undo.of(a.historyFor(edit), edit);
    a.edit(made -> made.remove("/l/0"));
    assertThatThrownBy(() -> a.edit(undo)).hasMessageContaining("nothing was undone");
  }

  @Test
  void thousandsOfRowsGoAndReturnInTheirOrder() {
    start("{'l':[]}");
    a.edit(edit -> edit.set("/x", 1));
    b.edit(edit -> edit.set("/x", 1));
    merged();
    Change added = a.put(rows(IntStream.range(0, 10_000)));
    a.undo(a.put(rows(IntStream.range(0, 5_000).map(i -> 9_998 - 2 * i))));
    assertThat(a.json()).isEqualTo(rows(IntStream.range(0, 10_000)));
    a.undo(added);
    assertThat(a.view()).isEqualTo("{'l':[],'x':1} []");
  }

  private static String rows(IntStream ids) {
    return ids.mapToObj(id -> "{'id':" + id + "}").collect(Collectors.joining(",", "{'l':[", "]}"));
  }

  private static Change attach(Device device, int content) {
    return device.edit(edit -> Attachments.attach(edit, "bow.jpg", new byte[] {(byte) content}));
  }

  private void assertRefused(Change edit, Reason reason) {
    List<Hash> heads = a.document.heads();
    a.undo(edit);
    assertThat(a.refusal).isEqualTo(reason);
    assertThat(a.document.heads()).isEqualTo(heads);
  }
}
