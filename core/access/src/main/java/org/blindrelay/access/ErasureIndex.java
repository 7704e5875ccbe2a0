package org.blindrelay.access;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.access.Listings.Listing;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Citation;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Tombstone;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/**
 * What a space's erasures have destroyed, and what its admins have asked to have destroyed. The
 * first only grows, and depends on no record but those that the recovery key has signed.
 */
public final class ErasureIndex {
  private final List<Hash> records = new ArrayList<>();
  private final TopicUnion erased = new TopicUnion();

  /** The documents of each of those. */
  private final List<Set<Topic>> documentsOfRecords = new ArrayList<>();

  private final Listings listings;

  /** The many records of one erasure share one set. */
  private final Map<SortedSet<Topic>, SortedSet<Topic>> documentSets = new HashMap<>();

  /** Withdrawals too. */
  private final Map<Hash, Action.RequestErasure> requests = new HashMap<>();

  /** By request, the documents that were erased. The request may not be here. */
  private final Map<Hash, List<Set<Topic>>> answered = new HashMap<>();

  ErasureIndex(ListingRows rows) {
    listings = new Listings(rows);
  }

  /** Returns as much of the record as need stay in memory. */
  AccessRecord add(AccessRecord record) {
    if (record.action() instanceof Action.Erase erase) {
      SortedSet<Topic> documents = documentSets.computeIfAbsent(erase.documents(), this::include);
      records.add(record.id());
      documentsOfRecords.add(documents);
      answer(answered, erase.requests(), documents);
      if (listings.hasRows(record.id())) {
        listings.addInRows(record.id(), documents);
      } else {
        listings.add(record.id(), new Action.Erase(documents, List.of(), erase.items()));
      }
      return record.with(new Action.Erase(documents, erase.requests(), List.of()));
    } else if (record.action() instanceof Action.RequestErasure request) {
      requests.put(record.id(), request);
    }
    return record;
  }

  /** Whether a store should give further erasures {@link ListingRows rows}. */
  public boolean isFull() {
    return listings.isFull();
  }

  public boolean hasRows(Hash erasure) {
    return listings.hasRows(erasure);
  }

  private SortedSet<Topic> include(SortedSet<Topic> documents) {
    PackedTopics packed = PackedTopics.of(documents);
    erased.include(packed);
    return packed;
  }

