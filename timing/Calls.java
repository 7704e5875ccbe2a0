import com.sun.management.OperatingSystemMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.blindrelay.access.PublicFile;
import org.blindrelay.access.Role;
import org.blindrelay.client.*;
import org.blindrelay.format.Hash;

/**
 * Times the library's calls on the devices that {@code timing/run} made. Each line has a call, and
 * the medians of its wall and CPU milliseconds.
 */
public class Calls {
  private static final int RUNS = 9;
  private static final Unlock UNLOCK =
      Unlock.passphrase(System.getenv("BLINDRELAY_PASSPHRASE").toCharArray());
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults();
  private static final SyncOptions SYNC = SyncOptions.defaults();
  private static final OutputStream NOWHERE = OutputStream.nullOutputStream();
  private static final LongSupplier THREAD =
      ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
  private static final LongSupplier PROCESS =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime;

  private static PublicFile organization;

  public static void main(String[] args) throws IOException {
    organization = PublicFile.fromJson(Files.readString(Path.of("org.json")));
    time("Device.open, close", i -> open("t1").close());
    try (Device tablet = open("t1");
        Device admin = open("admin")) {
      Space space = tablet.space("aurora");
      space.documents();
      document("report", space.document("report-2"));
      document("long", space.document("long"));
      queries(space);
      syncs(tablet, admin);
      access(admin);
      backlog(tablet);
    }
  }

  private static void document(String kind, Document document) {
    String on = " (" + kind + ")";
    time("read, json" + on, i -> document.json());
    time("get" + on, i -> document.get("/hours"));
    time("exists, heads, warnings" + on, i -> use(document.exists(), document.heads(), document.warnings()));
    time("status" + on, i -> document.status());
    time("conflicts" + on, i -> document.conflicts());
    time("snapshots" + on, i -> document.snapshots());
    time("edit" + on, i -> document.edit(edit -> edit.splice("/notes", 0, 0, "a")));
    time("patch" + on, i -> document.patch("[{\"op\":\"increment\",\"path\":\"/hours\",\"by\":1}]"));
    time("put" + on, i -> {
      var value = document.read();
      value.addProperty("port", "p" + i);
      document.put(value);
    });
    List<Hash> seen = document.heads();
    time("editAt" + on, i -> document.editAt(seen, edit -> edit.set("/seen", "s" + i)));
    time("repeatEditAt" + on, i -> document.repeatEditAt(seen, edit -> edit.set("/seen", "s" + i)));
    time("delete, restore" + on, i -> use(document.delete(), document.restore()));
    time("attach 1 MB" + on, i -> document.attach("photo", new byte[1_000_000]));
    time("attachment 1 MB" + on, i -> document.attachment("photo", NOWHERE));
    time("attachments, isDownloaded" + on, i -> use(document.attachments(), document.isDownloaded("photo")));
    time("canUndo, canRedo" + on, i -> use(document.canUndo(), document.canRedo()));
    time("undo" + on, i -> document.undo());
    time("redo" + on, i -> document.redo());
    time("history" + on, i -> document.history());
    time("readAt" + on, i -> document.readAt(seen));
    ByteArrayOutputStream export = new ByteArrayOutputStream();
    time("exportHistory" + on, i -> {
      export.reset();
      document.exportHistory(export);
    });
    time("VerifiedHistory.read" + on, i -> VerifiedHistory.read(new ByteArrayInputStream(export.toByteArray()), organization));
  }

  private static void queries(Space space) {
    Query search = Query.all().where(Filter.matches("words", "pitting f7")).limit(50);
    space.query(search);
    time("document, first read", i -> space.document("report-" + (20 + i)).json());
    time("documents", i -> space.documents());
    time("deletedDocuments", i -> space.deletedDocuments());
    time("declare again, indexes", i -> {
      space.declare(Index.field("vessel", "/vessel"));
      space.indexes();
    });
    time("query", i -> space.query(Query.all().where(Filter.equal("vessel", "v" + i)).limit(50)));
    time("query (search)", i -> space.query(search));
    for (String name : List.of("report-2", "long")) {
      time("edit of " + name + ", then search", i -> {
        space.document(name).edit(edit -> edit.splice("/notes", 0, 0, "b"));
        space.query(search);
      });
    }
    time("countBy", i -> space.countBy("vessel", Filter.all()));
    time("changes", i -> space.changes(null, 100));
    time("listen", i -> space.listen(changes -> {}).close());
    whole("watch, until told", RUNS, i -> {
      CompletableFuture<QueryResult> told = new CompletableFuture<>();
      Watch watch = space.watch(search, told::complete);
      told.join();
      watch.close();
    });
    time("importJsonLines, one line", i -> {
      byte[] line = ("{\"id\": \"line-" + i + "\"}\n").getBytes(StandardCharsets.UTF_8);
      space.importJsonLines(new ByteArrayInputStream(line), ImportOptions.defaults().withNameAt("/id"));
    });
    whole("exportJsonLines", 1, i -> space.exportJsonLines(NOWHERE));
    time("itemCount, inventory", i -> space.inventory(space.itemCount() - 1, item -> {}));
  }

