package org.blindrelay.client.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.client.query.Queries.ALL_SPACES;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.maintenance.ErasureOrders;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.store.Engine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each memo has so many words of its own that some of them part the pages of a catalog. */
class ErasedFeedTest {
  private static final int MEMOS = 24;

  private final List<String> living = new ArrayList<>();
  private Office office;
  private Inspector inspector;

  private void write(long seed) {
    office = new Office(seed);
    inspector = new Inspector(office, "inspector");
    for (Hash scope : List.of(office.space, ALL_SPACES)) {
      inspector.queries.declare(scope, Index.text("said", "/said"));
    }
    for (int memo = 0; memo < MEMOS; memo++) {
      living.add("memo" + (100 + memo));
      reword(living.get(memo), 0);
    }
  }

  private void reword(String memo, int version) {
    String words =
        IntStream.range(0, 150)
            .mapToObj(word -> secretOf(memo) + version + "x" + word)
            .collect(joining(" "));
    inspector.document(memo).overwrite(Json.parseObject("{\"said\": \"" + words + "\"}"));
  }

  private static String secretOf(String memo) {
    return memo.replace("memo", "secret") + "w";
  }

  private void erase(List<String> memos) {
    office.carry(inspector.core, office.admin);
    office.admin.run(
        () -> {
          ErasureOrders orders = office.admin.workspace().erasures(office.space);
          String kit = office.admin.workspace().administration().exportRecoveryKey();
          orders.confirm(memos, orders.plan(memos).code(), kit);
        });
    office.carry(office.admin, inspector.core);
    living.removeAll(memos);
  }

  /** Pages are decoded, since a key leaves out what it shares with the one before. */
  private String catalogs() {
    StringBuilder text = new StringBuilder();
    for (Hash scope : List.of(office.space, ALL_SPACES)) {
      byte[] prefix = SpaceReader.catalogKey(scope).toBytes();
      inspector.disk.scan(
          Engine.Table.PRIVATE,
          prefix,
          (key, value) -> {
            text.append(new String(value, ISO_8859_1));
            if (key[prefix.length] == 'p') {
              Page.decode(0, value).keys.forEach(each -> text.append(new String(each, ISO_8859_1)));
            }
            return true;
          });
    }
    return text.toString();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachErasedDocumentIsListedOnceAndOnlyItsNameStays(int seed) {
    write(seed);
    Random random = new Random(seed);
    inspector.checkFeed(inspector.truth(living), 5);
    String token = inspector.queries.updates(null, MEMOS).token();
    List<String> erased = new ArrayList<>();
    for (int round = 1; round < 8; round++) {
      String edited = living.get(random.nextInt(living.size()));
      reword(edited, round);
      if (random.nextBoolean()) {
        inspector.queries.names(ALL_SPACES);
      }
      List<String> memos =
          random.ints(2, 0, living.size()).distinct().mapToObj(living::get).toList();
      erase(memos);
      erased.addAll(memos);
      if (random.nextBoolean()) {
        inspector.core.run(inspector.core::afterDownload);
        assertThat(erased).noneMatch(memo -> catalogs().contains(secretOf(memo)));
      }
      if (random.nextBoolean()) {
        inspector.crash(random);
      }

      AllSpaces.Updates page = inspector.queries.updates(token, MEMOS);
      token = page.token();
      assertThat(page.restarted()).isFalse();
      assertThat(page.documents())
          .filteredOn(AllSpaces.Update::erased)
          .allMatch(each -> !each.exists() && each.value() == null && each.authors().isEmpty())
          .map(AllSpaces.Update::name)
          .containsExactlyInAnyOrderElementsOf(memos);
      assertThat(page.documents()).hasSizeLessThanOrEqualTo(memos.size() + 1);
      inspector.checkFeed(inspector.truth(living), 5);
      assertThat(inspector.feedRestarts).isZero();
      String stored = catalogs();
      assertThat(erased).noneMatch(memo -> stored.contains(secretOf(memo)));
      for (String memo : living) {
        Query query =
            Query.all()
                .where(
                    Filter.matches(
                        "said",
                        inspector
                            .document(memo)
                            .read()
                            .get("said")
                            .getAsString()
                            .split(" ", -1)[round]));
        assertThat(inspector.queries.query(ALL_SPACES, query).total()).isOne();
      }
    }
  }

  @Test
  void whereNobodyReadsTheFeedNotEvenTheNameStays() {
    write(1);
    inspector.queries.names(office.space);
    inspector.queries.names(ALL_SPACES);
    assertThat(catalogs()).contains("memo100");

    erase(List.of("memo100"));
    inspector.core.afterDownload();

    assertThat(catalogs()).doesNotContain("memo100");
  }
}
