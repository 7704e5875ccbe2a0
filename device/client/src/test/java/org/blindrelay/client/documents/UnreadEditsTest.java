package org.blindrelay.client.documents;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** plumb-1: a saved object never reverts an edit that arrived after it was read. */
class UnreadEditsTest {
  private static final String UNREAD = "has edits that have not been read here";

  private final Office office = new Office(1);
  private final Tablet ada = Tablet.join(office, "ada");
  private final Tablet bo = Tablet.join(office, "bo");

  private JsonObject readBeforeAnArrival(Document handle) {
    ada.report().put("{\"verdict\": \"seaworthy\", \"berth\": 1}");
    bo.pullFrom(ada);
    JsonObject value = handle.read();
    value.addProperty("berth", 7);
    bo.report().edit(edit -> edit.set("/verdict", "unsafe"));
    ada.pullFrom(bo);
    return value;
  }

  @Test
  void aStaleValueIsRefusedUntilTheDocumentIsReadAgain() {
    JsonObject stale = readBeforeAnArrival(ada.report());
    ada.report().edit(edit -> edit.set("/berth", 2));

    assertThatThrownBy(() -> ada.report().put(stale)).hasMessageContaining(UNREAD);

    assertThat(ada.report().read().get("verdict").getAsString()).isEqualTo("unsafe");
    ada.report().edit(edit -> edit.set("/berth", 3));
    ada.report().put(stale);
    assertThat(ada.report().read()).isEqualTo(stale);
  }

  // davit-2
  @Test
  void norDoesOneThatTheLibraryMakesForAnotherCall() {
    Document handle = ada.report();
    JsonObject stale = readBeforeAnArrival(handle);

    handle.review().comment(handle.heads(), "/berth", "Which?");

    assertThatThrownBy(() -> handle.put(stale)).hasMessageContaining(UNREAD);
  }

  @Test
  void theLibraryNeverCallsTheReadThatCounts() {
    noClasses()
        .that()
        .doNotHaveSimpleName("Document")
        .should()
        .callMethodWhere(
            target(nameMatching("read|json")).and(target(owner(assignableTo(Document.class)))))
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("org.blindrelay.client"));
  }

  @Test
  void anotherCallersReadDoesNotCount() {
    Document handle = ada.report();
    JsonObject stale = readBeforeAnArrival(handle);

    CompletableFuture.supplyAsync(handle::read, task -> new Thread(task).start()).join();
    assertThatThrownBy(() -> handle.put(stale)).hasMessageContaining(UNREAD);
  }

  @Test
  void norDoesAnotherHandles() {
    Document handle = ada.report();
    JsonObject stale = readBeforeAnArrival(handle);

    assertThat(ada.report().exists()).isTrue();
    ada.report().read();
    assertThatThrownBy(() -> handle.put(stale)).hasMessageContaining(UNREAD);
  }

  @Test
  void afterARestartOnlyOwnWorkIsKnown() {
    ada.report().put("{\"berth\": 1}");
    ada.restart();
    ada.report().put("{\"berth\": 2}");
    bo.pullFrom(ada);

    bo.report().put("{\"berth\": 2}");
    bo.restart();
    assertThatThrownBy(() -> bo.report().put("{\"berth\": 3}")).hasMessageContaining(UNREAD);
    bo.report().overwrite("{\"berth\": 3}");
    assertThat(bo.report().json()).isEqualTo("{\"berth\":3}");
  }

  @Test
  void anUnreadDeletionIsNotUndone() {
    JsonObject stale = readBeforeAnArrival(ada.report());
    ada.report().read();
    bo.report().delete();
    ada.pullFrom(bo);

    assertThatThrownBy(() -> ada.report().put(stale)).hasMessageContaining(UNREAD);
    assertThat(ada.report().isDeleted()).isTrue();
    ada.report().put(stale);
    assertThat(ada.report().read()).isEqualTo(stale);
  }

  @Test
  void aRestoredTabletsOwnLaterEditIsAnArrivalToo() {
    ada.report().put("{\"verdict\": \"seaworthy\"}");
    Tablet restored = ada.backup();
    ada.report().put("{\"verdict\": \"unsafe\"}");
    JsonObject stale = restored.report().read();
    restored.pullFrom(ada);

    assertThatThrownBy(() -> restored.report().put(stale)).hasMessageContaining(UNREAD);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 20));
  }

  /** Each caller counts in a field of its own, so any value that falls was reverted. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noSaveRevertsAnotherDevicesWhileWorkArrivesIsHeldAndIsAdmitted(long seed) {
    Random random = new Random(seed);
    office.report(office.admin).put("{\"ada\": 0, \"bo\": 0}");
    List<Caller> callers = List.of(new Caller("ada", ada), new Caller("bo", bo));
    Map<String, Integer> saved = new HashMap<>(Map.of("ada", 0, "bo", 0));
    meet();
    callers.forEach(Caller::read);
    for (int step = 0; step < 150; step++) {
      Caller caller = callers.get(random.nextInt(2));
      switch (random.nextInt(14)) {
        case 0, 1, 2 -> caller.read();
        case 3, 4, 5 -> caller.tablet.pullFrom(caller.tablet == ada ? bo : ada);
        case 6 -> caller.tablet.crash();
        case 7 -> holdAndAdmit(caller, callers.get(random.nextInt(2)));
        default -> {
          if (caller.save(saved.get(caller.name) + 1, random.nextBoolean())) {
            saved.merge(caller.name, 1, Integer::sum);
          }
        }
      }
    }
    meet();
    assertThat(saved.values()).allMatch(count -> count > 0);
    for (Tablet tablet : List.of(ada, bo)) {
      saved.forEach(
          (name, count) ->
              assertThat(tablet.report().read().get(name).getAsInt()).isEqualTo(count));
    }
  }

  private void holdAndAdmit(Caller author, Caller reader) {
    author.tablet.core.seal();
    office.admin.remove(office.space, author.name);
    office.admin.grant(office.space, Map.of(author.name, Role.WRITER));
    List.of(ada, bo).forEach(tablet -> office.carry(office.admin, tablet.core));
    if (!reader.equals(author)) {
      reader.read();
    }
    meet();
  }

  private void meet() {
    List.of(ada, bo).forEach(tablet -> office.carry(tablet.core, office.admin));
    if (!office.report(office.admin).held().isEmpty()) {
      office.admitAll(office.admin);
    }
    List.of(ada, bo).forEach(tablet -> office.carry(office.admin, tablet.core));
  }

  private static final class Caller {
    final String name;
    final Tablet tablet;
    private List<Hash> heads = new ArrayList<>();
    private JsonObject value = Json.parseObject("{}");

    Caller(String name, Tablet tablet) {
      this.name = name;
      this.tablet = tablet;
    }

    void read() {
      heads = tablet.report().heads();
      value = tablet.report().read();
    }

    boolean save(int count, boolean namesVersion) {
      JsonObject edited = value.deepCopy();
      edited.addProperty(name, count);
      try {
        Document report = tablet.report();
        heads = List.of(namesVersion ? report.put(heads, edited) : report.put(edited));
      } catch (BlindrelayException e) {
        assertThat(namesVersion).isFalse();
        assertThat(e).hasMessageContaining(UNREAD);
        return false;
      }
      value = edited;
      return true;
    }
  }
}
