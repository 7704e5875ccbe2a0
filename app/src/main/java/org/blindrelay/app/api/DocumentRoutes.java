package org.blindrelay.app.api;

import static org.blindrelay.app.api.Targets.DOCUMENT;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.blindrelay.app.api.Targets.Written;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.HttpError.Code;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Transaction;

/** Reading and writing one document. */
final class DocumentRoutes {
  private static final int MAX_READ_ATTEMPTS = 100;

  /** One version of a document: {@code heads} names exactly the value and conflicts beside it. */
  private record View(
      String name,
      JsonObject value,
      List<Hash> heads,
      DocumentStatus status,
      List<Conflict> conflicts,
      List<String> attachments,
      Map<String, Hash> attachmentIds,
      List<Held> held,
      List<String> warnings) {}

  private record Held(Hash bundle, String author, int changes) {}

  private record Admitted(List<Held> admitted) {}

  private final Targets targets;

  DocumentRoutes(Targets targets) {
    this.targets = targets;
  }

  void addTo(Routes routes) {
    routes.add("GET", DOCUMENT, this::view);
    routes.add("PUT", DOCUMENT, this::put);
    routes.add("DELETE", DOCUMENT, call -> new Written(targets.existing(call).delete()));
    routes.add("POST", DOCUMENT + "/edits", this::edit);
    routes.add(
        "POST", DOCUMENT + "/restore", call -> new Written(targets.document(call).restore()));
    routes.add("POST", DOCUMENT + "/resolve", this::resolve);
    routes.add("POST", DOCUMENT + "/admit", this::admit);
    routes.add("POST", DOCUMENT + "/undo", this::undo);
    routes.add("POST", DOCUMENT + "/redo", call -> new Written(targets.document(call).redo()));
  }

  /** Each read takes the device's lock anew, so a change may land between two of them. */
  private View view(Call call) {
    for (int attempt = 0; attempt < MAX_READ_ATTEMPTS; attempt++) {
      Document document = targets.existing(call);
      List<Hash> heads = document.heads();
      View view =
          new View(
              document.name(),
              document.read(),
              heads,
              document.status(),
              document.conflicts(),
              document.attachments(),
              document.attachmentIds(),
              held(document),
              document.warnings());
      if (document.heads().equals(heads)) {
        return view;
      }
    }
    throw new HttpError(Code.BUSY, "the document is changing too fast to read; try again");
  }

  private Written put(Call call) throws IOException {
    Document document = targets.document(call);
    if (!(call.json() instanceof JsonObject value)) {
      throw HttpError.badRequest("a document is a JSON object; wrap it in { }");
    }
    return new Written(document.put(value));
  }

  private Written edit(Call call) throws IOException {
    Document document = targets.document(call);
    Fields body = call.fields("patch", "back_to", "seen", "repeat");
    Consumer<Transaction> edit = editOf(document, body);
    Optional<List<Hash>> seen = body.texts("seen").map(Targets::changes);
    if (body.flag("repeat")) {
      List<Hash> version =
          seen.orElseThrow(() -> HttpError.badRequest("\"repeat\" needs \"seen\"; add it"));
      return new Written(document.repeatEditAt(version, edit));
    }
    return new Written(seen.isEmpty() ? document.edit(edit) : document.editAt(seen.get(), edit));
  }

  private static Consumer<Transaction> editOf(Document document, Fields body) {
    Optional<List<Hash>> version = body.texts("back_to").map(Targets::changes);
    if (version.isEmpty()) {
      JsonElement patch = body.required("patch");
      return transaction -> transaction.patch(patch);
    }
    if (body.value("patch").isPresent()) {
      throw HttpError.badRequest("an edit is a \"patch\" or goes \"back_to\"; leave one out");
    }
    return document.backTo(version.get());
  }

  private Written resolve(Call call) throws IOException {
    Document document = targets.existing(call);
    Fields body = call.fields("conflict", "choice");
    body.required("choice");
    int choice = body.number("choice", 0, 999_999_999, 0);
    return new Written(document.resolve(body.requiredText("conflict"), choice));
  }

  private Admitted admit(Call call) {
    List<Held> held = held(targets.document(call));
    targets.space(call).admit(held.stream().map(Held::bundle).toList());
    return new Admitted(held);
  }

  private static List<Held> held(Document document) {
    return document.held().stream()
        .map(edits -> new Held(edits.bundle(), edits.author(), edits.changes()))
        .toList();
  }

  private Written undo(Call call) throws IOException {
    Document document = targets.document(call);
    Optional<List<Hash>> changes = call.fields("changes").texts("changes").map(Targets::changes);
    return new Written(changes.isEmpty() ? document.undo() : document.undo(changes.get()));
  }
}
