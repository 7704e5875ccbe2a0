package org.blindrelay.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.edit.Document;
import org.junit.jupiter.api.Test;

/**
 * Histories that 0.7.0 stored, and how they read after each change. Signed values rest on that, so
 * if this fails, mend the code and not the file.
 *
 * <p>A line has a change's author, the lines of its dependencies, its id, its operations, and a
 * digest of the value. An empty line ends a history.
 */
class ShownTextVectorsTest {
  @Test
  void eachVersionReadsAsItDid() throws IOException {
    String[] histories;
    try (InputStream in = getClass().getResourceAsStream("shown-texts.txt")) {
      histories = new String(in.readAllBytes(), UTF_8).split("\n\n");
    }
    assertThat(histories).hasSize(60);
    for (String history : histories) {
      Document document = new Document();
      List<Hash> ids = new ArrayList<>();
      for (String line : history.lines().toList()) {
        String[] parts = line.split(" ", -1);
        List<Hash> dependencies =
            Arrays.stream(parts[1].split(","))
                .filter(each -> !each.equals("-"))
                .map(each -> ids.get(Integer.parseInt(each)))
                .toList();
        Hash id = Hash.fromBytes(Base64.getDecoder().decode(parts[2]));
        ids.add(id);
        document.apply(
            Change.of(
                id, new Device(parts[0]).key, dependencies, Base64.getDecoder().decode(parts[3])));
        assertThat(new Encoder().string(Json.print(document.value())).hash().brief())
            .as(line)
            .isEqualTo(parts[4]);
      }
    }
  }
}
