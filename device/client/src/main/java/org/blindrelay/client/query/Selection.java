package org.blindrelay.client.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.Review;
import org.blindrelay.client.documents.Spellings;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.store.Keys;

/** Finds the documents that pass a filter, from the postings wherever they tell. */
final class Selection {
  private static final int MAX_FILTERS = 1000;

  /** The documents with a value from {@code from} up to but not including {@code to}. */
  private interface Finder {
    BitSet find(int index, byte[] from, byte[] to);
  }

  private final Schema schema;
  private final Finder postings;
  private final IntFunction<String> names;
  private final IntFunction<JsonObject> values;
  private int filters;

  private Selection(
      Schema schema, Finder postings, IntFunction<String> names, IntFunction<JsonObject> values) {
    this.schema = schema;
    this.postings = postings;
    this.names = names;
    this.values = values;
  }

  static BitSet of(Catalog catalog, Filter filter, Function<Entry, JsonObject> values) {
    BitSet documents = catalog.existing();
    new Selection(
            catalog.schema(),
            catalog.postings::find,
            document -> catalog.entry(document).name(),
            document -> values.apply(catalog.entry(document)))
        .narrow(documents, filter);
    return documents;
  }

  /** Judges one value that no catalog has. */
  static boolean passes(Schema schema, Filter filter, String space, String name, JsonObject value) {
    Set<Term> terms = schema.termsOfValue(space, name, value);
    Finder finder =
        (index, from, to) -> {
          if (Schema.isOfState(index)) {
            throw new BlindrelayException("a value alone has no status, conflicts or sign-off");
          }
          BitSet found = new BitSet();
          found.set(
              0,
              terms.stream()
                  .filter(term -> term.index() == index)
                  .map(term -> term.value().array)
                  .anyMatch(at -> Bytes.compare(from, at, 0) <= 0 && Bytes.compare(at, to, 0) < 0));
          return found;
        };
    BitSet only = new BitSet();
    only.set(0);
    new Selection(schema, finder, unused -> name, unused -> value).narrow(only, filter);
    return !only.isEmpty();
  }

  /** Takes those that fail out of a set. */
  private void narrow(BitSet documents, Filter filter) {
    if (++filters > MAX_FILTERS) {
      throw new BlindrelayException(
          "A filter may have " + MAX_FILTERS + " parts. Split the query into several.");
    }
    if (filter instanceof Filter.And and) {
      and.filters().forEach(part -> narrow(documents, part));
    } else if (filter instanceof Filter.Or or) {
      BitSet passed = new BitSet();
      or.filters().forEach(part -> passed.or(narrowed(documents, part)));
      documents.and(passed);
    } else if (filter instanceof Filter.Not not) {
      documents.andNot(narrowed(documents, not.filter()));
    } else if (filter instanceof Filter.Has has) {
      int index = schema.number(has.index(), Index.Kind.FIELD);
      documents.andNot(postings.find(index, Values.NONE, Values.FIRST));
    } else if (filter instanceof Filter.InReview review) {
      byte[] value = Values.encode(Fields.valueOf(review.state()));
      if (review.state() == Review.State.NONE) {
        byte[] type = {value[0]};
        documents.andNot(postings.find(Schema.REVIEW, type, Keys.after(type)));
      } else {
        documents.and(postings.find(Schema.REVIEW, value, Keys.successor(value)));
      }
    } else if (filter instanceof Filter.Matches matches) {
      search(documents, matches);
    } else {
      documents.and(compareAnySpelling((Filter.Compare) filter));
    }
  }

  private BitSet narrowed(BitSet documents, Filter filter) {
    BitSet copy = (BitSet) documents.clone();
    narrow(copy, filter);
    return copy;
  }

  /** Fields are indexed composed. Names are indexed as they are stored, since rows show them. */
  private BitSet compareAnySpelling(Filter.Compare filter) {
    if (!filter.index().equals(Index.NAME)) {
      return compare(filter, Values.encodeField(filter.value()));
    }
    BitSet passed = compare(filter, Values.encode(filter.value()));
    if ((filter.relation() == Filter.Relation.EQUAL
            || filter.relation() == Filter.Relation.STARTS_WITH)
        && filter.value() instanceof JsonPrimitive text
        && text.isString()) {
      Spellings.of(text.getAsString()).stream()
          .skip(1)
          .forEach(spelling -> passed.or(compare(filter, Values.encode(spelling))));
    }
    return passed;
  }

  private BitSet compare(Filter.Compare filter, byte[] value) {
    int index = schema.number(filter.index(), Index.Kind.FIELD);
    byte[] type = {value[0]};
    return switch (filter.relation()) {
      case EQUAL -> postings.find(index, value, Keys.successor(value));
      case LESS -> postings.find(index, type, value);
      case AT_MOST -> postings.find(index, type, Keys.successor(value));
      case GREATER -> postings.find(index, Keys.successor(value), Keys.after(type));
      case AT_LEAST -> postings.find(index, value, Keys.after(type));
      case STARTS_WITH -> {
        if (!(filter.value() instanceof JsonPrimitive prefix && prefix.isString())) {
          throw new BlindrelayException("Only a string can start another. Put it in quotes.");
        }
        yield postings.find(index, value, Keys.after(value));
      }
    };
  }

  private void search(BitSet documents, Filter.Matches filter) {
    int index = schema.number(filter.index(), Index.Kind.TEXT);
    Set<String> words = new LinkedHashSet<>();
    Words.split(filter.text(), words::add);
    if (words.isEmpty() && !filter.text().chars().allMatch(Character::isWhitespace)) {
      documents.clear();
    }
    for (String word : words) {
      if (!documents.isEmpty()) {
        byte[] prefix = word.getBytes(UTF_8);
        documents.and(postings.find(index, prefix, Keys.after(prefix)));
      }
    }
    List<String> runs = Words.longRuns(filter.text());
    for (int document : runs.isEmpty() ? new int[0] : documents.stream().toArray()) {
      documents.set(document, hasAll(runs, document, index));
    }
  }

  /** The index has only a run's pairs, which a document may have in different places. */
  private boolean hasAll(List<String> runs, int document, int index) {
    JsonObject value;
    try {
      value = values.apply(document);
    } catch (TooLargeException e) {
      return true; // The query then says that it is left out.
    }
    Set<String> missing = new HashSet<>(runs);
    schema.visitTexts(
        index,
        names.apply(document),
        value,
        text -> Words.longRuns(text).forEach(run -> missing.removeIf(run::contains)));
    return missing.isEmpty();
  }
}
