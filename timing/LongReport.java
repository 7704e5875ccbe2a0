import com.google.gson.JsonPrimitive;
import java.nio.file.Path;
import java.util.*;
import org.blindrelay.client.*;

/**
 * With a number of changes and a seed, makes a report that 20 authors edit side by side, in the
 * workloads' mix. With neither, times the library on it.
 */
class LongReport extends Timer {
  private static final int AUTHORS = 20;

  public static void main(String[] args) {
    if (args.length > 0) {
      make(Integer.parseInt(args[0]), new Random(Integer.parseInt(args[1])));
      return;
    }
    try (Device tablet = open("t1")) {
      Document report = of(tablet);
      run("first read", () -> List.of(report.json(), report.conflicts()));
      run("first list", tablet.space("aurora")::documents);
      for (int i = 0; i < 5; i++) {
        String note = "note " + i;
        report.edit(edit -> edit.set("/note", note));
        run("read", () -> List.of(report.json(), report.conflicts()));
        run("list", tablet.space("aurora")::documents);
      }
      run("first page of history", () -> report.historyPage(0, 100));
      time("further page", 3, i -> report.historyPage(100 * (i + 1), 100));
      run("history", report::history);
      time("remove a row", 3, i -> report.edit(edit -> edit.remove("/list/7")));
    }
  }

  private static Document of(Device device) {
    return device.space("aurora").document("long");
  }

  private static void make(int changes, Random random) {
    DeviceOptions quick = DeviceOptions.defaults().withoutFsync();
    int spell = Math.min(100, changes / AUTHORS / 5);
    List<Device> crew = new ArrayList<>();
    try (Device admin = Device.open(Path.of("admin"), UNLOCK, quick)) {
      admin.createSpace("aurora");
      of(admin).put("{\"text\": \"\", \"list\": [], \"count\": 0}");
      for (int i = 0; i < AUTHORS; i++) {
        crew.add(enrol(admin, "t" + i, quick));
      }
      crew.forEach(tablet -> meet(tablet, admin));
      for (int made = 0; made < changes; made += AUTHORS * spell) {
        for (Device tablet : crew) {
          for (int i = 0; i < spell; i++) {
            edit(of(tablet), random);
          }
          meet(tablet, admin);
        }
      }
      crew.subList(0, 3).forEach(tablet -> meet(tablet, admin));
    }
    crew.parallelStream().forEach(Device::close);
  }

  private static void edit(Document report, Random random) {
    int kind = random.nextInt(984);
    int size = (int) (4 * Math.pow(201 / 4.0, random.nextDouble()));
    double which = random.nextDouble();
    double where = random.nextDouble();
    String value = words(random, size);
    report.edit(
        edit -> {
          if (kind < 550) {
            edit.set("/f" + (int) (50 * which), value);
          } else if (kind >= 930) {
            edit.increment("/count", 1 + (int) (10 * which));
          } else {
            boolean isText = kind < 770;
            int length = edit.length(isText ? "/text" : "/list");
            int at = (int) (where * length);
            boolean adds = which < 0.8 || length == 0;
            if (isText) {
              edit.splice("/text", at, adds ? 0 : Math.min(size, length - at), adds ? value : "");
            } else if (adds) {
              edit.insert("/list", at, new JsonPrimitive(value));
            } else {
              edit.remove("/list/" + at);
            }
          }
        });
  }
}
