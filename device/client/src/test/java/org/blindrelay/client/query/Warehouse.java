package org.blindrelay.client.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.client.query.Queries.ALL_SPACES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.Document;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.QueryResult.Row;
import org.blindrelay.client.Review;
import org.blindrelay.client.Revision;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;

/** Gives an inspector further spaces, and checks its view of all of them against brute force. */
final class Warehouse {
  int feedRestarts;
  private final Inspector inspector;
  private final Office office;
  private final Random random;
  private final List<Hash> others = new ArrayList<>();
  private final Map<String, AllSpaces.Update> mirror = new HashMap<>();
  private String token;

  Warehouse(Inspector inspector, int seed) {
    this.inspector = inspector;
    this.office = inspector.office;
    this.random = new Random(seed);
    Model.INDEXES.forEach(index -> inspector.queries.declare(ALL_SPACES, index));
  }

  /** Often does nothing, so that a change in the first space is the only one. */
  void act() {
    switch (random.nextInt(8)) {
      case 0 -> {
        Hash space = office.admin.createSpace("ship-" + others.size());
        office.admin.grant(space, Map.of("inspector", Role.WRITER));
        others.add(space);
      }
      case 1 -> {
        Index index = Model.pick(random, Model.INDEXES);
        inspector.queries.drop(ALL_SPACES, index.name());
        inspector.queries.declare(ALL_SPACES, index);
      }
      case 2, 3, 4 -> others.stream().filter(space -> random.nextBoolean()).forEach(this::edit);
      default -> {}
    }
  }

  private void edit(Hash space) {
    document(office.admin, space, "d" + random.nextInt(4)).put(Model.document(random));
    Office.deliver(office.admin, Office.items(office.admin, space), inspector.core);
  }

  private static Document document(Core device, Hash space, String name) {
    return device.documents().document(device, space, name);
  }

  private List<Row> withOthers(List<Row> first) {
    List<Row> all = new ArrayList<>(first);
    for (SpaceState space : inspector.core.with(parts -> parts.spaces().list())) {
      for (int i = 0; i < 4 && others.contains(space.id()); i++) {
        Document each = document(inspector.core, space.id(), "d" + i);
        if (each.exists()) {
          all.add(
              new Row(
                  each.name(), each.read(), each.status(), false, space.name(), Review.State.NONE));
        }
      }
    }
    return all;
  }

  void checkQuery(List<Row> truthOfFirst, Query query, int pageRows) {
    List<Row> expected = Model.answer(withOthers(truthOfFirst), query);
    List<Row> paged = new ArrayList<>();
    String next = null;
    do {
      QueryResult page = inspector.queries.query(ALL_SPACES, query.limit(pageRows).after(next));
      assertThat(page.total()).as("%s", query).isEqualTo(expected.size());
      paged.addAll(page.rows());
      next = page.next();
    } while (next != null && paged.size() <= expected.size());
    assertThat(paged)
        .as("%s", query)
        .map(Row::toString)
        .isEqualTo(expected.stream().map(Row::toString).toList());
  }

  void checkFeed(List<Row> truthOfFirst, int pageRows) {
    AllSpaces.Updates page;
    do {
      page = inspector.queries.updates(token, pageRows);
      if (page.restarted()) {
        feedRestarts++;
        mirror.clear();
      }
      page.documents().forEach(each -> mirror.put(each.spaceId() + each.name(), each));
      token = page.token();
    } while (page.more());
    assertThat(page.warnings())
        .hasSameSizeAs(inspector.queries.query(office.space, Query.all()).warnings());
    assertThat(
            mirror.values().stream()
                .filter(AllSpaces.Update::exists)
                .map(
                    u ->
                        new Row(
                                u.name(),
                                u.value(),
                                u.status(),
                                u.hasConflicts(),
                                u.space(),
                                Review.State.NONE)
                            .toString())
                .sorted()
                .toList())
        .isEqualTo(withOthers(truthOfFirst).stream().map(Row::toString).sorted().toList());
    mirror.values().stream().filter(each -> each.name().length() == 2).forEach(this::checkAuthors);
  }

  private void checkAuthors(AllSpaces.Update update) {
    List<Revision> history = document(inspector.core, update.spaceId(), update.name()).history();
    assertThat(update.authors())
        .map(AllSpaces.Author::name)
        .isEqualTo(
            history.stream()
                .filter(each -> !each.held())
                .map(Revision::author)
                .distinct()
                .sorted()
                .toList());
  }
}
