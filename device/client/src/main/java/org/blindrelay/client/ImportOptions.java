package org.blindrelay.client;

import org.blindrelay.merge.Pointer;
import org.jspecify.annotations.Nullable;

/**
 * How to read JSON Lines. Immutable; the defaults overwrite nothing.
 *
 * @param namePointer where each line has its name, or null for the form that an export has
 * @param replace whether a line may overwrite a document that differs from it
 * @param checkOnly whether to write nothing, and only say what would happen
 */
public record ImportOptions(@Nullable String namePointer, boolean replace, boolean checkOnly) {
  /** Reads the form that an export has, and refuses lines that would overwrite a document. */
  public static ImportOptions defaults() {
    return new ImportOptions(null, false, false);
  }

  /** Takes each line as a whole document, named by the string or number at this JSON Pointer. */
  public ImportOptions withNameAt(String pointer) {
    Pointer.tokens(pointer);
    return new ImportOptions(pointer, replace, checkOnly);
  }

  /** Overwrites and undeletes documents. Their history, and attachments of other names, stay. */
  public ImportOptions withReplace(boolean allowed) {
    return new ImportOptions(namePointer, allowed, checkOnly);
  }

  /** Reads and checks everything, but writes nothing. */
  public ImportOptions withCheckOnly(boolean only) {
    return new ImportOptions(namePointer, replace, only);
  }
}
