package org.blindrelay.cli.demo;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import org.blindrelay.server.LocalCluster;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.DialSockets;

/** A tablet's sockets, which kill the first server that a megabyte is sent to. */
final class Saboteur extends DialSockets {
  private static final int FATAL_BYTES = 1_000_000;

  private final LocalCluster cluster;
  private final Narrator narrator;
  private int victim = -1;

  Saboteur(LocalCluster cluster, Narrator narrator) {
    this.cluster = cluster;
    this.narrator = narrator;
  }

  synchronized int victim() {
    Narrator.require(victim >= 0, "the photo was not uploaded");
    return victim;
  }

  private synchronized void strike(int port) {
    if (victim < 0) {
      victim =
          cluster.map().nodes().stream()
              .map(node -> Addresses.parse(node.address()).getPort())
              .toList()
              .indexOf(port);
      long pid = cluster.pid(victim);
      cluster.kill(victim);
      narrator.tell("node-" + victim, "is killed 1 MB into the upload: kill -9 %d", pid);
    }
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return new Socket(host, port) {
      private long sent;

      @Override
      public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
            sent += length;
            if (sent >= FATAL_BYTES) {
              strike(port);
            }
          }
        };
      }
    };
  }
}
