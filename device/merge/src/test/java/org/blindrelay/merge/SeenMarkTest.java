package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.crdt.Attachments;
import org.blindrelay.merge.crdt.SeenMark;
import org.blindrelay.merge.edit.Document;
import org.blindrelay.merge.edit.Resolution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Devices edit while they hold each other's changes, and then all is admitted. */
class SeenMarkTest {
  static IntStream seeds() {
    return IntStream.range(0, 200 * Integer.getInteger("merge.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void marksChangeNoValueAndEveryOrderGivesOneState(int seed) {
    Random random = new Random(seed);
    List<Device> devices = Device.sharing(3, "{'a':'one','b':{'a':'text','b':5}}");
    List<Change> marked = new ArrayList<>(devices.get(0).log.values());
    List<Change> unmarked = new ArrayList<>(marked);
    RandomEdits edits = new RandomEdits(random);
    for (int step = 0; step < 40; step++) {
      Device device = devices.get(random.nextInt(devices.size()));
      for (Change change : marked.subList(0, random.nextInt(marked.size() + 1))) {
        if (!device.log.containsKey(change.id())) {
          device.receive(random.nextInt(3) == 0 ? Device.held(change) : change);
        }
      }
      var next = edits.next(device.document.value());
      byte[] plain = device.document.edit(edit -> RandomEdits.perform(next, edit)).plaintext();
      Change change =
          device.edit(
              edit -> {
                RandomEdits.perform(next, edit);
                SeenMark.add(edit, heldBy(device));
              });
      marked.add(change);
      unmarked.add(Change.of(change.id(), change.author(), change.dependencies(), plain));
    }
    Document admitted = Device.replay(marked);
    assertThat(Device.json(admitted)).isEqualTo(Device.json(Device.replay(unmarked)));

    Collections.shuffle(marked, random);
    Document early = Device.replay(marked.subList(0, 30));
    Document reloaded = Device.reload(early);
    marked.forEach(reloaded::apply);
    assertThat(reloaded.snapshot().root()).isEqualTo(admitted.snapshot().root());
    assertThat(reloaded.conflicts(marked::forEach)).isEqualTo(admitted.conflicts(marked::forEach));

    Device office = new Device("office");
    marked.forEach(office::receive);
    for (int left = 200; left > 0 && !office.conflicts().isEmpty(); left--) {
      Conflict conflict = office.conflicts().get(0);
      office.resolve(conflict, random.nextInt(conflict.values().size()));
    }
    assertThat(office.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {}                  | {'f':['CRACKED']}     | {'f':['rust']}  | /f
          {}                  | {'f':{'a':'CRACKED'}} | {'f':{'b':1}}   | /f
          {}                  | {'f':['CRACKED']}     | {'f':'none'}    | /f
          {'f':'sound'}       | {'f':'CRACKED'}       | {}              | /f
          {'f':['a']}         | {'f':['a','CRACKED']} | {}              | /f
          {'f':{'g':{'a':1}}} | {'f':{'g':{'a':2}}}   | {'f':{'g':7}}   | /f/g
          {'f':[{'id':1}]}    | {'f':[{'a':2,'id':1}]}| {'f':[]}        | /f/-
          """)
  void admittedWorkThatWasCoveredUnseenIsOffered(
      String start, String held, String blind, String pointer) {
    Scene scene = new Scene(start, put(held));
    scene.editBlindly(put(blind));
    assertThat(scene.shipmate.conflicts()).isEmpty();
    for (int choice = 0; choice < 2; choice++) {
      Device office = scene.admit();
      assertThat(office.json()).isEqualTo(blind);
      assertThat(office.conflicts()).extracting(Conflict::pointer).containsExactly(pointer);
      assertThat(office.conflicts().get(0).values().get(1).author()).isEqualTo(scene.inspector.key);
      office.resolveForGood(choice);
      assertThat(office.json()).isEqualTo(choice == 0 ? blind : held);
      assertThat(office.conflicts()).isEmpty();
    }
  }

  @Test
  void furtherBlindEditsDoNotSettleIt() {
    Scene scene = new Scene("{'f':{}}", put("{'f':{'g':['CRACKED']}}"));
    scene.editBlindly(put("{'f':{'g':['rust']}}"));
    scene.editBlindly(put("{'f':{'g':'none'}}"));
    scene.editBlindly(put("{}"));
    assertThat(scene.admit().conflicts()).singleElement().asString().contains("CRACKED");
  }

  @Test
  void removingWhatTheHeldWorkLeftAloneIsNoConflict() {
    Scene scene = new Scene("{'f':{'a':[1],'b':[2]}}", put("{'f':{'a':[1,3],'b':[2]}}"));
    scene.editBlindly(put("{'f':{'a':[1]}}"));
    assertThat(scene.admit().json()).isEqualTo("{'f':{'a':[1,3]}}");
    assertThat(scene.admit().conflicts()).isEmpty();
  }

  @Test
  void erasingAroundHeldTypingIsAConflictButErasingElsewhereIsNot() {
    Scene scene = new Scene("{'n':'Bow dry. Keel ok.'}", edit -> edit.splice("/n", 14, 0, "NOT "));
    scene.editBlindly(edit -> edit.splice("/n", 0, 9, ""));
    assertThat(scene.admit().conflicts()).isEmpty();
    scene.editBlindly(edit -> edit.splice("/n", 0, 7, ""));
    assertThat(scene.admit().conflicts()).singleElement().asString().contains("Keel NOT ok.");
  }

  @Test
  void twoReadingsDoNotMergeIntoOneInSilence() {
    Scene scene = new Scene("{'n':'Plate 7 mm.'}", edit -> edit.splice("/n", 6, 1, "9"));
    scene.editBlindly(edit -> edit.splice("/n", 6, 1, ""));
    scene.editBlindly(edit -> edit.splice("/n", 6, 0, "8"));
    assertThat(scene.admit().conflicts().get(0).values())
        .extracting(value -> value.value().getAsString())
        .contains("Plate 8 mm.", "Plate 9 mm.");
  }

  @Test
  void anEditInsideWhatTheHeldWorkRemovedIsNotLost() {
    Scene scene = new Scene("{'f':[{'id':1}]}", put("{'f':[]}"));
    scene.editBlindly(put("{'f':[{'id':1,'a':'rust'}]}"));
    assertThat(scene.admit().conflicts()).singleElement().asString().contains("rust");
  }

  @Test
  void deletingTheDocumentIsAConflict() {
    Scene scene = new Scene("{}", put("{'f':['CRACKED']}"));
    scene.editBlindly(Transaction::delete);
    assertThat(scene.shipmate.conflicts()).isEmpty();
    Device office = scene.admit();
    assertThat(office.conflicts()).singleElement().asString().contains("CRACKED");
    office.resolveForGood(0);
    assertThat(office.conflicts()).isEmpty();
  }

  @Test
  void attachingUnderAHeldFilesNameKeepsBoth() {
    Scene scene = new Scene("{}", edit -> Attachments.attach(edit, "keel", new byte[] {1}));
    scene.editBlindly(edit -> Attachments.attach(edit, "keel", new byte[] {2}));
    assertThat(scene.admit().document.attachments().get("keel")).containsExactly(2);
    assertThat(scene.admit().conflicts())
        .extracting(Conflict::kind)
        .containsExactly(Conflict.Kind.ATTACHMENT);
  }

  @ParameterizedTest
  @CsvSource({"false,0,0", "false,1,1", "true,0,1", "true,1,2"})
  void removingAFileThatAHeldOneHadReplacedIsAConflict(boolean isRetaken, int choice, int left) {
    List<Device> devices = Device.sharing(2, "{}");
    Device inspector = devices.get(0);
    Device shipmate = devices.get(1);
    shipmate.receive(inspector.edit(edit -> Attachments.attach(edit, "keel", new byte[] {1})));
    shipmate.receive(
        Device.held(inspector.edit(edit -> Attachments.attach(edit, "keel", new byte[] {2}))));
    shipmate.edit(edit -> Attachments.attach(edit, "photo", new byte[1]));
    Consumer<Transaction> mark = edit -> SeenMark.add(edit, heldBy(shipmate));
    shipmate.edit(((Consumer<Transaction>) edit -> edit.detach("keel")).andThen(mark));
    if (isRetaken) {
      shipmate.edit(
          ((Consumer<Transaction>) edit -> Attachments.attach(edit, "keel", new byte[] {3}))
              .andThen(mark));
    }
    assertThat(shipmate.conflicts()).isEmpty();

    Device office = new Device("office");
    office.pull(inspector);
    office.pull(shipmate);
    office.document = Device.reload(office.document);
    assertThat(office.conflicts()).extracting(Conflict::pointer).containsExactly("attachment:keel");
    office.resolveForGood(choice);
    assertThat(office.conflicts()).isEmpty();
    assertThat(office.document.attachments()).hasSize(1 + left);
    assertThat(office.document.attachments().values().stream().anyMatch(file -> file[0] == 2))
        .isEqualTo(choice == 1);
  }

  private static Consumer<Transaction> put(String json) {
    return edit -> edit.put(Json.parseObject(Device.quoted(json)));
  }

  private static List<Hash> heldBy(Device device) {
    return device.log.values().stream().filter(Change::held).map(Change::id).toList();
  }

  /** A shipmate has attached a photo after an inspector's edit, which is now held. */
  private static final class Scene {
    final Device inspector;
    final Device shipmate;

    Scene(String start, Consumer<Transaction> work) {
      List<Device> devices = Device.sharing(2, start);
      inspector = devices.get(0);
      shipmate = devices.get(1);
      shipmate.receive(Device.held(inspector.edit(work)));
      shipmate.edit(edit -> Attachments.attach(edit, "photo", new byte[1]));
    }

    void editBlindly(Consumer<Transaction> steps) {
      shipmate.edit(steps.andThen(edit -> SeenMark.add(edit, heldBy(shipmate))));
    }

    Device admit() {
      Device office = new Device("office");
      office.pull(inspector);
      office.pull(shipmate);
      office.document = Device.reload(office.document);
      return office;
    }
  }

  @ParameterizedTest
  @CsvSource({"false,0", "false,1", "true,0", "true,1"})
  void aWriteBeneathACoverReplacesNothingOnceTheCoverIsHeldOrUndone(boolean isUndone, int choice) {
    Scene scene = new Scene("{'f':{'g':{}}}", put("{'f':{'g':{'a':'CRACKED'}}}"));
    scene.editBlindly(edit -> edit.set("/f", new JsonObject()));
    Hash cover = scene.shipmate.document.heads().get(0);
    Device office = scene.admit();
    office.edit(edit -> edit.set("/f/g", new JsonObject()));

    Device reader = isUndone ? undone(cover, scene.shipmate, office) : holding(cover, office);
    assertThat(reader.conflicts()).first().asString().contains("CRACKED");
    reader.commit(
        null, new Resolution(reader.conflicts().get(0).id(), choice, reader.log.values()::forEach));
    assertThat(reader.json())
        .isEqualTo(choice == 0 ? "{'f':{'g':{}}}" : "{'f':{'g':{'a':'CRACKED'}}}");
    assertThat(reader.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"held", "undone", "crossed", "rewritten"})
  void norDoesAWriteBeneathARemovalThatHidAnEditedRow(String fate) {
    List<Device> devices = Device.sharing(3, "{'f':{'g':[{'a':1}]}}");
    Device remover = devices.get(0);
    Device office = devices.get(1);
    Hash removal = remover.edit(edit -> edit.remove("/f")).id();
    office.put("{'f':{'g':[{'a':'CRACKED'}],'h':2}}");
    office.pull(remover);
    office.edit(edit -> edit.set("/f/g", 5));
    if (fate.equals("crossed")) {
      office.receive(devices.get(2).edit(edit -> edit.remove("/f/g")));
    } else if (fate.equals("rewritten")) {
      office.receive(devices.get(2).edit(edit -> edit.set("/f", new JsonObject())));
      office.document = Device.reload(office.document);
    }

    Device reader =
        switch (fate) {
          case "held" -> holding(removal, office);
          case "undone" -> undone(removal, remover, office);
          default -> office;
        };
    assertThat(reader.conflicts()).first().asString().contains("CRACKED");
    reader.commit(
        null, new Resolution(reader.conflicts().get(0).id(), 0, reader.log.values()::forEach));
    assertThat(reader.conflicts()).isEmpty();
  }

  private static Device holding(Hash held, Device source) {
    Device reader = new Device("reader");
    source.log.forEach(
        (id, change) -> reader.receive(id.equals(held) ? Device.held(change) : change));
    reader.document = Device.reload(reader.document);
    return reader;
  }

  private static Device undone(Hash change, Device author, Device source) {
    author.log.clear();
    author.document = new Document();
    author.pull(source);
    author.undo(change);
    return author;
  }
}
