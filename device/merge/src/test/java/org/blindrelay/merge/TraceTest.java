package org.blindrelay.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraceTest {
  @ParameterizedTest
  @ValueSource(strings = {"automerge-paper", "sveltecomponent"})
  void sequentialTraceEndsInItsRecordedText(String name) throws IOException {
    JsonObject trace = read(name);
    Device writer = Device.sharing(1, "{'t':''}").get(0);
    trace.getAsJsonArray("txns").forEach(transaction -> writer.edit(typing(transaction)));
    assertEndsRight(trace, writer);
  }

  @Test
  void concurrentTraceEndsInItsRecordedText() throws IOException {
    JsonObject trace = read("friendsforever");
    JsonArray transactions = trace.getAsJsonArray("txns");
    List<Device> agents = Device.sharing(trace.get("numAgents").getAsInt(), "{'t':''}");
    List<Change> changes = new ArrayList<>();
    Device agent = agents.get(0);
    for (JsonElement transaction : transactions) {
      agent = agents.get(transaction.getAsJsonObject().get("agent").getAsInt());
      Deque<JsonElement> needed = new ArrayDeque<>(parents(transaction));
      while (!needed.isEmpty()) {
        int index = needed.pop().getAsInt();
        if (!agent.log.containsKey(changes.get(index).id())) {
          agent.receive(changes.get(index));
          needed.addAll(parents(transactions.get(index)));
        }
      }
      changes.add(agent.edit(typing(transaction)));
      if (changes.size() % 2000 == 0) {
        agent.takeSnapshot();
      }
    }
    assertThat(agent.conflicts()).hasSize(3);
    assertEndsRight(trace, agent);
  }

  private static void assertEndsRight(JsonObject trace, Device writer) {
    Document reader = Device.replay(writer.log.values());
    for (Document document : List.of(writer.document, reader, Device.reload(reader))) {
      assertThat(document.get("/t")).contains(trace.get("endContent"));
      assertThat(document.conflicts()).isEqualTo(writer.conflicts());
    }
    assertThat(reader.snapshot().root()).isEqualTo(writer.document.snapshot().root());
  }

  private static List<JsonElement> parents(JsonElement transaction) {
    return transaction.getAsJsonObject().getAsJsonArray("parents").asList();
  }

  static Consumer<Transaction> typing(JsonElement transaction) {
    return edit -> {
      for (JsonElement element : transaction.getAsJsonObject().getAsJsonArray("patches")) {
        JsonArray patch = element.getAsJsonArray();
        edit.splice(
            "/t", patch.get(0).getAsInt(), patch.get(1).getAsInt(), patch.get(2).getAsString());
      }
    };
  }

  static JsonObject read(String name) throws IOException {
    var file = Paths.get(System.getProperty("blindrelay.root"), "traces", name + ".json.gz");
    try (Reader in =
        new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8)) {
      return JsonParser.parseReader(in).getAsJsonObject();
    }
  }
}