  private static void syncs(Device tablet, Device admin) {
    Space space = tablet.space("aurora");
    sync(tablet);
    sync(admin);
    time("Device.status", i -> tablet.status());
    time("space, spaces, role, members, held", i -> use(tablet.space("aurora"), tablet.spaces(), space.role(), space.members(), space.held()));
    whole("sync, nothing new", RUNS, i -> sync(tablet));
    whole("edit, then sync", RUNS, i -> {
      space.document("report-3").edit(edit -> edit.increment("/hours", 1));
      sync(tablet);
    });
    whole("fetch", RUNS, i -> tablet.fetch("aurora", "report-4", SYNC));
    whole("fetchAttachment", RUNS, i -> tablet.fetchAttachment("aurora", "long", "photo", SYNC));
    whole("subscribe, close", RUNS, i -> tablet.subscribe(new SyncListener() {}).close());
    whole("syncInBackground, until up to date", RUNS, i -> {
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      BackgroundSync sync = tablet.syncInBackground(BackgroundOptions.defaults().withStateListener(state -> {
        if (state.phase() == SyncState.Phase.UP_TO_DATE) {
          done.complete(true);
        }
      }));
      done.join();
      sync.close();
    });
    try (PeerServer server = admin.servePeers(new InetSocketAddress("127.0.0.1", 0))) {
      whole("syncWithPeer", RUNS, i -> tablet.syncWithPeer("127.0.0.1:" + server.port(), SYNC));
    }
    space.document("report-3").edit(edit -> edit.increment("/hours", 1));
    time("files().write", i -> tablet.files().write(Path.of("work-" + i)));
    time("files().read", i -> admin.files().read(Path.of("work-" + i)));
    time("unfollow, follow, setMetered", i -> {
      space.unfollow();
      space.follow();
      tablet.setMetered(false);
    });
    sync(tablet);
  }

  private static void access(Device admin) {
    Space space = admin.space("aurora");
    time("Device.request, enroll, join", i -> {
      try (Device device = Device.request(Path.of("new-" + i), UNLOCK, "new-" + i, OPTIONS)) {
        device.join(admin.enroll(device.enrolmentRequest()));
      }
    });
    time("organization().devices", i -> admin.organization().devices());
    time("createSpace", i -> admin.createSpace("space-" + i));
    time("add", i -> space.add("new-" + i, Role.WRITER));
    time("remove", i -> space.remove("new-" + i));
    time("promote", i -> admin.organization().promote("new-" + i));
    time("revoke", i -> admin.organization().revoke("new-" + i, false));
    time("changeUnlock", i -> admin.changeUnlock(UNLOCK));
  }

  /** Weeks at sea. Listing held edits seals a bundle, as each meeting with a shipmate does. */
  private static void backlog(Device tablet) {
    Space space = tablet.space("aurora");
    for (int i = 0; i < 5000; i++) {
      space.document("report-" + i % 10).edit(edit -> edit.increment("/hours", 1));
      space.held();
    }
    space.documents();
    String on = " (5,000 unacked bundles)";
    time("Device.status" + on, i -> tablet.status());
    time("status" + on, i -> space.document("report-2").status());
    time("edit, then query" + on, i -> {
      space.document("report-2").edit(edit -> edit.increment("/hours", 1));
      space.query(Query.all().limit(50));
    });
  }

  private static Device open(String home) {
    return Device.open(Path.of(home), UNLOCK, OPTIONS);
  }

  private static void sync(Device device) {
    SyncResult result = device.sync(SYNC);
    if (!result.upToDate()) {
      throw new IllegalStateException("a sync failed: " + result.problems());
    }
  }

  private static void use(Object... results) {}

  /** For calls that work on the caller's thread. */
  private static void time(String name, IntConsumer call) {
    measure(name, RUNS, THREAD, call);
  }

  /** For the rest. The process's clock ticks every 10 ms, and counts the compiler too. */
  private static void whole(String name, int runs, IntConsumer call) {
    measure(name, runs, PROCESS, call);
  }

  private static void measure(String name, int runs, LongSupplier clock, IntConsumer call) {
    long[] wall = new long[runs];
    long[] cpu = new long[runs];
    for (int i = 0; i < runs; i++) {
      cpu[i] = -clock.getAsLong();
      wall[i] = -System.nanoTime();
      call.accept(i);
      wall[i] += System.nanoTime();
      cpu[i] += clock.getAsLong();
    }
    System.out.printf(Locale.ROOT, "%s\t%.1f\t%.1f%n", name, median(wall), median(cpu));
  }

  private static double median(long[] nanos) {
    Arrays.sort(nanos);
    return nanos[nanos.length / 2] / 1e6;
  }
}
