package org.blindrelay.server;

import static org.blindrelay.server.NodeDirectory.MAP_FILE;
import static org.blindrelay.server.NodeDirectory.ORGANIZATION_FILE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.access.Organization;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.ClusterMapJson;

/**
 * A cluster's files: the map, the operator's key, and for each node a directory that can be copied
 * to its host as it is. The map is written last, so a directory that has one is complete.
 */
public final class ClusterLayout {
  static final String OPERATOR_KEY_FILE = "operator.key";

  /**
   * Where one node runs.
   *
   * @param address the host and port that devices and other nodes dial
   * @param listen the host and port that it binds
   * @param zone what fails together with it, or empty
   */
  public record Host(String address, String listen, String zone) {
    /** A node that listens on every interface of its host, at the port of its address. */
    public static Host of(String address, String zone) {
      return new Host(address, "0.0.0.0:" + Addresses.parse(address).getPort(), zone);
    }

    /** Takes {@code HOST:PORT} or {@code HOST:PORT/ZONE}. */
    public static Host parse(String text) {
      String[] parts = text.split("/", 2);
      return of(parts[0], parts.length == 2 ? parts[1] : "");
    }
  }

  private ClusterLayout() {}

  public static NodeDirectory node(Path dir, int node) {
    return new NodeDirectory(dir.resolve("node-" + node));
  }

  public static Path keyFile(Path dir) {
    return dir.resolve(OPERATOR_KEY_FILE);
  }

  /** Whether the directory holds a cluster. */
  public static boolean exists(Path dir) {
    return Files.exists(dir.resolve(MAP_FILE));
  }

  static void require(Path dir) {
    if (!exists(dir)) {
      requireNoKeys(dir, 0);
      throw new BlindrelayException(
          dir + " holds no cluster; make one with 'blindrelay cluster up'");
    }
  }

  /** For a folder that has no map. */
  private static void requireNoKeys(Path dir, int nodes) {
    List<Path> precious = new ArrayList<>(List.of(dir.resolve(OPERATOR_KEY_FILE)));
    for (int node = 0; node < nodes; node++) {
      precious.add(node(dir, node).path().resolve(NodeDirectory.IDENTITY_FILE));
      precious.add(node(dir, node).data());
    }
    for (Path file : precious) {
      if (Files.exists(file)) {
        throw new BlindrelayException(
            (file + " belongs to a cluster whose " + MAP_FILE + " is missing; copy that back from")
                + " any node's folder, or choose another directory for a new cluster");
      }
    }
  }

  /** Gives the map to the folders of added nodes, in case their command did not live to. */
  static void complete(Path dir, ClusterConfig clusterConfig) {
    for (int number = 0; number < clusterConfig.map().nodes().size(); number++) {
      NodeDirectory node = node(dir, number);
      if (Files.exists(node.path().resolve(NodeDirectory.IDENTITY_FILE))
          && !Files.exists(node.path().resolve(MAP_FILE))
          && !Files.exists(node.data())
          && node.signer().publicKey().equals(clusterConfig.map().nodes().get(number).key())) {
        Disk.write(
            node.path().resolve(ORGANIZATION_FILE), Disk.read(dir.resolve(ORGANIZATION_FILE)));
        CharterFile.publish(node.path(), clusterConfig, dir);
      }
    }
  }

  static int checked(int node, int nodes) {
    if (node < 0 || node >= nodes) {
      throw new BlindrelayException(
          "there is no node " + node + "; choose one from 0 to " + (nodes - 1));
    }
    return node;
  }

  /** Makes a new cluster's keys and files. It never replaces those of another. */
  public static ClusterMap create(Path dir, List<Host> hosts, String organizationJson) {
    return create(
        dir, hosts, organizationJson, Placement.place(hosts.stream().map(Host::zone).toList()));
  }

  static ClusterMap create(
      Path dir, List<Host> hosts, String organizationJson, List<ClusterMap.Partition> partitions) {
    Organization.fromJson(organizationJson);
    checkAddresses(hosts);
    if (exists(dir)) {
      throw new BlindrelayException(dir + " already holds a cluster; choose another directory");
    }
    requireNoKeys(dir, hosts.size());
    Signer operator = Signer.generate(new SecureRandom());
    Disk.write(
        dir.resolve(OPERATOR_KEY_FILE), HexFormat.of().formatHex(operator.exportSeed()) + "\n");
    List<ClusterMap.Node> nodes =
        IntStream.range(0, hosts.size())
            .parallel()
            .mapToObj(i -> node(dir, i).create(hosts.get(i)).endorsed(operator, i, 0))
            .toList();
    ClusterMap map = new ClusterMap(operator.publicKey(), nodes, partitions);
    IntStream.range(0, hosts.size()).forEach(number -> Founding.issue(dir, number));
    share(dir, hosts.size(), ORGANIZATION_FILE, organizationJson);
    share(dir, hosts.size(), MAP_FILE, ClusterMapJson.print(map));
    return map;
  }

  private static void checkAddresses(List<Host> hosts) {
    Set<String> seen = new HashSet<>();
    for (Host host : hosts) {
      Addresses.parse(host.address());
      if (!seen.add(host.address())) {
        throw new BlindrelayException(
            "two nodes have the address " + host.address() + "; change one");
      }
    }
  }

  /** Links, not copies: the map of a thousand nodes is half a megabyte. */
  private static void share(Path dir, int nodes, String name, String text) {
    Path first = node(dir, 0).path().resolve(name);
    Disk.write(first, text);
    for (int i = 1; i <= nodes; i++) {
      Path link = (i < nodes ? node(dir, i).path() : dir).resolve(name);
      Disk.attempt("replace", link, () -> Files.deleteIfExists(link));
      Disk.attempt("link", link, () -> Files.createLink(link, first));
    }
  }
}
