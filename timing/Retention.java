import java.nio.file.*;
import java.util.*;
import java.util.stream.IntStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.*;
import org.blindrelay.client.tooling.Internals;

/**
 * Fills one ship's space with so many reports, and erases some through the library. Each has 50
 * edits, in bundles that it shares with 19 others, and every tenth has a photo of 200 KB.
 */
class Retention extends Timer {
  private static final int SHARING = 20;

  public static void main(String[] args) throws Exception {
    int reports = Integer.parseInt(args[0]);
    String recovery = Files.readString(Path.of("admin-recovery-key.json"));
    Unlock fileLock = RecoveryCode.parse(System.getenv("BLINDRELAY_RECOVERY_CODE")).unlock();
    try (Device admin = open("admin");
        Device tablet = Device.request(Path.of("t1"), UNLOCK, "t1", DeviceOptions.defaults());
        Device newcomer = Device.request(Path.of("t2"), UNLOCK, "t2", DeviceOptions.defaults())) {
      Space ship = admin.createSpace("aurora");
      for (Device member : List.of(tablet, newcomer)) {
        member.join(admin.enroll(member.enrolmentRequest()));
        ship.add(member.name(), Role.WRITER);
      }
      fill(admin, ship, reports);
      sync("upload", admin);
      sync("a first sync, before", tablet);
      time("an idle sync, before", 9, run -> tablet.sync(SyncOptions.defaults()));

      for (String name : List.of("one report", "a tenth")) {
        List<String> names =
            name.equals("a tenth") ? tenth(reports, 0) : List.of(name(reports - 10));
        run("request " + name, () -> ship.erasures().request(names));
        run("withdraw " + name, () -> ship.erasures().withdraw(names));
        ErasurePlan plan = once("plan " + name, () -> ship.erasures().plan(names));
        once(
            "confirm " + name, () -> ship.erasures().confirm(names, plan.code(), recovery, fileLock));
        sync("its sync, " + name, admin);
        sync("a member's sync, " + name, tablet);
      }
      time("an idle sync, after", 9, run -> tablet.sync(SyncOptions.defaults()));
      sync("a first sync, after", newcomer);
    }
    Files.write(Path.of("tenth"), tenth(reports, 1).stream().map("aurora\t"::concat).toList());
  }

  private static void fill(Device admin, Space ship, int reports) {
    Random random = new Random(1);
    for (int first = 0; first < reports; first += SHARING) {
      List<Document> some =
          IntStream.range(first, first + SHARING).mapToObj(i -> ship.document(name(i))).toList();
      Internals.core(admin).run(() -> write(admin, some, random));
    }
  }

  private static void write(Device admin, List<Document> reports, Random random) {
    for (int edit = 0; edit < 50; edit++) {
      String field = "/field" + edit;
      reports.forEach(each -> each.edit(tx -> tx.set(field, "reading " + random.nextLong())));
      if (edit % 10 == 9) {
        Internals.core(admin).seal();
      }
    }
    for (int i = 0; i < reports.size(); i += 10) {
      reports.get(i).attach("photo", new byte[200_000]);
    }
  }

  private static List<String> tenth(int reports, int which) {
    return IntStream.range(which * reports / 10, (which + 1) * reports / 10)
        .mapToObj(Retention::name)
        .toList();
  }

  private static String name(int number) {
    return "report-" + number;
  }
}
