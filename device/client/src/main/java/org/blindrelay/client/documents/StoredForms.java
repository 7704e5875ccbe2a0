package org.blindrelay.client.documents;

import static java.util.stream.Collectors.toList;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.blindrelay.access.Role;
import org.blindrelay.client.Form;
import org.blindrelay.client.Forms;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.sync.SyncHost;

/**
 * A space's forms, in a document that has no name, so that no list or query shows it. Each version
 * is one change, and counts only if it was made under an admin's grant and is not held.
 */
public final class StoredForms implements Forms {
  static final String DOCUMENT = "\0forms";

  private final Documents documents;
  private final SyncHost host;
  private final Hash space;

  public StoredForms(Documents documents, SyncHost host, Hash space) {
    this.documents = documents;
    this.host = host;
    this.space = space;
  }

  @Override
  public void publish(Form given) {
    Form form = Form.parse(given.schema());
    documents.locked(
        host,
        () -> {
          if (!find(form.name()).equals(Optional.of(form))) {
            documents.committer.commitAs(
                Role.ADMIN, source().address, edit -> TextMark.FORM.add(edit, form.schema()));
          }
          return form;
        });
  }

  @Override
  public List<Form> list() {
    return documents.locked(host, () -> read(source(), false));
  }

  private static List<Form> read(DocumentSource source, boolean evenHeld) {
    Map<Hash, Form> published = new HashMap<>();
    new StoredPast(source, false)
        .visit(
            (change, context, bundle) -> {
              if ((evenHeld || !change.held()) && source.gives(context, Role.ADMIN)) {
                formIn(change).ifPresent(form -> published.put(change.id(), form));
              }
            });
    Map<String, Form> forms = new LinkedHashMap<>();
    for (Change change : History.of(source).inOrder()) {
      Form form = published.get(change.id());
      if (form != null) {
        forms.remove(form.id()); // One that is published again is the latest again.
        forms.put(form.id(), form);
      }
    }
    return new ArrayList<>(forms.values());
  }

  private static Optional<Form> formIn(Change change) {
    try {
      return TextMark.FORM.read(change).map(FormParser::parse);
    } catch (FormatException e) {
      return Optional.empty(); // Like any malformed change, it has no effect.
    }
  }

  @Override
  public Form get(String idOrName) {
    return find(idOrName).orElseThrow(() -> missing(idOrName));
  }

  private Optional<Form> find(String idOrName) {
    return list().stream()
        .filter(form -> form.id().equals(idOrName) || form.name().equals(idOrName))
        .reduce((earlier, later) -> later);
  }

  /**
   * The version that a report names, if it names one, even if that is held. Throws if that is not
   * here.
   */
  public Optional<Form> of(JsonObject report) {
    JsonElement named = report.get(Form.KEY);
    if (named == null) {
      return Optional.empty();
    }
    String id = named.isJsonPrimitive() ? named.getAsString() : named.toString();
    return Optional.of(
        documents.locked(host, () -> read(source(), true)).stream()
            .filter(form -> form.id().equals(id))
            .findAny()
            .orElseThrow(() -> missing(id)));
  }

  void requireInEffect(JsonObject report) {
    of(report)
        .filter(form -> !find(form.id()).isPresent())
        .ifPresent(
            form -> {
              throw new BlindrelayException(
                  "the form '"
                      + form.id()
                      + "' is held, so nothing was signed; an admin can publish it again, or see 'space held'");
            });
  }

  private BlindrelayException missing(String wanted) {
    return new BlindrelayException(
        ("this device has no form '" + wanted + "' in that space, only ")
            + list().stream().map(Form::id).collect(toList())
            + "; check the id, or sync");
  }

  private DocumentSource source() {
    Address address = new Address(space, documents.shared.keyring().topic(space, DOCUMENT));
    return new DocumentSource(documents.shared, address);
  }
}
