package org.blindrelay.client.documents;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;
import static org.blindrelay.merge.crdt.TextMark.RETIRE;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.blindrelay.access.Role;
import org.blindrelay.client.Form;
import org.blindrelay.client.Forms;
import org.blindrelay.client.auth.Keyring;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.client.documents.changes.StoredPast;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.FormatLevel;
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
  static final String DOCUMENT = Keyring.FORMS_DOCUMENT;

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
    publishChecked(Form.parse(given.schema()));
  }

  /** The same for a form that has just been parsed. */
  public void publishChecked(Form form) {
    documents.locked(
        host,
        () -> {
          requireLevelFor(form, host.levelIn(space));
          requireWhole();
          if (!find(form.name()).map(Version::id).equals(Optional.of(form.id()))) {
            FormPieces.cut(form).forEach(this::commit);
          }
          return form;
        });
  }

  public static void requireLevelFor(Form form, FormatLevel level) {
    if (!level.allows(FormatFeature.SURVEY_FORM) && FormParser.needsSurveyFeatures(form)) {
      level.require(FormatFeature.SURVEY_FORM);
    }
  }

  @Override
  public void retire(String idOrName) {
    if (!retireIfAny(idOrName)) {
      throw missing(idOrName);
    }
  }

  /** Returns whether the space has such a form. */
  public boolean retireIfAny(String idOrName) {
    return documents.locked(
        host,
        () -> {
          host.levelIn(space).require(FormatFeature.RETIRED_FORM);
          requireWhole();
          List<Version> named = versions();
          named.removeIf(each -> !each.id().equals(idOrName) && !each.name().equals(idOrName));
          named.stream()
              .filter(each -> !each.retired())
              .forEach(each -> commit(RETIRE + each.id()));
          return !named.isEmpty();
        });
  }

  /** Which version is the latest, or is retired, only all of them can tell. Needs the lock. */
  private void requireWhole() {
    documents.requireWhole(source().address, "the list of the space's forms");
  }

  /** Like any other read, it is left to warnings that a space is behind. */
  private List<Version> listed(BiConsumer<Version, Supplier<String>> reader) {
    return documents.locked(
        host,
        () -> {
          if (documents.holding(source().address).isToCome()) {
            requireWhole();
          }
          return read(false, reader);
        });
  }

  private void commit(String text) {
    documents.committer.commitAs(
        Role.ADMIN, source().address, edit -> TextMark.FORM.add(edit, text));
  }

  @Override
  public List<Version> versions() {
    return listed((version, schema) -> {});
  }

  @Override
  public List<Form> list() {
    Map<String, Form> forms = new HashMap<>();
    BiConsumer<Version, Supplier<String>> parse =
        (version, schema) -> forms.put(version.id(), FormParser.parse(schema.get()));
    return listed(parse).stream()
        .map(version -> requireNonNull(forms.get(version.id())))
        .collect(toList());
  }

  /** Gives each version, in no order and under the lock, with only one at a time in memory. */
  public void forEach(Consumer<Form> reader) {
    documents.locked(
        host,
        () -> read(false, (version, schema) -> reader.accept(FormParser.parse(schema.get()))));
  }

  /** Lists the versions in order. Only one schema at a time is in memory. */
  private List<Version> read(boolean evenHeld, BiConsumer<Version, Supplier<String>> reader) {
    DocumentSource source = source();
    FormPieces pieces = new FormPieces();
    Map<Hash, Version> published = new HashMap<>();
    List<Change> graph = new ArrayList<>();
    Map<Hash, String> retired = new HashMap<>();
    new StoredPast(source, false)
        .visit(
            (change, context, bundle) -> {
              graph.add(
                  Change.held(change.id(), change.author(), change.dependencies(), new byte[0]));
              boolean counts = (evenHeld || !change.held()) && source.gives(context, Role.ADMIN);
              String text = counts ? textIn(change).orElse(null) : null;
              if (text != null && text.startsWith(RETIRE)) {
                retired.put(change.id(), text.substring(RETIRE.length()));
                return;
              }
              Supplier<String> schema = text == null ? null : pieces.add(text);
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
    Map<String, Version> versions = new LinkedHashMap<>();
    for (Change change : History.of(graph).inOrder()) {
      Version version = published.get(change.id());
      if (version != null) {
        versions.remove(version.id()); // One that is published again is the latest again.
        versions.put(version.id(), version);
      } else if (retired.containsKey(change.id())) {
        versions.computeIfPresent(
            retired.get(change.id()), (id, was) -> new Version(id, was.name(), was.title(), true));
      }
    }
    return new ArrayList<>(versions.values());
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
    return documents.locked(
        host,
        () -> {
          Optional<String> id = find(idOrName).map(Version::id);
          if (!id.equals(Optional.of(idOrName))) {
            requireWhole();
          }
          return id.flatMap(this::evenHeld).orElseThrow(() -> missing(idOrName));
        });
  }

  private Optional<Version> find(String idOrName) {
    return versions().stream()
        .filter(
            version ->
                version.id().equals(idOrName)
                    || (version.name().equals(idOrName) && !version.retired()))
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
    return idIn(report).map(id -> evenHeld(id).orElseThrow(() -> missing(id)));
  }

  /** Whether it names one that is here. */
  boolean has(JsonObject report) {
    return idIn(report).flatMap(this::evenHeld).isPresent();
  }

  private static Optional<String> idIn(JsonObject report) {
    return Optional.ofNullable(report.get(Form.KEY))
        .map(named -> named.isJsonPrimitive() ? named.getAsString() : named.toString());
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
    if (!find(wanted).isPresent()
        && versions().stream().anyMatch(each -> each.name().equals(wanted))) {
      return new BlindrelayException(
          "the form '" + wanted + "' is retired; publish it again, or name a version by its id");
    }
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
