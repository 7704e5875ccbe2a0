package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.store.Engine.Table.INDEX;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.sqlite.SqliteEngine;
import org.blindrelay.store.sqlite.SqliteSchema;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One bit flips where nothing is authenticated. The device still reads rightly, or says why not.
 */
@Tag("slow")
class RottenKeyTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  /** The seventh page is the index of the private table. */
  private static final int PRIVATE_KEYS = 6 * SqliteSchema.PAGE_BYTES;

  private static final int INDEX_ROWS = 2 * SqliteSchema.PAGE_BYTES;

  private final Random random = new Random(1);
  @TempDir Path dir;
  private int copies;

  private Path sail() {
    Path home = dir.resolve("tablet");
    try (Device admin =
            Internals.createOrganization(dir.resolve("admin"), KEY, "Tidewater", OPTIONS);
        Device tablet = Device.request(home, KEY, "tablet", OPTIONS)) {
      Hash space = admin.createSpace("aurora").id();
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.space("aurora").add("tablet", Role.WRITER);
      for (String verdict : List.of("fit to sail", "DETAIN")) {
        admin.space("aurora").document("hull").put("{\"verdict\": \"" + verdict + "\"}");
        Office.deliver(admin.core(), Office.items(admin.core(), space), tablet.core());
      }
      tablet.space("aurora").document("deck").attach("bow", new byte[300_000]);
      tablet.core().seal();
      tablet.space("aurora").document("engine").put("{\"oil\": \"low\"}");
    }
    return home;
  }

  private static String reads(Path home) {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      Space aurora = tablet.space("aurora");
      List<Object> read = new ArrayList<>(aurora.documents());
      for (String name : List.of("hull", "deck", "engine")) {
        read.add(aurora.document(name).json());
        read.add(aurora.document(name).status());
      }
      read.add(aurora.document("deck").attachment("bow", new ByteArrayOutputStream()));
      return read.toString();
    }
  }

  @Test
  void inAnyKeyOrAnyValueOfTheIndex() throws IOException {
    Path home = sail();
    String right = reads(home);
    List<Batch.Write> rows = rows(home);
    List<String> wrong = new ArrayList<>();
    for (Batch.Write row : rows) {
      List<Batch> rots = new ArrayList<>();
      for (int time = 0; time < 3; time++) {
        rots.add(
            new Batch()
                .delete(row.table(), row.key())
                .put(row.table(), flip(row.key()), row.value()));
        if (row.table() == INDEX && row.value().length > 0) {
          rots.add(new Batch().put(INDEX, row.key(), flip(row.value())));
        }
      }
      for (Batch rot : rots) {
        String where = row.table() + " " + HexFormat.of().formatHex(row.key()) + ": ";
        try {
          String read = reads(copy(home, rot));
          if (!read.equals(right)) {
            wrong.add(where + read);
          }
        } catch (BlindrelayException e) {
          if (!e.getMessage().matches("(?s).*(salvage|damaged).*")) {
            wrong.add(where + e.getMessage());
          }
        }
      }
    }
    assertThat(rows).hasSizeGreaterThan(30);
    assertThat(String.join("\n", wrong)).isEmpty();
  }

  /** Such a key is out of order, and misleads the search for its neighbours. */
  @Test
  void inAPrivateKeyWhereItLiesInTheFileASalvageLosesNothing() throws IOException {
    Path home = sail();
    String right = reads(home);
    byte[] file = Files.readAllBytes(home.resolve("store.db"));
    String page = new String(file, PRIVATE_KEYS, SqliteSchema.PAGE_BYTES, ISO_8859_1);
    List<Integer> places = new ArrayList<>();
    try (Engine rows = SqliteEngine.open(home.resolve("store.db"), false)) {
      rows.scanKeys(
          Engine.Table.PRIVATE,
          new byte[1],
          new byte[] {-1},
          key -> places.add(page.indexOf(new String(key, ISO_8859_1))));
    }
    assertThat(places).hasSizeGreaterThan(20).doesNotContain(-1);
    for (int place : places) {
      Path rotten = copy(home, new Batch());
      byte[] flipped = file.clone();
      flipped[PRIVATE_KEYS + place] ^= (byte) (place % 2 == 0 ? 0x40 : 0x80);
      Files.write(rotten.resolve("store.db"), flipped);
      try {
        assertThat(reads(rotten)).isEqualTo(right);
      } catch (BlindrelayException e) {
        assertThat(e).hasMessageContaining("salvage");
      }

      assertThat(Device.salvage(rotten, KEY, OPTIONS).notes()).isEmpty();
      assertThat(reads(rotten)).isEqualTo(right);
    }
  }

  /** The work before the salvage writes through the tree that the rotten key has disordered. */
  @Test
  void inEachPartOfEachKindOfKeyInTheFileOneSalvageEndsIt() throws IOException {
    Path home = sail();
    reads(home);
    Path control = copy(home, new Batch());
    work(control);
    String right = work(control);
    String file = latin(Files.readAllBytes(home.resolve("store.db")));
    List<String> wrong = new ArrayList<>();
    Set<String> kinds = new HashSet<>();
    for (Batch.Write row : rows(home)) {
      byte[] key = row.key();
      int tag = row.table() == PRIVATE ? 1 : key[0] == (byte) 0xfd ? 3 : 2;
      String kind = row.table() + latin(Arrays.copyOf(key, tag + 1)) + key.length;
      if (row.table() == Engine.Table.BODIES || !kinds.add(kind)) {
        continue;
      }
      int place = placeInItsTree(file, row);
      int last = key.length - 1;
      for (int at : new TreeSet<>(List.of(0, Math.min(1, last), Math.min(tag, last), last))) {
        int bit = at == 1 ? 0x80 : 1 << random.nextInt(Byte.SIZE);
        Path rotten = copy(home, new Batch());
        byte[] flipped = file.getBytes(ISO_8859_1);
        flipped[place + at] ^= (byte) bit;
        Files.write(rotten.resolve("store.db"), flipped);
        String trouble = troubleAfterOneSalvage(rotten, right);
        if (!trouble.isEmpty()) {
          wrong.add(row.table() + " " + HexFormat.of().formatHex(key) + " " + at + "^" + bit);
          wrong.add(trouble);
        }
      }
    }
    assertThat(kinds).hasSizeGreaterThan(30);
    assertThat(String.join("\n", wrong)).isEmpty();
  }

  @Test
  void inTheTypeOfTheKeyOfAPageASalvageLosesNothing() throws IOException {
    Path home = sail();
    String right = reads(home);
    String file = latin(Files.readAllBytes(home.resolve("store.db")));
    Batch.Write page =
        rows(home).stream()
            .filter(row -> row.table() == PRIVATE && latin(row.key()).startsWith("up"))
            .findFirst()
            .orElseThrow();
    byte[] flipped = file.getBytes(ISO_8859_1);
    flipped[placeInItsTree(file, page) - 2] ^= 1;
    Path rotten = copy(home, new Batch());
    Files.write(rotten.resolve("store.db"), flipped);

    assertThat(Device.salvage(rotten, KEY, OPTIONS).notes()).isEmpty();
    assertThat(reads(rotten)).isEqualTo(right);
  }

  /** A deletion that a rotten key has misled can leave this, and no other trace. */
  @Test
  void theMirrorOfAPageThatWasSealedIsNoLoss() throws IOException {
    Path home = sail();
    Batch stale = new Batch();
    rows(home).stream()
        .filter(row -> latin(row.key()).startsWith("\374up"))
        .forEach(stale.writes()::add);
    assertThat(stale.writes()).hasSize(1);
    String right = work(home);
    Path spoiled = copy(home, stale);

    assertThat(Device.salvage(spoiled, KEY, OPTIONS).notes()).isEmpty();
    assertThat(work(spoiled)).isEqualTo(right);
  }

  @Test
  void anIrreplaceableRowThatVanishesBesideRotInTheIndexIsNamed() throws IOException {
    Path home = sail();
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.space("aurora").declare(Index.text("words"));
    }
    Batch rot = new Batch();
    for (Batch.Write row : rows(home)) {
      if (row.table() == PRIVATE && latin(row.key()).startsWith("qi")) {
        rot.delete(PRIVATE, row.key());
      }
    }
    Batch.Write mirror =
        rows(home).stream()
            .filter(row -> row.table() == INDEX && row.key()[0] == (byte) 0xfd)
            .findFirst()
            .orElseThrow();
    rot.put(INDEX, mirror.key(), flip(mirror.value()));

    assertThat(Device.salvage(copy(home, rot), KEY, OPTIONS).notes())
        .anyMatch(note -> note.contains("indexes is lost"));
  }

  private static int placeInItsTree(String file, Batch.Write row) {
    int page = row.table() == INDEX ? INDEX_ROWS : PRIVATE_KEYS;
    String cell = latin(row.key()) + (row.table() == INDEX ? latin(row.value()) : "");
    String head = row.table() == INDEX ? headOfCell(row.key(), row.value()) : "";
    int place = file.indexOf(head + cell, page) + head.length();
    assertThat(place).isBetween(page, page + SqliteSchema.PAGE_BYTES);
    return place;
  }

  /** It tells a row from its mirror, and a key of one byte from any other byte of the page. */
  private static String headOfCell(byte[] key, byte[] value) {
    String types = varint(12 + 2 * key.length) + varint(12 + 2 * value.length);
    String header = varint(1 + types.length()) + types;
    return varint(header.length() + key.length + value.length) + header;
  }

  /** SQLite's, up to two bytes. */
  private static String varint(int number) {
    return (number < 0x80 ? "" : "" + (char) (0x80 | number >> 7)) + (char) (number & 0x7f);
  }

  private static String troubleAfterOneSalvage(Path home, String right) {
    try {
      work(home);
    } catch (BlindrelayException e) {
      if (!e.getMessage().contains("salvage")) {
        return "before: " + e;
      }
    }
    try {
      String notes = Device.salvage(home, KEY, OPTIONS).notes().toString();
      String read = work(home);
      int left = Device.salvage(home, KEY, OPTIONS).damagedRows();
      boolean ended =
          read.equals(right) && left == 0 && !notes.matches(".*(is lost|are lost|given up).*");
      return ended ? "" : notes + read + left;
    } catch (BlindrelayException e) {
      return "after: " + e;
    }
  }

  /** Adds, rewrites and deletes rows. Doing it again leaves the same documents. */
  private static String work(Path home) {
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      tablet.core().seal();
      tablet.space("aurora").document("hull").overwrite("{\"verdict\": \"repaired\"}");
      tablet.core().seal();
    }
    return reads(home);
  }

  /** The catalog's progress row and the space's head are among the rows that its id names. */
  @Test
  void inTheIdOfASpaceASalvageBringsBackItsListAndItsUnsentWork() throws IOException {
    Path home = sail();
    String right = reads(home);
    String space;
    long unsent;
    try (Device tablet = Device.open(home, KEY, OPTIONS)) {
      space = latin(tablet.space("aurora").id().toBytes());
      unsent = tablet.status().unackedChanges();
    }
    List<Batch.Write> named = rows(home);
    named.removeIf(row -> !latin(row.key()).contains(space) || row.key().length > Hash.BYTES + 3);
    assertThat(named).anyMatch(row -> latin(row.key()).startsWith("qc"));
    assertThat(named).anyMatch(row -> row.table() == INDEX);
    for (Batch.Write row : named) {
      byte[] key = row.key().clone();
      int at = latin(key).indexOf(space);
      while (key[at] == -1) {
        at++;
      }
      key[at] |= (byte) (key[at] + 1); // Its lowest zero becomes a one.
      Path rotten =
          copy(home, new Batch().delete(row.table(), row.key()).put(row.table(), key, row.value()));

      Device.salvage(rotten, KEY, OPTIONS);

      String where = row.table() + " " + HexFormat.of().formatHex(row.key());
      assertThat(reads(rotten)).as(where).isEqualTo(right);
      try (Device tablet = Device.open(rotten, KEY, OPTIONS)) {
        assertThat(tablet.status().unackedChanges()).as(where).isGreaterThanOrEqualTo(unsent);
      }
    }
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  private static List<Batch.Write> rows(Path home) {
    List<Batch.Write> rows = new ArrayList<>();
    try (Engine file = SqliteEngine.open(home.resolve("store.db"), false)) {
      for (Engine.Table table : Engine.Table.values()) {
        file.scan(
            table, new byte[1], new byte[] {-1}, (k, v) -> rows.add(new Batch.Write(table, k, v)));
      }
    }
    return rows;
  }

  private byte[] flip(byte[] bytes) {
    byte[] flipped = Arrays.copyOf(bytes, bytes.length);
    flipped[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return flipped;
  }

  private Path copy(Path home, Batch rot) throws IOException {
    Path to = Files.createDirectory(dir.resolve("copy" + ++copies));
    try (Stream<Path> files = Files.list(home)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()));
      }
    }
    try (Engine file = SqliteEngine.open(to.resolve("store.db"), false)) {
      file.write(rot);
    }
    return to;
  }
}
