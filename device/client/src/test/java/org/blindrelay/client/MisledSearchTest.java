package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.Engine.Table.BODIES;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Engine;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.blindrelay.store.sqlite.SqliteSchema;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One copy of one key rots, and the device then deletes things. No unsent work may be lost. */
class MisledSearchTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();
  private static final int INDEX_PAGE = 2;
  private static final int PAGE_OF_BODY_KEYS = 4;

  /** Where a body's key has the number of its space. */
  private static final int SPACE_NUMBER = 3;

  private final List<String> wrong = new ArrayList<>();
  @TempDir Path dir;
  private Path home;
  private String right;
  private String file;
  private int copies;

  @BeforeEach
  void sail() throws IOException {
    home = dir.resolve("tablet");
    try (Device admin =
            Internals.createOrganization(dir.resolve("admin"), KEY, "Tidewater", OPTIONS);
        Device tablet = Device.request(home, KEY, "tablet", OPTIONS)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      for (String name : List.of("aurora", "borealis", "cassiopeia")) {
        Hash space = admin.createSpace(name).id();
        admin.space(name).add("tablet", Role.WRITER);
        if (!name.equals("borealis")) {
          admin.space(name).remove("tablet");
        }
        Office.deliver(admin.core(), Office.items(admin.core(), space), tablet.core());
      }
      tablet.space("borealis").document("deck").attach("bow", new byte[300_000]);
      for (int i = 0; i < 3; i++) {
        tablet.space("borealis").document("hull" + i).put("{\"verdict\": \"DETAIN\"}");
        tablet.core().seal();
      }
    }
    right = reads(home);
    file = new String(Files.readAllBytes(home.resolve("store.db")), ISO_8859_1);
  }

  private static String reads(Path home) {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      Space space = tablet.space("borealis");
      List<Object> read = new ArrayList<>();
      space.documents().forEach(name -> read.add(name + space.document(name).json()));
      read.add(space.document("deck").attachment("bow", new ByteArrayOutputStream()));
      return read.toString();
    }
  }

  private static void act(String action, Device tablet) {
    switch (action) {
      case "erase" ->
          List.of("aurora", "cassiopeia").forEach(name -> tablet.space(name).erase(true));
      case "relock" -> tablet.changeUnlock(KEY);
      default -> tablet.space("borealis").documents();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"erase", "relock", "list"})
  void inEitherCopyOfTheKeyOfABody(String action) throws IOException {
    Map<String, byte[]> bodies = bodies();
    for (String key : bodies.keySet()) {
      int listed = placeIn(PAGE_OF_BODY_KEYS, key);
      int own = ownPlace(key, bodies.get(key));
      trial(listed + SPACE_NUMBER, 1, tablet -> act(action, tablet));
      trial(listed + SPACE_NUMBER + 1, 0x80, tablet -> act(action, tablet));
      trial(own + key.length() - 1, 1, tablet -> act(action, tablet));
    }
    assertThat(String.join("\n", wrong)).isEmpty();
  }

  /** The lowest bit of its type makes a key a text with the same bytes. */
  @Test
  void inTheTypeOfEitherCopyOfTheKeyOfABody() throws IOException {
    Map<String, byte[]> bodies = bodies();
    for (String key : bodies.keySet()) {
      byte[] value = bodies.get(key);
      int typeOfValue = 12 + 2 * value.length;
      int bytesOfThatType = typeOfValue < 1 << 7 ? 1 : typeOfValue < 1 << 14 ? 2 : 3;
      for (int type :
          List.of(
              placeIn(PAGE_OF_BODY_KEYS, key) - 2, ownPlace(key, value) - bytesOfThatType - 1)) {
        assertThat(file.charAt(type) & 0x7f).isEqualTo((12 + 2 * key.length()) & 0x7f);
        trial(type, 1, tablet -> act("list", tablet));
      }
    }
    assertThat(String.join("\n", wrong)).isEmpty();
  }

  private Map<String, byte[]> bodies() {
    Map<String, byte[]> bodies = new TreeMap<>();
    try (Engine rows = SqliteEngine.open(home.resolve("store.db"), false)) {
      rows.scan(
          BODIES,
          new byte[1],
          new byte[] {-1},
          (key, value) -> bodies.put(new String(key, ISO_8859_1), value) == null);
    }
    assertThat(bodies).hasSizeGreaterThan(15);
    return bodies;
  }

  private int ownPlace(String key, byte[] value) {
    return file.lastIndexOf(key + new String(value, 0, 12, ISO_8859_1));
  }

  /** A mirror's key that rots to the very end hides the places of bodies, and their mirrors too. */
  @Test
  void inTheKeyOfAMirror() throws IOException {
    int end = (INDEX_PAGE + 1) * SqliteSchema.PAGE_BYTES;
    String mirror = "\375\0\0";
    for (int at = placeIn(INDEX_PAGE, mirror); at >= 0 && at < end; ) {
      trial(at, 2, tablet -> act("erase", tablet));
      at = file.indexOf(mirror, at + 1);
    }
    assertThat(copies).isGreaterThan(20);
    assertThat(String.join("\n", wrong)).isEmpty();
  }

  private int placeIn(int page, String bytes) {
    int start = page * SqliteSchema.PAGE_BYTES;
    int place = file.indexOf(bytes, start);
    assertThat(place).isBetween(start, start + SqliteSchema.PAGE_BYTES);
    return place;
  }

  private void trial(int place, int bit, Consumer<Device> work) throws IOException {
    Path rotten = Files.createDirectory(dir.resolve("copy" + ++copies));
    try (Stream<Path> files = Files.list(home)) {
      for (Path each : files.toList()) {
        Files.copy(each, rotten.resolve(each.getFileName()));
      }
    }
    byte[] flipped = file.getBytes(ISO_8859_1);
    flipped[place] ^= (byte) bit;
    Files.write(rotten.resolve("store.db"), flipped);
    String where = HexFormat.of().formatHex(flipped, place - 4, place + 4) + " ^" + bit + ": ";
    try (Device tablet = Device.open(rotten, KEY, OPTIONS)) {
      work.accept(tablet);
    } catch (BlindrelayException e) {
      // A hidden access record can be the reason too. What counts is that a salvage ends it.
    }
    try {
      List<String> notes = Device.salvage(rotten, KEY, OPTIONS).notes();
      try (Device tablet = Device.open(rotten, KEY, OPTIONS)) {
        act("relock", tablet);
      }
      if (!reads(rotten).equals(right) || Device.salvage(rotten, KEY, OPTIONS).damagedRows() > 0) {
        wrong.add(where + notes);
      }
    } catch (BlindrelayException e) {
      wrong.add(where + e);
    }
  }
}
