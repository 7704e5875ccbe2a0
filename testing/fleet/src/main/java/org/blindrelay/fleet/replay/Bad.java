package org.blindrelay.fleet.replay;
import java.util.*;import java.io.*;
class Bad { static final int DEAD=Integer.getInteger("dead",-1), SLOW=Integer.getInteger("slow",-1); static final long ON=Long.getLong("on",5), OFF=Long.getLong("off",15);
 static boolean is(int n){return n==DEAD||n==SLOW;}
 static int gw(Script s,org.blindrelay.format.ClusterMap map){ if(!is(s.gateway()))return s.gateway();
  List<Integer> m=new ArrayList<>(map.partitionOf(org.blindrelay.format.Hash.fromBytes(s.spaces().get(0).id())).members()); m.removeIf(Bad::is); return m.get(s.number()%m.size());}
 static void slow(long pid){ Thread t=new Thread(()->{try{
  Process sh=new ProcessBuilder("sh","-c","while read s; do kill -$s $0 || exit; done; kill -CONT $0",""+pid).start(); Writer w=new OutputStreamWriter(sh.getOutputStream());
  while(!over){w.write("STOP\n");w.flush();Thread.sleep(OFF);w.write("CONT\n");w.flush();Thread.sleep(ON);} w.close();}catch(Exception e){}}); t.setDaemon(true); t.start();}
 static volatile boolean over; static final boolean NEAR=Boolean.getBoolean("near");
}