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
  private static final int MAX_SPACES_AT_ONCE = 16;
  private static final int MAX_CHARACTERS_AT_ONCE = 2 << 20;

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
    int fitting = MAX_CHARACTERS_AT_ONCE / form.schema().length();
    int atOnce = Math.max(1, Math.min(fitting, MAX_SPACES_AT_ONCE));
    return inEachSpace(atOnce, forms -> forms.publishChecked(form));
  }

  /** {@linkplain Forms#retire Retires} it everywhere, and returns the same. */
  public List<String> retire(String idOrName) {
    core.level().require(FormatFeature.RETIRED_FORM);
    boolean[] found = {core.with(parts -> new FormShelf(parts).remove(idOrName))};
    List<String> missed =
        inEachSpace(MAX_SPACES_AT_ONCE, forms -> found[0] |= forms.retireIfAny(idOrName));
    if (!found[0] && missed.isEmpty()) {
      throw new BlindrelayException("No space here has a form " + Names.shown(idOrName) + ".");
    }
    return missed;
  }

  /** The version of each that a new space gets, in order of name. */
  public List<Form> list() {
    return core.with(parts -> new FormShelf(parts).list());
  }

  /**
   * A few to a transaction. So the device is never held for long, and does not wait after each
   * space for a background sync to count all that is unsaved.
   */
  private List<String> inEachSpace(int atOnce, Consumer<StoredForms> change) {
    List<String> missed =
        new ArrayList<>(core.with(parts -> parts.administration.spacesOutOfReach()));
    List<Hash> spaces = List.copyOf(core.with(parts -> parts.administration.administeredSpaces()));
    for (int from = 0; from < spaces.size(); from += atOnce) {
      missed.addAll(inAll(spaces.subList(from, Math.min(from + atOnce, spaces.size())), change));
    }
    return missed;
  }

  /** A refusal rolls back all of them, so each then gets a transaction of its own. */
  private List<String> inAll(List<Hash> spaces, Consumer<StoredForms> change) {
    try {
      core.run(
          () ->
              spaces.forEach(
                  space -> change.accept(new StoredForms(core.documents(), core, space))));
      return List.of();
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException e) {
      if (spaces.size() == 1) {
        return List.of("in " + core.describe(spaces.get(0)) + ": " + e.getMessage());
      }
      List<String> missed = new ArrayList<>();
      spaces.forEach(space -> missed.addAll(inAll(List.of(space), change)));
      return missed;
    }
  }
}
