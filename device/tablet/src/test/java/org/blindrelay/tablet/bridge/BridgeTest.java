package org.blindrelay.tablet.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.format.BlindrelayException;
import org.junit.jupiter.api.Test;

class BridgeTest {
  private final Routes routes = new Routes();
  private final BlockingQueue<String> scripts = new LinkedBlockingQueue<>();
  private final Bridge bridge = new Bridge(path -> routes, scripts::add);

  /** The next message's word and value. */
  private List<String> next() throws InterruptedException {
    String script = requireNonNull(scripts.poll(1, TimeUnit.MINUTES));
    String json = script.substring("fromTablet(".length(), script.length() - 1);
    return List.of(new Gson().fromJson(json, String[].class)).subList(1, 3);
  }

  @Test
  void aBodyArrivesWholeOrItsCallFailsWheneverThePageGoes() throws InterruptedException {
    List<ByteString> stored = new CopyOnWriteArrayList<>();
    routes
        .with(Load.FILE)
        .addStream(
            "PUT",
            "/v1/photo",
            call -> {
              stored.add(ByteString.readFrom(call.body(1 << 20)));
              stored.get(0).writeTo(call.download());
            });
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      String id = "call-" + round;
      byte[] bytes = new byte[1 + random.nextInt(800_000)];
      random.nextBytes(bytes);
      ByteString photo = ByteString.copyFrom(bytes);
      int goesAfter = random.nextInt(16);
      int sent = 0;
      ByteString echoed = ByteString.EMPTY;
      stored.clear();
      bridge.post(id, "open", "PUT " + photo.size() + " /v1/photo");
      List<String> message = next();
      for (; !List.of("end", "error").contains(message.get(0)); message = next()) {
        if (message.get(0).equals("data")) {
          echoed = echoed.concat(ByteString.copyFrom(Base64.getDecoder().decode(message.get(1))));
        }
        if (goesAfter-- <= 0) {
          bridge.abortAll();
        } else if (message.get(0).equals("want")) {
          int end = Math.min(photo.size(), sent + Integer.parseInt(message.get(1)));
          bridge.post(
              id,
              "data",
              Base64.getEncoder().encodeToString(photo.substring(sent, end).toByteArray()));
          sent = end;
        } else {
          bridge.post(id, "pull", "");
        }
      }
      assertThat(stored).isEqualTo(sent == photo.size() ? List.of(photo) : List.of());
      assertThat(message.get(0).equals("end")).isEqualTo(echoed.equals(photo));
      assertThat(goesAfter < 0 || echoed.equals(photo)).isTrue();
    }
  }

  @Test
  void aDeviceThatDoesNotOpenRefusesWithItsReason() throws InterruptedException {
    Bridge shut =
        new Bridge(
            path -> {
              throw new BlindrelayException("the store is damaged");
            },
            scripts::add);

    shut.post("1", "open", "GET 0 /v1/status");
    shut.post("1", "pull", "");

    assertThat(next()).containsExactly("head", "409");
    assertThat(new String(Base64.getDecoder().decode(next().get(1)), UTF_8))
        .contains("the store is damaged");
  }
}
