package org.blindrelay.app.api;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.Erasures;
import org.blindrelay.client.RecoveryCode;
import org.blindrelay.client.Unlock;
import org.blindrelay.format.Hash;

/** Requests, plans and confirms a space's erasures. */
final class ErasureRoutes {
  private static final String PENDING = "pending";
  private static final String ERASURE = Targets.SPACE + "/erasure";
  private static final String DOCUMENTS = "documents";
  private static final String JUDGED = "judged";

  private final Targets targets;

  ErasureRoutes(Targets targets) {
    this.targets = targets;
  }

  void addTo(Routes routes) {
    routes.add("POST", ERASURE + "/plan", this::plan);
    routes.add("POST", ERASURE + "/request", this::request);
    routes.add("POST", ERASURE + "/withdraw", this::withdraw);
    routes.add("POST", ERASURE + "/confirm", this::confirm);
  }

  private Object plan(Call call) throws IOException {
    Fields body = call.fields(DOCUMENTS, JUDGED, PENDING);
    List<String> names = names(body);
    Optional<List<Fields>> judged = body.list(JUDGED, each -> new Fields(each, "name", "heads"));
    if (judged.isPresent()) {
      if (!names.isEmpty()) {
        throw HttpError.badRequest("give \"documents\" or \"judged\", and not both");
      }
      return of(call).plan(versions(judged.get()));
    }
    return meansAll(body) ? of(call).planPending() : of(call).plan(names);
  }

  private Object request(Call call) throws IOException {
    of(call).request(names(call.fields(DOCUMENTS)));
    return Map.of();
  }

  private Object withdraw(Call call) throws IOException {
    Fields body = call.fields(DOCUMENTS, PENDING);
    if (meansAll(body)) {
      of(call).withdrawAll();
    } else {
      of(call).withdraw(names(body));
    }
    return Map.of();
  }

  private Object confirm(Call call) throws IOException {
    Fields body =
        call.fields(DOCUMENTS, PENDING, "confirm", "recovery", "recovery_code", "passphrase");
    Unlock passphrase =
        body.text("passphrase").map(words -> Unlock.passphrase(words.toCharArray())).orElse(null);
    Unlock unlock =
        body.text("recovery_code")
            .map(typed -> RecoveryCode.parse(typed).unlock())
            .orElse(passphrase);
    List<String> names = names(body);
    String code = body.requiredText("confirm");
    String recovery = body.requiredText("recovery");
    return meansAll(body)
        ? of(call).confirmPending(code, recovery, unlock)
        : of(call).confirm(names, code, recovery, unlock);
  }

  /** Everyone's requests are meant only if the caller says so. */
  private static boolean meansAll(Fields body) {
    if (body.flag(PENDING) != names(body).isEmpty()) {
      throw HttpError.badRequest(
          "give either \"documents\", or \"pending\": true for all that is requested or held");
    }
    return body.flag(PENDING);
  }

  /**
   * An empty list, as from a query that found nothing, must not stand for all that is requested.
   */
  private static List<String> names(Fields body) {
    Optional<List<String>> names = body.texts(DOCUMENTS);
    if (names.isPresent() && names.get().isEmpty()) {
      throw HttpError.badRequest("\"documents\" is empty; name some");
    }
    return names.orElse(List.of());
  }

  private static Map<String, List<Hash>> versions(List<Fields> judged) {
    Map<String, List<Hash>> versions = new LinkedHashMap<>();
    for (Fields each : judged) {
      List<Hash> heads =
          versions.computeIfAbsent(each.requiredText("name"), unused -> new ArrayList<>());
      each.texts("heads").orElse(List.of()).forEach(head -> heads.add(Hash.fromHex(head)));
    }
    return versions;
  }

  private Erasures of(Call call) {
    return targets.space(call).erasures();
  }
}
