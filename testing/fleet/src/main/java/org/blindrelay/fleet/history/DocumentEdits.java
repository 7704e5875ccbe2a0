package org.blindrelay.fleet.history;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import org.blindrelay.fleet.workload.Edit;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.merge.Transaction;

/** Says a workload's edits in the product's terms, for the bulk loader and for devices alike. */
public final class DocumentEdits {
  private static final String TEXT = "/" + Names.TEXT;
  private static final String LIST = "/" + Names.LIST;
  private static final String COUNTER = "/" + Names.COUNTER;

  private DocumentEdits() {}

  /** A new document. Its fields will be further members of this object. */
  public static JsonObject blank() {
    JsonObject blank = new JsonObject();
    blank.addProperty(Names.TEXT, "");
    blank.add(Names.LIST, new JsonArray());
    blank.addProperty(Names.COUNTER, 0);
    return blank;
  }

  /** The length that an edit of this kind needs to know. */
  public static int length(Transaction document, Edit.Kind kind) {
    return switch (kind) {
      case TEXT -> document.length(TEXT);
      case LIST -> document.length(LIST);
      default -> 0;
    };
  }

  /** Makes any edit but a photo, which is a call of its own. */
  public static void apply(Transaction document, Edit edit) {
    switch (edit.kind()) {
      case FIELD -> document.set("/" + Names.field(edit.at()), edit.characters());
      case TEXT -> document.splice(TEXT, edit.at(), edit.deleted(), edit.characters());
      case LIST -> {
        if (edit.deleted() > 0) {
          document.remove(LIST + "/" + edit.at());
        } else {
          document.insert(LIST, edit.at(), new JsonPrimitive(edit.characters()));
        }
      }
      case COUNTER -> document.increment(COUNTER, edit.at());
      case CREATE -> document.put(blank());
      case PHOTO -> throw new IllegalArgumentException("a photo is attached, not edited in");
    }
  }
}
