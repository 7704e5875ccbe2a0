package org.blindrelay.app.api;

import static java.util.stream.Collectors.toList;
import static org.blindrelay.app.api.Targets.DOCUMENT;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.app.api.Targets.Written;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Fields;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.HttpError.Code;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.Conflict;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Review;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.Space;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.ConflictedVersionException;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.UndoRefusedException;
import org.jspecify.annotations.Nullable;

/** Reading and writing one document. */
final class DocumentRoutes {

  /** One version of a document: {@code heads} names exactly the value and conflicts beside it. */
  private record View(
      String name,
      @Nullable JsonObject value,
      List<Hash> heads,
      DocumentStatus status,
      List<Conflict> conflicts,
      List<String> attachments,
      Map<String, Hash> attachmentIds,
      List<Held> held,
      List<String> warnings,
      SignOff.State signOff,
      List<SignOff> signOffs,
      List<Hash> signedAsShown,
      boolean maySign,
      Review.Summary review,
      @Nullable List<Integer> selection,
      @Nullable Integer index,
      boolean writtenAgain) {
    // R8 makes invalid code for these three in a record of over 16 fields. A view is only printed.

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof View view && name.equals(view.name) && heads.equals(view.heads);
    }

    @Override
    public int hashCode() {
      return heads.hashCode();
    }

