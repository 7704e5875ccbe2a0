package org.blindrelay.chaos.load;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import org.blindrelay.transport.DialSockets;

/** A device's sockets, with a say in every read and write. Subclasses make bad links of it. */
public abstract class Sockets extends DialSockets {
  /** Wraps what a new connection reads. */
  protected InputStream incoming(Socket socket, InputStream real) {
    return real;
  }

  /** Wraps what a new connection writes. */
  protected OutputStream outgoing(Socket socket, OutputStream real) {
    return real;
  }

  /** The client library asks for each stream once. */
  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The real streams do the locking.
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return new Socket(host, port) {
      @Override
      public InputStream getInputStream() throws IOException {
        return incoming(this, super.getInputStream());
      }

      @Override
      public OutputStream getOutputStream() throws IOException {
        return outgoing(this, super.getOutputStream());
      }
    };
  }
}
