package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;

/** Two devices that edit one text, at {@code /t}. */
abstract class TwoTypists extends TwoDevices {
  /** How a device turns its text into another. */
  enum Style {
    SAVE,
    SPLICE,
    KEYSTROKES
  }

  void shareText(String text) {
    start("{'t':''}");
    a.edit(edit -> edit.splice("/t", 0, 0, text));
    merged();
  }

  void diverge(String base, String first, String second, Style style) {
    shareText(base);
    change(a, first, style);
    change(b, second, style);
    merged();
  }

  static void change(Device device, String wanted, Style style) {
    FigureEdits.Splice splice = FigureEdits.smallestSplice("/t", 0, device.string("/t"), wanted);
    int from = splice.at();
    int erased = splice.erased();
    String typed = splice.typed();
    switch (style) {
      case SAVE -> device.put("{'t':'" + wanted.replace("\n", "\\n") + "'}");
      case SPLICE -> device.edit(edit -> edit.splice("/t", from, erased, typed));
      case KEYSTROKES -> {
        IntStream.range(0, erased)
            .forEach(i -> device.edit(edit -> edit.splice("/t", from + erased - 1 - i, 1, "")));
        IntStream.range(0, typed.length())
            .forEach(
                i -> device.edit(edit -> edit.splice("/t", from + i, 0, "" + typed.charAt(i))));
      }
    }
  }

  Conflict only() {
    assertThat(a.conflicts()).as(a.json()).hasSize(1);
    return a.conflicts().get(0);
  }

  static List<String> texts(Conflict conflict) {
    return conflict.values().stream().map(value -> value.value().getAsString()).toList();
  }
}
