package org.blindrelay.sync;
import java.util.*;
import org.blindrelay.wire.*;
/** Each frame of a slow sync. */
public class Trace {
  public static final Queue<String> OUT = new java.util.concurrent.ConcurrentLinkedQueue<>();
  final StringBuilder b = new StringBuilder(); long lastR, lastT, t0 = System.currentTimeMillis(); public String kind = "sync";
  public void ev(String s) { if (b.length() < 6000) b.append(' ').append(System.currentTimeMillis() - t0).append(s); }
  public void fr(String d, FrameOrBuilder f) {
    if (f.hasObjects() && f.getRequest() == lastR && System.currentTimeMillis() - lastT < 100) return;
    if (f.hasObjects() || f.hasListing()) { lastR = f.getRequest(); lastT = System.currentTimeMillis(); }
    if (f.hasRevocations() || f.hasPush() || (f.hasPulse() && f.getPulse().getUnreachableCount() == 0 && f.getPulse().getNextMs() == 0)) return;
    ev(d + (f.getPulse().getNextMs() > 0 ? "LINE" : f.getPut().getQuery() ? "QUERY" : f.getBodyCase()) + "#" + f.getRequest() + "@" + f.getNode() + (f.hasRefusal() ? "(" + f.getRefusal().getDetail().replace(' ', '_') + ")" : f.hasPut() ? "/" + f.getPut().getSerializedSize() / 1024 : ""));
  }
  public void end(String next) { long t = System.currentTimeMillis(); if (t - t0 > 300 && !kind.equals("rest")) OUT.add((t - t0) + " " + kind + " at " + t0 % 1000000 + b); b.setLength(0); t0 = t; kind = next; }
}