  private static void answer(
      Map<Hash, List<Set<Topic>>> answers, List<Hash> ids, Set<Topic> documents) {
    ids.forEach(id -> answers.computeIfAbsent(id, unused -> new ArrayList<>(1)).add(documents));
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  public boolean isErased(Topic document) {
    return erased.contains(document);
  }

  public Set<Topic> documents() {
    return Collections.unmodifiableSet(erased);
  }

  /** The erasures, in order of arrival. */
  public List<Hash> records() {
    return Collections.unmodifiableList(records);
  }

  /** Those of them that erase any of these documents. */
  public List<Hash> recordsOf(Set<Topic> documents) {
    return IntStream.range(0, records.size())
        .filter(at -> documents.stream().anyMatch(documentsOfRecords.get(at)::contains))
        .mapToObj(records::get)
        .collect(toList());
  }

  /** The documents that await the recovery key, each with the standing requests that name it. */
  public SortedMap<Topic, SortedSet<Hash>> requested(Predicate<Hash> stands) {
    Map<Hash, Action.RequestErasure> standing = new HashMap<>(requests);
    standing.keySet().removeIf(stands.negate());
    Map<Hash, List<Set<Topic>>> withdrawn = new HashMap<>();
    standing.values().forEach(each -> answer(withdrawn, each.withdraws(), each.documents()));
    standing.values().removeIf(each -> !each.withdraws().isEmpty());
    SortedMap<Topic, SortedSet<Hash>> open = new TreeMap<>();
    standing.forEach(
        (id, request) -> {
          List<Set<Topic>> ended = new ArrayList<>(answered.getOrDefault(id, List.of()));
          ended.addAll(withdrawn.getOrDefault(id, List.of()));
          for (Topic document : request.documents()) {
            if (ended.stream().noneMatch(each -> each.contains(document))) {
              open.computeIfAbsent(document, unused -> new TreeSet<>()).add(id);
            }
          }
        });
    return open;
  }

  public boolean lists(Hash item) {
    return !of(item).isEmpty();
  }

  /** Whether an erasure takes from this item all that it has of that document. */
  public boolean lists(Hash item, Topic document) {
    return of(item).stream()
        .anyMatch(each -> each.what().isHeader() || each.documents().contains(document));
  }

  /** Visits the erased headers that had parts. */
  public void forEachHeader(Consumer<Hash> visitor) {
    listings.forEachWithParts(
        each -> {
          if (each.isHeader()) {
            visitor.accept(each.item());
          }
        });
  }

  public void forEachLostPart(Consumer<Hash> visitor) {
    listings.forEachWithParts(each -> each.parts().forEach(visitor));
  }

  /** Whether some item has lost this top part. Another item may still need it. */
  public boolean isLost(Hash part) {
    return !listings.losersOf(part).isEmpty();
  }

  /** This item, and all others that have lost one of the same top parts. */
  public SortedSet<Hash> withSharers(Hash item) {
    SortedSet<Hash> items = new TreeSet<>(List.of(item));
    lostParts(item).forEach(part -> items.addAll(listings.losersOf(part)));
    return items;
  }

  /** The top parts that an item has lost. */
  public List<Hash> lostParts(Hash item) {
    Set<Hash> parts = new LinkedHashSet<>();
    of(item).forEach(each -> parts.addAll(each.what().parts()));
    return new ArrayList<>(parts);
  }

  private List<Listing> of(Hash item) {
    return listings.of(item);
  }

  /** What stands for a header that is listed, or null. It takes no copy of the header. */
  public @Nullable Tombstone tombstone(Hash space, Hash item) {
    return of(item).stream()
        .filter(each -> each.what().isHeader())
        .map(each -> each.erasure())
        .min(Comparator.naturalOrder())
        .map(erasure -> new Tombstone(space, item, erasure))
        .orElse(null);
  }

  /** The item without all that is listed of it, or null if it has nothing more to lose. */
  public @Nullable Item redact(Item item) {
    if (!lists(item.id())) {
      return null;
    } else if (item instanceof Bundle bundle) {
      return redact(bundle);
    }
    boolean isHeader = item instanceof AttachmentHeader || item.isCache();
    return isHeader ? tombstone(item.space(), item.id()) : null;
  }

  private @Nullable Bundle redact(Bundle bundle) {
    Losses losses = lossesOf(bundle, erasure -> true);
    if (Collections.disjoint(losses.documents, bundle.topics())
        && Collections.disjoint(losses.parts, bundle.parts())) {
      return null;
    }
    try {
      return bundle.without(losses.erasures, losses.documents, losses.parts);
    } catch (FormatException e) {
      return null; // No honest device makes such a bundle. Its changes are never shown.
    }
  }

  private record Losses(Set<Hash> erasures, Set<Topic> documents, Set<Hash> parts) {}

  private Losses lossesOf(Bundle bundle, Predicate<Hash> counts) {
    Losses losses = new Losses(new HashSet<>(), new HashSet<>(), new HashSet<>());
    for (Listing listing : of(bundle.id())) {
      if (counts.test(listing.erasure()) && listing.fits(bundle)) {
        losses.erasures.add(listing.erasure());
        bundle.topics().stream()
            .filter(listing.documents()::contains)
            .forEach(losses.documents::add);
        bundle.erasedDocuments().stream()
            .filter(listing.documents()::contains)
            .forEach(losses.documents::add);
        losses.parts.addAll(listing.what().parts());
      }
    }
    return losses;
  }

  private List<Hash> listersOf(Citation citation) {
    Hash digest = citation.digest();
    return of(citation.bundle()).stream()
        .filter(each -> each.what().changes().equals(digest))
        .map(Listing::erasure)
        .collect(toCollection(ArrayList::new));
  }

  /** Whether the erasures that an item names list all that it lacks. */
  public boolean accountsFor(Item item) {
    Set<Hash> named = new HashSet<>(item.erasures());
    if (item instanceof Bundle bundle) {
      Losses losses = lossesOf(bundle, named::contains);
      for (Citation citation : bundle.citations()) {
        List<Hash> listers = listersOf(citation);
        listers.retainAll(named);
        if (listers.isEmpty()) {
          return false;
        }
        losses.erasures.addAll(listers);
      }
      return losses.erasures.equals(named)
          && bundle.hasLostOnly(losses.documents)
          && losses.parts.containsAll(bundle.erasedParts());
    }
    return of(item.id()).stream()
        .anyMatch(each -> each.what().isHeader() && named.contains(each.erasure()));
  }
}
