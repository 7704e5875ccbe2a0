package org.blindrelay.client.documents.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Function;
import org.blindrelay.client.Document;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Topic;

/** What a document or an attachment may be called. */
public final class DocumentNames {
  private DocumentNames() {}

  public static boolean isFit(String name) {
    return !name.isEmpty()
        && UTF_8.newEncoder().canEncode(name)
        && name.getBytes(UTF_8).length <= Document.MAX_NAME_BYTES
        && name.chars().noneMatch(Character::isISOControl);
  }

  public static String check(String what, String name) {
    if (!isFit(name) && !isFit(Names.normalized(name))) {
      throw new FormatException(
          what
              + " needs a name of 1 to "
              + Document.MAX_NAME_BYTES
              + " bytes of valid text, without control characters");
    }
    return name;
  }

  /** Whether a name that a change gives is that of its document. */
  public static boolean isOf(Topic document, String name, Function<String, Topic> topics) {
    return isFit(name) && topics.apply(name).equals(document);
  }
}
