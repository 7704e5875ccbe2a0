package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.crdt.ValueType;
import org.junit.jupiter.api.Test;

/** A container is kept over a string, while another device makes that string's first splice. */
class KeptStringTest extends TwoDevices {
  @Test
  void theOrderOfArrivalMakesNoDifference() {
    for (ValueType type : List.of(ValueType.MAP, ValueType.LIST, ValueType.TEXT)) {
      start("{'x':'dent'}");
      a.edit(edit -> Editor.of(edit).emit(Kind.KEEP, Path.ROOT.key("x"), Value.mark(type)));
      a.document = Device.reload(a.document);
      b.edit(edit -> edit.splice("/x", 0, 0, "deep "));
      merged();
      assertThat(a.json() + a.conflicts()).contains("deep dent");
    }
  }

  @Test
  void aStringThatIsAdmittedUnderAnHonestKeepShowsAlikeOnBothDevices() {
    start("{'x':''}");
    Change string = a.edit(edit -> edit.set("/x", "dent"));
    b.receive(string);
    Change typing = b.edit(edit -> edit.splice("/x", 0, 0, "deep "));
    Device third = new Device("third");
    Change first = a.log.values().iterator().next();
    third.receive(Device.held(first));
    third.receive(Device.held(string));
    Device typist = new Device("typist");
    typist.receive(first);
    third.receive(typist.edit(edit -> edit.splice("/x", 0, 0, "ab")));
    Change keep = third.edit(edit -> edit.splice("/x", 0, 2, ""));
    assertThat(ChangeSummary.describe(keep.plaintext())).contains("keep");
    List.of(a, b).forEach(device -> device.pull(typist));
    a.receive(keep);
    a.receive(typing);
    b.receive(keep);
    assertThat(merged()).contains("deep dent");
  }
}
