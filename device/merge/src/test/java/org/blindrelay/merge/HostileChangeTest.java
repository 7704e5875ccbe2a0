package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.OperationReader;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Test;

class HostileChangeTest extends TwoDevices {
  @Test
  void aChangeWaitsUnappliedUntilItsDependenciesArrive() {
    start("{}");
    Change first = a.put("{'x':1}");
    Change second = a.put("{'x':1,'y':2}");
    b.receive(second);
    b.receive(second);
    assertThat(b.json()).isEqualTo("{}");
    assertThat(b.document.waiting()).containsExactly(second);
    assertThat(b.document.contains(second.id())).isFalse();
    b.receive(first);
    assertThat(b.json()).isEqualTo("{'x':1,'y':2}");
    assertThat(b.document.hasWaiting()).isFalse();
  }

  @Test
  void aChangeThatDidNotDecryptBlocksNothing() {
    start("{'x':1}");
    Hash id = b.id(List.of(), new byte[] {1});
    a.receive(Change.unreadable(id, b.key, a.document.heads()));
    assertThat(a.put("{'x':2}").dependencies()).containsExactly(id);
    assertThat(merged()).isEqualTo("{'x':2}");
  }

  @Test
  void aChangeWithOneMalformedOperationHasNoEffectAtAll() {
    start("{}");
    byte[] valid = b.put("{'x':1,'y':2}").plaintext();
    a.receive(b.forge(a.document.heads(), Arrays.copyOf(valid, valid.length - 1)));
    assertThat(a.json()).isEqualTo("{}");
  }

  @Test
  void aChangeCannotNameAnythingOutsideItsPast() {
    start("{'t':''}");
    a.edit(edit -> edit.splice("/t", 0, 0, "abc"));
    byte[] erase = a.edit(edit -> edit.splice("/t", 0, 3, "")).plaintext();
    a.log.values().stream().limit(2).forEach(b::receive);
    b.receive(b.forge(List.of(), erase));
    b.receive(b.forge(List.of(a.log.keySet().iterator().next()), erase));
    assertThat(b.string("/t")).isEqualTo("abc");
  }

  @Test
  void aChangeThatNestsTooDeeplyHasNoEffect() {
    start("{}");
    for (int steps : new int[] {Json.MAX_DEPTH + 1, 100_000, Json.MAX_DEPTH}) {
      Encoder setNull = new Encoder().u8(OperationReader.LONG_PATH << 4).varint(steps);
      for (int i = 0; i < steps; i++) {
        setNull.varint(0).string("k");
      }
      a.receive(b.forge(a.document.heads(), setNull.u8(0).toBytes()));
      assertThat(a.document.get("/k").isPresent()).isEqualTo(steps == Json.MAX_DEPTH);
    }
    assertThat(Json.parse(Device.quoted(merged()))).isEqualTo(a.document.value());
  }

  @Test
  void anIncrementWithAHugeExponentHasNoEffect() {
    start("{'n':1}");
    for (String amount : List.of("1e999999999", "1e9999", "NaN", "1e2")) {
      byte[] increment = new Encoder().u8(0x12).string("n").u8(3).string(amount).toBytes();
      a.receive(b.forge(a.document.heads(), increment));
    }
    assertThat(merged()).isEqualTo("{'n':101}");
  }

  @Test
  void aNameThatFailsTheCallersTestIsIgnored() {
    Change wrong = new Device("a").edit(edit -> edit.name("aaa"));
    Change right = new Device("b").edit(edit -> edit.name("survey"));
    Document document = new Document("survey"::equals);
    document.apply(wrong);
    assertThat(document.name()).isEmpty();
    document.apply(right);
    assertThat(document.name()).contains("survey");
  }

  @Test
  void dependenciesMustBeFewAndAscending() {
    start("{}");
    TreeSet<Hash> ids = new TreeSet<>();
    for (int i = 0; i <= Change.MAX_DEPENDENCIES; i++) {
      ids.add(a.id(List.of(), new byte[i]));
    }
    for (List<Hash> bad : List.of(List.copyOf(ids), List.of(ids.first(), ids.first()))) {
      assertThatThrownBy(() -> a.forge(bad, new byte[0])).isInstanceOf(FormatException.class);
    }
  }

  @Test
  void workBuiltOnHeldChangesStaysAndAdmittingThemRestoresTheRest() {
    start("{'t':'hull ok','l':[1],'n':1,'k':'kept'}");
    Change removed =
        b.patch(
            "{'op':'splice','path':'/t','at':4,'insert':' BAD'}",
            "{'op':'add','path':'/l/-','value':{'by':'bo'}}",
            "{'op':'add','path':'/l/0','value':0}",
            "{'op':'increment','path':'/n','by':100}",
            "{'op':'remove','path':'/k'}",
            "{'op':'add','path':'/m','value':{'by':'bo'}}");
    a.pull(b);
    a.patch(
        "{'op':'splice','path':'/t','at':7,'insert':'!'}",
        "{'op':'add','path':'/l/2/seen','value':true}",
        "{'op':'add','path':'/l/-','value':3}",
        "{'op':'increment','path':'/n','by':1}",
        "{'op':'add','path':'/m/seen','value':true}");
    List<Change> changes = new ArrayList<>(a.log.values());
    assertThat(Device.json(Device.replay(changes))).isEqualTo(a.json());
    changes.set(1, Device.held(removed));
    assertThat(Device.json(Device.replay(changes)))
        .isEqualTo("{'k':'kept','l':[1,{'seen':true},3],'m':{'seen':true},'n':2,'t':'hull! ok'}");
  }

  @Test
  void holdingTheLatestChangesIsLikeNeverReceivingThem() {
    Seeds.forEach(
        100,
        random -> {
          List<Change> changes = RandomHistory.honest(random);
          int kept = random.nextInt(changes.size());
          Document document = Device.replay(changes.subList(0, kept));
          List<Object> before = visibleState(document);
          changes.subList(kept, changes.size()).forEach(c -> document.apply(Device.held(c)));
          assertThat(visibleState(document)).isEqualTo(before);
        });
  }

  @Test
  void aSummaryOfAnyBytesIsOnePrintableLine() {
    Seeds.forEach(
        40,
        random -> {
          for (Change change : RandomHistory.honest(random)) {
            assertThat(ChangeSummary.describe(Seeds.mutate(change.plaintext(), random)))
                .matches("\\P{Cc}+");
          }
        });
  }

  private static List<Object> visibleState(Document document) {
    return List.of(
        Device.json(document),
        document.conflicts(),
        document.isDeleted(),
        document.exists(),
        document.attachments().values().stream().map(Arrays::toString).toList());
  }
}
