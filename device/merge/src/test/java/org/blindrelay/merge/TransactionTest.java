package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Draft;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.text.Alignment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest extends TwoDevices {
  @Test
  void aDraftThatIsNeverStoredLeavesTheDocumentAsItWas() {
    start("{'t':'abc'}");
    byte[] before = a.document.snapshot().root();
    a.document.edit(edit -> edit.splice("/t", 1, 1, "xyz")).seal(a.key, a::id);
    assertThat(a.document.snapshot().root()).isEqualTo(before);
  }

  @Test
  void aCallThatFailsIsUndoneEvenIfTheTransactionCarriesOn() {
    start("{'l':[]}");
    String bad = "[{'op':'add','path':'/l/-','value':1},{'op':'remove','path':'/missing'}]";
    a.edit(
        edit -> {
          assertThatThrownBy(() -> edit.patch(Json.parse(Device.quoted(bad))))
              .hasMessageContaining("operation 2");
          edit.insert("/l", 0, Json.parse("{\"x\":2}"));
        });
    assertThat(merged()).isEqualTo("{'l':[{'x':2}]}");
  }

  @Test
  void setCreatesMissingMaps() {
    start("{}");
    a.edit(edit -> edit.set("/hull/a~1b/frame", "ok"));
    a.edit(edit -> edit.remove("/hull/a~1b/frame"));
    assertThat(merged()).isEqualTo("{'hull':{'a/b':{}}}");
  }

  @Test
  void theNameTravelsInTheFirstChangeOnly() {
    Device device = new Device("a");
    Change first = device.edit(edit -> edit.name("survey"));
    assertThat(ChangeSummary.name(first.plaintext())).contains("survey");
    assertThat(Device.reload(device.document).name()).contains("survey");
    assertThat(device.document.edit(edit -> edit.name("survey")).isEmpty()).isTrue();
  }

  @Test
  void aFieldEditCostsThreeBytesMoreThanItsKeyAndValue() {
    Draft draft = new Document().edit(edit -> edit.set("/field001", "v".repeat(20)));
    assertThat(draft.size()).isEqualTo(31);
  }

  @Test
  void deletingALongTypedPassageTakesOneSmallOperation() {
    start("{'t':''}");
    for (int i = 0; i < 1000; i++) {
      a.edit(edit -> edit.splice("/t", edit.length("/t") / 2, 0, "x"));
    }
    assertThat(a.edit(edit -> edit.splice("/t", 1, 998, "")).plaintext()).hasSizeLessThan(12);
    assertThat(merged()).isEqualTo("{'t':'xx'}");
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 65, 127, 128, 2000})
  void anEditWinsOverAnyNumberOfHeadsByJoiningThemFirst(int heads) {
    List<Device> devices = Device.sharing(heads, "{'t':''}");
    for (Device device : devices) {
      device.patch(
          "{'op':'add','path':'/by','value':'" + device.key.brief() + "'}",
          "{'op':'splice','path':'/t','at':0,'insert':'ab'}");
    }
    Device last = devices.get(0);
    devices.forEach(last::pull);
    assertThat(last.document.conflicts().get(0).values()).hasSize(heads);
    last.patch(
        "{'op':'add','path':'/by','value':'last'}",
        "{'op':'splice','path':'/t','at':3,'delete':" + (2 * heads - 4) + "}");
    Document replayed = Device.replay(last.log.values());
    assertThat(Device.json(replayed)).isEqualTo("{'by':'last','t':'abab'}");
    assertThat(replayed.heads()).hasSize(1);
    assertThat(replayed.conflicts()).extracting(Conflict::pointer).containsExactly("/t");
    last.resolve(last.conflicts().get(0), 0);
    assertThat(last.conflicts()).isEmpty();
  }

  @Test
  void putRewritesAListThatDiffersTooMuchToAlign() {
    int size = Alignment.MAX_EDITS + 10;
    start("{'l':" + IntStream.range(0, size).boxed().toList() + "}");
    String wanted = "{'l':" + IntStream.range(0, size + 5).map(i -> -i).boxed().toList() + "}";
    a.put(wanted);
    assertThat(merged()).isEqualTo(wanted.replace(" ", ""));
  }

  @Test
  void editsPastALimitAreRefusedWhenWritten() {
    start("{'n':9e479}");
    assertThatThrownBy(() -> a.edit(edit -> edit.set("/x", "é".repeat(3 << 20))))
        .hasMessageContaining("at most 4194304 bytes");
    assertThatThrownBy(() -> a.edit(edit -> edit.set("/k".repeat(Json.MAX_DEPTH + 1), "x")))
        .hasMessageContaining("64 levels");
    assertThatThrownBy(() -> a.edit(edit -> edit.increment("/n", new BigDecimal("9e479"))))
        .hasMessageContaining("480 digits");
    assertThat(merged()).isEqualTo("{'n':9e479}");
  }

  @Test
  void aTransactionCannotBeUsedAfterItsEnd() {
    List<Transaction> leaked = new ArrayList<>();
    new Document().edit(leaked::add);
    assertThatThrownBy(() -> leaked.get(0).set("/x", "y"))
        .isInstanceOf(IllegalStateException.class)
        .isNotInstanceOf(BlindrelayException.class);
  }
}
