package org.blindrelay.app.api;

import static org.blindrelay.app.api.Targets.DOCUMENT;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.List;
import java.util.function.BiFunction;
import org.blindrelay.app.api.Targets.Written;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.CarriedOver;
import org.blindrelay.client.Review;
import org.blindrelay.client.Space;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;

/** Starting a report from the last one, and submitting, commenting on and returning it. */
final class ReviewRoutes {
  private final Targets targets;

  ReviewRoutes(Targets targets) {
    this.targets = targets;
  }

  void addTo(Routes all) {
    all.with(Load.FILE).add("POST", DOCUMENT + "/start", this::start);
    Routes routes = all.with(Load.HISTORY);
    routes.add("POST", DOCUMENT + "/comments", this::comment);
    routes.add("POST", DOCUMENT + "/submit", call -> note(call, review(call)::submit));
    routes.add("POST", DOCUMENT + "/return", call -> note(call, review(call)::sendBack));
  }

  private CarriedOver start(Call call) throws IOException {
    Fields body = call.fields("from", "value", "fetch");
    String source = body.requiredText("from");
    if (!(body.value("value").orElseGet(JsonObject::new) instanceof JsonObject value)) {
      throw HttpError.badRequest("\"value\" is a JSON object; wrap it in { }");
    }
    Space space = targets.space(call);
    boolean fetches = body.flag("fetch");
    return space.startFrom(
        call.name("document"),
        source,
        value,
        photo -> {
          if (fetches) {
            targets.device().fetchAttachment(space.name(), source, photo, SyncOptions.defaults());
          }
        });
  }

  private Written comment(Call call) throws IOException {
    Fields body = call.fields("seen", "pointer", "text");
    return new Written(
        review(call)
            .comment(seen(body), body.text("pointer").orElse(""), body.requiredText("text")));
  }

  private static Written note(Call call, BiFunction<List<Hash>, String, Hash> add)
      throws IOException {
    Fields body = call.fields("seen", "text");
    return new Written(add.apply(seen(body), body.text("text").orElse("")));
  }

  private static List<Hash> seen(Fields body) {
    body.required("seen");
    return Targets.changes(body.texts("seen").orElseThrow());
  }

  private Review review(Call call) {
    return targets.existing(call).review();
  }
}
