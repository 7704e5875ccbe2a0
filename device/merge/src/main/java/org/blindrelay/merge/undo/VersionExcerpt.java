package org.blindrelay.merge.undo;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.State;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.undo.Excerpt.Members;

/**
 * What an undo needs of one version of a document.
 *
 * @param value the members that the edit concerns
 * @param files by their listed names
 * @param isDeleted also true before the document's first change
 * @param isDeletedByOthers whether another device's deletion stands
 */
record VersionExcerpt(
    Members value, Map<String, File> files, boolean isDeleted, boolean isDeletedByOthers) {
  /** An attachment, with the name that it was attached as. */
  record File(String name, Value reference, boolean isOwn) {}

  static VersionExcerpt of(Document version, Predicate<String> keys, ExcerptReader reader) {
    State state = version.state();
    Map<String, File> files = new TreeMap<>();
    Attachments.list(state)
        .forEach(
            (listed, file) ->
                files.put(listed, new File(file.name(), file.value(), reader.isOwn(file.node()))));
    return new VersionExcerpt(
        reader.read(state, keys),
        files,
        state.isDeleted() || !state.exists(),
        !state.deleters().stream().allMatch(reader::isOwn));
  }
}
