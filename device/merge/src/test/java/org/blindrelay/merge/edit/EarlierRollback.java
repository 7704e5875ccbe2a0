package org.blindrelay.merge.edit;

import java.util.function.Consumer;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.TextReview;
import org.blindrelay.merge.crdt.ValueType;

/** Going back as 0.5.0 writes it: by splices, unless a text mixes rival ones. */
public final class EarlierRollback {
  private EarlierRollback() {}

  public static Consumer<Transaction> to(Document version) {
    return of(new Rollback(version, nothing -> {}), true);
  }

  public static Consumer<Transaction> of(Rollback back, boolean isConfirmed) {
    return back.edit(EarlierRollback::overMixes, isConfirmed);
  }

  private static Overwrites overMixes(Editor editor) {
    return (place, wanted) -> {
      TextReview review = place.is(ValueType.TEXT) ? place.slot().review(editor.history()) : null;
      return review != null && !review.origins.isQuiet() && !Json.equal(place.toJson(), wanted);
    };
  }
}