    @Override
    public String toString() {
      return name + " at " + heads;
    }
  }

  /** What there is to know even of a document that is deleted, or whose every edit is held. */
  private record State(
      List<Hash> heads,
      List<Conflict> conflicts,
      List<Held> held,
      boolean erased,
      List<String> warnings) {}

  private record Held(Hash bundle, String author, int changes) {}

  private record Admitted(List<Held> admitted) {}

  private final Targets targets;

  /** Held from finding a name free until it is taken. */
  private final Object creating = new Object();

  DocumentRoutes(Targets targets) {
    this.targets = targets;
  }

  void addTo(Routes routes) {
    routes.add("GET", DOCUMENT, this::view);
    routes.add("GET", DOCUMENT + "/state", this::state);
    routes.add("PUT", DOCUMENT, this::put);
    routes.add("DELETE", DOCUMENT, call -> new Written(targets.existing(call).delete()));
    routes.add("POST", DOCUMENT + "/edits", this::edit);
    routes.addBare(DOCUMENT + "/restore", call -> new Written(targets.document(call).restore()));
    routes.add("POST", DOCUMENT + "/resolve", this::resolve);
    routes.add("POST", DOCUMENT + "/admit", this::admit);
    routes.add("POST", DOCUMENT + "/undo", this::undo);
    routes.addBare(DOCUMENT + "/redo", call -> takeBack(targets.document(call)::redo));
  }

  /** It holds the device's lock throughout, so that no change lands between two of its reads. */
  private View view(Call call) {
    Fields asked = call.parameters("seen", "text", "from", "to", "item", "field", "have");
    return targets.device().readTogether(() -> viewOf(targets.existing(call), asked));
  }

  private static View viewOf(Document document, Fields asked) {
    SignOff.State state = document.signOffs().state();
    List<Hash> heads = document.heads();
    boolean isKnown = asked.value("have").isPresent() && ids(asked, "have").equals(heads);
    return new View(
        document.name(),
        isKnown ? null : document.read(),
        heads,
        document.status(),
        document.conflicts(),
        document.attachments(),
        document.attachmentIds(),
        held(document),
        document.warnings(),
        state,
        signOffs(document, state),
        state == SignOff.State.SIGNED ? document.signOffs().ofPresentVersion() : List.of(),
        document.signOffs().maySign(),
        document.review().read(),
        selection(document, asked),
        index(document, asked),
        asked
            .text("field")
            .map(at -> document.isWrittenAgain(ids(asked, "seen"), at))
            .orElse(false));
  }

  private static List<SignOff> signOffs(Document document, SignOff.State state) {
    return state == SignOff.State.UNKNOWN ? List.of() : document.signOffs().list();
  }

  /** Where a list's item of an earlier version is now, if that is asked and it is still there. */
  private static @Nullable Integer index(Document document, Fields asked) {
    if (asked.value("item").isEmpty()) {
      return null;
    }
    OptionalInt index = document.followItem(ids(asked, "seen"), asked.requiredText("item"));
    return index.isPresent() ? index.getAsInt() : null;
  }

  private static List<Hash> ids(Fields asked, String key) {
    return ids(asked.requiredText(key));
  }

  private static List<Hash> ids(String list) {
    return Targets.changes(List.of(list.split(",", -1)));
  }

  /** Where a selection in a text of an earlier version is now, if that is asked and can be told. */
  private static @Nullable List<Integer> selection(Document document, Fields asked) {
    if (Stream.of("text", "from", "to").allMatch(key -> asked.value(key).isEmpty())
        && (asked.value("seen").isEmpty()
            || asked.value("item").isPresent()
            || asked.value("field").isPresent())) {
      return null;
    }
    List<Hash> seen = ids(asked, "seen");
    String text = asked.requiredText("text");
    asked.required("from");
    int from = asked.number("from", 0, 999_999_999, 0);
    int to = asked.number("to", from, 999_999_999, from);
    OptionalInt start = document.follow(seen, text, from);
    OptionalInt end = to == from ? start : document.follow(seen, text, to);
    return start.isPresent() && end.isPresent() ? List.of(start.getAsInt(), end.getAsInt()) : null;
  }

  private State state(Call call) {
    Document document = targets.document(call);
    List<Conflict> conflicts;
    try {
      conflicts = document.isDeleted() || document.exists() ? document.conflicts() : List.of();
    } catch (TooLargeException e) {
      conflicts = List.of(); // It can still be restored.
    }
    return new State(
        document.heads(), conflicts, held(document), document.isErased(), document.warnings());
  }

  private Written put(Call call) throws IOException {
    Document document = targets.document(call);
    if (!(call.json() instanceof JsonObject value)) {
      throw HttpError.badRequest("a document is a JSON object; wrap it in { }");
    }
    Optional<String> seen = call.parameters("seen").text("seen");
    if (seen.isEmpty()) {
      synchronized (creating) {
        List<Hash> heads = targets.device().readTogether(() -> headsIfNew(document, value));
        return new Written(document.put(heads, value));
      }
    }
    return new Written(
        seen.get().equals(BlindWrites.LATEST)
            ? document.overwrite(value)
            : document.put(ids(seen.get()), value));
  }

  /** A creation may be sent again. */
  private static List<Hash> headsIfNew(Document document, JsonObject value) {
    if (document.isDeleted() || (document.exists() && !Json.equal(document.read(), value))) {
      throw BlindWrites.refusal("the document exists already", "?seen=ID,ID", "?seen=latest");
    }
    return document.heads();
  }

  private Written edit(Call call) throws IOException {
    Document document = targets.document(call);
    Fields body =
        call.fields("patch", "back_to", "confirmed", "deleted", "detach", "seen", "id", "repeat");
    try {
      return edit(document, body);
    } catch (ConflictedVersionException e) {
      throw new HttpError(Code.UNCONFIRMED, String.valueOf(e.getMessage()));
    }
  }

  private static Written edit(Document document, Fields body) {
    Consumer<Transaction> edit = editOf(document, body);
    boolean takesLatest = body.value("seen").filter(BlindWrites::isLatest).isPresent();
    Optional<List<Hash>> seen =
        takesLatest ? Optional.empty() : body.texts("seen").map(Targets::changes);
    Optional<String> id = body.text("id");
    boolean isRepeat = body.flag("repeat");
    boolean restores = body.value("deleted").isPresent() && !body.flag("deleted");
    if (restores && !document.exists() && !document.isDeleted()) {
      return new Written(document.restore()); // It refuses, where an empty edit would create.
    }
    if (seen.isEmpty()) {
      if (isRepeat || id.isPresent()) {
        throw HttpError.badRequest(
            (isRepeat ? "\"repeat\"" : "\"id\"") + " needs \"seen\", as a list; add it");
      }
      if (!takesLatest && body.value("patch").isPresent()) {
        edit = BlindWrites.refusingPositions(body.required("patch")).andThen(edit);
      }
      return new Written(
          restores && document.isDeleted() ? document.restore() : document.edit(edit));
    }
    if (id.isPresent()) {
      return new Written(document.editAt(seen.get(), id.get(), edit));
    }
    return new Written(
        isRepeat ? document.repeatEditAt(seen.get(), edit) : document.editAt(seen.get(), edit));
  }

  private static Consumer<Transaction> editOf(Document document, Fields body) {
    if (Stream.of("patch", "back_to", "deleted", "detach")
            .flatMap(key -> body.value(key).stream())
            .count()
        > 1) {
      throw HttpError.badRequest(
          "an edit is a \"patch\", goes \"back_to\", sets \"deleted\" or is a \"detach\"; leave one out");
    }
    if (body.value("deleted").isPresent()) {
      return body.flag("deleted") ? Transaction::delete : Transaction::undelete;
    }
    if (body.value("detach").isPresent()) {
      String name = body.requiredText("detach");
      return transaction -> transaction.detach(name);
    }
    Optional<List<Hash>> version = body.texts("back_to").map(Targets::changes);
    if (version.isPresent()) {
      return body.flag("confirmed")
          ? document.backToDespiteConflicts(version.get())
          : document.backTo(version.get());
    }
    JsonElement patch = body.required("patch");
    return transaction -> transaction.patch(patch);
  }

  private Written resolve(Call call) throws IOException {
    Document document =
        targets.document(call).isDeleted() ? targets.document(call) : targets.existing(call);
    Fields body = call.fields("conflict", "choice", "id", "seen");
    body.required("choice");
    int choice = body.number("choice", 0, 999_999_999, 0);
    String conflict = body.requiredText("conflict");
    Optional<List<Hash>> seen = seenWithId(body);
    if (seen.isPresent()) {
      return new Written(document.resolveAt(seen.get(), body.requiredText("id"), conflict, choice));
    }
    return new Written(
        body.text("id")
            .map(id -> document.resolve(conflict, choice, id))
            .orElseGet(() -> document.resolve(conflict, choice)));
  }

  private static Optional<List<Hash>> seenWithId(Fields body) {
    Optional<List<Hash>> seen = body.texts("seen").map(Targets::changes);
    if (seen.isPresent() && body.text("id").isEmpty()) {
      throw HttpError.badRequest("here \"seen\" needs \"id\"; add it");
    }
    return seen;
  }

  private Admitted admit(Call call) throws IOException {
    Fields body = call.fields("bundles", "other_documents");
    body.required("bundles");
    List<Hash> seen =
        body.texts("bundles").orElseThrow().stream().map(Hash::fromHex).collect(toList());
    List<Held> held =
        held(targets.document(call)).stream()
            .filter(each -> seen.contains(each.bundle()))
            .collect(toList());
    Space space = targets.space(call);
    Set<Hash> needed = space.neededToAdmit(held.stream().map(Held::bundle).collect(toList()));
    if (!body.flag("other_documents")) {
      List<String> edits =
          needed.stream().flatMap(each -> space.inspect(each).stream()).collect(toList());
      if (edits.size() > held.stream().mapToInt(Held::changes).sum()) {
        throw new BlindrelayException(
            "nothing was admitted, since other edits would take effect too: "
                + edits.stream().distinct().collect(toList())
                + "; see 'space held --show', and then send \"other_documents\": true");
      }
    }
    space.admit(needed);
    return new Admitted(held);
  }

  private static List<Held> held(Document document) {
    return document.held().stream()
        .map(edits -> new Held(edits.bundle(), edits.author(), edits.changes()))
        .collect(toList());
  }

  private Written undo(Call call) throws IOException {
    Document document = targets.document(call);
    Fields body = call.fields("changes", "id", "seen");
    Optional<List<Hash>> seen = seenWithId(body);
    Optional<List<Hash>> changes = body.texts("changes").map(Targets::changes);
    Optional<String> id = body.text("id");
    if (id.isPresent()) {
      List<Hash> named =
          changes.orElseThrow(() -> HttpError.badRequest("\"id\" needs \"changes\"; add them"));
      return takeBack(
          () ->
              seen.isPresent()
                  ? document.undoAt(seen.get(), id.get(), named)
                  : document.undo(named, id.get()));
    }
    return takeBack(() -> changes.isEmpty() ? document.undo() : document.undo(changes.get()));
  }

  private static Written takeBack(Supplier<Hash> undo) {
    try {
      return new Written(undo.get());
    } catch (UndoRefusedException e) {
      throw new HttpError(Code.UNDO_REFUSED, String.valueOf(e.getMessage()));
    }
  }
}
