package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.client.CarriedOver;
import org.blindrelay.client.Form;
import org.blindrelay.client.forms.CarriedValue;
import org.blindrelay.client.forms.StartingValue;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;

/**
 * Starts a report from an earlier one. Photos are copied under keys of their own, so that erasing
 * one report leaves the other whole. Call it without the lock.
 */
public final class CarryOver {
  private final DocumentHost host;
  private final Hash space;

  public CarryOver(DocumentHost host, Hash space) {
    this.host = host;
    this.space = space;
  }

  /** {@code fetch} is given each photo that is not on the device with its preview. */
  public CarriedOver start(
      String name, String sourceName, JsonObject start, Consumer<String> fetch) {
    StoredDocument earlier = new StoredDocument(host.documents(), host, space, sourceName);
    try (WholeDocument target = new WholeDocument(host, space, name);
        WholeDocument source = host.transact(() -> settled(earlier))) {
      if (!target.isNew()) {
        throw new BlindrelayException("document '" + name + "' exists already; use another name");
      }
      host.run(() -> host.documents().committer.checkWritable(space));
      JsonObject last = requireNonNull(source.value());
      StoredForms forms = new StoredForms(host.documents(), host, space);
      Form own = forms.of(last).orElseThrow(() -> refusal(earlier, "names no form"));
      Form form =
          forms.get(
              start.get(Form.KEY) instanceof JsonPrimitive id ? id.getAsString() : own.name());
      if (!CarriedValue.isMarkedIn(form)) {
        throw new BlindrelayException(
            "the form '" + form.id() + "' carries nothing over; mark its fields with \"x-carry\"");
      }
      CarriedValue carried = new CarriedValue(last, own, form);
      JsonObject value = StartingValue.of(form, carried.value, start);
      value.addProperty(Form.KEY, form.id());
      value.addProperty(Form.SOURCE_KEY, earlier.spelling());
      Json.checkStructure(value);
      carried.photos.retainAll(source.attachments());
      carried.photos.stream().filter(photo -> !source.hasWhole(photo)).forEach(fetch);
      carried.photos.forEach(photo -> target.uploadFrom(source, photo));
      List<Consumer<Transaction>> edits =
          Pieces.of(value, Json.print(value).getBytes(UTF_8).length, target);
      host.run(
          () -> {
            if (earlier.isErased()) {
              throw refusal(earlier, "was erased meanwhile");
            }
            target.write(edits);
          });
      return new CarriedOver(form.id(), carried.photos.size(), carried.leftOut, earlier.warnings());
    }
  }

  /** A copy would have none of the marks of a disputed value, nor what is still to come. */
  private WholeDocument settled(StoredDocument earlier) {
    if (!earlier.exists()) {
      earlier.value(); // It says why not.
    }
    if (!earlier.isHereInFull()) {
      throw refusal(earlier, "is not here in full; sync first");
    } else if (!earlier.disputed().isEmpty()) {
      throw refusal(earlier, "has a conflict; settle it first");
    }
    return new WholeDocument(host, space, earlier.name());
  }

  private static BlindrelayException refusal(StoredDocument earlier, String why) {
    return new BlindrelayException("nothing was started, since '" + earlier.name() + "' " + why);
  }
}
