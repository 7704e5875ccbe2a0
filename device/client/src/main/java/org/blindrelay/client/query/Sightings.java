package org.blindrelay.client.query;

import java.util.function.Predicate;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.documents.ReadObserver;
import org.blindrelay.client.documents.changes.Address;

/**
 * Tells a space's feed of what was read past it. A catalog compares only the states in which it is
 * asked, and a caller may have read another in between.
 */
record Sightings(Catalogs catalogs) implements ReadObserver {
  @Override
  public void value(Address document) {
    catalogs.amend(
        document.space(),
        indexer -> {
          if (indexer.isHeldOtherwise(document.topic())) {
            indexer.listIf(document.topic(), entry -> true);
          }
        });
  }

  @Override
  public void status(Address document, DocumentStatus status) {
    listIf(document, entry -> entry.status() != status);
  }

  @Override
  public void signOff(Address document, SignOff.State state) {
    listIf(document, entry -> entry.signOff() != state);
  }

  private void listIf(Address document, Predicate<Entry> differs) {
    catalogs.amend(document.space(), indexer -> indexer.listIf(document.topic(), differs));
  }
}
