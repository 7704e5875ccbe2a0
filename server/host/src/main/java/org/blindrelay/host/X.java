package org.blindrelay.host;
import java.util.*;
/** Scratch: switches and a trace. */
public final class X {
  public static int get(String n, int d) { String v = System.getenv("X_" + n); return v == null ? d : Integer.parseInt(v); }
  static final boolean ON = get("TRACE", 0) > 0;
  static final Map<String, long[]> M = new TreeMap<>();
  static long next;
  public static void note(String k, long v) {
    if (!ON) return;
    synchronized (M) {
      long[] a = M.computeIfAbsent(k, u -> new long[3]); a[0]++; a[1] += v; a[2] = Math.max(a[2], v);
      long now = System.currentTimeMillis();
      if (now >= next) {
        next = now / 1000 * 1000 + 1000;
        StringBuilder s = new StringBuilder("XT ").append(now / 1000 % 1000);
        M.forEach((n, b) -> { s.append(' ').append(n).append('='); if (n.startsWith("t")) s.append(b[1] / 1000000); else s.append(b[0]).append(':').append(b[1] / b[0]).append('/').append(b[2]); });
        long gc = 0; for (var g : java.lang.management.ManagementFactory.getGarbageCollectorMXBeans()) gc += g.getCollectionTime();
        System.err.println(s.append(" gc=").append(gc).append(" jit=").append(java.lang.management.ManagementFactory.getCompilationMXBean().getTotalCompilationTime()));
        M.clear();
      }
    }
  }
}
