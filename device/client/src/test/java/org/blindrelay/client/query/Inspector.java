package org.blindrelay.client.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.Changes;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.Group;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.QueryResult.Row;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.merge.Json;
import org.blindrelay.store.MemoryEngine;

/** A writer with indexes, and an application that mirrors its documents through the feed. */
final class Inspector {
  final Office office;
  MemoryEngine disk = new MemoryEngine();
  Core core;
  Queries queries;
  int feedRestarts;
  private final Map<String, String> mirror = new HashMap<>();
  private String token;

  Inspector(Office office, String name) {
    this.office = office;
    core = Core.request(disk, office.fork(), 50, name);
    core.join(office.admin.enroll(core.enrolmentRequest()));
    office.admin.grant(office.space, Map.of(name, Role.WRITER));
    office.carry(office.admin, core);
    queries = new Queries(core);
    Model.INDEXES.forEach(index -> queries.declare(office.space, index));
  }

  Document document(String name) {
    return core.documents().document(core, office.space, name);
  }

  void reopen(MemoryEngine from) {
    queries.close();
    disk = from;
    core = Core.open(disk, office.fork(), 50);
    queries = new Queries(core);
  }

  void crash(Random random) {
    disk.crash(random.nextInt(disk.unsyncedBatches() + 1));
    reopen(disk);
  }

  /** Reads each document for itself. */
  List<Row> truth(Collection<String> names) {
    List<Row> rows = new ArrayList<>();
    for (String name : names) {
      Document document = document(name);
      if (document.exists()) {
        rows.add(
            new Row(
                name,
                document.read(),
                document.status(),
                !document.conflicts().isEmpty(),
                "aurora",
                document.review().read().state()));
      }
    }
    return rows;
  }

  void checkQuery(List<Row> truth, Query query, int pageRows) {
    List<String> expected = Model.answer(truth, query).stream().map(Inspector::print).toList();
    List<String> paged = new ArrayList<>();
    String next = null;
    do {
      QueryResult page = queries.query(office.space, query.limit(pageRows).after(next));
      assertThat(page.total()).as("%s", query).isEqualTo(expected.size());
      page.rows().forEach(row -> paged.add(print(row)));
      next = page.next();
    } while (next != null && paged.size() <= expected.size());
    assertThat(paged).as("%s", query).isEqualTo(expected);
  }

  void checkCounts(List<Row> truth, String index, Query query) {
    List<Group> groups = queries.countBy(office.space, index, query.filter());
    Map<JsonElement, Integer> expected = Model.counts(truth, index, query.filter());
    assertThat(groups).map(Group::count).isEqualTo(List.copyOf(expected.values()));
    groups.forEach(group -> assertThat(expected.get(group.value())).isEqualTo(group.count()));
  }

  /** Reading only what the feed names must be enough to have every document. */
  void checkFeed(List<Row> truth, int pageRows) {
    Changes page;
    do {
      page = queries.changes(office.space, token, pageRows);
      if (page.restarted()) {
        feedRestarts++;
        mirror.clear();
      }
      for (DocumentChange change : page.documents()) {
        mirror.remove(change.name());
        List<Row> now = truth(List.of(change.name()));
        assertThat(now)
            .hasSize(change.exists() ? 1 : 0)
            .allMatch(r -> r.status() == change.status());
        now.forEach(row -> mirror.put(row.name(), print(row)));
      }
      token = page.token();
    } while (page.more());
    assertThat(mirror.values().stream().sorted().toList())
        .isEqualTo(truth.stream().map(Inspector::print).sorted().toList());
  }

  private static String print(Row row) {
    return row.name() + " " + row.status() + " " + row.hasConflicts() + Json.print(row.value());
  }
}
