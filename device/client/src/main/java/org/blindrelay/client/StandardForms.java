package org.blindrelay.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.client.auth.FormShelf;
import org.blindrelay.client.documents.StoredForms;
import org.blindrelay.client.names.Names;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.Hash;
import org.blindrelay.store.StoreException;

/**
 * The forms for all spaces, for the organization's administrators. Each is published in every space
 * here, and in each that an administrator who has synced since then creates. Sync first. Every call
 * can be repeated, and then does only what is left. Thread-safe.
 */
public final class StandardForms {
  private final Core core;

  StandardForms(Core core) {
    this.core = core;
  }

  /** Returns one sentence for each space that did not get it. */
  public List<String> publish(Form given) {
    Form form = Form.parse(given.schema());
    core.run(
        () -> {
          StoredForms.requireLevelFor(form, core.level());
          new FormShelf(core.workspace()).put(form);
        });
    return inEachSpace(forms -> forms.publishChecked(form));
  }

  /** {@linkplain Forms#retire Retires} it everywhere, and returns the same. */
  public List<String> retire(String idOrName) {
    core.level().require(FormatFeature.RETIRED_FORM);
    boolean[] found = {core.with(parts -> new FormShelf(parts).remove(idOrName))};
    List<String> missed = inEachSpace(forms -> found[0] |= forms.retireIfAny(idOrName));
    if (!found[0] && missed.isEmpty()) {
      throw new BlindrelayException("No space here has a form " + Names.shown(idOrName) + ".");
    }
    return missed;
  }

  /** The version of each that a new space gets, in order of name. */
  public List<Form> list() {
    return core.with(parts -> new FormShelf(parts).list());
  }

  /** One transaction for each, so that the device is never held for long. */
  private List<String> inEachSpace(Consumer<StoredForms> change) {
    List<String> missed =
        new ArrayList<>(core.with(parts -> parts.administration.spacesOutOfReach()));
    for (Hash space : core.with(parts -> parts.administration.administeredSpaces())) {
      try {
        change.accept(new StoredForms(core.documents(), core, space));
      } catch (StoreException e) {
        throw e;
      } catch (BlindrelayException e) {
        missed.add("in " + core.describe(space) + ": " + e.getMessage());
      }
    }
    return missed;
  }
}
