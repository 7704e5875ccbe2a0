package org.blindrelay.chaos.cases;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.HexFormat;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.blindrelay.transport.TlsIdentity;

/** Plain TLS sockets on either side of one node's identity, read from the node's directory. */
final class Tls {
  private static final char[] NO_PASSWORD = {};

  private final SSLContext context;

  Tls(Path nodeDir) throws IOException, GeneralSecurityException {
    JsonObject file =
        JsonParser.parseString(Files.readString(nodeDir.resolve("identity.json")))
            .getAsJsonObject();
    TlsIdentity identity =
        TlsIdentity.decode(
            HexFormat.of().parseHex(file.get("tls_key").getAsString()),
            HexFormat.of().parseHex(file.get("tls_certificate").getAsString()));
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry(
        "node", identity.key(), NO_PASSWORD, new Certificate[] {identity.certificate()});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, NO_PASSWORD);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
  }

  SSLSocket connect(InetSocketAddress address) throws IOException {
    SSLSocket socket =
        (SSLSocket)
            context.getSocketFactory().createSocket(address.getAddress(), address.getPort());
    socket.setTcpNoDelay(true);
    return socket;
  }

  ServerSocket listen(InetSocketAddress address) throws IOException {
    SSLServerSocket socket =
        (SSLServerSocket) context.getServerSocketFactory().createServerSocket();
    socket.bind(address);
    return socket;
  }
}
