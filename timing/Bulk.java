import java.io.*;
import java.nio.file.*;
import java.util.Random;
import org.blindrelay.client.*;

/** The library's part of timing/bulk. It leaves so many reports in {@code reports.jsonl}. */
class Bulk extends Timer {
  public static void main(String[] args) throws IOException {
    int reports = Integer.parseInt(args[0]);
    Random random = new Random(4);
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < reports; i++) {
      lines.append(
          "{'id':'r%d','vessel':'v%d','due':'2027-%02d-%02d','hours':%d,'notes':'%s'}\n"
              .formatted(i, i % 200, 1 + i % 12, 1 + i % 28, i % 9, words(random, 200))
              .replace('\'', '"'));
    }
    Path file = Files.writeString(Path.of("reports.jsonl"), lines);
    try (Device admin = open("admin");
        InputStream in = Files.newInputStream(file)) {
      Space space = admin.createSpace("aurora");
      enrol(admin, "t1", DeviceOptions.defaults()).close();
      run("import", () -> space.importJsonLines(in, ImportOptions.defaults().withNameAt("/id")));
      require(once("first list", space::documents).size() == reports);
      ExportResult all =
          once("export", () -> space.exportJsonLines(OutputStream.nullOutputStream()));
      require(all.documents() == reports);
      try (Device newcomer = open("t1")) {
        meet(newcomer, admin);
        Space received = newcomer.space("aurora");
        require(once("a newcomer's first list", received::documents).size() == reports);
      }
    }
  }
}
