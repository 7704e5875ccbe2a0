package org.blindrelay.fleet.history;

import java.util.Random;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.secrets.ContentKey;

/** What a space's authors would have used to write its history. Authors go by their numbers. */
public interface SpaceKeys {
  ContentKey contentKey();

  default Topic topic(String documentName) {
    return contentKey().blind(documentName);
  }

  ChangeContext context(int author);

  Signer signer(int author);

  /** Where nonces start. Builders whose sources give the same bytes build the same bundles. */
  Random nonces();
}
