package org.blindrelay.tablet.selftest;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.Routes;
import org.blindrelay.format.BlindrelayException;

/** The calls of {@code js/self-test.js}, which tries the bridge and the engine's storage. */
public final class PageChecks {
  private static final int PATIENCE_SECONDS = 60;

  private final Routes routes = new Routes();
  private final BlockingQueue<Fields> told = new LinkedBlockingQueue<>();

  public PageChecks() {
    routes.add("GET", "/v1/draft-key", call -> Map.of("key", new byte[32]));
    routes.addStream(
        "POST",
        "/v1/echo",
        call -> ByteString.readFrom(call.body(Call.MAX_JSON_BYTES)).writeTo(call.download()));
    routes.add("POST", "/v1/findings", call -> told.add(call.fields("name", "problem", "is_last")));
  }

  public Routes routes() {
    return routes;
  }

  /** Waits for the page's findings. */
  public void awaitInto(Findings findings) throws InterruptedException {
    Fields next;
    do {
      next = told.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
      if (next == null) {
        throw new BlindrelayException("the test's page stopped answering");
      }
      Optional<String> problem = next.text("problem");
      findings.add(next.requiredText("name"), !problem.isPresent(), problem.orElse("yes"));
    } while (!next.flag("is_last"));
  }
}
