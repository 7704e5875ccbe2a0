package org.blindrelay.fleet.run;
import com.google.gson.*;
import java.lang.reflect.*;
import java.nio.file.*;
import java.util.*;
import org.blindrelay.fleet.host.*;
import org.blindrelay.fleet.kit.*;
import org.blindrelay.fleet.record.*;
import org.blindrelay.fleet.report.*;
import org.blindrelay.fleet.team.*;
import org.blindrelay.server.*;
/** Runs storms, with all checks, on copies of one set-up. Arguments: DIR SEED PORT WORKLOAD. Input lines: LABEL WORKLOAD FAULTS(0|1) SERVER_CLASSPATH [K=V...]. */
public class Again {
  static Field f(Object o, String n) throws Exception { Field f = o.getClass().getDeclaredField(n); f.setAccessible(true); return f; }
  static Object call(Object o, String n) throws Exception { Method m = o.getClass().getDeclaredMethod(n); m.setAccessible(true); return m.invoke(o); }
  static void sh(String c) throws Exception { new ProcessBuilder("bash", "-c", c).redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor(); }
  static Worker worker(Kit kit, Path dir, Progress p) throws Exception {
    Files.createDirectories(dir);
    Constructor<?> c = Worker.class.getDeclaredConstructors()[0]; c.setAccessible(true);
    return (Worker) c.newInstance(kit, new Worker.Job(Share.ALL, Share.ALL, dir, null, false), new Solo(), p);
  }
  static int step;
  /** Two harnesses side by side copy their stores at the same time, and not in each other's storms. */
  static void meet(Path dir) throws Exception {
    String other = System.getProperty("beside"); if (other == null) return;
    Files.writeString(dir.resolve("step" + ++step), "");
    for (int i = 0; i < 1500 && !Files.exists(Path.of(other, "step" + step)); i++) Thread.sleep(100);
  }
  static final String[] FIELDS = {"acked", "syncs", "meetings", "mark"};
  static String t(JsonElement e) { JsonObject o = e.getAsJsonObject(); return o.get("count").getAsInt() == 0 ? "-" : o.get("p50_ms").getAsInt() + "/" + o.get("p99_ms").getAsInt() + "/" + o.get("max_ms").getAsInt(); }
  @SuppressWarnings("unchecked")
  public static void main(String[] a) throws Exception {
    Path dir = Path.of(a[0]); Long seed = Long.valueOf(a[1]); Gson g = new Gson(); Progress p = new Progress(System.err);
    Path saved = dir.resolve("saved"), run = dir.resolve("run"), notes = dir.resolve("notes.json"), flags = Path.of(System.getenv("X_FILE"));
    Files.writeString(flags, "");
    if (!Files.exists(notes)) {
      Kit.Order order = Kit.Order.of(Path.of(a[3]), seed, false);
      List<ClusterLayout.Host> hosts = new ArrayList<>();
      for (int i = 0; i < order.fleet().workload().servers(); i++) { String h = "127.0.0.1:" + (Integer.parseInt(a[2]) + i); hosts.add(new ClusterLayout.Host(h, h, "")); }
      Files.createDirectories(dir);
      Worker w = worker(Enrolment.prepare(dir.resolve("kit"), order, hosts, p), run, p);
      call(w, "setUp");
      JsonArray all = new JsonArray();
      for (Tablet t : ((Tablets) f(w, "tablets").get(w)).all()) {
        t.close(); JsonObject o = new JsonObject();
        for (String n : FIELDS) o.add(n, g.toJsonTree(f(t, n).get(t), f(t, n).getGenericType()));
        o.add("logs", g.toJsonTree(new ArrayList<>(((Map<?, ?>) f(t, "logs").get(t)).values())));
        all.add(o);
      }
      Files.move(run, saved); Files.writeString(notes, g.toJson(all));
    }
    System.out.println("set up");
    for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) try {
      String[] l = in.nextLine().trim().split(" +");
      if (l[0].equals("end")) break;
      Files.writeString(flags, String.join("\n", Arrays.copyOfRange(l, 4, l.length)));
      System.setProperty("java.class.path", l[3]);
      Kit.Order order = Kit.Order.of(Path.of(l[1]), seed, l[2].equals("0"));
      JsonObject m = JsonParser.parseString(Files.readString(dir.resolve("kit/kit.json"))).getAsJsonObject();
      m.add("order", g.toJsonTree(order)); Files.writeString(dir.resolve("kit/kit.json"), g.toJson(m));
      meet(dir);
      sh("rm -rf " + run);
      Worker w = worker(Kit.open(dir.resolve("kit")), run, p);
      sh("cd " + saved + "; cp -a cluster history ../run; mkdir ../run/devices; cd devices; ls | xargs -P8 -n50 cp -a -t ../../run/devices");
      Folders.force(run);
      Iterator<JsonElement> it = JsonParser.parseString(Files.readString(notes)).getAsJsonArray().iterator();
      Tablets tablets = (Tablets) f(w, "tablets").get(w);
      for (Tablet t : tablets.all()) {
        JsonObject o = it.next().getAsJsonObject();
        for (String n : FIELDS) { Object v = g.fromJson(o.get(n), f(t, n).getGenericType()); if (v instanceof Map) ((Map<Object, Object>) f(t, n).get(t)).putAll((Map<?, ?>) v); else f(t, n).set(t, v); }
        Iterator<JsonElement> logs = o.getAsJsonArray("logs").iterator();
        for (var e : ((Map<Object, Object>) f(t, "logs").get(t)).entrySet()) e.setValue(g.fromJson(logs.next(), SpaceLog.class));
      }
      it = null; System.gc();
      org.blindrelay.sync.Trace.OUT.clear(); meet(dir);
      if (System.currentTimeMillis() / 1000 > Long.getLong("until", Long.MAX_VALUE)) break;
      WorkerRecord r = (WorkerRecord) call(w, "measure"); tablets.close();
      FleetReport rep = new FleetReport(order, List.of(r)); JsonObject j = rep.json();
      Files.writeString(dir.resolve(l[0] + ".json"), rep.toJson());
      Files.write(dir.resolve(l[0] + ".trace"), org.blindrelay.sync.Trace.OUT);
      sh("cd " + run + "/cluster; grep -a '^XT' node-*/log > ../../" + l[0] + ".xt");
      long last = 0; int n = 0;
      for (var d : r.devices()) for (var s : d.syncs()) if (s.purpose() == DeviceRecord.Purpose.FIRST) { n++; last = Math.max(last, s.times().returned()); }
      StringBuilder s = new StringBuilder(l[0] + " v" + rep.violations() + " first " + t(j.get("returning")));
      for (JsonElement e : j.getAsJsonArray("faults")) s.append(" n" + e.getAsJsonObject().get("server") + " " + t(e.getAsJsonObject().get("returning")));
      s.append(" 2nd " + t(j.get("returning_second_sync")) + " ack " + t(j.getAsJsonObject("live").get("acked")));
      s.append(String.format(" %.1f/s cpu %.1f+%d over %d cw %d", n / ((last - r.zero()) / 1e9), j.get("server_cpu_ms_per_device").getAsDouble(), j.get("device_process_cpu_ms_per_device").getAsInt(), j.get("longest_overtaken_ms").getAsInt(), j.getAsJsonObject("returning_core_wait").get("p99_ms").getAsInt()));
      s.append(" on " + j.getAsJsonObject("server_work").getAsJsonObject("devices_sent_on").get("per_device"));
      System.out.println(s);
    } catch (Exception e) { e.printStackTrace(); System.out.println("failed " + e.getCause()); }
    System.exit(0);
  }
}
