package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.Engine.Table.BODIES;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.AttachmentHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.blindrelay.sync.Relaying;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A tablet adds fields, counts and files behind a bundle that then rots. Couriers take some to the
 * office, which removes some, and may erase the report. The tablet is salvaged before it hears.
 */
class RandomSalvageTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();
  private static final int EDITS = 8;

  private final Set<String> fields = new HashSet<>();
  private final Set<String> files = new HashSet<>();
  private final List<Hash> roots = new ArrayList<>();
  private int increments;
  private Random random;
  private Path home;
  private Device office;
  private Device tablet;
  private Hash space;
  private String recovery;

  static LongStream seeds() {
    return new Random(1).longs(Integer.getInteger("salvage.seeds", 32));
  }

  @BeforeEach
  void enrol(@TempDir Path dir) {
    home = dir.resolve("tablet");
    office = Internals.createOrganization(dir.resolve("office"), KEY, "Tidewater", OPTIONS);
    space = office.createSpace("aurora").id();
    recovery = office.organization().exportRecoveryKey();
    tablet = Device.request(home, KEY, "tablet", OPTIONS);
    tablet.join(office.enroll(tablet.enrolmentRequest()));
    office.space("aurora").add("tablet", Role.WRITER);
    carry(office, tablet);
  }

  @AfterEach
  void close() {
    office.close();
    tablet.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsLostDoubledOrBroughtBack(long seed) {
    random = new Random(seed);
    report(tablet).put("{\"count\": 0}");
    if (random.nextBoolean()) {
      carry(tablet, office);
      report(tablet).edit(edit -> edit.set("/lost", true));
    }
    Set<ByteString> doomed = seal();
    work(random.nextInt(3) > 0);
    boolean isErased = !office.space("aurora").documents().isEmpty() && random.nextInt(3) == 0;
    if (isErased) {
      erase(List.of("report"));
    }

    List<String> spelledOut = salvage(doomed).toEnterAgain();
    if (random.nextBoolean()) {
      salvage(Set.of());
    }
    exchange();
    tablet.core().with(parts -> parts.attachWaitingFiles());
    exchange();

    if (isErased) {
      assertThat(office.space("aurora").documents()).isEmpty();
    } else {
      checkValues(spelledOut);
      checkFiles();
    }
    erase(office.space("aurora").documents());
    exchange();
    assertThat(roots).noneMatch(tablet.core().verifiedStore().store().space(space)::holdsPart);
    assertThat(tablet.status().notices()).isEmpty();
  }

  /** Each file has a size of its own. The office has the rotten bundle, and nothing later. */
  @ParameterizedTest
  @MethodSource("seeds")
  void whatItsUserTookBackStaysAway(long seed) {
    random = new Random(seed);
    report(tablet).put("{\"count\": 0}");
    carry(tablet, office);
    report(tablet).edit(edit -> edit.increment("/count", 5));
    Set<ByteString> doomed = seal();
    carry(tablet, office);
    for (int edits = 1; edits <= 2 * EDITS; edits++) {
      changeItsMind(edits);
      if (random.nextInt(6) == 0) {
        tablet.core().seal();
      }
    }
    List<Long> meant = fileSizes(tablet);

    salvage(doomed);
    exchange();
    tablet.core().with(parts -> parts.attachWaitingFiles());
    exchange();

    assertThat(report(office).json()).isEqualTo("{\"count\":5}");
    assertThat(fileSizes(office)).isEqualTo(meant);
    for (AttachmentInfo file : report(tablet).attachmentInfo()) {
      assertThat(report(tablet).attachment(file.name(), new ByteArrayOutputStream()))
          .isEqualTo(file.bytes());
    }
    erase(List.of("report"));
    exchange();
    assertThat(roots).noneMatch(tablet.core().verifiedStore().store().space(space)::holdsPart);
  }

  /**
   * Edits go back, undo, start from earlier versions and meet the office's files. Each file has a
   * size of its own, and nobody else has the rotten bundle.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyUnsentEffectStillShowsOrIsSpelledOut(long seed) {
    random = new Random(seed);
    report(tablet).put("{\"count\": 0}");
    List<List<Hash>> versions = new ArrayList<>(List.of(report(tablet).heads()));
    for (int number = 1; number <= EDITS; number++) {
      changeItsMind(number);
      versions.add(report(tablet).heads());
    }
    carry(tablet, office);
    report(tablet).edit(edit -> edit.set("/lost", true));
    Set<ByteString> doomed = seal();
    List<List<Hash>> orphaned = new ArrayList<>(List.of(report(tablet).heads()));
    for (int number = EDITS + 2 + random.nextInt(EDITS); number > EDITS; number--) {
      editInAnyWay(number, pick(versions), pick(orphaned));
      versions.add(report(tablet).heads());
      orphaned.add(report(tablet).heads());
      if (random.nextInt(4) == 0) {
        tablet.core().seal();
      }
    }
    List<AttachmentInfo> meant = report(tablet).attachmentInfo();
    List<Long> meantSizes = fileSizes(tablet);
    List<Long> savedSizes = fileSizes(office);
    long count = report(tablet).read().get("count").getAsLong();

    salvage(doomed);
    tablet.core().with(parts -> parts.attachWaitingFiles());
    exchange();

    String spelledOut = String.join("\n", salvage(Set.of()).toEnterAgain());
    if (report(office).read().get("count").getAsLong() != count) {
      assertThat(spelledOut.lines()).contains("report: set \"/count\" " + count);
    }
    assertThat(fileSizes(office)).doesNotHaveDuplicates();
    for (AttachmentInfo file : meant) {
      if (!fileSizes(office).contains(file.bytes())) {
        assertThat(file.bytes()).as("only the office has the bytes of its files").isOdd();
        assertThat(spelledOut).containsPattern("(?m)attach \"" + stem(file.name()) + "[^\"]*\"$");
      }
    }
    for (AttachmentInfo file : report(office).attachmentInfo()) {
      String name = file.name();
      if (!savedSizes.contains(file.bytes())) {
        assertThat(meantSizes)
            .contains(report(tablet).attachment(name, new ByteArrayOutputStream()));
      }
      if (!meantSizes.contains(file.bytes())) {
        assertThat(spelledOut).contains("tach \"" + stem(name));
      } else if (meant.stream()
          .noneMatch(it -> it.bytes() == file.bytes() && it.name().contains(name))) {
        assertThat(spelledOut).contains("listed as \"" + name + "\"");
      }
    }
  }

  /** Chunks rot too: of two documents' files, sealed or not, noticed or not, now or later. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aRottenChunkCostsOnlyItsFileAndHoldsUpNoSync(long seed) {
    random = new Random(seed);
    report(tablet).put("{}");
    tablet.core().seal();
    report(tablet).edit(edit -> edit.set("/lost", true));
    Set<ByteString> rotten = seal();
    Set<ByteString> rottenLater = new HashSet<>();
    Set<String> lost = new HashSet<>();
    for (int number = 0; number < EDITS; number++) {
      String name = "x" + number;
      Set<ByteString> earlier = bodies();
      attach(pick(List.of("report", "deck")), name, 100);
      files.add(name);
      if (random.nextInt(3) == 0) {
        Set<ByteString> chunks = bodies();
        chunks.removeAll(earlier);
        (random.nextInt(3) == 0 ? rottenLater : rotten).addAll(chunks);
        lost.add(name);
      }
      if (random.nextInt(3) == 0) {
        tablet.core().seal();
      }
    }

    rot(rotten);
    if (random.nextBoolean()) {
      tablet
          .core()
          .run(() -> roots.forEach(tablet.core().verifiedStore().store().space(space)::part));
    }
    List<String> told = new ArrayList<>(salvage().notes());
    rot(rottenLater);
    told.addAll(salvage().notes());
    told.addAll(tablet.core().with(parts -> parts.attachWaitingFiles()));
    tablet.core().seal();

    assertThat(tablet.core().verifiedStore().store().damage(1)).isEmpty();
    SalvageReport last = salvage();
    assertThat(last.damagedRows()).isZero();
    Set<String> unlisted = new HashSet<>(files);
    for (String name : tablet.space("aurora").documents()) {
      Document document = tablet.space("aurora").document(name);
      for (String file : document.attachments()) {
        assertThat(unlisted.remove(file)).isTrue();
        if (!lost.contains(file)) {
          assertThat(document.attachment(file, new ByteArrayOutputStream())).isEqualTo(100);
        }
      }
    }
    assertThat(tablet.attachmentProgress().toSend()).isEqualTo(files.size() - lost.size());
    for (String file : unlisted) {
      assertThat(lost.remove(file)).isTrue();
      assertThat(last.toEnterAgain()).contains("report: attach \"" + file + "\"");
    }
    assertThat(namedIn(told)).as("%s", told).containsAll(lost);
    assertThat(namedIn(tablet.status().notices())).isEqualTo(lost);
    assertThat(tablet.status().hasLostAttachments()).isEqualTo(!lost.isEmpty());
  }

  /** Files are replaced, detached, brought back and signed for, before and after chunks rot. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theDeviceNamesALostFileJustWhileItKeepsItsReportFromBeingSaved(long seed) {
    random = new Random(seed);
    tablet.close();
    tablet = office;
    home = home.resolveSibling("office");
    report(tablet).put("{}");
    for (int round = 0; round < 3; round++) {
      Set<ByteString> rotten = new HashSet<>();
      for (int edits = random.nextInt(EDITS); edits > 0; edits--) {
        attachUndoOrSign(rotten);
      }
      rot(rotten);
      salvage();
      office = tablet;
      for (int edits = 0; edits < 3; edits++) {
        saveWhatIsWhole();
        assertThat(tablet.status().hasLostAttachments())
            .as("%s", tablet.status().notices())
            .isEqualTo(report(tablet).status() != DocumentStatus.SAVED);
        attachUndoOrSign(new HashSet<>());
      }
    }
  }

  /** Adds the chunks of some new files to a set. */
  private void attachUndoOrSign(Set<ByteString> chunks) {
    Document report = report(tablet);
    String name = "x" + random.nextInt(4) / 3;
    int kind = random.nextInt(8);
    if (kind < 3) {
      Set<ByteString> earlier = bodies();
      attempt(() -> attach(name, 100));
      bodies().stream().filter(key -> kind > 0 && !earlier.contains(key)).forEach(chunks::add);
    } else if (kind < 5) {
      attempt(() -> report.signOffs().sign(report.heads(), ""));
    } else if (kind == 5) {
      attempt(() -> report.edit(edit -> edit.detach(name)));
    } else {
      attempt(report::undo);
    }
    if (random.nextInt(3) == 0) {
      tablet.core().seal();
    }
  }

  private static void attempt(Runnable edit) {
    try {
      edit.run();
    } catch (BlindrelayException refused) {
      assertThat(refused.getMessage())
          .containsAnyOf("is not attached", "undo", "sign", "deleted", "not on this device");
    }
  }

  private void saveWhatIsWhole() {
    Core core = tablet.core();
    PositionSet sent = new PositionSet();
    for (Item item : Office.items(core, space)) {
      if (core.transact(() -> core.verifiedStore().missingParts(item).isEmpty())) {
        sent.add(
            core.transact(() -> core.verifiedStore().store().space(space).position(item.id())));
      }
    }
    core.run(() -> core.outbox().erase(space));
    core.run(() -> core.outbox().saved().vouch(space, sent));
  }

  private Set<String> namedIn(List<String> lines) {
    Set<String> named = new HashSet<>(files);
    named.removeIf(name -> !lines.toString().contains("'" + name + "'"));
    return named;
  }

  private static String stem(String name) {
    return name.split("~", -1)[0];
  }

  private void editInAnyWay(int number, List<Hash> earlier, List<Hash> seen) {
    Document report = report(tablet);
    List<String> names = new ArrayList<>(report.attachments());
    names.add("x0");
    String name = pick(names);
    try {
      switch (random.nextInt(8)) {
        case 0 -> report.edit(report.backToDespiteConflicts(earlier));
        case 1 -> report.editAt(seen, edit -> edit.detach(name));
        case 2 -> report.edit(edit -> edit.detach(name));
        case 3 -> report.undo();
        case 4 -> {
          attach(stem(name), 100 * number);
          report(office).attach(stem(name), new byte[100 * number + 1]);
          carry(office, tablet);
        }
        case 5 -> changeItsMind(number);
        default -> attach(name, 100 * number);
      }
    } catch (BlindrelayException refused) {
      assertThat(refused.getMessage()).containsAnyOf("is not attached", "undo", "not taken back");
    }
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private void changeItsMind(int number) {
    String name = "x" + random.nextInt(2);
    if (random.nextInt(4) == 0) {
      report(tablet).edit(edit -> edit.set("/count", 100 * number));
    } else if (random.nextBoolean() && report(tablet).attachments().contains(name)) {
      report(tablet).edit(edit -> edit.detach(name));
      if (random.nextInt(3) == 0) {
        report(tablet).undo();
      }
    } else {
      attach(name, 100 * number);
    }
  }

  private void attach(String name, int bytes) {
    attach("report", name, bytes);
  }

  private void attach(String document, String name, int bytes) {
    tablet.space("aurora").document(document).attach(name, new byte[bytes]);
    Core core = tablet.core();
    roots.addAll(core.documents().attachmentRoots(core, space, document, name));
  }

  private static List<Long> fileSizes(Device device) {
    return report(device).attachmentInfo().stream().map(AttachmentInfo::bytes).toList();
  }

  /** Returns the keys of the new bodies. */
  private Set<ByteString> seal() {
    Set<ByteString> earlier = bodies();
    tablet.core().seal();
    Set<ByteString> added = bodies();
    added.removeAll(earlier);
    return added;
  }

  private void work(boolean hasCouriers) {
    for (int edits = 0; edits < EDITS; edits++) {
      String name = "x" + edits;
      switch (random.nextInt(3)) {
        case 0 -> {
          report(tablet).edit(edit -> edit.set("/" + name, true));
          fields.add(name);
        }
        case 1 -> {
          report(tablet).edit(edit -> edit.increment("/count", 1));
          increments++;
        }
        default -> {
          attach(name, 100);
          files.add(name);
        }
      }
      int next = random.nextInt(5);
      if (next == 0) {
        tablet.core().seal();
      } else if (next == 1 && hasCouriers) {
        carry(tablet, office);
        if (fields.remove(name)) {
          report(office).edit(edit -> edit.remove("/" + name));
        } else if (files.remove(name)) {
          report(office).edit(edit -> edit.detach(name));
        }
      }
    }
  }

  private void checkValues(List<String> spelledOut) {
    boolean exists = office.space("aurora").documents().contains("report");
    Set<String> shown = new HashSet<>(exists ? report(office).read().keySet() : Set.of());
    shown.removeAll(Set.of("count", "lost"));
    assertThat(shown).isSubsetOf(fields);
    assertThat(fields)
        .allMatch(name -> shown.contains(name) || spelledOut.toString().contains("/" + name));
    long count = exists ? report(office).read().get("count").getAsLong() : 0;
    long toEnter = spelledOut.stream().filter(line -> line.contains("/count")).count();
    assertThat(count).isBetween(increments - toEnter, (long) increments);
  }

  private void checkFiles() {
    List<String> shown = new ArrayList<>();
    for (String document : office.space("aurora").documents()) {
      for (AttachmentInfo file : office.space("aurora").document(document).attachmentInfo()) {
        shown.add(file.name());
        Document onTablet = tablet.space("aurora").document(document);
        assertThat(onTablet.attachment(file.name(), new ByteArrayOutputStream())).isEqualTo(100);
      }
    }
    assertThat(shown).containsExactlyInAnyOrderElementsOf(files);
  }

  private static Document report(Device device) {
    return device.space("aurora").document("report");
  }

  private Set<ByteString> bodies() {
    Set<ByteString> keys = new HashSet<>();
    Engine engine = tablet.core().verifiedStore().store().engine();
    tablet
        .core()
        .run(
            () ->
                engine.scanKeys(
                    BODIES,
                    new byte[1],
                    new byte[] {-1},
                    key -> keys.add(ByteString.copyFrom(key))));
    return keys;
  }

  private SalvageReport salvage(Set<ByteString> rotten) {
    rot(rotten);
    SalvageReport report = salvage();
    assertThat(report.damagedRows()).isEqualTo(rotten.size());
    return report;
  }

  private void rot(Set<ByteString> rotten) {
    tablet.close();
    try (Engine file = SqliteEngine.open(home.resolve("store.db"), false)) {
      rotten.forEach(key -> file.write(new Batch().put(BODIES, key.toByteArray(), new byte[100])));
    }
    tablet = Device.open(home, KEY, OPTIONS);
  }

  private SalvageReport salvage() {
    tablet.close();
    SalvageReport report = Device.salvage(home, KEY, OPTIONS);
    tablet = Device.open(home, KEY, OPTIONS);
    return report;
  }

  /** With no names, it confirms the follow-up. */
  private void erase(List<String> names) {
    Erasures erasures = office.space("aurora").erasures();
    if (names.isEmpty()) {
      erasures.confirmPending(erasures.planPending().code(), recovery, null);
    } else {
      erasures.confirm(names, erasures.plan(names).code(), recovery, null);
    }
  }

  private void exchange() {
    carry(tablet, office);
    carry(office, tablet);
  }

  /** Access records first, as in a sync, and without the parts of attachments. */
  private void carry(Device from, Device to) {
    List<Item> items = Office.items(from.core(), space);
    items.sort(Comparator.comparing(item -> !item.topics().contains(Topic.ACCESS)));
    for (Item item : items) {
      if (item instanceof AttachmentHeader) {
        Relaying.withoutParts(item, to.core());
      } else {
        Office.deliver(from.core(), List.of(item), to.core());
      }
    }
  }
}
