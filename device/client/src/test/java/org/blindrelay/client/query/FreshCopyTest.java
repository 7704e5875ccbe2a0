package org.blindrelay.client.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.client.query.Queries.ALL_SPACES;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.Changes;
import org.blindrelay.client.Document;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.Roster;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Catalogs that were kept up, and readers that followed their feeds, against ones that start
 * afresh, in every field. {@code -Dquery.seeds=N} runs more seeds.
 */
class FreshCopyTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");

  private Random random;
  private Office office;
  private Inspector inspector;
  private Core mate;
  private MemoryEngine backup;
  private final Reader reader = new Reader();
  private boolean mateIsMember = true;
  private boolean mateApproves;
  private int renames;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("query.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatWasKeptUpEqualsWhatIsBuiltAfresh(int seed) {
    random = new Random(seed);
    office = new Office(seed);
    mate = office.member("mate", Role.WRITER);
    inspector = new Inspector(office, "inspector");
    backup = inspector.disk.copy();
    for (int step = 0; step < 120; step++) {
      act();
      if (random.nextInt(6) == 0) {
        check();
      }
    }
    inspector.queries.close();
  }

  private void act() {
    switch (random.nextInt(17)) {
      case 0, 1 -> edit(inspector.core);
      case 2, 3, 4 -> edit(mate);
      case 5 -> office.carry(mate, inspector.core);
      case 6 -> office.settle(office.admin, inspector.core, mate);
      case 7 -> changeMembership();
      case 8 -> admit();
      case 9 -> rename();
      case 10 -> changeApprover();
      case 11 -> setSaved(random.nextBoolean());
      case 12 -> inspector.crash(random);
      case 13 -> backup = inspector.disk.copy();
      case 14 -> {
        reader.page(inspector.core, inspector.queries);
        inspector.reopen(backup.copy());
      }
      default -> changeAndChangeBack();
    }
  }

  /** The reader gets to the documents of its last page only in between. */
  private void changeAndChangeBack() {
    office.carry(mate, inspector.core);
    boolean isSaved = random.nextBoolean();
    setSaved(isSaved);
    check();
    switch (random.nextInt(3)) {
      case 0 -> around(this::changeMembership, this::admit);
      case 1 -> around(this::changeApprover, this::changeApprover);
      default -> around(() -> setSaved(!isSaved), () -> setSaved(isSaved));
    }
    if (random.nextBoolean()) {
      inspector.reopen(inspector.disk);
    }
    check();
  }

  private void around(Runnable change, Runnable back) {
    change.run();
    reader.documents.replaceAll((name, old) -> read(inspector.core, name));
    back.run();
  }

  private void edit(Core device) {
    if (device.with(parts -> parts.spaces().current(office.space).role() == null)) {
      return;
    }
    Document document = document(device, Model.pick(random, NAMES));
    switch (document.exists() ? random.nextInt(6) : 0) {
      case 0 -> document.overwrite(Model.document(random));
      case 1 -> document.delete();
      case 2 -> document.attach("photo", new byte[] {(byte) random.nextInt()});
      case 3 -> document.edit(edit -> edit.set("/a", Model.scalar(random)));
      default -> {
        if (document.signOffs().maySign()
            && document.signOffs().state() != SignOff.State.SIGNED
            && document.conflicts().isEmpty()
            && document.held().isEmpty()
            && document.attachments().isEmpty()) {
          document.signOffs().sign(document.heads(), "checked");
        }
      }
    }
  }

  private void administer(Runnable act) {
    office.admin.run(act);
    office.carry(office.admin, inspector.core);
  }

  private void changeMembership() {
    administer(
        mateIsMember
            ? () -> office.admin.remove(office.space, "mate")
            : () -> office.admin.grant(office.space, Map.of("mate", Role.WRITER)));
    mateIsMember = !mateIsMember;
    mateApproves = false;
  }

  private void admit() {
    office.carry(mate, office.admin);
    if (!office.admin.with(parts -> parts.membership(office.space).held()).isEmpty()) {
      administer(() -> office.admitAll(office.admin));
    }
  }

  private void changeApprover() {
    if (mateIsMember) {
      mateApproves = !mateApproves;
      administer(() -> Approvals.set(office.admin.workspace(), office.space, "mate", mateApproves));
      office.carry(office.admin, mate);
    }
  }

  private void rename() {
    administer(
        () -> {
          var staffing = office.admin.workspace().staffing();
          if (renames > 0) {
            staffing.rename("Ann " + renames, "Ann " + ++renames);
          } else if (mateIsMember) {
            String ann = "Ann " + ++renames;
            Roster roster =
                new Roster(
                    List.of(
                        Roster.device(ann, "mate"), Roster.personRole(ann, "aurora", Role.WRITER)));
            staffing.apply(roster, staffing.plan(roster).code());
          }
        });
  }

  /** Leaves what a sync does that finds all, or nothing, on the cluster. */
  private void setSaved(boolean isSaved) {
    Core core = inspector.core;
    core.seal();
    core.run(
        () -> {
          core.outbox().erase(office.space);
          var store = core.verifiedStore().store().space(office.space);
          store.saveCursor(Hash.ZERO, isSaved ? store.end() : Cursor.START);
        });
  }

  private void check() {
    inspector.disk.sync();
    Core fresh = Core.open(inspector.disk.copy(), office.fork(), 50);
    for (Hash scope : List.of(office.space, ALL_SPACES)) {
      fresh.run(() -> SpaceReader.dropCatalog(scope, fresh.workspace().engine));
    }
    try (Queries afresh = new Queries(fresh)) {
      Reader newcomer = new Reader();
      newcomer.catchUp(fresh, afresh);
      reader.catchUp(inspector.core, inspector.queries);
      assertThat(reader.documents).isEqualTo(newcomer.documents);
      assertThat(reader.listed).isEqualTo(newcomer.listed);
      assertThat(reader.updates).isEqualTo(newcomer.updates);
      assertThat(answers(inspector.queries)).isEqualTo(answers(afresh));
    }
  }

  private List<String> answers(Queries queries) {
    List<String> answers = new ArrayList<>();
    for (Hash scope : List.of(office.space, ALL_SPACES)) {
      answers.add(queries.query(scope, Query.all()).toString());
      for (String index : List.of(Index.STATUS, Index.CONFLICTS, Index.SIGN_OFF)) {
        answers.add(queries.countBy(scope, index, Query.all().filter()).toString());
      }
    }
    return answers;
  }

  private Document document(Core device, String name) {
    return device.documents().document(device, office.space, name);
  }

  private String read(Core device, String name) {
    Document document = document(device, name);
    return !document.exists()
        ? "gone"
        : List.of(
                document.read(),
                document.status(),
                document.conflicts(),
                document.attachmentIds(),
                document.signOffs().state())
            .toString();
  }

  /** Keeps copies by both feeds. */
  private final class Reader {
    final Map<String, String> documents = new TreeMap<>();
    final Map<String, String> listed = new TreeMap<>();
    final Map<String, String> updates = new TreeMap<>();
    private String token;
    private String tokenOfAll;

    void catchUp(Core device, Queries queries) {
      boolean more = true;
      while (more) {
        more = page(device, queries);
      }
    }

    boolean page(Core device, Queries queries) {
      Changes page = queries.changes(office.space, token, 1);
      if (page.restarted()) {
        documents.clear();
        listed.clear();
      }
      page.documents().forEach(each -> documents.put(each.name(), read(device, each.name())));
      page.documents().forEach(each -> listed.put(each.name(), each.toString()));
      token = page.token();

      AllSpaces.Updates all = queries.updates(tokenOfAll, 1);
      if (all.restarted()) {
        updates.clear();
      }
      all.documents().forEach(each -> updates.put(each.name(), each.toString()));
      tokenOfAll = all.token();
      return page.more() || all.more();
    }
  }
}
