package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class LocalEditTest {
  @Test
  void whateverHasBeenMergedAnEditDoesWhatItWouldToPlainJson() {
    Seeds.forEach(
        300,
        random -> {
          Device device = new Device("writer");
          List<Change> changes = RandomHistory.honest(random);
          for (Change change : changes) {
            device.receive(random.nextInt(10) == 0 ? Device.held(change) : change);
          }
          RandomEdits edits = new RandomEdits(random);
          JsonObject plain = device.document.value();
          for (int i = 0; i < 30; i++) {
            RandomEdits.Edit edit = edits.next(plain);
            device.edit(transaction -> RandomEdits.perform(edit, transaction));
            perform(edit, plain);
            assertThat(Json.print(device.document.value()))
                .as("%s", edit)
                .isEqualTo(Json.print(plain));
          }
        });
  }

  private static void perform(RandomEdits.Edit edit, JsonObject plain) {
    if (edit instanceof RandomEdits.Set set) {
      update(plain, set.pointer(), old -> set.value());
    } else if (edit instanceof RandomEdits.Remove remove) {
      update(plain, remove.pointer(), old -> null);
    } else if (edit instanceof RandomEdits.Insert insert) {
      find(plain, insert.pointer()).getAsJsonArray().asList().add(insert.index(), insert.value());
    } else if (edit instanceof RandomEdits.Move move) {
      List<JsonElement> items = find(plain, move.pointer()).getAsJsonArray().asList();
      items.add(move.to(), items.remove(move.from()));
    } else if (edit instanceof RandomEdits.Increment increment) {
      BigDecimal by = BigDecimal.valueOf(increment.by());
      update(plain, increment.pointer(), old -> new JsonPrimitive(old.getAsBigDecimal().add(by)));
    } else if (edit instanceof RandomEdits.Splice splice) {
      StringBuilder text = new StringBuilder(find(plain, splice.pointer()).getAsString());
      int from = text.offsetByCodePoints(0, splice.at());
      text.replace(from, text.offsetByCodePoints(from, splice.delete()), splice.insert());
      update(plain, splice.pointer(), old -> new JsonPrimitive(text.toString()));
    }
  }

  /** A null result removes the value. */
  private static void update(JsonObject plain, String pointer, UnaryOperator<JsonElement> change) {
    JsonElement parent = find(plain, Pointer.parent(pointer));
    String token = pointer.substring(pointer.lastIndexOf('/') + 1);
    if (parent instanceof JsonObject object) {
      object.asMap().compute(token, (key, old) -> change.apply(old));
      return;
    }
    List<JsonElement> items = parent.getAsJsonArray().asList();
    JsonElement changed = change.apply(items.remove(Integer.parseInt(token)));
    if (changed != null) {
      items.add(Integer.parseInt(token), changed);
    }
  }

  private static JsonElement find(JsonElement plain, String pointer) {
    JsonElement value = plain;
    for (String token : Pointer.tokens(pointer)) {
      value =
          value instanceof JsonObject object
              ? object.get(token)
              : value.getAsJsonArray().get(Integer.parseInt(token));
    }
    return value;
  }
}
