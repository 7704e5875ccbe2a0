package org.blindrelay.client.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonPrimitive;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.Keys;

/** Finds the documents that pass a filter, from the postings alone. */
final class Selection {
  private static final int MAX_FILTERS = 1000;

  private final Postings postings;
  private final Schema schema;
  private int filters;

  private Selection(Catalog catalog) {
    this.postings = catalog.postings;
    this.schema = catalog.schema();
  }

  static BitSet of(Catalog catalog, Filter filter) {
    BitSet documents = catalog.postings.find(Schema.STATUS, Values.NONE, Values.END);
    new Selection(catalog).narrow(documents, filter);
    return documents;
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
    } else if (filter instanceof Filter.Matches matches) {
      search(documents, matches);
    } else {
      documents.and(compare((Filter.Compare) filter));
    }
  }

  private BitSet narrowed(BitSet documents, Filter filter) {
    BitSet copy = (BitSet) documents.clone();
    narrow(copy, filter);
    return copy;
  }

  private BitSet compare(Filter.Compare filter) {
    int index = schema.number(filter.index(), Index.Kind.FIELD);
    byte[] value = Values.encode(filter.value());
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
  }
}
