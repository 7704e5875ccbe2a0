/**
 * The CRDT: a JSON document of maps, lists, text and counters that is a function of the set of
 * changes applied to it. Start at {@link org.blindrelay.merge.Document}. Nothing here uses keys, a
 * disk, threads or a clock.
 *
 * <p>Behind the public classes, which are all that other modules need, lie seven layers:
 *
 * <ul>
 *   <li>The graph of changes: {@code History}, with {@code Graph}, {@code Ancestry} and {@code
 *       ChangeIds}.
 *   <li>A change's plaintext: {@code Operation}, with its reader and writer.
 *   <li>The merge rules: {@code State}, {@code Slot} and the four kinds of {@code Container}, over
 *       {@code Sequence} and {@code Fugue}.
 *   <li>Conflicts: {@code Suspects} and {@code ConflictFinder}, over {@code TextReview} for text
 *       and {@code PathHistory} for what was removed.
 *   <li>Editing: {@code Editor}, {@code Differ} with {@code RowPairing}, and {@code JsonPatch}.
 *   <li>Undo: {@code UndoPlanner}, which compares {@code Excerpt}s to get an {@code Inverse}.
 *   <li>Snapshots: {@code Numbering}, {@code Sections}, {@code StateWriter} and {@code
 *       StateReader}.
 * </ul>
 */
@NullMarked
package org.blindrelay.merge;

import org.jspecify.annotations.NullMarked;
