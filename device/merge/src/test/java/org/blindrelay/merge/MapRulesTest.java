package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.junit.jupiter.api.Test;

class MapRulesTest extends TwoDevices {
  @Test
  void concurrentWritesHaveOneWinnerAndTheLoserStaysReadableWithItsAuthor() {
    start("{}");
    Change first = a.put("{'hull':'pitted'}");
    Change second = b.put("{'hull':'sound'}");
    merged();
    Conflict conflict = a.document.conflicts().get(0);
    assertThat(conflict.pointer()).isEqualTo("/hull");
    assertThat(conflict.values())
        .containsExactlyInAnyOrder(
            new Conflict.Value(Json.parse("\"pitted\""), false, a.key, first.id()),
            new Conflict.Value(Json.parse("\"sound\""), false, b.key, second.id()));
    assertThat(a.document.get("/hull")).contains(conflict.values().get(0).value());
    assertThat(Device.reload(a.document).conflicts()).containsExactly(conflict);
  }

  @Test
  void aNewWriteResolvesAConflict() {
    start("{}");
    a.put("{'hull':1}");
    b.put("{'hull':2}");
    merged();
    b.edit(edit -> edit.set("/hull", edit.get("/hull").orElseThrow()));
    merged();
    assertThat(a.document.conflicts()).isEmpty();
  }

  @Test
  void equalConcurrentWritesAreNoConflict() {
    start("{}");
    a.put("{'hull':'sound'}");
    b.put("{'hull':'sound'}");
    assertThat(merged()).isEqualTo("{'hull':'sound'}");
    assertThat(a.document.conflicts()).isEmpty();
  }

  @Test
  void anEditMadeAfterSeeingAnotherWinsOverItWhateverTheClocksSay() {
    start("{}");
    for (int round = 0; round < 20; round++) {
      (round % 2 == 0 ? a : b).put("{'round':" + round + "}");
      assertThat(merged()).isEqualTo("{'round':" + round + "}");
      assertThat(a.document.conflicts()).isEmpty();
    }
  }

  @Test
  void twoDevicesThatCreateTheSameMapKeepBothContents() {
    start("{}");
    a.put("{'tank3':{'level':4}}");
    b.put("{'tank3':{'coating':'poor'}}");
    assertThat(merged()).isEqualTo("{'tank3':{'coating':'poor','level':4}}");
    assertThat(a.document.conflicts()).isEmpty();
  }

  @Test
  void savingAWholeFormKeepsAnotherDevicesEditToOneField() {
    start("{'hull':{'bow':'ok','stern':'ok'},'crew':['ann','bo'],'n':1.0}");
    Change save = a.put("{'hull':{'bow':'dented','stern':'ok'},'crew':['ann','bo'],'n':1}");
    b.patch(
        "{'op':'replace','path':'/hull/stern','value':'rusty'}",
        "{'op':'add','path':'/crew/-','value':'cy'}");
    assertThat(ChangeSummary.describe(save.plaintext())).isEqualTo("set /hull/bow");
    assertThat(merged())
        .isEqualTo("{'crew':['ann','bo','cy'],'hull':{'bow':'dented','stern':'rusty'},'n':1.0}");
  }

  @Test
  void aRemovalTakesOnlyWhatItSaw() {
    start("{'tank':{'old':1},'other':1}");
    a.put("{}");
    b.put("{'tank':{'old':1,'new':2},'other':5}");
    assertThat(merged()).isEqualTo("{'other':5,'tank':{'new':2}}");
  }

  @Test
  void aMapThatOutlivedItsRemovalStaysWhenItIsEmptied() {
    start("{'tank':{'old':1}}");
    a.put("{}");
    b.edit(edit -> edit.set("/tank/new", "x"));
    merged();
    a.edit(edit -> edit.remove("/tank/new"));
    assertThat(merged()).isEqualTo("{'tank':{}}");
  }

  @Test
  void anOverwriteWinsOverEditsInsideTheOldValueWhichBecomeAConflict() {
    start("{'tank':{'old':1}}");
    a.put("{'tank':'gone'}");
    b.put("{'tank':{'old':1,'new':2}}");
    assertThat(merged()).isEqualTo("{'tank':'gone'}");
    Conflict.Value loser = a.document.conflicts().get(0).values().get(1);
    assertThat(Json.print(loser.value())).isEqualTo("{\"new\":2}");
    assertThat(loser.author()).isEqualTo(b.key);
  }

  @Test
  void concurrentIncrementsAddEvenOnANumberWrittenByPut() {
    start("{'hours':0.1}");
    a.patch("{'op':'increment','path':'/hours','by':0.2}");
    b.patch("{'op':'increment','path':'/hours','by':9007199254740993}");
    assertThat(merged()).isEqualTo("{'hours':9007199254740993.3}");
  }

  @Test
  void settingACounterCancelsOnlyTheIncrementsItSaw() {
    start("{'n':0}");
    b.edit(edit -> edit.increment("/n", 5));
    merged();
    a.put("{'n':100}");
    b.edit(edit -> edit.increment("/n", 2));
    assertThat(merged()).isEqualTo("{'n':102}");
  }

  @Test
  void twoDevicesThatCreateTheSameCounterKeepBothCounts() {
    start("{}");
    for (Device device : List.of(a, b)) {
      device.patch("{'op':'add','path':'/n','value':0}", "{'op':'increment','path':'/n','by':3}");
    }
    assertThat(merged()).isEqualTo("{'n':6}");
  }

  @Test
  void numbersKeepTheirDigitsThroughSyncAndSnapshot() {
    String json = "{'a':123456789012345678901234567890,'b':0.10000000000000000000001,'c':-1E+400}";
    start(json);
    assertThat(merged()).isEqualTo(json);
  }

  @Test
  void aDeletionWinsOverAConcurrentEditWhichUndeletingRecovers() {
    start("{'hull':'ok'}");
    a.edit(Transaction::delete);
    b.put("{'hull':'ok','keel':'cracked'}");
    merged();
    assertThat(List.of(a.document.isDeleted(), b.document.isDeleted())).containsOnly(true);
    b.edit(Transaction::undelete);
    assertThat(merged()).isEqualTo("{'hull':'ok','keel':'cracked'}");
    assertThat(a.document.isDeleted()).isFalse();
  }

  @Test
  void attachmentsMergeByNameApartFromTheValue() {
    start("{}");
    a.edit(edit -> Attachments.attach(edit, "bow.jpg", new byte[] {0, -1}));
    b.edit(edit -> Attachments.attach(edit, "stern.jpg", new byte[] {2}));
    b.edit(edit -> Attachments.attach(edit, "blurred.jpg", new byte[] {3}));
    b.edit(edit -> edit.detach("blurred.jpg"));
    assertThat(merged()).isEqualTo("{}");
    assertThat(Device.reload(b.document).attachments())
        .containsOnlyKeys("bow.jpg", "stern.jpg")
        .containsEntry("bow.jpg", new byte[] {0, -1});
  }
}
