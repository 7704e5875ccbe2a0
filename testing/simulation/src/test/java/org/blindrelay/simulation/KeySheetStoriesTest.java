package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Stored;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** With over 64 members a key travels apart from its record, and "saved" must cover it too. */
@Tag("slow")
class KeySheetStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 70, 20 * MILLI);
  private final List<Tablet> others = quay.world.tablets.subList(3, 70);

  // keel-8
  @Test
  void whatANewcomerHasSavedUnderANewKeyCanBeReadByAll() {
    Hash space = foundForAll();
    core(quay.admin).remove(space, quay.ben.name);
    quay.edit(quay.admin, space, 1);
    quay.grant(space, quay.anna);
    Quay.giveFile(quay.admin, quay.anna, space);
    survey(quay.anna, space).put("{\"hull\":\"cracked\"}");

    quay.upToDate(quay.anna);

    assertIsSavedForAll(space);
  }

  @Test
  void nothingIsSavedUnderAKeyThatTheClusterCannotHandOn() {
    Hash space = foundForAll();
    quay.grant(space, quay.anna);
    Tablet carrier = others.get(1);
    List.of(quay.admin, quay.anna, carrier).forEach(quay::upToDate);
    quay.scheduler.sleep(4 * SECOND);
    Runnable restore = quay.backUp();
    core(quay.admin).remove(space, quay.ben.name);
    List.of(quay.admin, quay.anna).forEach(quay::upToDate);
    Quay.handOverWithoutReceipts(quay.anna, carrier, space);
    restore.run();
    quay.sync(carrier);
    survey(quay.anna, space).put("{\"hull\":\"cracked\"}");

    // So it goes for a courier, which cannot wrap the key again when told that it is missing.
    quay.alters = KeySheetStoriesTest::withNoWordOfSheets;
    quay.sync(quay.anna);
    assertThat(survey(quay.anna, space).status()).isEqualTo(DocumentStatus.ON_DEVICE);

    quay.alters = frame -> frame;
    quay.upToDate(quay.anna);
    assertIsSavedForAll(space);
  }

  // keel-6
  @Test
  void aSpaceCanBeFoundedWithOverSixtyFourAdministrators() {
    others.forEach(
        tablet -> core(quay.admin).with(parts -> parts.administration().promote(tablet.name)));
    quay.upToDate(quay.admin);
    Hash space = quay.found();
    survey(quay.admin, space).put("{}");

    quay.upToDate(quay.admin);

    quay.upToDate(others.get(0));
    assertThat(survey(others.get(0), space).exists()).isTrue();
  }

  private Hash foundForAll() {
    Hash space = quay.found(quay.ben);
    Map<String, Role> crew = new LinkedHashMap<>();
    others.forEach(tablet -> crew.put(tablet.name, Role.WRITER));
    core(quay.admin).grant(space, crew);
    quay.upToDate(quay.admin);
    return space;
  }

  /** The lowest and highest ids lie on different sheets. */
  private void assertIsSavedForAll(Hash space) {
    Document survey = survey(quay.anna, space);
    assertThat(survey.status()).isEqualTo(DocumentStatus.SAVED);
    List<Tablet> readers = others.stream().sorted(Comparator.comparing(one -> one.id)).toList();
    for (Tablet reader : List.of(readers.get(0), readers.get(readers.size() - 1))) {
      quay.upToDate(reader);
      assertThat(survey(reader, space).read()).isEqualTo(survey.read());
    }
  }

  private static Frame withNoWordOfSheets(Frame frame) {
    if (frame.hasStored()) {
      return frame.toBuilder()
          .setStored(frame.getStored().toBuilder().clearEpochsWithoutSheets())
          .build();
    } else if (frame.getReceipt().hasStored()) {
      Stored.Builder rest = frame.getReceipt().getStored().toBuilder().clearEpochsWithoutSheets();
      return frame.toBuilder().setReceipt(frame.getReceipt().toBuilder().setStored(rest)).build();
    }
    return frame;
  }

  private static Document survey(Tablet tablet, Hash space) {
    return Reader.open(tablet.run(), new Edits.Place(space, "survey"));
  }
}
