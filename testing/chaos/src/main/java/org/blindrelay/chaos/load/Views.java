package org.blindrelay.chaos.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.blindrelay.chaos.load.Reports.Copy;
import org.blindrelay.chaos.record.Event.Viewed;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.Changes;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.Space;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of one space as an application would, reading a document only when the change feed
 * names it. Compares that copy, and a query's answer, with the documents themselves.
 */
final class Views {
  private static final int PAGE = 5;

  private final String spaceName;
  private final Map<String, String> fed = new HashMap<>();
  private final Map<String, String> fedByAll = new HashMap<>();
  private @Nullable String token;
  private @Nullable String tokenOfAll;

  Views(String spaceName) {
    this.spaceName = spaceName;
  }

  void compare(Tablet tablet, Space space, int reportCount) {
    follow(space);
    followAll(tablet.device().allSpaces(), space);
    Map<String, String> queried = query(space);
    Map<String, String> actual = new HashMap<>();
    for (int number = 0; number < reportCount; number++) {
      Document document = Copy.of(tablet, spaceName, space, number).document();
      if (document.exists()) {
        actual.put(document.name(), brief(document.status(), document.read()));
      }
    }
    Map.of("change feed", fed, "feed of all spaces", fedByAll, "query", queried)
        .forEach(
            (view, shown) ->
                tablet.record.add(
                    new Viewed(
                        tablet.record.now(),
                        tablet.name,
                        spaceName,
                        view,
                        differences(shown, actual))));
  }

  private void follow(Space space) {
    Changes page;
    do {
      page = space.changes(token, PAGE);
      token = page.token();
      if (page.restarted()) {
        fed.clear();
      }
      for (DocumentChange change : page.documents()) {
        if (change.exists()) {
          fed.put(change.name(), brief(change.status(), space.document(change.name()).read()));
        } else {
          fed.remove(change.name());
        }
      }
    } while (page.more());
  }

  /** It takes values from the feed itself. A wrongly named author spoils a document's entry. */
  private void followAll(AllSpaces all, Space space) {
    AllSpaces.Updates page;
    do {
      page = all.changes(tokenOfAll, PAGE);
      tokenOfAll = page.token();
      if (page.restarted()) {
        fedByAll.clear();
      }
      for (AllSpaces.Update each : page.documents()) {
        if (each.spaceId().equals(space.id())) {
          Object value = each.authors().stream().allMatch(Views::isRight) ? each.value() : each;
          fedByAll.compute(
              each.name(), (name, old) -> value == null ? null : brief(each.status(), value));
        }
      }
    } while (page.more());
  }

  private static boolean isRight(AllSpaces.Author author) {
    return author.person() == null || author.person().equals(Office.personOf(author.name()));
  }

  private static Map<String, String> query(Space space) {
    space.declare(Index.field("tally", "/tally"));
    Map<String, String> rows = new HashMap<>();
    Query query = Query.all().where(Filter.has("tally")).orderBy("tally").limit(10 * PAGE);
    for (Query page = query; ; ) {
      QueryResult result = space.query(page);
      result.rows().forEach(row -> rows.put(row.name(), brief(row.status(), row.value())));
      if (result.next() == null) {
        return rows;
      }
      page = query.after(result.next());
    }
  }

  private static String brief(Object status, Object value) {
    return status + " " + Integer.toHexString(value.hashCode());
  }

  private static List<String> differences(Map<String, String> shown, Map<String, String> actual) {
    Set<String> names = new TreeSet<>(shown.keySet());
    names.addAll(actual.keySet());
    List<String> differences = new ArrayList<>();
    for (String name : names) {
      if (!Objects.equals(shown.get(name), actual.get(name))) {
        differences.add(name + " as " + shown.get(name) + ", not " + actual.get(name));
      }
    }
    return differences;
  }
}
