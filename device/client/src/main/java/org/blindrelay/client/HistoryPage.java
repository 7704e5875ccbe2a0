package org.blindrelay.client;

import java.util.List;
import org.blindrelay.format.Hash;

/**
 * Part of a document's history.
 *
 * @param revisions the latest first
 * @param total how many changes the whole history has
 * @param tips the changes that no other in the whole history follows, held ones too
 */
public record HistoryPage(List<Revision> revisions, int total, List<Hash> tips) {}
