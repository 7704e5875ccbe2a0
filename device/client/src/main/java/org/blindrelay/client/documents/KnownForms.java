package org.blindrelay.client.documents;

import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.blindrelay.client.Form;
import org.blindrelay.client.Forms;
import org.blindrelay.client.forms.FormParser;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/** What parsing has shown of stored forms, which never change. It needs the lock. */
final class KnownForms {
  private record Used(Hash space, Form form) {}

  private final Map<Hash, Optional<Forms.Version>> byChange = new HashMap<>();
  private final Map<Hash, Optional<Forms.Version>> byText = new HashMap<>();

  /** An open report is checked at every pause in typing. */
  private SoftReference<@Nullable Used> last = new SoftReference<>(null);

  /** Of the form that a change completes. One that is malformed has no effect, like any change. */
  Optional<Forms.Version> versionIn(Hash change, Supplier<String> schema) {
    return byChange.computeIfAbsent(change, unused -> versionOf(schema.get()));
  }

  /** Thousands of spaces may have one form. */
  private Optional<Forms.Version> versionOf(String schema) {
    return byText.computeIfAbsent(
        new Encoder().string(schema).hash(),
        unused -> {
          try {
            Form form = FormParser.parse(schema);
            return Optional.of(new Forms.Version(form.id(), form.name(), form.title(), false));
          } catch (FormatException e) {
            return Optional.empty();
          }
        });
  }

  Optional<Form> get(Hash space, String id, Supplier<Optional<Form>> read) {
    Used used = last.get();
    if (used != null && used.space.equals(space) && used.form.id().equals(id)) {
      return Optional.of(used.form);
    }
    Optional<Form> form = read.get();
    form.ifPresent(found -> last = new SoftReference<>(new Used(space, found)));
    return form;
  }

  void clear() {
    byChange.clear();
    byText.clear();
    last.clear();
  }
}
