package org.blindrelay.sync.upload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;

/**
 * Offers attachments' parts a few at a time, for links that break before the replies about all
 * could come. It stops at the first page with a part that is missing, and takes the rest as missing
 * too. A wrong guess costs only bytes: no replica takes a header without all its parts.
 */
final class PartPages {
  private static final int PAGE_PARTS = 32;

  private final Set<Hash> inPlace;
  private final Deque<Hash> unoffered = new ArrayDeque<>();
  private final List<Hash> page = new ArrayList<>();

  /** {@code inPlace} has what earlier links found stored. It is kept up to date. */
  PartPages(Set<Hash> inPlace) {
    this.inPlace = inPlace;
  }

  void add(List<Hash> parts) {
    parts.stream().filter(part -> !inPlace.contains(part)).forEach(unoffered::add);
  }

  /**
   * The next page, given what the replies have named so far. At the end it is empty, and the
   * unoffered parts have joined {@code lacked}.
   */
  List<Hash> next(Set<Hash> lacked) {
    if (page.removeIf(lacked::contains)) {
      lacked.addAll(unoffered);
      unoffered.clear();
    }
    inPlace.addAll(page);
    page.clear();
    while (page.size() < PAGE_PARTS && !unoffered.isEmpty()) {
      page.add(unoffered.remove());
    }
    return List.copyOf(page);
  }

  /** If a replica lacks one that was thought to be in place, all are offered anew. */
  void missing(List<Hash> parts) {
    if (parts.stream().anyMatch(inPlace::contains)) {
      inPlace.clear();
    }
  }
}
