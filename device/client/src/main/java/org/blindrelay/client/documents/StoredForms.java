package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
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
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.sync.SyncHost;

/**
 * A space's forms, in a document that has no name, so that no list or query shows it. Each version
 * is one change, or {@link FormPieces several}, and counts only if it was made under an admin's
 * grant and is not held.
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
          if (FormParser.needsSurveyFeatures(form)) {
            host.levelIn(space).require(FormatFeature.SURVEY_FORM);
          }
          if (!find(form.name()).map(Version::id).equals(Optional.of(form.id()))) {
            for (String piece : FormPieces.cut(form)) {
              documents.committer.commitAs(
                  Role.ADMIN, source().address, edit -> TextMark.FORM.add(edit, piece));
            }
          }
          return form;
        });
  }

  @Override
  public List<Version> versions() {
    return documents.locked(host, () -> read(false, (version, schema) -> {}));
  }

  @Override
  public List<Form> list() {
    Map<String, Form> forms = new HashMap<>();
    BiConsumer<Version, Supplier<String>> parse =
        (version, schema) -> forms.put(version.id(), FormParser.parse(schema.get()));
    return documents.locked(host, () -> read(false, parse)).stream()
        .map(version -> requireNonNull(forms.get(version.id())))
        .collect(toList());
  }

  /** Lists the versions in order. Only one schema at a time is in memory. */
  private List<Version> read(boolean evenHeld, BiConsumer<Version, Supplier<String>> reader) {
    DocumentSource source = source();
    FormPieces pieces = new FormPieces();
    Map<Hash, Version> published = new HashMap<>();
    List<Change> graph = new ArrayList<>();
    new StoredPast(source, false)
        .visit(
            (change, context, bundle) -> {
              graph.add(
                  Change.held(change.id(), change.author(), change.dependencies(), new byte[0]));
              boolean counts = (evenHeld || !change.held()) && source.gives(context, Role.ADMIN);
              Supplier<String> schema =
                  counts ? textIn(change).map(pieces::add).orElse(null) : null;
              if (schema != null) {
                documents
                    .knownForms
                    .versionIn(change.id(), schema)
                    .ifPresent(
                        version -> {
                          published.put(change.id(), version);
                          reader.accept(version, schema);
                        });
              }
            });
    Set<Version> versions = new LinkedHashSet<>();
    for (Change change : History.of(graph).inOrder()) {
      Version version = published.get(change.id());
      if (version != null) {
        versions.remove(version); // One that is published again is the latest again.
        versions.add(version);
      }
    }
    return new ArrayList<>(versions);
  }

  private static Optional<String> textIn(Change change) {
    try {
      return TextMark.FORM.read(change);
    } catch (FormatException e) {
      return Optional.empty(); // Like any malformed change, it has no effect.
    }
  }

  @Override
  public Form get(String idOrName) {
    return find(idOrName)
        .flatMap(version -> evenHeld(version.id()))
        .orElseThrow(() -> missing(idOrName));
  }

  private Optional<Version> find(String idOrName) {
    return versions().stream()
        .filter(version -> version.id().equals(idOrName) || version.name().equals(idOrName))
        .reduce((earlier, later) -> later);
  }

  private Optional<Form> evenHeld(String id) {
    return documents.locked(host, () -> documents.knownForms.get(space, id, () -> readOne(id)));
  }

  private Optional<Form> readOne(String id) {
    Map<String, String> found = new HashMap<>();
    return read(
            true,
            (version, schema) -> {
              if (version.id().equals(id)) {
                found.put(id, schema.get());
              }
            })
        .stream()
        .filter(version -> version.id().equals(id))
        .findAny()
        .map(version -> FormParser.parse(requireNonNull(found.get(id))));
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
    return Optional.of(evenHeld(id).orElseThrow(() -> missing(id)));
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
            + versions().stream().map(Version::id).collect(toList())
            + "; check the id, or sync");
  }

  private DocumentSource source() {
    Address address = new Address(space, documents.shared.keyring().topic(space, DOCUMENT));
    return new DocumentSource(documents.shared, address);
  }
}
